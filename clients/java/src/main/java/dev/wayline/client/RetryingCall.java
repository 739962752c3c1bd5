package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import io.grpc.Channel;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call across its attempts: when to retry and what to report. Confined to the event loop. */
final class RetryingCall implements Call {
  /** Runs an attempt as a streaming RPC instead of on the Exchange stream. */
  interface Transfer {
    void startAttempt(Channel channel, Request request, Consumer<Response> callback);
  }

  /**
   * Is replaced by the call's generated request ID, whose time orders the waiter after a failover.
   */
  static final String NEW_WAITER_ID = "wl1-new";

  /** The load generator's HTTP transport has no pings, so it polls as the Python library does. */
  private static final int MAX_ROUTED_HTTP_WAIT_MILLIS = 1000;

  private static final int INITIAL_JITTER_MILLIS = 50;
  private static final int MAX_JITTER_MILLIS = 1_000;
  private static final int MAX_IDLE_DELAY_MILLIS = 3_000;
  private static final int IDLE_DELAY_FACTOR = 8;

  /** One ping timeout suggests a frozen server, and a second one the link. */
  private static final int PING_TIMEOUTS_OF_SLOW_LINK = 2;

  /** How long after the server's deadline its response may still arrive. */
  private static final long RESPONSE_GRACE_NANOS = MILLISECONDS.toNanos(500);

  /** A later response may come from a server that has expired the first attempt's record. */
  private static final long SETTLEMENT_LIMIT_NANOS =
      MILLISECONDS.toNanos(Limits.DEDUPLICATION_WINDOW_MILLIS - Limits.MAX_WAIT_MILLIS);

  final @Nullable Transfer transfer;
  private final Dispatcher dispatcher;
  private final @Nullable RetryFields fields;
  private final int waitMillis;
  private final Consumer<Reply> callback;
  private final long startNanos = System.nanoTime();
  private final long startBootNanos;
  private final long deadlineNanos;

  private long resumeTimeoutNanos;
  private AttemptObserver observer;
  private String requestId;
  private boolean isFirstTransmission;
  private Request request;
  private long sentBootNanos;
  private @Nullable Attempt attempt;
  private long attemptDeadlineNanos;
  private int attemptCount;
  private int pingTimeoutCount;
  private @Nullable Connection connection;

  /** Whether the attempt goes to an owner, and not to the client's usual server. */
  boolean isRouted;

  private @Nullable Future<?> retryTimer;
  private @Nullable Response lastFailure;
  private boolean maybeApplied;
  private boolean isResultLost;
  private boolean cancelled;
  private boolean hasWaitEnded;
  private boolean isSuspended;
  private boolean followsFailover;

  RetryingCall(
      Dispatcher dispatcher,
      Request request,
      Duration timeout,
      @Nullable Transfer transfer,
      Consumer<Reply> callback) {
    this.dispatcher = dispatcher;
    this.request = request;
    this.transfer = transfer;
    this.callback = callback;
    observer = dispatcher.options.observer;
    fields = RetryFields.readFrom(request);
    if (fields == null) {
      requestId = "";
      waitMillis = Math.max(0, Math.min(request.getGetState().getWaitMs(), Limits.MAX_WAIT_MILLIS));
    } else {
      requestId = fields.requestId();
      isFirstTransmission = fields.firstAttempt();
      waitMillis = Math.max(0, Math.min(fields.waitMillis(), Limits.MAX_WAIT_MILLIS));
      // Only the caller knows whether an ID of its own was transmitted before.
      maybeApplied = !fields.requestId().isEmpty() && !fields.firstAttempt();
      isResultLost = maybeApplied;
    }
    if (request.hasEnqueue() && !requestId.isEmpty()) {
      setPartitionCount(PartitionCounts.parseCount(request.getEnqueue()));
    }
    startBootNanos = dispatcher.options.clock.readNanos();
    sentBootNanos = startBootNanos;
    deadlineNanos = startNanos + MILLISECONDS.toNanos(waitMillis) + timeout.toNanos();
  }

  /** Creates a call that the client makes by itself, which the observer does not see. */
  static RetryingCall createInternal(
      Dispatcher dispatcher, Request request, Consumer<Reply> callback) {
    RetryingCall call =
        new RetryingCall(dispatcher, request, dispatcher.options.callTimeout, null, callback);
    call.observer = new AttemptObserver() {};
    return call;
  }

