package dev.wayline.core.objectstore;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.StoreGuard.Barrier;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The server's only retry layer. It repeats one store request, after a backoff when an attempt
 * fails and as a hedge when an attempt is slow, until its handler accepts a result.
 */
public final class StoreRequest<R> extends RequestScheduler.Request implements Cancellable {
  /** A stale read is no sign of overload, and the next one may reach another replica. */
  private static final int PROMPT_REREAD_COUNT = 3;

  /** On a fast link, a transfer becomes overdue just after its hedge delay. */
  private static final long OVERDUE_POLL_MILLIS = 20;

  private final RequestContext context;
  private final Operation<R> operation;
  private final Handler<R> handler;
  private final @Nullable Barrier barrier;
  private Priority priority;
  private Cancellable nextAttempt = Cancellable.NONE;
  private Cancellable timeout = Cancellable.NONE;
  private int inFlightCount;
  private int resultCount;
  private boolean hasUnknownAttempt;
  private boolean hasHeldSuccess;
  private boolean checksAfterResult;
  private boolean needsCheck = true;
  private OptionalLong baseWriteMillis = OptionalLong.empty();
  private boolean isFinished;
  private Consumer<R> onLateResult = _ -> {};
  private long sentMillis;

  // Only a transfer uses these.
  private @Nullable TransferWindow window;
  private @Nullable TransferGroup group;
  private @Nullable Transfer waitingTransfer;
  private Cancellable refusal = Cancellable.NONE;
  private OptionalLong waitStartMillis = OptionalLong.empty();
  private long uncountedMillis;

  /** Receives the result of each attempt. */
  @FunctionalInterface
  public interface Handler<R> {
    /** Returns true to end the request, or false to have it repeated. */
    boolean acceptResult(R result, StoreRequest<R> request);
  }

  /** One attempt. It is not hedged when {@code latency} is null. */
  record Operation<R>(
      String name,
      RequestScheduler scheduler,
      Consumer<Consumer<R>> sender,
      @Nullable LatencyEstimator latency,
      int byteCount,
      boolean isCommit) {}

  StoreRequest(
      RequestContext context, Operation<R> operation, Priority priority, Handler<R> handler) {
    this.context = context;
    this.operation = operation;
    this.priority = priority;
    this.handler = handler;
    this.barrier = context.guard.findBarrier(operation.name);
  }

  /** Returns whether an attempt other than the one being handled may have been applied. */
  public boolean isAmbiguous() {
    return hasUnknownAttempt || inFlightCount > 0;
  }

  public int getResultCount() {
    return resultCount;
  }

  /**
   * Ends the request and runs {@code onTimeout}, unless a result is accepted in time. The time for
   * which a transfer waits behind others that succeed does not count.
   */
  public void setTimeout(long timeoutMillis, Runnable onTimeout) {
    timeout =
        context.loop.schedule(
            timeoutMillis,
            () -> {
              recordWait();
              long extensionMillis = uncountedMillis;
              uncountedMillis = 0;
              if (extensionMillis > 0) {
                setTimeout(extensionMillis, onTimeout);
              } else {
                cancel();
                onTimeout.run();
              }
            });
  }

  /**
   * Makes each attempt wait for its turn in {@code window}. Precedes the first attempt. The request
   * ends with {@code onRefused} if no transfer of {@code group} starts in time.
   */
  void setWindow(TransferWindow window, TransferGroup group, Runnable onRefused) {
    this.window = window;
    this.group = group;
    if (!group.isAdmitted()) {
      // Callers that were refused together would return together, and leave the link idle until
      // then.
      long maxWaitMillis = group.getMaxWaitMillis();
      refusal =
          context.loop.schedule(
              context.loop.getRandom().nextLong(maxWaitMillis / 2, maxWaitMillis),
              () -> {
                if (!group.isAdmitted()) {
                  cancel();
                  onRefused.run();
                }
              });
    }
  }

  /** Receives the results of the attempts that are in flight when the request ends. */
  public void setLateResultHandler(Consumer<R> onLateResult) {
    this.onLateResult = onLateResult;
  }

  @Override
  public void cancel() {
    isFinished = true;
    operation.scheduler.removeRequest(this);
    nextAttempt.cancel();
    timeout.cancel();
    refusal.cancel();
    withdrawTransfer();
  }

