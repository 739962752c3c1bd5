package dev.wayline.integration.faults;

import static dev.wayline.integration.faults.StoreCommands.runCommand;

import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.server.BackupCommand;
import dev.wayline.server.RestoreCommand;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens released buckets and backups of {@link PipelineSample}; see CONTRIBUTING.md. */
class StoredPipelineTest extends ClusterFixture {
  private static final Path RELEASE_DIRECTORY = Path.of("src/test/pipelines");
  private static final Path OUTPUT_DIRECTORY =
      Boolean.getBoolean("wayline.saveBuckets") ? RELEASE_DIRECTORY : Path.of("target/pipelines");

  @AutoClose private LocalCluster backupStore;

  @ParameterizedTest
  @CsvSource({
    "OBJECTS, 0.3.0",
    "PACKED, 0.3.0",
    "OBJECTS, 0.4.0",
    "PACKED, 0.4.0",
    "OBJECTS, 0.5.0",
    "PACKED, 0.5.0"
  })
  void opensReleasedBucket(Layout layout, String version) throws Exception {
    startCluster(createOptions(layout).setServerCount(0));
    Path archive = RELEASE_DIRECTORY.resolve(layout + "-" + version + ".zip");
    BucketArchive.restoreBucket(archive, cluster.getStoreAccess());
    verifyBucket();
  }

  @ParameterizedTest
  @CsvSource({
    "OBJECTS, OBJECTS, 0.3.0",
    "OBJECTS, PACKED, 0.3.0",
    "PACKED, OBJECTS, 0.3.0",
    "PACKED, PACKED, 0.3.0",
    "OBJECTS, OBJECTS, 0.4.0",
    "OBJECTS, PACKED, 0.4.0",
    "PACKED, OBJECTS, 0.4.0",
    "PACKED, PACKED, 0.4.0",
    "OBJECTS, OBJECTS, 0.5.0",
    "OBJECTS, PACKED, 0.5.0",
    "PACKED, OBJECTS, 0.5.0",
    "PACKED, PACKED, 0.5.0"
  })
  void restoresReleasedBackup(Layout layout, Layout restoredLayout, String version)
      throws Exception {
    backupStore = createOptions(layout).setServerCount(0).start();
    Path archive = RELEASE_DIRECTORY.resolve(layout + "-" + version + "-backup.zip");
    BucketArchive.restoreBucket(archive, backupStore.getStoreAccess());
    verifyBackup(restoredLayout);
  }

  @ParameterizedTest
  @EnumSource
  void restoresNewBackup(Layout layout) throws Exception {
    startCluster(createOptions(layout).setServerCount(1).addServerFlags("--shards=7"));
    new PipelineSample(client).writeContent();
    client.close();
    cluster.killServers();
    String name = layout + "-" + System.getProperty("wayline.version");
    BucketArchive.saveBucket(cluster.getStore(), OUTPUT_DIRECTORY.resolve(name + ".zip"));

    backupStore = createOptions(layout).setServerCount(0).start();
    StoreAccess backup = backupStore.getStoreAccess();
    runCommand(
        0,
        new BackupCommand(),
        cluster.getStoreAccess(),
        "--to=" + backup.url(),
        "--to-endpoint=" + backup.endpoints().getFirst());
    BucketArchive.saveBucket(
        backupStore.getStore(), OUTPUT_DIRECTORY.resolve(name + "-backup.zip"));
    cluster.close();
    verifyBackup(layout);
  }

  private void verifyBackup(Layout layout) {
    startCluster(createOptions(layout).setServerCount(0));
    StoreAccess backup = backupStore.getStoreAccess();
    runCommand(
        0,
        new RestoreCommand(),
        cluster.getStoreAccess(),
        "--layout=" + layout,
        "--from=" + backup.url(),
        "--from-endpoint=" + backup.endpoints().getFirst());
    verifyBucket();
  }

  private void verifyBucket() {
    cluster.addServer();
    client = TestClient.connectTo(cluster.getEndpoints());
    new PipelineSample(client).verifyContent();
  }
}
