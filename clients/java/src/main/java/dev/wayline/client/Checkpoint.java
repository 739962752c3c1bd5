package dev.wayline.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.DeleteStateResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The state of a key, as its holder reads and writes it. Writes carry the fencing token and are
 * numbered, so one whose outcome is unknown can never overwrite a later one. Calls wait while the
 * grant is suspended. Thread-safe.
 */
public final class Checkpoint {
  /** A larger value is streamed, so that it does not delay the other calls on the connection. */
  private static final int MAX_UNSTREAMED_BYTES = 1 << 20;

  /** Left to a first write without a sequence, by a program that was given the token. */
  private static final int UNORDERED_SEQUENCE = 1;

  final String key;
  final long token;
  private final WaylineClient client;
  private final Renewer renewer;
  private final @Nullable State grantedState;
  private final AtomicLong sequence = new AtomicLong(UNORDERED_SEQUENCE);

  Checkpoint(
      WaylineClient client, Renewer renewer, String key, long token, @Nullable State grantedState) {
    this.client = client;
    this.renewer = renewer;
    this.key = key;
    this.token = token;
    this.grantedState = grantedState;
  }

  /**
   * Returns the state at the time of the grant. It has {@code data} only if the value is small and
   * arrived intact.
   */
  public Optional<State> getGrantedState() {
    return Optional.ofNullable(grantedState).map(Checkpoint::removeDamagedData);
  }

  /**
   * Returns the newest state with its data, or empty if the key has none. It asks a server, because
   * any program with the token can write. A bearer token that covers only a task's queue gets the
   * small state that came with the task, until this handle writes or the task ends.
   */
  public Outcome<Optional<State>> getState() throws InterruptedException {
    Outcome<State> outcome = detectLoss(client.getState(key, renewer.awaitResumption()));
    if (outcome.isRefusedWith(FailureCode.PERMISSION_DENIED) && canUseGrantedState()) {
      return new Outcome.Applied<>(getGrantedState());
    }
    return outcome.isRefusedWith(FailureCode.NOT_FOUND)
        ? new Outcome.Applied<>(Optional.empty())
        : outcome.map(Optional::of);
  }

  /**
   * Returns the state if this message wrote it, in any of its attempts. Resume from this: {@link
   * #getState} also returns what the key's other tasks have written.
   */
  public Outcome<Optional<State>> getProgress() throws InterruptedException {
    // Only this grant's token can have replaced the state that came with it.
    long grantedVersion = grantedState == null ? 0 : grantedState.getVersion();
    return requireHeld(getState())
        .map(state -> state.filter(value -> hasProgress() || value.getVersion() != grantedVersion));
  }

  /** Like {@link #downloadState}, for the state that an earlier attempt of this message wrote. */
  public Outcome<Optional<State>> downloadProgress(Path file)
      throws IOException, InterruptedException {
    return hasProgress()
        ? requireHeld(downloadState(file)).map(Optional::of)
        : new Outcome.Applied<>(Optional.empty());
  }

  /** After a lapse during the read, the state could be that of the key's next holder. */
  private <T> Outcome<T> requireHeld(Outcome<T> read) throws InterruptedException {
    if (read instanceof Outcome.Applied && !awaitValidity()) {
      String message =
          "the lease on key \"%s\" has ended, so its progress is unknown".formatted(key);
      return new Outcome.Refused<>(Failures.create(FailureCode.FENCED, message));
    }
    return read;
  }

  private boolean awaitValidity() throws InterruptedException {
    renewer.awaitResumption();
    return renewer.peekRemainingTime().isPresent();
  }

  private boolean hasProgress() {
    return grantedState != null && grantedState.getIsProgress();
  }

