package dev.wayline.integration.faults;

import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test its own cluster, with logs in {@code target/cluster-logs}. */
@Execution(ExecutionMode.CONCURRENT)
abstract class ClusterFixture {
  static final int SERVER_COUNT = 3;

  @AutoClose LocalCluster cluster;
  @AutoClose TestClient client;
  private Path logDirectory;

  @BeforeEach
  void selectLogDirectory(TestInfo test) {
    String name = test.getTestMethod().orElseThrow().getName() + test.getDisplayName();
    logDirectory = Path.of("target", "cluster-logs", name.replaceAll("\\W+", "-"));
  }

  static ClusterOptions createOptions(Layout layout) {
    // The optimizing compiler would use more CPU time than it saves in so short a run.
    return LocalCluster.newBuilder()
        .setServerCount(SERVER_COUNT)
        .setLayout(layout)
        .setServerHeapMebibytes(768)
        .addServerFlags("--threads=2")
        .addServerJvmFlags("-XX:TieredStopAtLevel=1")
        .addStoreJvmFlags("-XX:TieredStopAtLevel=1");
  }

  void startCluster(ClusterOptions options) {
    cluster = options.setLogDirectory(logDirectory).start();
    client = TestClient.connectTo(cluster.getEndpoints());
  }
}