  private void withdrawTransfer() {
    if (waitingTransfer != null && requireNonNull(window).tryRemoveWaiting(waitingTransfer)) {
      waitingTransfer = null;
      operation.scheduler.recordWithdrawal(this);
    }
  }

  /**
   * Without {@code baseWriteMillis}, the result waits for a check that starts after it: the
   * precondition from a stale read holds again if the store goes back during the commit.
   */
  void setBaseWriteMillis(OptionalLong baseWriteMillis) {
    this.baseWriteMillis = baseWriteMillis;
    checksAfterResult = baseWriteMillis.isEmpty();
  }

  /** For a read whose result is not loaded, and whose caller has checks of its own. */
  void disableCheck() {
    needsCheck = false;
  }

  /** Lets the request inherit the priority of work that waits for it. */
  public void raisePriority(Priority inherited) {
    if (inherited.rank < priority.rank) {
      boolean wasQueued = operation.scheduler.removeRequest(this);
      priority = inherited;
      if (wasQueued) {
        submitAttempt();
      }
    }
  }

  void submitAttempt() {
    if (window != null && inFlightCount == 0 && waitStartMillis.isEmpty()) {
      waitStartMillis = OptionalLong.of(context.loop.getMonotonicMillis());
    }
    if (waitingTransfer == null) {
      operation.scheduler.submitRequest(this);
    }
  }

  @Override
  String getName() {
    return operation.name;
  }

  @Override
  Priority getPriority() {
    return priority;
  }

  @Override
  int getByteCount() {
    return operation.byteCount;
  }

  @Override
  boolean isTransfer() {
    return window != null;
  }

  @Override
  void sendAttempt() {
    if (window == null) {
      sendToStore(null);
      return;
    }
    waitingTransfer =
        new Transfer(
            operation.byteCount,
            requireNonNull(group).isStream(),
            context.loop,
            this::startTransfer);
    if (window.startOrQueue(waitingTransfer)) {
      startTransfer();
    }
  }

  private void startTransfer() {
    Transfer transfer = requireNonNull(waitingTransfer);
    waitingTransfer = null;
    if (isFinished) {
      requireNonNull(window).releaseTransfer(transfer);
      operation.scheduler.recordWithdrawal(this);
      return;
    }
    recordWait();
    waitStartMillis = OptionalLong.empty();
    requireNonNull(group).markAdmitted();
    sendToStore(transfer);
  }

  /** A wait behind transfers that do not end counts, so that a silent store is noticed. */
  private void recordWait() {
    if (waitStartMillis.isPresent()) {
      long startMillis = waitStartMillis.getAsLong();
      long endMillis = Math.max(startMillis, requireNonNull(window).getLastDeliveryMillis());
      uncountedMillis += endMillis - startMillis;
      waitStartMillis = OptionalLong.of(endMillis);
    }
  }

  private void finishTransfer(Transfer transfer, R result, long startMillis) {
    int deliveredBytes =
        switch (result) {
          case Found found -> found.body().size();
          case Written _ -> operation.byteCount;
          default -> 0;
        };
    requireNonNull(window)
        .finishTransfer(
            transfer,
            deliveredBytes,
            context.loop.getMonotonicMillis() - startMillis,
            requireNonNull(operation.latency).getHedgeDelayMillis(0));
  }

  private void sendToStore(@Nullable Transfer transfer) {
    inFlightCount++;
    long startMillis = context.loop.getMonotonicMillis();
    sentMillis = startMillis;
    if (operation.isCommit && barrier != null) {
      barrier.prepareCommit(startMillis);
    }
    long checkNumber = requestCheck(startMillis);
    operation.sender.accept(
        result -> {
          if (transfer != null) {
            withdrawTransfer();
            finishTransfer(transfer, result, startMillis);
          }
          handleResult(result, startMillis, checkNumber);
        });
    scheduleHedge();
  }

  /**
   * Returns 0 if the attempt needs no check. A root that has gone back must not be loaded either.
   */
  private long requestCheck(long nowMillis) {
    if (barrier == null
        || operation.latency == null
        || checksAfterResult
        || !needsCheck
        || !ObjectNames.isCommitName(operation.name)
        || (baseWriteMillis.isPresent()
            && barrier.isCheckedByCas(nowMillis - baseWriteMillis.getAsLong()))) {
      return 0;
    }
    return barrier.requestCheck();
  }

