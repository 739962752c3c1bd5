package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.State;
import dev.wayline.client.Reply;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline state} commands. */
@Command(
    name = "state",
    addMethodSubcommands = false,
    description = "Reads, writes and deletes the state of a key.")
final class StateCommand extends ClientCommand {
  private static final int MAX_JSON_STATE_BYTES = 64 << 20;

  /** The option of a conditional write. */
  static final class ExpectedVersion {
    @Option(
        names = "--expected-version",
        paramLabel = "N",
        description =
            "Apply only if the state has this version; 0 means no state. Default: the version that this command reads first.")
    Optional<Long> value = Optional.empty();
  }

  @Command(
      name = "get",
      description = "Writes a key's verified state to standard output or a file.")
  void getState(
      @Parameters(paramLabel = "KEY") String key,
      @Option(
              names = {"-o", "--output"},
              paramLabel = "FILE",
              description = "Write the value here, and print its version, size and digest.")
          @Nullable Path outputFile)
      throws IOException, InterruptedException {
    // A retry starts again and the digest is checked at the end, so no byte is output before then.
    Path download = Input.createTemporaryFile();
    State state;
    try (Progress progress = new Progress(getErrors())) {
      Reply reply =
          getClient().getExchangeClient().getState(key, () -> progress.openDownload(download));
      state = reply.toOutcome().getOrThrow().getGetState();
    }
    if (outputFile != null) {
      try (OutputStream output = Files.newOutputStream(outputFile)) {
        Files.copy(download, output);
      }
      printResult(state);
    } else if (json) {
      checkArgument(
          state.getSize() <= MAX_JSON_STATE_BYTES,
          "the state has %s bytes, and --json prints at most %s; add --output",
          state.getSize(),
          MAX_JSON_STATE_BYTES);
      printResult(
          state.toBuilder().setData(Input.readBytes(download, MAX_JSON_STATE_BYTES)).build());
    } else {
      Files.copy(download, new FileOutputStream(FileDescriptor.out));
    }
  }

  @Command(name = "put", description = "Writes a key's state from VALUE, a file or standard input.")
  void putState(
      @Mixin LeaseCommand.HeldKey lease,
      @Parameters(index = "1", arity = "0..1", paramLabel = "VALUE") @Nullable String value,
      @Option(names = "--file", paramLabel = "FILE", description = "Holds the value.")
          @Nullable Path file,
      @Mixin ExpectedVersion expectedVersion,
      @Option(names = "--release", description = "Release the lease in the same commit.")
          boolean release,
      @Option(names = "--allow-empty", description = "Accept an empty value from standard input.")
          boolean allowsEmpty,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    checkArgument(value == null || file == null, "give either VALUE or --file");
    Path input =
        value != null
            ? Files.writeString(Input.createTemporaryFile(), value)
            : requireNonNullElse(file, Input.STANDARD_INPUT);
    Path source = Input.spoolState(input);
    checkArgument(
        allowsEmpty || !input.equals(Input.STANDARD_INPUT) || Files.size(source) > 0,
        "standard input is empty; add --allow-empty to store an empty value");
    PutStateRequest.Builder request =
        PutStateRequest.newBuilder()
            .setKey(lease.key)
            .setToken(lease.token)
            .setRelease(release)
            .setRequestId(requestId.value);
    resolveVersion(lease.key, expectedVersion).ifPresent(request::setExpectedVersion);
    resolveMaxVersion(lease.key, expectedVersion).ifPresent(request::setMaxVersion);
    printResult(uploadState(request, source));
  }

  @Command(
      name = "stage",
      description =
          "Uploads a large value for `queue complete --staged-state`, and publishes nothing.")
  void stageState(
      @Mixin LeaseCommand.HeldKey lease,
      @Option(
              names = "--file",
              paramLabel = "FILE",
              description = "Holds the value. Default: standard input.")
          @Nullable Path file,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    PutStateResponse result =
        uploadState(
            PutStateRequest.newBuilder()
                .setKey(lease.key)
                .setToken(lease.token)
                .setStage(true)
                .setRequestId(requestId.value),
            Input.spoolState(requireNonNullElse(file, Input.STANDARD_INPUT)));
    printResult(result, () -> result.getStagedState() + "\n");
  }

  @Command(name = "delete", description = "Deletes a key's state.")
  void deleteState(
      @Mixin LeaseCommand.HeldKey lease,
      @Mixin ExpectedVersion expectedVersion,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    DeleteStateRequest.Builder request =
        DeleteStateRequest.newBuilder()
            .setKey(lease.key)
            .setToken(lease.token)
            .setRequestId(requestId.value);
    resolveVersion(lease.key, expectedVersion).ifPresent(request::setExpectedVersion);
    resolveMaxVersion(lease.key, expectedVersion).ifPresent(request::setMaxVersion);
    printResult(sendRequest(Request.newBuilder().setDeleteState(request)).getDeleteState());
  }

  /**
   * Returns the precondition that keeps a late write from replacing a later one. A key that never
   * had state gets none, which admits only the lease's first write; 0 would also match a deletion.
   */
  private Optional<Long> resolveVersion(String key, ExpectedVersion option)
      throws IOException, InterruptedException {
    return option.value.isPresent()
        ? option.value
        : Optional.of(getClient().getLease(key).getOrThrow().getStateVersion())
            .filter(version -> version != 0);
  }

  /** Keeps a late write with {@code --expected-version 0} from matching a later deletion. */
  private Optional<Long> resolveMaxVersion(String key, ExpectedVersion option)
      throws IOException, InterruptedException {
    return option.value.equals(Optional.of(0L))
        ? Optional.of(getClient().getLease(key).getOrThrow().getStateVersion())
        : Optional.empty();
  }

  private PutStateResponse uploadState(PutStateRequest.Builder request, Path source)
      throws IOException, InterruptedException {
    // The client would compute the digest itself, and that read would be shown as progress.
    request.setSha256(MoreFiles.asByteSource(source).hash(Hashing.sha256()).toString());
    try (Progress progress = new Progress(getErrors())) {
      Reply reply =
          getClient()
              .getExchangeClient()
              .putState(request.build(), () -> progress.openUpload(source));
      return getResponse(reply.toOutcome()).getPutState();
    }
  }
}