  /** Extends the call's timeout by the resume timeout. Call this before the call starts. */
  RetryingCall makeResumable() {
    resumeTimeoutNanos = dispatcher.options.resumeTimeout.toNanos();
    return this;
  }

  @Override
  public void cancel() {
    dispatcher.loop.execute(() -> cancelled = true);
    endWait();
  }

  /**
   * Like {@link #cancel}, but retries an unknown attempt without a wait, because only its result
   * has the token or receipt with which to give a grant back.
   */
  void endWait() {
    dispatcher.loop.execute(
        () -> {
          hasWaitEnded = true;
          if (connection != null && waitMillis > 0) {
            connection.cancelWait(Objects.requireNonNull(attempt).request().getCallId());
          } else if (haveRetriesEnded() && dispatcher.removeUnsent(this)) {
            abandonCall("the call was cancelled");
          }
        });
  }

  /** Ends the wait of the open attempt, if any, and sends no further one until {@link #resume}. */
  void suspend() {
    isSuspended = true;
    if (connection != null) {
      connection.cancelWait(Objects.requireNonNull(attempt).request().getCallId());
    }
  }

  void resume() {
    if (isSuspended) {
      isSuspended = false;
      dispatcher.loop.execute(dispatcher::dispatchWaiting);
    }
  }

  boolean isSuspended() {
    return isSuspended;
  }

  private boolean haveRetriesEnded() {
    return cancelled || (hasWaitEnded && !maybeApplied);
  }

  boolean needsRequestId() {
    return fields != null && requestId.isEmpty();
  }

  /** A call keeps its ID even after a refusal, which may answer a proxy's copy of the attempt. */
  void assignRequestId() {
    if (!needsRequestId()) {
      return;
    }
    requestId = dispatcher.requestIds.generateId();
    isFirstTransmission = true;
    if (request.getAcquire().getWaiterId().equals(NEW_WAITER_ID)) {
      request =
          request.toBuilder()
              .setAcquire(request.getAcquire().toBuilder().setWaiterId(requestId))
              .build();
    }
    if (request.hasEnqueue()) {
      EnqueueRequest enqueue = request.getEnqueue();
      int partitionCount =
          dispatcher.router.localizeCount(enqueue, dispatcher.partitionCounts.selectCount(enqueue));
      requestId = PartitionCounts.appendCount(requestId, partitionCount);
      setPartitionCount(partitionCount);
    }
  }

  private void setPartitionCount(int partitionCount) {
    request =
        request.toBuilder()
            .setEnqueue(request.getEnqueue().toBuilder().setPartitionCount(partitionCount))
            .build();
  }

  boolean mayWait() {
    return waitMillis > 0;
  }

  long getSentNanos() {
    return attempt == null ? startNanos : attempt.sentNanos();
  }

  Request getRequest() {
    return request;
  }

  /**
   * A retry is left to the servers' routing, except the first one after a lost connection. A
   * transfer's data never passes the owner.
   */
  boolean isRoutable() {
    return (attemptCount == 0 || (attemptCount == 1 && followsFailover)) && transfer == null;
  }

