package dev.wayline.client;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * The asynchronous client: a {@link Request} in, a {@link Reply} out. Thread-safe.
 *
 * <p>It sends concurrent calls in batches on one connection, and keeps an idle standby connection
 * while it has three or more calls open. It fills in {@code call_id}, and {@code request_id} with
 * {@code first_attempt} and an enqueue's {@code partition_count} when the ID is empty. A caller
 * that supplies an ID also decides {@code first_attempt}. Retryable failures are retried, on other
 * endpoints if necessary, until the call's timeout.
 *
 * <p>Callbacks run on the client's event loop, never inside {@code send}, and must not block.
 */
public final class ExchangeClient implements AutoCloseable {
  final BootClock clock;
  final Duration resumeTimeout;
  private final Dispatcher dispatcher;

  /** Creates a client. It connects on the first call. */
  public ExchangeClient(ClientOptions options) {
    clock = options.clock;
    resumeTimeout = options.resumeTimeout;
    dispatcher = new Dispatcher(options);
  }

  /** Starts a call. {@code callback} runs exactly once. */
  public Call send(Request request, Consumer<Reply> callback) {
    return startCall(request, /* isResumable= */ false, callback);
  }

  /** Starts a call that may take its {@code wait_ms} plus {@code timeout}. */
  public Call send(Request request, Duration timeout, Consumer<Reply> callback) {
    ClientOptions.checkCallTimeout(timeout);
    return dispatcher.startCall(new RetryingCall(dispatcher, request, timeout, null, callback));
  }

  /** Starts a call. The future never completes exceptionally. */
  public CompletableFuture<Reply> send(Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    send(request, reply::complete);
    return reply;
  }

  /**
   * Starts a call of a running job, such as its completion. It is retried under one request ID for
   * the call timeout plus the resume timeout, so that it outlasts an outage. A dequeue gets the
   * resume timeout only once an attempt may have been applied.
   */
  public Call sendResumable(Request request, Consumer<Reply> callback) {
    return startCall(request, /* isResumable= */ true, callback);
  }

  /**
   * Starts a task's {@code completion} and a long {@code poll} at its {@code idle_partition} in one
   * batch, each as {@link #sendResumable} does, and returns the poll. If the completion takes over
   * a second, the poll's wait ends, and any further attempt of it follows the completion.
   */
  public Call sendWithPoll(
      Request completion, Consumer<Reply> onCompleted, Request poll, Consumer<Reply> onPolled) {
    return startWithPoll(completion, onCompleted, poll, onPolled).poll;
  }

  /** Returns false for 30 s after {@link #sendWithPoll} has had to end a poll. */
  public boolean shouldSendWithPoll() {
    return System.nanoTime() - dispatcher.overlapResumeNanos >= 0;
  }

  CompletionWithPoll startWithPoll(
      Request completion, Consumer<Reply> onCompleted, Request poll, Consumer<Reply> onPolled) {
    CompletionWithPoll calls =
        new CompletionWithPoll(dispatcher, completion, onCompleted, poll, onPolled);
    calls.startCalls();
    return calls;
  }

  RetryingCall startCall(Request request, boolean isResumable, Consumer<Reply> callback) {
    RetryingCall call =
        new RetryingCall(dispatcher, request, dispatcher.options.callTimeout, null, callback);
    dispatcher.startCall(isResumable ? call.makeResumable() : call);
    return call;
  }

  /**
   * Streams a value of any size with its SHA-256 digest. Blocks the calling thread.
   *
   * @param header every field but {@code data}; {@code sha256} is computed when empty
   * @throws IOException if {@code source} fails before any attempt could have been applied
   */
  public Reply putState(PutStateRequest header, StateSource source)
      throws IOException, InterruptedException {
    return putState(header, source, /* isResumable= */ false);
  }

  /** With {@code isResumable}, it is retried for as long as {@link #sendResumable}. */
  public Reply putState(PutStateRequest header, StateSource source, boolean isResumable)
      throws IOException, InterruptedException {
    PutStateRequest.Builder builder = header.toBuilder();
    if (header.getSha256().isEmpty()) {
      builder.setSha256(StateTransfers.computeSha256(source));
    }
    return BlockingTransfer.runCall(
        dispatcher,
        Request.newBuilder().setPutState(builder).build(),
        isResumable,
        (channel, request) -> StateTransfers.uploadState(channel, request.getPutState(), source));
  }

  /**
   * Streams a value of any size into {@code sink} and verifies its SHA-256 digest. Blocks the
   * calling thread. The reply's {@code get_state} has no {@code data}.
   */
  public Reply getState(String key, StateSink sink) throws IOException, InterruptedException {
    return getState(key, sink, /* isResumable= */ false);
  }

  /** With {@code isResumable}, it is retried for as long as {@link #sendResumable}. */
  public Reply getState(String key, StateSink sink, boolean isResumable)
      throws IOException, InterruptedException {
    return getState(GetStateRequest.newBuilder().setKey(key).build(), sink, isResumable);
  }

  /**
   * As {@link #getState(String, StateSink)}, for any {@code request}. With {@code after_version},
   * it waits for up to {@code wait}, of any length, and then fails with {@code NOT_MODIFIED}.
   */
  public Reply getState(GetStateRequest request, Duration wait, StateSink sink)
      throws IOException, InterruptedException {
    LongWait longWait = new LongWait(this, wait);
    while (true) {
      int waitMillis = Math.min(longWait.computeWaitMillis(), StateTransfers.MAX_WAIT_MILLIS);
      Reply reply =
          getState(
              request.toBuilder().setWaitMs(waitMillis).build(), sink, /* isResumable= */ false);
      boolean mayContinue =
          reply.response().getFailure().getCode() == FailureCode.NOT_MODIFIED
              || longWait.shouldRetry(reply);
      if (!mayContinue || longWait.computeWaitMillis() == 0) {
        return reply;
      }
    }
  }

  private Reply getState(GetStateRequest read, StateSink sink, boolean isResumable)
      throws IOException, InterruptedException {
    return BlockingTransfer.runCall(
        dispatcher,
        Request.newBuilder().setGetState(read).build(),
        isResumable,
        (channel, request) -> StateTransfers.downloadState(channel, request.getGetState(), sink));
  }

  /** Returns the single thread that runs this client's callbacks. Its tasks must not block. */
  public ScheduledExecutorService getEventLoop() {
    return dispatcher.loop;
  }

  /**
   * Returns a globally unique string, such as a {@code waiter_id}. An empty {@code request_id} is
   * safer than this one, which only the deduplication window protects.
   */
  public String createUniqueId() {
    return dispatcher.createUniqueId();
  }

  boolean isInEventLoop() {
    return dispatcher.loop.inEventLoop();
  }

  boolean isClosed() {
    return dispatcher.isClosed();
  }

  /** Closes the connections. Open calls end as unknown, or as unavailable if they were not sent. */
  @Override
  public void close() {
    dispatcher.loop.execute(dispatcher::close);
  }
}
