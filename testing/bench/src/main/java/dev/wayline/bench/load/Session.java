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
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One connection. Every call is recorded and measured. Logical clients are chains of callbacks on
 * the connection's event loop, so that no call wakes a thread. Callbacks must not block.
 */
final class Session {
  /** A larger checkpoint is streamed, so that it does not delay the connection's other calls. */
  static final int MAX_UNSTREAMED_BYTES = 1 << 20;

  private static final int MIN_BACKOFF_MILLIS = 100;
  private static final Map<Request.OperationCase, String> OPERATION_NAMES =
      Maps.toMap(
          List.of(Request.OperationCase.values()),
          operation -> operation.name().toLowerCase(Locale.ROOT));

  private final Protocol protocol;

  private final Generator generator;
  private final Measurements measurements;
  private final ExchangeClient client;
  private final HistoryRecorder recorder;

  private interface Transfer {
    Reply runTransfer() throws IOException, InterruptedException;
  }

  Session(
      Generator generator, Measurements measurements, ExchangeClient client, Protocol protocol) {
    this.protocol = protocol;
    this.generator = generator;
    this.measurements = measurements;
    this.client = client;
    this.recorder = generator.history.getRecorder();
  }

  /** A call that is about to be sent. {@link #sendCall} must be called exactly once. */
  private final class RecordedCall implements Call {
    private final Request request;
    private final HistoryRecorder.Attempt attempt;
    private final long startMicros = generator.clock.getMicros();
    private Call call = () -> {};
    private volatile boolean isCancelled;

    RecordedCall(Request request, HistoryRecorder.Attempt attempt) {
      this.request = request;
      this.attempt = attempt;
    }

    @CanIgnoreReturnValue
    Call sendCall(Consumer<Reply> callback) {
      call = sendRequest(request, wrapCallback(callback));
      return this;
    }

    Consumer<Reply> wrapCallback(Consumer<Reply> callback) {
      return reply -> runGuarded(() -> callback.accept(endCall(reply)));
    }

    @Override
    public void cancel() {
      isCancelled = true;
      call.cancel();
    }

    private Reply endCall(Reply reply) {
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
      if (request.hasAck() || request.hasComplete()) {
        measurements.addCount(Counter.ACK_CALLS, 1);
        measurements.addCount(Counter.ACK_CALL_MICROS, generator.clock.getMicros() - startMicros);
      }
      countMessages(request, reply.response());
      attempt.end(reply.response());
      return reply;
    }
  }

  /** Runs {@code task} on the event loop. */
  void execute(Runnable task) {
    client.getEventLoop().execute(() -> runGuarded(task));
  }

  /** Runs {@code task} on the event loop, at {@code dueMicros} of the run's clock. */
  @CanIgnoreReturnValue
  Future<?> scheduleAt(long dueMicros, Runnable task) {
    long delayMicros = dueMicros - generator.clock.getMicros();
    return client
        .getEventLoop()
        .schedule(() -> runGuarded(task), delayMicros, TimeUnit.MICROSECONDS);
  }

