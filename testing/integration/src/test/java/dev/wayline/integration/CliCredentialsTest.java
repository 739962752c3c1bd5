package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.client.ClientOptions;
import dev.wayline.client.Outcome;
import dev.wayline.client.WaylineClient;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.integration.support.Waits;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client commands against a cluster that needs a client certificate and a bearer token. */
class CliCredentialsTest {
  @TempDir Path directory;

  @Test
  void authenticatesAndPassesItsCredentialsToNestedCommands() throws Exception {
    try (Shell shell = new Shell(directory, Shell.DISTRIBUTION)) {
      shell.runScript(
          """
          openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem \\
            -subj /CN=test -addext subjectAltName=IP:127.0.0.1
          openssl req -x509 -newkey rsa:2048 -nodes -keyout other-key.pem -out other.pem -subj /CN=other
          openssl rand -hex 16 >token
          openssl rand -hex 16 >secret
          jq -R '{tokens: [{name: "test", token: ., rights: "write", key_prefixes: [""]}]}' token >tokens.json
          """);
      try (LocalCluster cluster =
          LocalCluster.newBuilder()
              .setServerCount(1)
              .setWaitUntilReady(false)
              .addServerFlags(
                  "--tls-require-client-cert",
                  "--tls-cert=" + directory.resolve("cert.pem"),
                  "--tls-key=" + directory.resolve("key.pem"),
                  "--tls-ca=" + directory.resolve("cert.pem"),
                  "--token-file=" + directory.resolve("tokens.json"),
                  "--peer-secret-file=" + directory.resolve("secret"))
              .start()) {
        shell.setEndpoints(cluster.getEndpoints());
        String run = "wayline lease run a --tls-ca cert.pem --tls-cert cert.pem --tls-key key.pem";
        assertThat(shell.runScript(run + " --bearer-token-file token -- wayline lease get a"))
            .contains("held: true");
        shell.assertFailure(run + " -- true", 84, "UNAUTHENTICATED");
        assertThat(
                shell
                    .startScript("wayline lease get a --tls-ca other.pem --timeout 5s")
                    .awaitResult()
                    .errors())
            .contains("certification path");
        verifyRotation(shell, cluster);
      }
    }
  }

  private void verifyRotation(Shell shell, LocalCluster cluster) throws Exception {
    shell.runScript("ln -s other.pem rotated-ca; ln -s secret rotated-token");
    ClientOptions options =
        ClientOptions.newBuilder(cluster.getEndpoints())
            .setTrustedCertificates(directory.resolve("rotated-ca"))
            .setClientCertificate(directory.resolve("cert.pem"), directory.resolve("key.pem"))
            .setBearerTokenFile(directory.resolve("rotated-token"))
            .build();
    shell.runScript("ln -sf cert.pem rotated-ca; ln -sf token rotated-token");
    try (WaylineClient client = new WaylineClient(options)) {
      Waits.pollUntil(() -> client.getLease("a"), outcome -> outcome instanceof Outcome.Applied);
    }
  }
}
