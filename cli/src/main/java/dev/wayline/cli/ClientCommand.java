package dev.wayline.cli;

import static picocli.CommandLine.ScopeType.INHERIT;

import com.google.protobuf.Message;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.client.Outcome;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WaylineException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The base of the commands that call a cluster. Their subcommands inherit its options. */
abstract class ClientCommand {
  /** The option of the commands that a caller may have to repeat after an unknown outcome. */
  static final class RequestId {
    @Option(
        names = "--request-id",
        paramLabel = "ID",
        description = "A repeat with this ID within 5 minutes returns the first result.")
    String value = "";
  }

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", scope = INHERIT, description = "Print the result as one line of JSON.")
  boolean json;

  @Option(
      names = {"-h", "--help"},
      scope = INHERIT,
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Spec CommandSpec spec = CommandSpec.create();

  private @Nullable WaylineClient client;

  final synchronized WaylineClient getClient() throws IOException {
    if (client == null) {
      client = new WaylineClient(connection.createClientOptions());
    }
    return client;
  }

  final synchronized void closeClient() {
    if (client != null) {
      client.close();
    }
  }

  /** Runs an action that asks for grants. After a signal, the exit waits for their return. */
  final <T> T runInterruptibly(Callable<T> action) throws Exception {
    return Signals.runInterruptibly(action, this::closeClient);
  }

  final Response sendRequest(Request.Builder request) throws IOException, InterruptedException {
    return getResponse(getClient().call(request.build()));
  }

  /** Like {@link Outcome#getOrThrow}, but says how to settle an unknown outcome. */
  static <T> T getResponse(Outcome<T> outcome) {
    if (outcome instanceof Outcome.Unknown<T>(Failure failure, String requestId)) {
      throw createException(failure, requestId);
    }
    return outcome.getOrThrow();
  }

  static WaylineException createException(Failure failure, String requestId) {
    String remedy =
        failure.getCode() == FailureCode.OUTCOME_UNKNOWN && !requestId.isEmpty()
            ? "; to learn the outcome, repeat the command now with --request-id=" + requestId
            : "";
    return new WaylineException(
        failure.toBuilder().setMessage(failure.getMessage() + remedy).build());
  }

  final void printResult(Message result) throws IOException {
    printResult(result, () -> Output.formatFields(result));
  }

  /** Prints {@code result} as JSON if that was requested, and otherwise {@code text}. */
  final void printResult(Message result, Supplier<String> text) throws IOException {
    printText(json ? Output.formatJson(result) : text.get());
  }

  final void printText(String text) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    output.print(text);
    if (output.checkError()) {
      throw new IOException("the operation succeeded, but standard output could not be written");
    }
  }

  final PrintWriter getErrors() {
    return spec.commandLine().getErr();
  }
}