  /** Starts {@code operation} on the event loop, and blocks until it has called back. */
  @CanIgnoreReturnValue
  <T> T awaitResult(Consumer<Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> operation.accept(result::complete));
    return result.join();
  }

  /** As {@link #awaitResult}, for an {@code operation} without a result. */
  void awaitEnd(Consumer<Runnable> operation) {
    awaitResult(callback -> operation.accept(() -> callback.accept(true)));
  }

  /** Keeps a client from spinning on a failure that the client library does not retry. */
  void backOffIfFailed(Reply reply, Runnable callback) {
    if (hasFailed(reply.response())) {
      int delayMillis =
          Math.max(MIN_BACKOFF_MILLIS, reply.response().getFailure().getRetryAfterMs());
      scheduleAt(generator.clock.getMicros() + delayMillis * 1000L, callback);
    } else {
      callback.run();
    }
  }

  @CanIgnoreReturnValue
  Call startCall(Request request, Consumer<Reply> callback) {
    return startCall(request, List.of(), callback);
  }

  /** Starts a call that carries the receipts of {@code deliveries}. */
  @CanIgnoreReturnValue
  Call startCall(Request request, List<Delivery> deliveries, Consumer<Reply> callback) {
    return new RecordedCall(request, recorder.begin(request, deliveries)).sendCall(callback);
  }

  /** Blocks the calling thread. */
  @CanIgnoreReturnValue
  Reply runCall(Request request) {
    return awaitResult(callback -> startCall(request, callback));
  }

  void startComplete(Request request, Delivery task, String sha256, Consumer<Reply> callback) {
    new RecordedCall(request, recorder.beginStagedComplete(request, task, sha256))
        .sendCall(callback);
  }

  /** With HTTP, the poll would need a second socket. */
  boolean shouldSendWithPoll() {
    return protocol == Protocol.GRPC && client.shouldSendWithPoll();
  }

  /** Both {@link #startComplete} and {@link #startLongPoll}, in one batch. */
  void startCompleteWithPoll(
      Request request,
      Delivery task,
      String sha256,
      Consumer<Reply> onCompleted,
      Request poll,
      StopSignal stop,
      Consumer<Reply> onPolled) {
    RecordedCall completion =
        new RecordedCall(request, recorder.beginStagedComplete(request, task, sha256));
    RecordedCall dequeue = new RecordedCall(poll, recorder.begin(poll));
    dequeue.call =
        client.sendWithPoll(
            request,
            completion.wrapCallback(onCompleted),
            poll,
            dequeue.wrapCallback(
                reply -> {
                  stop.removeCall(dequeue);
                  onPolled.accept(reply);
                }));
    stop.addCall(dequeue);
  }

  /** Call this on the event loop. */
  void startLongPoll(Request request, StopSignal stop, Consumer<Reply> callback) {
    RecordedCall call = new RecordedCall(request, recorder.begin(request));
    call.sendCall(
        reply -> {
          stop.removeCall(call);
          callback.accept(reply);
        });
    stop.addCall(call);
  }

  /** The calls that outlast an outage are those of the Java library's workers. */
  @CanIgnoreReturnValue
  private Call sendRequest(Request request, Consumer<Reply> callback) {
    return switch (request.getOperationCase()) {
      case DEQUEUE, PUT_STATE, COMPLETE, ACK -> client.sendResumable(request, callback);
      default -> client.send(request, callback);
    };
  }

  void writeState(PutStateRequest.Builder put, ByteString data, Consumer<Reply> callback) {
    if (data.size() <= MAX_UNSTREAMED_BYTES) {
      startCall(Request.newBuilder().setPutState(put.setData(data)).build(), callback);
    } else {
      startBlockingCall(() -> runUpload(put, data), callback);
    }
  }

  private Reply runUpload(PutStateRequest.Builder put, ByteString data) {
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
  void readState(String key, Consumer<Reply> callback) {
    startCall(
        Requests.createGetState(key),
        reply -> {
          if (needsDownload(reply.response().getGetState())) {
            downloadState(key, /* isResumable= */ false, callback);
          } else {
            callback.accept(reply);
          }
        });
  }

  static boolean needsDownload(State state) {
    return state.getSize() > 0 && !state.hasData();
  }

  void downloadState(String key, boolean isResumable, Consumer<Reply> callback) {
    startBlockingCall(() -> runDownload(key, isResumable), callback);
  }

  private Reply runDownload(String key, boolean isResumable) {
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

  /** The event loop would only log an exception, and its logical client would never end. */
  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      generator.supervisor.failRun(e);
    }
  }

  private void startBlockingCall(Supplier<Reply> call, Consumer<Reply> callback) {
    generator.supervisor.startVirtualThread(
        () -> {
          Reply reply = call.get();
          execute(() -> callback.accept(reply));
        });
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
      case ACK -> {
        int acknowledgedCount = 0;
        for (ReceiptResult result : response.getAck().getResultsList()) {
          acknowledgedCount += result.getOk() ? 1 : 0;
        }
        measurements.addCount(Counter.MESSAGES_ACKNOWLEDGED, acknowledgedCount);
      }
      case COMPLETE -> {
        measurements.addCount(Counter.MESSAGES_ENQUEUED, request.getComplete().getFollowUpsCount());
        measurements.addCount(Counter.MESSAGES_ACKNOWLEDGED, 1);
      }
      default -> {}
    }
  }
}