  /** Returns the request to transmit on {@code connection}. */
  Request beginAttempt(Connection connection, long callId) {
    long nowNanos = System.nanoTime();
    sentBootNanos = dispatcher.options.clock.readNanos();
    Request.Builder builder = request.toBuilder().setCallId(callId);
    int remainingWaitMillis = waitMillis;
    if (attemptCount == 0) {
      dispatcher.budget.recordFirstAttempt(dispatcher.countOpenCalls() + 1, nowNanos);
    } else if (waitMillis > 0) {
      int elapsedMillis = (int) NANOSECONDS.toMillis(nowNanos - startNanos);
      remainingWaitMillis = hasWaitEnded ? 0 : Math.max(1, waitMillis - elapsedMillis);
    }
    if (fields != null) {
      // The first attempt has the caller's wait_ms, so that the server refuses an invalid one.
      int sentWaitMillis = attemptCount == 0 ? fields.waitMillis() : remainingWaitMillis;
      if (attemptCount == 0 && isRouted && dispatcher.options.channelFactory != null) {
        sentWaitMillis = Math.min(sentWaitMillis, MAX_ROUTED_HTTP_WAIT_MILLIS);
      }
      new RetryFields(requestId, isFirstTransmission, sentWaitMillis).writeTo(builder);
      isFirstTransmission = false;
    } else if (remainingWaitMillis < waitMillis) {
      builder.getGetStateBuilder().setWaitMs(remainingWaitMillis);
    }
    long timeoutMillis = remainingWaitMillis + (long) Limits.ATTEMPT_TIMEOUT_MILLIS;
    if (request.getTimeoutMs() > 0) {
      timeoutMillis = Math.min(timeoutMillis, request.getTimeoutMs());
    }
    long remainingMillis = Math.max(1, NANOSECONDS.toMillis(getDeadlineNanos() - nowNanos));
    if (remainingMillis < timeoutMillis) {
      timeoutMillis = remainingMillis;
      builder.setTimeoutMs((int) timeoutMillis);
    }
    this.connection = connection;
    attemptCount++;
    attemptDeadlineNanos = nowNanos + MILLISECONDS.toNanos(timeoutMillis) + RESPONSE_GRACE_NANOS;
    Attempt sent = new Attempt(connection.getAddress(), builder.build(), nowNanos);
    attempt = sent;
    runCallback(() -> observer.onSent(sent));
    return sent.request();
  }

  /**
   * Ends the open attempt.
   *
   * @param isFailover whether the connection failed or drains; the retry is then outside the
   *     budget, because reconnection has its own backoff
   */
  void endAttempt(Response response, boolean isFailover) {
    Connection source = Objects.requireNonNull(connection);
    // The failure of a cancelled transfer is local.
    boolean isProxied =
        (dispatcher.options.assumesProxy || !source.isDirect) && !(cancelled && transfer != null);
    boolean isFromReplacedServer = Objects.requireNonNull(connection).isReplaced();
    connection = null;
    Attempt ended = Objects.requireNonNull(attempt);
    runCallback(() -> observer.onReceived(ended, response));
    if (!isFromReplacedServer) {
      dispatcher.enqueueWindows.recordResponse(this, response);
    }
    Failure failure = response.getFailure();
    if (attemptCount > 1 && !response.hasFailure()) {
      dispatcher.budget.recordSuccessfulRetry();
    }
    // Staging publishes nothing, so a proxy's refusal of it leaves nothing to settle.
    boolean isUnknown =
        request.getPutState().getStage()
            ? failure.getCode() == FailureCode.OUTCOME_UNKNOWN
            : Responses.hasUnknownOutcome(failure)
                || (isProxied && Responses.mayHideAppliedCopy(failure));
    if (!response.hasFailure()
        || (!isUnknown && settlesEarlierAttempts(failure.getCode()) && !isPastSettlementLimit())) {
      dispatcher.router.recordResponse(request, source.endpoint, response);
      deliverReply(response);
      return;
    }
    lastFailure = response;
    followsFailover = isFailover;
    maybeApplied |= fields != null && isUnknown;
    isResultLost |= Responses.hasUnknownOutcome(failure);
    if (failure.hasClusterTimeMs()) {
      dispatcher.requestIds.recordSample(failure.getClusterTimeMs(), sentBootNanos);
    }
    if (failure.hasPartitionCount()) {
      dispatcher.partitionCounts.recordCount(
          request.getEnqueue().getQueue(), failure.getPartitionCount());
    }
    // A root's horizon never falls, so no retry can settle an ID that is below it.
    boolean isBelowHorizon =
        failure.hasClusterTimeMs() && failure.getCode() == FailureCode.OUTCOME_UNKNOWN;
    if (haveRetriesEnded()
        || isBelowHorizon
        || dispatcher.isClosed()
        || !Failures.isRetryable(failure.getCode())) {
      failCall(response);
      return;
    }
    // A call that leaves a silent server has waited already, and has its new connection.
    int jitterMillis =
        attemptCount == 1 && pingTimeoutCount > 0
            ? 1
            : INITIAL_JITTER_MILLIS << Math.min(attemptCount - 1, 10);
    int minDelayMillis =
        Math.max(
            drawIdleDelayMillis(),
            isFailover || isFromReplacedServer ? 0 : failure.getRetryAfterMs());
    scheduleRetry(response, minDelayMillis, jitterMillis, isFailover);
  }

