package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.Completion;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;
import dev.wayline.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Consumers whose bearer token covers a queue, but not the keys of its tasks. */
class QueueOnlyTokenTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void readsAndReplacesTheStateOfATask() throws Exception {
    try (Shell shell = new Shell(directory, Shell.DISTRIBUTION)) {
      shell.runScript(
          """
          for file in producer consumer secret; do openssl rand -hex 16 >$file; done
          jq -n --arg producer "$(<producer)" --arg consumer "$(<consumer)" '{tokens: [
            {name: "producer", token: $producer, key_prefixes: [""]}, {name: "consumer", token: $consumer}
          ] | map(. + {rights: "write", queue_prefixes: ["jobs"]})}' >tokens.json
          """);
      try (LocalCluster cluster =
          LocalCluster.newBuilder()
              .setServerCount(1)
              .setWaitUntilReady(false)
              .addServerFlags(
                  "--token-file=" + directory.resolve("tokens.json"),
                  "--peer-secret-file=" + directory.resolve("secret"))
              .start()) {
        shell.setEndpoints(cluster.getEndpoints());
        shell.setVariable("WAYLINE_BEARER_TOKEN_FILE", directory.resolve("consumer"));
        shell.runScript(
            """
            for _ in 1 2 3 4; do
              wayline queue enqueue jobs body --key task --bearer-token-file producer --timeout 2m
            done
            receipt=$(wayline queue dequeue jobs --wait 1m --json | jq -r '.messages[0].receipt')
            wayline queue complete jobs --state a -- "$receipt"
            wayline work jobs --max-messages 1 -- \\
              sh -c 'printf %sb "$(cat "$WAYLINE_STATE_FILE")" >"$WAYLINE_NEW_STATE_FILE"'
            """);
        ClientOptions options =
            ClientOptions.newBuilder(cluster.getEndpoints())
                .setBearerTokenFile(directory.resolve("consumer"))
                .build();
        try (WaylineClient client = new WaylineClient(options)) {
          verifyJavaConsumer(client.getQueue("jobs"));
        }
      }
    }
  }

  private static void verifyJavaConsumer(WorkQueue queue) throws Exception {
    StateSource newState = StateSource.of(ByteString.copyFromUtf8("abc"));
    try (ReceivedMessage task = queue.dequeue(1, MINUTE, MINUTE).getOrThrow().getFirst()) {
      assertThat(readState(task)).isEqualTo("ab");
      task.complete(new Completion().setState(newState)).getOrThrow();
      assertReadIsDenied(task);
    }
    try (ReceivedMessage task = queue.dequeue(1, MINUTE, MINUTE).getOrThrow().getFirst()) {
      assertThat(readState(task)).isEqualTo("abc");
      task.getCheckpoint().putState(newState);
      assertReadIsDenied(task);
    }
  }

  private static String readState(ReceivedMessage task) throws InterruptedException {
    return task.getCheckpoint().getState().getOrThrow().orElseThrow().getData().toStringUtf8();
  }

  private static void assertReadIsDenied(ReceivedMessage task) throws InterruptedException {
    assertThat(task.getCheckpoint().getState().isRefusedWith(FailureCode.PERMISSION_DENIED))
        .isTrue();
  }
}