  /** Like {@link WaylineClient#downloadState}, for the state that {@link #getState} returns. */
  public Outcome<State> downloadState(Path file) throws IOException, InterruptedException {
    Outcome<State> outcome = detectLoss(client.downloadState(key, file, renewer.awaitResumption()));
    if (!outcome.isRefusedWith(FailureCode.PERMISSION_DENIED) || !canUseGrantedState()) {
      return outcome;
    }
    State state = grantedState;
    if (state == null) {
      String message = "key \"%s\" has no state".formatted(key);
      return new Outcome.Refused<>(Failures.create(FailureCode.NOT_FOUND, message));
    }
    return client.replaceFile(
        file,
        temporary -> {
          Files.write(temporary, state.getData().toByteArray());
          return new Outcome.Applied<>(state.toBuilder().clearData().build());
        });
  }

  public Outcome<PutStateResponse> putState(StateSource value)
      throws IOException, InterruptedException {
    return writeState(PutStateRequest.newBuilder(), value);
  }

  /** Writes only if the state has {@code expectedVersion}; 0 means that there must be no state. */
  public Outcome<PutStateResponse> putState(StateSource value, long expectedVersion)
      throws IOException, InterruptedException {
    return writeState(PutStateRequest.newBuilder().setExpectedVersion(expectedVersion), value);
  }

  public Outcome<DeleteStateResponse> deleteState() throws InterruptedException {
    if (renewer.cancellation.isDone()) {
      return new Outcome.Refused<>(Renewer.CANCELLED);
    }
    boolean isHeld = renewer.awaitResumption();
    DeleteStateRequest.Builder request =
        DeleteStateRequest.newBuilder()
            .setKey(key)
            .setToken(token)
            .setSequence(sequence.incrementAndGet());
    return detectLoss(client.call(Request.newBuilder().setDeleteState(request).build(), isHeld))
        .map(Response::getDeleteState);
  }

  Outcome<PutStateResponse> writeState(PutStateRequest.Builder request, StateSource value)
      throws IOException, InterruptedException {
    if (renewer.cancellation.isDone() && !request.getStage()) {
      return new Outcome.Refused<>(Renewer.CANCELLED);
    }
    boolean isHeld = renewer.awaitResumption();
    request.setKey(key).setToken(token);
    if (!request.getStage()) {
      request.setSequence(sequence.incrementAndGet());
    }
    ByteString data = readIfSmall(value);
    Outcome<Response> outcome;
    if (data == null) {
      outcome = client.getExchangeClient().putState(request.build(), value, isHeld).toOutcome();
    } else {
      request.setData(data).setSha256(StateTransfers.computeSha256(data));
      outcome = client.call(Request.newBuilder().setPutState(request).build(), isHeld);
    }
    return detectLoss(outcome).map(Response::getPutState);
  }

  /** Returns null if the value must be streamed. */
  static @Nullable ByteString readIfSmall(StateSource value) throws IOException {
    try (InputStream input = value.openStream()) {
      byte[] data = input.readNBytes(MAX_UNSTREAMED_BYTES + 1);
      return data.length > MAX_UNSTREAMED_BYTES ? null : UnsafeByteOperations.unsafeWrap(data);
    }
  }

  private boolean canUseGrantedState() throws InterruptedException {
    return awaitValidity()
        && sequence.get() == UNORDERED_SEQUENCE
        && getGrantedState().map(State::hasData).orElse(true);
  }

  private static State removeDamagedData(State state) {
    return StateTransfers.computeSha256(state.getData()).equals(state.getSha256())
        ? state
        : state.toBuilder().clearData().build();
  }

  private <T> Outcome<T> detectLoss(Outcome<T> outcome) {
    if (outcome.isRefusedWith(FailureCode.FENCED)) {
      renewer.reportLoss();
    } else if (outcome instanceof Outcome.Unknown
        || outcome.isRefusedWith(FailureCode.UNAVAILABLE)
        || outcome.isRefusedWith(FailureCode.OVERLOADED)) {
      renewer.observeValidity();
    }
    return outcome;
  }
}