  /**
   * All of a lost server's idle consumers learn of it at once, and their handshakes would delay
   * those of running jobs. A consumer that has waited long is the least needed.
   */
  private int drawIdleDelayMillis() {
    long nowNanos = System.nanoTime();
    if (attemptCount > 1
        || pingTimeoutCount > 0
        || !request.hasDequeue()
        || dispatcher.hasHealthyConnection(nowNanos)) {
      return 0;
    }
    long waitedMillis = Math.min(NANOSECONDS.toMillis(nowNanos - startNanos), waitMillis);
    long maxMillis =
        Math.min(
            Math.min(IDLE_DELAY_FACTOR * waitedMillis, MAX_IDLE_DELAY_MILLIS),
            Math.min(getMaxIdleMillis(), NANOSECONDS.toMillis(deadlineNanos - nowNanos) / 2));
    return maxMillis <= 0
        ? 0
        : (int) ThreadLocalRandom.current().nextLong(maxMillis / 3, maxMillis);
  }

  /**
   * Returns the part of a dequeue's visibility timeout that a lost delivery may spend unnoticed.
   */
  int getMaxIdleMillis() {
    int visibilityMillis = request.getDequeue().getVisibilityMs();
    return (visibilityMillis == 0 ? Limits.DEFAULT_TTL_MILLIS : visibilityMillis) / 5;
  }

  /** Returns whether a refusal with {@code code} also proves that no earlier attempt applies. */
  private boolean settlesEarlierAttempts(FailureCode code) {
    return switch (code) {
      case LEASE_HELD,
          FENCED,
          VERSION_MISMATCH,
          SUPERSEDED,
          NOT_FOUND,
          REQUEST_ID_CONFLICT,
          GROUP_CLOSED ->
          true;
      // Validation precedes the request records, and a file can change between two attempts.
      case INVALID_ARGUMENT, TOO_LARGE -> attemptCount == 1;
      default -> false;
    };
  }

  private void scheduleRetry(
      Response failure, int minDelayMillis, int jitterMillis, boolean isFailover) {
    long delayMillis =
        minDelayMillis
            + ThreadLocalRandom.current().nextLong(Math.min(jitterMillis, MAX_JITTER_MILLIS));
    if (isExpired(System.nanoTime() + MILLISECONDS.toNanos(delayMillis))) {
      failCall(failure);
      return;
    }
    // Renewals are outside the budget, so that the retries of other calls cannot cost a lease.
    boolean isExempt = isFailover || request.hasRenew() || request.hasExtend();
    Runnable retry =
        () -> {
          dispatcher.removeUnsent(this);
          if (isExempt || dispatcher.budget.tryAcquireRetry(System.nanoTime())) {
            dispatcher.dispatchCall(this);
          } else {
            scheduleRetry(failure, INITIAL_JITTER_MILLIS, MAX_JITTER_MILLIS, false);
          }
        };
    dispatcher.addDelayed(this);
    retryTimer = dispatcher.loop.schedule(retry, delayMillis, MILLISECONDS);
  }

  /** Retries soon if the server at {@code address} has deferred this call for its overload. */
  void skipDelayOf(String address) {
    Response failure = Objects.requireNonNull(lastFailure);
    if (failure.getFailure().getCode() == FailureCode.OVERLOADED
        && Objects.requireNonNull(attempt).endpoint().equals(address)
        && Objects.requireNonNull(retryTimer).cancel(false)) {
      dispatcher.removeUnsent(this);
      scheduleRetry(failure, 0, INITIAL_JITTER_MILLIS, /* isFailover= */ true);
    }
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - getDeadlineNanos() >= 0;
  }

  /** A dequeue that servers only refused has no job to preserve, unless a proxy repeated it. */
  long getDeadlineNanos() {
    return request.hasDequeue() && !isResultLost
        ? deadlineNanos
        : deadlineNanos + resumeTimeoutNanos;
  }

