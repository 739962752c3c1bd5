package dev.wayline.bench.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.bench.measure.Counter;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.checker.HistoryRecorder;
import dev.wayline.checker.proto.Violation;
import dev.wayline.client.Call;
import dev.wayline.client.ExchangeClient;
import dev.wayline.client.Reply;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One connection. Every call is recorded and measured. */
final class Session {
  /** A larger checkpoint is streamed, so that it does not delay the connection's other calls. */
  static final int MAX_UNSTREAMED_BYTES = 1 << 20;

  private static final Map<Request.OperationCase, String> OPERATION_NAMES =
      Maps.toMap(
          List.of(Request.OperationCase.values()),
          operation -> operation.name().toLowerCase(Locale.ROOT));

  private final Generator generator;
  private final Measurements measurements;
  private final ExchangeClient client;
  private final HistoryRecorder recorder;

  private interface Transfer {
    Reply runTransfer() throws IOException, InterruptedException;
  }

  Session(Generator generator, Measurements measurements, ExchangeClient client) {
    this.generator = generator;
    this.measurements = measurements;
    this.client = client;
    this.recorder = generator.history.getRecorder();
  }

  /** A call that is about to be sent. {@link #endCall} must be called exactly once. */
  private final class RecordedCall {
    private final Request request;
    private final HistoryRecorder.Attempt attempt;
    private final long startMicros = generator.clock.getMicros();

    RecordedCall(Request request, HistoryRecorder.Attempt attempt) {
      this.request = request;
      this.attempt = attempt;
    }

    Reply runCall() {
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      sendRequest(request, reply::complete);
      return endCall(reply.join(), /* isCancelled= */ false);
    }

    Reply endCall(Reply reply, boolean isCancelled) {
      boolean mayBlock = request.hasDequeue() || request.getAcquire().getWaitMs() > 0;
      String operation = requireNonNull(OPERATION_NAMES.get(request.getOperationCase()));
      // A cancelled call is not retried, so its failure is not the cluster's.
      if (!isCancelled) {
        measureCall(operation, startMicros, mayBlock, reply);
      } else if (!mayBlock) {
        measurements.recordCall(
            operation,
            startMicros,
            generator.clock.getMicros(),
            /* mayBlock= */ false,
            /* hasFailed= */ false);
      }
      countMessages(request, reply.response());
      attempt.end(reply.response());
      return reply;
    }
  }

  /**
   * Starts a call. {@code callback} runs on the event loop, which saves waking a thread, and must
   * not block.
   */
  @CanIgnoreReturnValue
  Call startCall(Request request, Consumer<Reply> callback) {
    return startCall(request, List.of(), callback);
  }

  /** Starts a call that carries the receipts of {@code deliveries}. */
  Call startCall(Request request, List<Delivery> deliveries, Consumer<Reply> callback) {
    RecordedCall recorded = new RecordedCall(request, recorder.begin(request, deliveries));
    AtomicBoolean isCancelled = new AtomicBoolean();
    Call call =
        sendRequest(
            request,
            reply -> {
              try {
                callback.accept(recorded.endCall(reply, isCancelled.get()));
              } catch (RuntimeException e) {
                generator.supervisor.failRun(e);
              }
            });
    return () -> {
      isCancelled.set(true);
      call.cancel();
    };
  }

  @CanIgnoreReturnValue
  Reply runCall(Request request) {
    return runCall(request, List.of());
  }

  /** Runs a call that carries the receipts of {@code deliveries}. */
  @CanIgnoreReturnValue
  Reply runCall(Request request, List<Delivery> deliveries) {
    return new RecordedCall(request, recorder.begin(request, deliveries)).runCall();
  }

  Reply runComplete(Request request, Delivery task, String sha256) {
    return new RecordedCall(request, recorder.beginStagedComplete(request, task, sha256)).runCall();
  }

  Reply runLongPoll(Request request, StopSignal stop) {
    RecordedCall recorded = new RecordedCall(request, recorder.begin(request));
    CompletableFuture<Reply> future = new CompletableFuture<>();
    Call call = sendRequest(request, future::complete);
    stop.addCall(call);
    Reply reply = future.join();
    stop.removeCall(call);
    return recorded.endCall(reply, stop.isRaised());
  }

