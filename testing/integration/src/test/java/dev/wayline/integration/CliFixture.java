package dev.wayline.integration;

import static java.util.Objects.requireNonNull;

import dev.wayline.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Gives a test class a cluster, and each of its tests a shell in an empty directory. */
abstract class CliFixture {
  /** The subclasses run concurrently. */
  private static final Map<Class<?>, LocalCluster> CLUSTERS_BY_CLASS = new ConcurrentHashMap<>();

  final LocalCluster cluster = requireNonNull(CLUSTERS_BY_CLASS.get(getClass()));

  @TempDir Path directory;
  Shell shell;

  @BeforeAll
  static void startCluster(TestInfo test) {
    CLUSTERS_BY_CLASS.put(
        test.getTestClass().orElseThrow(), LocalCluster.newBuilder().setServerCount(2).start());
  }

  @AfterAll
  static void stopCluster(TestInfo test) {
    test.getTestClass().map(CLUSTERS_BY_CLASS::remove).ifPresent(LocalCluster::close);
  }

  @BeforeEach
  void openShell() {
    shell = new Shell(directory, Shell.DISTRIBUTION);
    shell.setEndpoints(cluster.getEndpoints());
  }

  @AfterEach
  void closeShell() {
    shell.close();
  }
}
