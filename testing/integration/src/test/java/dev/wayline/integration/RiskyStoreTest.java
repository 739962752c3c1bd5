package dev.wayline.integration;

import dev.wayline.cluster.Ports;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stores that do not sync, or keep every version. */
@Timeout(600)
final class RiskyStoreTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "Server=SeaweedFS, --allow-unsynced-store, power loss",
    "x-amz-version-id=1, --allow-versioning, versioning enabled"
  })
  void initNeedsAFlagAndAServerWarns(String header, String flag, String warning) throws Exception {
    try (Shell shell = new Shell(directory, Shell.DISTRIBUTION)) {
      int storePort = Ports.reservePort();
      shell.setVariable("WAYLINE_STORE", "s3://wayline/local");
      shell.setVariable("WAYLINE_STORE_ENDPOINT", "http://127.0.0.1:" + storePort);
      shell.setVariable("WAYLINE_JAVA_OPTS", "-Xms64m -Xmx256m");
      shell.setVariable("XDG_STATE_HOME", directory);
      shell.setVariable("AWS_ACCESS_KEY_ID", "test");
      shell.setVariable("AWS_SECRET_ACCESS_KEY", "test");
      shell.setVariable("AWS_EC2_METADATA_DISABLED", true);
      shell
          .startScript(
              "exec wayline store-simulator --listen 127.0.0.1:%d --response-header %s"
                  .formatted(storePort, header))
          .awaitOutput("is ready");

      shell.assertFailure("wayline init", 1, flag);
      // Another layout would be refused if the first command had created the bucket.
      shell.runScript("wayline init --layout packed --shards 2 " + flag);

      Shell.Script server =
          shell.startScript(
              "exec wayline server --threads 1 --listen 127.0.0.1:%d 2>&1"
                  .formatted(Ports.reservePort()));
      server.awaitOutput("Ready");
      server.awaitOutput(warning);
    }
  }
}
