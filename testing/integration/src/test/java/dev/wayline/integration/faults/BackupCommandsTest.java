package dev.wayline.integration.faults;

import static dev.wayline.integration.faults.StoreCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.server.BackupCommand;
import dev.wayline.server.InitCommand;
import dev.wayline.server.RecoverCommand;
import dev.wayline.server.RestoreCommand;
import dev.wayline.simulator.model.Faults;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes the layout of a released bucket, some of whose keys no server has rewritten. */
class BackupCommandsTest extends ClusterFixture {
  @AutoClose private LocalCluster original;

  @ParameterizedTest
  @CsvSource({"OBJECTS, PACKED", "PACKED, OBJECTS"})
  void restoresAStoppedBucketInTheOtherLayout(Layout layout, Layout otherLayout) throws Exception {
    original = createOptions(layout).setServerCount(0).start();
    StoreAccess store = original.getStoreAccess();
    BucketArchive.restoreBucket(Path.of("src/test/buckets", layout + "-0.1.0.zip"), store);
    original.addServer();
    StoreAccess backup = appendToPrefix(store, "-backup");
    StoreAccess restored = appendToPrefix(store, "-restored");

    assertThat(runCommand(1, new BackupCommand(), store, "--to=" + backup.url()))
        .contains("A server is running", original.getEndpoint(0));
    original.killServers();
    boolean isRecovered = layout == Layout.OBJECTS;
    if (isRecovered) {
      // Without it, the backup needs the scan for old keys, which would rewrite all of them.
      runCommand(0, new RecoverCommand(), store, "--workers-stopped");
    }
    assertThat(runCommand(0, new BackupCommand(), store, "--to=" + backup.url()))
        .contains("is backed up");
    assertThat(runCommand(1, new InitCommand(), backup)).contains("wayline restore");
    String output =
        runCommand(
            0, new RestoreCommand(), restored, "--from=" + backup.url(), "--layout=" + otherLayout);
    assertThat(output).contains("layout " + otherLayout);
    StoreCommands.assertGeneration(output, isRecovered ? 1 : 0);

    startCluster(createOptions(otherLayout).setServerCount(1).setExternalStore(restored));
    new SampleBucket(cluster, client).verifyRestoredContent();
  }

  @Test
  void clocksThatDisagreeOnTheDateNeedAMinimumGeneration() {
    original = createOptions(Layout.OBJECTS).setServerCount(0).start();
    StoreAccess store = original.getStoreAccess();
    String backupUrl = appendToPrefix(store, "-backup").url();
    StoreAccess restored = appendToPrefix(store, "-restored");
    runCommand(0, new InitCommand(), store);
    runCommand(0, new BackupCommand(), store, "--to=" + backupUrl);

    original.getStore().setFaults(Faults.NONE.withClockOffset(Duration.ofDays(3).toMillis()));

    assertThat(runCommand(1, new RecoverCommand(), store, "--workers-stopped"))
        .contains("clock", "--min-generation");
    assertThat(runCommand(1, new RestoreCommand(), restored, "--from=" + backupUrl))
        .contains("clock", "--min-generation");
    assertThat(
            runCommand(
                0, new RestoreCommand(), restored, "--from=" + backupUrl, "--min-generation=8000"))
        .contains("generation 8000");
  }

  private static StoreAccess appendToPrefix(StoreAccess store, String suffix) {
    return new StoreAccess(
        store.url() + suffix, store.endpoints(), store.accessKeyId(), store.secretAccessKey());
  }
}
