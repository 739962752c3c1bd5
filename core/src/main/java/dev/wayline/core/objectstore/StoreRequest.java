package dev.wayline.core.objectstore;

import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.StoreGuard.Barrier;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.ObjectStore.Failed;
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
  private OptionalLong baseWriteMillis = OptionalLong.empty();
  private boolean isFinished;
  private Consumer<R> onLateResult = _ -> {};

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

  /** Ends the request and runs {@code onTimeout}, unless a result is accepted in time. */
  public void setTimeout(long timeoutMillis, Runnable onTimeout) {
    timeout =
        context.loop.schedule(
            timeoutMillis,
            () -> {
              cancel();
              onTimeout.run();
            });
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
  }

  /**
   * Without {@code baseWriteMillis}, the result waits for a check that starts after it: the
   * precondition from a stale read holds again if the store goes back during the commit.
   */
  void setBaseWriteMillis(OptionalLong baseWriteMillis) {
    this.baseWriteMillis = baseWriteMillis;
    checksAfterResult = baseWriteMillis.isEmpty();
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
    operation.scheduler.submitRequest(this);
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
  void sendAttempt() {
    inFlightCount++;
    long startMillis = context.loop.getMonotonicMillis();
    if (operation.isCommit && barrier != null) {
      barrier.prepareCommit(startMillis);
    }
    long checkNumber = requestCheck(startMillis);
    operation.sender.accept(result -> handleResult(result, startMillis, checkNumber));
    scheduleHedge();
  }

  /**
   * Returns 0 if the attempt needs no check. A root that has gone back must not be loaded either.
   */
  private long requestCheck(long nowMillis) {
    if (barrier == null
        || operation.latency == null
        || checksAfterResult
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
    if (operation.scheduler.tryAcquireHedge()) {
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
      if (operation.latency != null) {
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
