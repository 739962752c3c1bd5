package dev.wayline.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.server.BackupCommand;
import dev.wayline.server.InitCommand;
import dev.wayline.server.RestoreCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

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
    String backupUrl = store.url() + "-backup";
    String restoredUrl = store.url() + "-restored";

    assertThat(runCommand(1, new BackupCommand(), store.url(), "--to=" + backupUrl))
        .contains("A server is running", original.getEndpoint(0));
    original.killServers();
    assertThat(runCommand(0, new BackupCommand(), store.url(), "--to=" + backupUrl))
        .contains("is backed up");
    assertThat(runCommand(1, new InitCommand(), backupUrl)).contains("wayline restore");
    assertThat(
            runCommand(
                0,
                new RestoreCommand(),
                restoredUrl,
                "--from=" + backupUrl,
                "--layout=" + otherLayout))
        .contains("layout " + otherLayout + ", generation 1");

    startCluster(
        createOptions(otherLayout)
            .setServerCount(1)
            .setExternalStore(
                new StoreAccess(
                    restoredUrl, store.endpoints(), store.accessKeyId(), store.secretAccessKey())));
    new SampleBucket(cluster, client).verifyRestoredContent();
  }

  private String runCommand(int expectedExitCode, Object command, String url, String... flags) {
    List<String> arguments = Lists.newArrayList(flags);
    arguments.add("--store=" + url);
    arguments.add("--store-endpoint=" + original.getStoreAccess().endpoints().getFirst());
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(command)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