  private void scheduleHedge() {
    if (operation.latency != null) {
      long delayMillis =
          Math.max(
              operation.latency.getHedgeDelayMillis(operation.byteCount),
              barrier == null ? 0 : barrier.getMinHedgeDelayMillis());
      nextAttempt.cancel();
      nextAttempt =
          context.loop.schedule(delayMillis * inFlightCount * inFlightCount, this::sendHedge);
    }
  }

  private void sendHedge() {
    if (window != null && !window.isOverdue(context.loop.getMonotonicMillis() - sentMillis)) {
      nextAttempt = context.loop.schedule(OVERDUE_POLL_MILLIS, this::sendHedge);
    } else if ((window == null || window.hasCapacity()) && operation.scheduler.tryAcquireHedge()) {
      context.counters.incrementCounter(Counter.STORE_HEDGES);
      submitAttempt();
    } else {
      scheduleHedge();
    }
  }

  private void handleResult(R result, long startMillis, long checkNumber) {
    Failed failure =
        switch (result) {
          case Failed failed -> failed;
          case PartlyDeleted partial -> partial.failure();
          default -> null;
        };
    // A queued hedge must not start before the handler has seen this result.
    operation.scheduler.removeRequest(this);
    operation.scheduler.recordResult(this, failure, startMillis);
    if (failure != null) {
      hasUnknownAttempt |= failure.mayBeApplied();
      context.recordFailure(failure);
    } else {
      long latencyMillis = context.loop.getMonotonicMillis() - startMillis;
      // A transfer's duration depends on the link, and would delay the hedges of commits.
      if (operation.latency != null && window == null) {
        operation.latency.recordLatency(latencyMillis, operation.byteCount);
      }
      context.counters.addToCounter(Counter.STORE_LATENCY_MILLISECONDS, latencyMillis);
      context.counters.incrementCounter(Counter.STORE_SUCCESSES);
      if (result instanceof PutResult) {
        context.counters.incrementCounter(Counter.STORE_WRITE_SUCCESSES);
      }
    }
    if (operation.isCommit && barrier != null) {
      barrier.finishCommit();
    }
    if (barrier == null) {
      deliverResult(result);
    } else if (failure == null) {
      passBarrier(barrier, result, checksAfterResult ? barrier.requestCheck() : checkNumber);
    } else {
      if (failure.cause() != Failed.Cause.CONFLICT) {
        barrier.recordFailure();
      }
      deliverResult(result);
    }
  }

  private void passBarrier(Barrier endpointBarrier, R result, long checkNumber) {
    endpointBarrier.recordAnswer(context.loop.getMonotonicMillis());
    if (operation.isCommit) {
      context.guard.recordCommit();
    }
    boolean isInterrupted = operation.isCommit && !endpointBarrier.isOpen();
    if (!isInterrupted && endpointBarrier.hasVerdict(checkNumber)) {
      deliverResult(result);
      return;
    }
    nextAttempt.cancel();
    hasHeldSuccess |= result instanceof Written;
    Runnable onVerdict = () -> deliverHeldResult(result);
    if (isInterrupted) {
      endpointBarrier.awaitCheck(
          context.loop,
          () -> endpointBarrier.awaitWriteVerdict(checkNumber, context.loop, onVerdict));
    } else {
      context.awaitVerdict(endpointBarrier, checkNumber, operation.isCommit, onVerdict);
    }
  }

  private void deliverHeldResult(R result) {
    // The loser of a hedge would make the handler prove the winner with another commit.
    if (hasHeldSuccess && !(result instanceof Written)) {
      inFlightCount--;
    } else {
      deliverResult(result);
    }
  }

  private void deliverResult(R storeResult) {
    inFlightCount--;
    resultCount++;
    Failed alarm = operation.isCommit ? context.guard.getAlarm() : null;
    @SuppressWarnings("unchecked") // Failed is a result of every operation.
    R result = alarm != null ? (R) alarm : storeResult;
    if (isFinished) {
      onLateResult.accept(result);
    } else if (handler.acceptResult(result, this)) {
      cancel();
    } else if (!isFinished) {
      nextAttempt.cancel();
      int failureCount =
          result instanceof Failed ? resultCount : Math.max(0, resultCount - PROMPT_REREAD_COUNT);
      nextAttempt = Backoff.scheduleRetry(context.loop, failureCount, this::submitAttempt);
    }
  }
}