  /** Returns true for a retry whose timer ran late, for example after the process was suspended. */
  boolean isExpiredRetry() {
    return attemptCount > 0 && (isExpired(System.nanoTime()) || isPastSettlementLimit());
  }

  /** A transfer takes as long as its size requires, and has a timeout for each message instead. */
  boolean isAttemptExpired(long nowNanos) {
    if (transfer != null) {
      return isPastSettlementLimit();
    }
    // On a slow link, the server's timeout starts only once a large request has arrived.
    return nowNanos - attemptDeadlineNanos >= 0
        && (!isInGracePeriod(nowNanos) || isExpired(nowNanos));
  }

  /**
   * A resumable call needs no limit if its ID has a time: a server that may have dropped the record
   * answers {@code OUTCOME_UNKNOWN} by itself.
   */
  private boolean isPastSettlementLimit() {
    return maybeApplied
        && (resumeTimeoutNanos == 0 || RequestIds.parseTimeMillis(requestId) == 0)
        && dispatcher.options.clock.readNanos() - startBootNanos >= SETTLEMENT_LIMIT_NANOS;
  }

  void recordPingTimeout() {
    pingTimeoutCount++;
  }

  /**
   * On a slow link, a ping waits behind a large request or response. Each ping timeout therefore
   * doubles the time for which this call's next attempt may keep its connection silent.
   */
  boolean isInGracePeriod(long nowNanos) {
    // Flow control shows an upload's progress only once a megabyte. Its own timeout remains.
    // A wait for a newer state is a transfer too, but may be idle until its wait has ended.
    if (transfer != null
        && pingTimeoutCount >= PING_TIMEOUTS_OF_SLOW_LINK
        && Objects.requireNonNull(attempt).request().getGetState().getWaitMs() <= 1) {
      return true;
    }
    return pingTimeoutCount > 0
        && nowNanos - Objects.requireNonNull(attempt).sentNanos()
            < SECONDS.toNanos(1L << Math.min(pingTimeoutCount, 6));
  }

  /** One failure is usually the key's owner or the store; a second suggests the endpoint. */
  boolean shouldAvoid(String address) {
    return attemptCount >= 2
        && Objects.requireNonNull(attempt).endpoint().equals(address)
        && Objects.requireNonNull(lastFailure).getFailure().getCode() != FailureCode.OVERLOADED;
  }

  /** Ends a call that has no open attempt with its last failure, or else with {@code reason}. */
  void abandonCall(String reason) {
    failCall(
        lastFailure == null
            ? Responses.createFailure(FailureCode.UNAVAILABLE, reason)
            : lastFailure);
  }

  /** Ends the call with a failure that says nothing about its earlier attempts. */
  void failCall(Response response) {
    if (retryTimer != null) {
      retryTimer.cancel(false);
    }
    Failure failure = response.getFailure();
    if (maybeApplied) {
      // The code tells a worker or a wait that no repeat can succeed.
      boolean keepsCode = failure.getCode() == FailureCode.PERMISSION_DENIED && !isResultLost;
      deliverReply(
          Responses.createUnknownFailure(
              keepsCode ? failure.getCode() : FailureCode.OUTCOME_UNKNOWN,
              "request_id \"%s\" may have been applied; no result after %d attempts: %s"
                  .formatted(requestId, attemptCount, failure.getMessage())));
    } else if (failure.getCode() == FailureCode.OUTCOME_UNKNOWN) {
      // A read has no effect that could be unknown.
      deliverReply(Responses.createFailure(FailureCode.UNAVAILABLE, failure.getMessage()));
    } else if (Responses.hasUnknownOutcome(failure)) {
      deliverReply(Responses.createFailure(failure.getCode(), failure.getMessage()));
    } else {
      deliverReply(response);
    }
  }

  private void deliverReply(Response response) {
    if (response.hasEnqueue()) {
      dispatcher.partitionCounts.recordCount(
          request.getEnqueue().getQueue(), response.getEnqueue().getPartitionCount());
    }
    dispatcher.enqueueWindows.endCall(this);
    runCallback(
        () ->
            callback.accept(
                new Reply(response, requestId, getSentNanos(), sentBootNanos, attemptCount)));
  }

  /** Keeps an exception in the caller's code from failing the other calls on the connection. */
  private static void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException | AssertionError e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