  /** The calls that outlast an outage are those of the Java library's workers. */
  @CanIgnoreReturnValue
  private Call sendRequest(Request request, Consumer<Reply> callback) {
    return switch (request.getOperationCase()) {
      case DEQUEUE, PUT_STATE, COMPLETE, ACK -> client.sendResumable(request, callback);
      default -> client.send(request, callback);
    };
  }

  Reply writeState(PutStateRequest.Builder put, ByteString data) {
    if (data.size() <= MAX_UNSTREAMED_BYTES) {
      return runCall(Request.newBuilder().setPutState(put.setData(data)).build());
    }
    long startMicros = generator.clock.getMicros();
    Hasher hasher = Hashing.sha256().newHasher();
    data.asReadOnlyByteBufferList().forEach(hasher::putBytes);
    PutStateRequest header = put.setSha256(hasher.hash().toString()).build();
    Reply reply =
        runTransfer(
            "put_state (streamed)",
            Request.newBuilder().setPutState(header).build(),
            () -> client.putState(header, data::newInput, /* isResumable= */ true));
    measurements.recordTransfer(true, data.size(), startMicros, generator.clock.getMicros());
    return reply;
  }

  /** Reads the whole value, with a second call if it is too large for the first. */
  @CanIgnoreReturnValue
  Reply readState(String key) {
    Reply reply = runCall(Requests.createGetState(key));
    return needsDownload(reply.response().getGetState())
        ? downloadState(key, /* isResumable= */ false)
        : reply;
  }

  static boolean needsDownload(State state) {
    return state.getSize() > 0 && !state.hasData();
  }

  Reply downloadState(String key, boolean isResumable) {
    long startMicros = generator.clock.getMicros();
    Reply reply =
        runTransfer(
            "get_state (streamed)",
            Requests.createGetState(key),
            () -> client.getState(key, OutputStream::nullOutputStream, isResumable));
    long size = reply.response().getGetState().getSize();
    measurements.recordTransfer(false, size, startMicros, generator.clock.getMicros());
    return reply;
  }

  String createWaiterId() {
    return client.createUniqueId();
  }

  /** Returns whether the call has neither succeeded nor got a refusal that the workload expects. */
  static boolean hasFailed(Response response) {
    return switch (response.getFailure().getCode()) {
      case LEASE_HELD, FENCED, NOT_FOUND -> false;
      default -> response.hasFailure();
    };
  }

  private Reply runTransfer(String operation, Request request, Transfer transfer) {
    HistoryRecorder.Attempt attempt = recorder.begin(request);
    long startMicros = generator.clock.getMicros();
    try {
      Reply reply = transfer.runTransfer();
      measureCall(operation, startMicros, true, reply);
      attempt.end(reply.response());
      return reply;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("The in-memory transfer of " + operation + " failed", e);
    }
  }

  private void measureCall(String operation, long startMicros, boolean mayBlock, Reply reply) {
    boolean hasFailed = hasFailed(reply.response());
    measurements.recordCall(
        operation, startMicros, generator.clock.getMicros(), mayBlock, hasFailed);
    if (reply.attemptCount() > 1) {
      measurements.addCount(Counter.RETRIED_CALLS, 1);
    }
    if (hasFailed) {
      Failure failure = reply.response().getFailure();
      generator.logFailure(operation, failure);
      // No workload corrupts an object, so the servers stored or sent the wrong bytes.
      if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
        generator.history.reportViolation(Violation.Check.WRONG_CONTENT, failure.getMessage());
      }
    }
  }

  private void countMessages(Request request, Response response) {
    switch (response.getResultCase()) {
      case ENQUEUE ->
          measurements.addCount(Counter.MESSAGES_ENQUEUED, request.getEnqueue().getMessagesCount());
      case ACK ->
          measurements.addCount(
              Counter.MESSAGES_ACKNOWLEDGED,
              response.getAck().getResultsList().stream().filter(ReceiptResult::getOk).count());
      case COMPLETE -> {
        measurements.addCount(Counter.MESSAGES_ENQUEUED, request.getComplete().getFollowUpsCount());
        measurements.addCount(Counter.MESSAGES_ACKNOWLEDGED, 1);
      }
      default -> {}
    }
  }
}
