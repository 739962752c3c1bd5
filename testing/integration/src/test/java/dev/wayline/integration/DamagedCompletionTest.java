package dev.wayline.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy changes one byte of the checkpoint in a completion. */
class DamagedCompletionTest extends CliFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "complete; wayline queue complete complete --state row_count=100 --"
            + " $(wayline queue dequeue complete --wait 1m --json | jq -r .messages[0].receipt)",
        "work; wayline work work --max-messages 1 --"
            + " sh -c 'echo row_count=100 >$WAYLINE_NEW_STATE_FILE'"
      })
  void storesNoDamagedCheckpoint(String name, String command) throws Exception {
    shell.runScript("wayline queue enqueue " + name + " body --key " + name);
    try (ServerSocket proxy = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.startVirtualThread(() -> acceptConnections(proxy));
      shell.setEndpoints(List.of("127.0.0.1:" + proxy.getLocalPort()));

      shell.assertFailure(command, 2, "sha256 differs");
    }
    shell.setEndpoints(cluster.getEndpoints());
    assertThat(shell.startScript("wayline state get " + name).awaitResult().errors())
        .contains("NOT_FOUND");
  }

  private void acceptConnections(ServerSocket proxy) {
    HostAndPort endpoint = HostAndPort.fromString(cluster.getEndpoints().getFirst());
    try {
      while (true) {
        Socket client = proxy.accept();
        Socket server = new Socket(endpoint.getHost(), endpoint.getPort());
        Thread.startVirtualThread(() -> forwardBytes(client, server));
        Thread.startVirtualThread(() -> forwardBytes(server, client));
      }
    } catch (IOException _) {
      // The test has closed the proxy.
    }
  }

  private static void forwardBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[65_536];
    try (destination) {
      int count;
      while ((count = source.getInputStream().read(buffer)) > 0) {
        String text = new String(buffer, 0, count, ISO_8859_1);
        destination
            .getOutputStream()
            .write(text.replace("row_count=100", "row_count=300").getBytes(ISO_8859_1));
      }
    } catch (IOException _) {
      // The other direction has closed `source`.
    }
  }
}
