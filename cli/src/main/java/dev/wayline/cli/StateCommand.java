package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.ListStateVersionsResponse;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.StateVersion;
import dev.wayline.client.Lease;
import dev.wayline.client.Reply;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

  /** The options that select the version to read. */
  static final class VersionSelection {
    @Option(
        names = "--version",
        paramLabel = "N",
        description = "Read this version from the key's history.")
    Optional<Long> version = Optional.empty();

    @Option(
        names = "--after-version",
        paramLabel = "N",
        description = "Exit with 88 unless the state is newer; 0 accepts any state.")
    Optional<Long> afterVersion = Optional.empty();

    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        description = "How long to wait for a newer state. Default: 0.")
    Duration wait = Duration.ZERO;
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
          @Nullable Path outputFile,
      @Mixin VersionSelection selection)
      throws IOException, InterruptedException {
    GetStateRequest.Builder request = GetStateRequest.newBuilder().setKey(key);
    selection.version.ifPresent(request::setVersion);
    selection.afterVersion.ifPresent(request::setAfterVersion);
    // A retry starts again and the digest is checked at the end, so no byte is output before then.
    Path download = Input.createTemporaryFile();
    State state = downloadState(request, selection.wait, download);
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

  @Command(
      name = "versions",
      description = "Lists the stored versions of a key's state, newest first.")
  void listVersions(@Parameters(paramLabel = "KEY") String key)
      throws IOException, InterruptedException {
    List<StateVersion> versions = getClient().listStateVersions(key).getOrThrow();
    printResult(
        ListStateVersionsResponse.newBuilder().addAllVersions(versions).build(),
        () ->
            Output.formatTable(
                List.of("VERSION", "SIZE", "SHA256"),
                versions,
                version -> List.of(version.getVersion(), version.getSize(), version.getSha256())));
  }

  @Command(
      name = "restore",
      description = "Acquires a key, and writes an earlier state as a new version.")
  void restoreState(
      @Parameters(paramLabel = "KEY") String key,
      @Option(
              names = "--version",
              required = true,
              paramLabel = "N",
              description = "A version that `state versions` lists.")
          long version,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              defaultValue = "0",
              description = "How long to wait for the key. Default: 0.")
          Duration wait)
      throws Exception {
    // The download comes first, because the writes of the present holder can drop the version.
    Path value = Input.createTemporaryFile();
    downloadState(
        GetStateRequest.newBuilder().setKey(key).setVersion(version), Duration.ZERO, value);

    printResult(runInterruptibly(() -> writeUnderLease(key, value, wait)));
  }

  private PutStateResponse writeUnderLease(String key, Path value, Duration wait)
      throws IOException, InterruptedException {
    try (Lease lease =
        getClient().acquireLease(key, DurationConverter.DEFAULT_TTL, wait).getOrThrow()) {
      return lease.releaseWithState(StateSource.of(value)).getOrThrow();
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
      @Option(
              names = "--allow-empty",
              description = "Accept an empty value from standard input or a pipe.")
          boolean allowsEmpty,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    checkArgument(value == null || file == null, "give either VALUE or --file");
    Path input =
        value != null
            ? Files.writeString(Input.createTemporaryFile(), value)
            : requireNonNullElse(file, Input.STANDARD_INPUT);
    Path source = Input.spoolState(input);
    if (!allowsEmpty) {
      Input.checkStreamNotEmpty(
          input, Files.size(source), "add --allow-empty to store an empty value");
    }
    PutStateRequest.Builder request =
        PutStateRequest.newBuilder()
            .setKey(lease.key)
            .setToken(lease.token)
            .setRelease(release)
            .setRequestId(requestId.value);
    resolveVersion(lease.key, expectedVersion, requestId).ifPresent(request::setExpectedVersion);
    resolveMaxVersion(lease.key, expectedVersion, requestId).ifPresent(request::setMaxVersion);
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
    Path input = requireNonNullElse(file, Input.STANDARD_INPUT);
    Path source = Input.spoolState(input);
    Input.checkStreamNotEmpty(input, Files.size(source), QueueCommand.EMPTY_STATE_REMEDY);
    PutStateResponse result =
        uploadState(
            PutStateRequest.newBuilder()
                .setKey(lease.key)
                .setToken(lease.token)
                .setStage(true)
                .setRequestId(requestId.value),
            source);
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
    resolveVersion(lease.key, expectedVersion, requestId).ifPresent(request::setExpectedVersion);
    resolveMaxVersion(lease.key, expectedVersion, requestId).ifPresent(request::setMaxVersion);
    printResult(sendRequest(Request.newBuilder().setDeleteState(request)).getDeleteState());
  }

  /**
   * Returns the precondition that keeps a late write from replacing a later one. A key that never
   * had state gets none, which admits only the lease's first write; 0 would also match a deletion.
   */
  private Optional<Long> resolveVersion(String key, ExpectedVersion option, RequestId requestId)
      throws IOException, InterruptedException {
    return option.value.isPresent()
        ? option.value
        : Optional.of(readVersion(key, requestId)).filter(version -> version != 0);
  }

  /** Keeps a late write with {@code --expected-version 0} from matching a later deletion. */
  private Optional<Long> resolveMaxVersion(String key, ExpectedVersion option, RequestId requestId)
      throws IOException, InterruptedException {
    return option.value.equals(Optional.of(0L))
        ? Optional.of(readVersion(key, requestId))
        : Optional.empty();
  }

  private long readVersion(String key, RequestId requestId)
      throws IOException, InterruptedException {
    try {
      return getClient().getLease(key).getOrThrow().getStateVersion();
    } catch (WaylineException e) {
      throw createException(
          Failures.toMutationFailure(e.getFailure(), requestId.value), requestId.value);
    }
  }

  private State downloadState(GetStateRequest.Builder request, Duration wait, Path file)
      throws IOException, InterruptedException {
    try (Progress progress = new Progress(getErrors())) {
      Reply reply =
          getClient()
              .getExchangeClient()
              .getState(request.build(), wait, () -> progress.openDownload(file));
      return reply.toOutcome().getOrThrow().getGetState();
    }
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
