package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.v1.DeleteKeyPolicyRequest;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.api.v1.ListKeyPoliciesResponse;
import dev.wayline.api.v1.PutKeyPolicyRequest;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline key-policy} commands. */
@Command(
    name = "key-policy",
    addMethodSubcommands = false,
    description = "Sets the history and the expiry of keys, by prefix.")
final class KeyPolicyCommand extends ClientCommand {
  @Command(name = "put", description = "Creates or replaces the policy of PREFIX.")
  void putPolicy(
      @Parameters(paramLabel = "PREFIX") String prefix,
      @Option(
              names = "--history-count",
              paramLabel = "N",
              description = "How many earlier versions of a state to keep. Default: 0.")
          int historyCount,
      @Option(
              names = "--retention",
              paramLabel = "DURATION",
              defaultValue = "0",
              converter = DurationConverter.RetentionConverter.class,
              description =
                  "Remove a key, with its state, once nobody has held it for this long. Default: never.")
          Duration retention,
      @Option(names = "--all-keys", description = "Accept an empty PREFIX, which covers every key.")
          boolean allowsEmpty,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    checkArgument(
        allowsEmpty || !prefix.isEmpty(), "PREFIX is empty; add --all-keys to cover every key");
    PutKeyPolicyRequest.Builder request =
        PutKeyPolicyRequest.newBuilder()
            .setPrefix(prefix)
            .setHistoryCount(historyCount)
            .setRetentionMs(retention.toMillis())
            .setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setPutKeyPolicy(request)).getPutKeyPolicy());
  }

  @Command(name = "list", description = "Lists the policies.")
  void listPolicies() throws IOException, InterruptedException {
    List<KeyPolicy> policies = getClient().listKeyPolicies().getOrThrow();
    printResult(
        ListKeyPoliciesResponse.newBuilder().addAllPolicies(policies).build(),
        () ->
            Output.formatTable(
                List.of("PREFIX", "HISTORY_COUNT", "RETENTION_MS"),
                policies,
                policy ->
                    List.of(
                        policy.getPrefix(), policy.getHistoryCount(), policy.getRetentionMs())));
  }

  @Command(name = "delete", description = "Deletes the policy of PREFIX.")
  void deletePolicy(@Parameters(paramLabel = "PREFIX") String prefix, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    DeleteKeyPolicyRequest.Builder request =
        DeleteKeyPolicyRequest.newBuilder().setPrefix(prefix).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setDeleteKeyPolicy(request)).getDeleteKeyPolicy());
  }
}
