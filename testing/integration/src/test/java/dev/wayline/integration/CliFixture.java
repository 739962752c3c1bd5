package dev.wayline.integration;

import dev.wayline.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives a test class a cluster, and each of its tests a shell in an empty directory. */
abstract class CliFixture {
  static LocalCluster cluster;

  @TempDir Path directory;
  Shell shell;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.newBuilder().setServerCount(2).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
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
