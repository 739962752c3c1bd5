package dev.wayline.core.rollback;

import dev.wayline.core.async.Backoff;
import dev.wayline.core.objectstore.StoreGuard;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Holds back one endpoint's commits from an interruption until the next {@link RollbackMarker}
 * check. An idle server cannot see an outage, so any time without an answer counts as an
 * interruption. That check writes, because a restarted store may still serve the lost versions to
 * reads. Without an interruption, any check of the {@link CheckSequence} suffices.
 *
 * <p>Every loop may call it. The checks and the waiters belong to {@code mainLoop}.
 */
final class CommitBarrier implements StoreGuard.Barrier {

  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 16;

  /** A rollback can be detected only if it undoes a check, so one follows each commit this soon. */
  static final long CHECK_DELAY_MILLIS = 2000;

  /** Stale reads hide a {@link ServerFence}, so the first commit after this time awaits a write. */
  private static final long MAX_CHECK_AGE_MILLIS = 1000;

  private static final int MAX_BACKOFF_COUNT = 4;
  private static final long SLOW_CHECK_MILLIS = 500;

  private final Loop mainLoop;
  private final long maxSilenceMillis;
  private final Consumer<Consumer<RollbackMarker.Verdict>> checker;
  private final LongConsumer pinger;
  private final BooleanSupplier createsOnIfMatch;
  private final CheckSequence checks;
  private final AtomicInteger sentCommitCount = new AtomicInteger();
  private final AtomicBoolean isWatchingSilence = new AtomicBoolean();
  private final AtomicLong interruptionCount = new AtomicLong(1);
  private final AtomicLong outageCount = new AtomicLong();
  private final AtomicInteger consecutiveFailureCount = new AtomicInteger();
  private final AtomicBoolean hasUncheckedCommit = new AtomicBoolean();
  private volatile long checkedInterruptionCount;
  private volatile long silenceStartMillis;
  private volatile long checkStartMillis;
  private volatile long passedWriteNumber;

  private List<Waiter> waiters = new ArrayList<>();
  private Cancellable checkTimer = Cancellable.NONE;
  private boolean isChecking;
  private long previousCheckMillis;
  private volatile long minHedgeDelayMillis;

  private record Waiter(long interruptionCount, Loop loop, Runnable task) {}

  CommitBarrier(
      Loop mainLoop,
      long maxSilenceMillis,
      Consumer<Consumer<RollbackMarker.Verdict>> checker,
      Consumer<Consumer<RollbackMarker.Verdict>> readChecker,
      LongConsumer pinger,
      BooleanSupplier createsOnIfMatch) {
    this.checks = new CheckSequence(mainLoop, readChecker, this::startCheck);
    this.maxSilenceMillis = maxSilenceMillis;
    this.mainLoop = mainLoop;
    this.checker = checker;
    this.pinger = pinger;
    this.createsOnIfMatch = createsOnIfMatch;
    this.silenceStartMillis = mainLoop.getMonotonicMillis();
  }

  @Override
  public boolean isOpen() {
    return checkedInterruptionCount == interruptionCount.get();
  }

  @Override
  public long getOutageCount() {
    return outageCount.get();
  }

  /** The rollback marker's newest version can be as old, so a read of it would prove no more. */
  @Override
  public boolean isCheckedByCas(long baseAgeMillis) {
    return baseAgeMillis <= CHECK_DELAY_MILLIS && !createsOnIfMatch.getAsBoolean();
  }

  @Override
  public long requestCheck() {
    return checks.requestCheck();
  }

  @Override
  public void requestWriteCheckSince(long startMillis) {
    if (checkStartMillis <= startMillis) {
      mainLoop.execute(this::startCheck);
    }
  }

  @Override
  public boolean hasVerdict(long checkNumber) {
    return checks.hasPassed(checkNumber);
  }

  @Override
  public void awaitVerdict(long checkNumber, Loop loop, Runnable task) {
    checks.awaitCheck(checkNumber, loop, task);
  }

  @Override
  public void awaitWriteVerdict(long checkNumber, Loop loop, Runnable task) {
    checks.awaitCheck(
        checkNumber,
        loop,
        () -> {
          if (isOpen() || checkNumber <= passedWriteNumber) {
            task.run();
          } else {
            awaitCheck(loop, task);
          }
        });
  }

  /** Only {@code mainLoop} may call it. */
  void pollRollbackMarker() {
    checks.pollRollbackMarker();
  }

  @Override
  public long getMinHedgeDelayMillis() {
    return minHedgeDelayMillis;
  }

  /** Counts the present silence as an interruption if it has lasted too long. */
  void checkSilence(long nowMillis) {
    if (nowMillis - silenceStartMillis > maxSilenceMillis) {
      endSilence(nowMillis);
    }
  }

  /** Starts the check that a commit will need, so that the two overlap. */
  @Override
  public void prepareCommit(long nowMillis) {
    checkSilence(nowMillis);
    if (nowMillis - checkStartMillis > MAX_CHECK_AGE_MILLIS
        && !hasUncheckedCommit.get()
        && isOpen()) {
      recordInterruption();
    }
    if (!isOpen()) {
      mainLoop.execute(this::startCheck);
    }
    sentCommitCount.incrementAndGet();
    if (!isWatchingSilence.get() && !isWatchingSilence.getAndSet(true)) {
      mainLoop.execute(this::preventSilence);
    }
  }

  @Override
  public void finishCommit() {
    sentCommitCount.decrementAndGet();
  }

  @Override
  public void recordAnswer(long nowMillis) {
    endSilence(nowMillis);
    if (consecutiveFailureCount.get() > 0) {
      consecutiveFailureCount.set(0);
    }
  }

  @Override
  public void recordFailure() {
    if (consecutiveFailureCount.incrementAndGet() >= MAX_CONSECUTIVE_FAILURE_COUNT) {
      recordOutage();
    }
  }

  void recordInterruption() {
    interruptionCount.incrementAndGet();
  }

  void recordCommit() {
    if (!hasUncheckedCommit.get() && !hasUncheckedCommit.getAndSet(true)) {
      mainLoop.execute(this::scheduleCheck);
    }
  }

  @Override
  public void awaitCheck(Loop loop, Runnable task) {
    Waiter waiter = new Waiter(interruptionCount.get(), loop, task);
    mainLoop.execute(() -> releaseOrAddWaiter(waiter));
  }

  /** Only {@code mainLoop} may call it. */
  void startCheck() {
    if (!isChecking) {
      isChecking = true;
      runCheck(1);
    }
  }

  /** A slow commit is itself a silence, and would have to wait for a second check. */
  private void preventSilence() {
    isWatchingSilence.set(false);
    if (sentCommitCount.get() == 0 || isWatchingSilence.getAndSet(true)) {
      return;
    }
    long intervalMillis = maxSilenceMillis / 2;
    long silenceMillis = mainLoop.getMonotonicMillis() - silenceStartMillis;
    // After a longer silence the second check is due anyway.
    if (silenceMillis >= intervalMillis && silenceMillis < maxSilenceMillis) {
      pinger.accept(intervalMillis);
    }
    mainLoop.schedule(
        silenceMillis < intervalMillis ? intervalMillis - silenceMillis : intervalMillis / 2,
        this::preventSilence);
  }

  private void recordOutage() {
    outageCount.incrementAndGet();
    recordInterruption();
  }

  private void endSilence(long nowMillis) {
    long silenceMillis = nowMillis - silenceStartMillis;
    if (silenceMillis > maxSilenceMillis) {
      // First, so that a loop that sees the new start also sees the interruption.
      recordOutage();
    }
    if (silenceMillis > 0) {
      silenceStartMillis = nowMillis;
    }
  }

  private void releaseOrAddWaiter(Waiter waiter) {
    if (waiter.interruptionCount <= checkedInterruptionCount) {
      waiter.loop.execute(waiter.task);
    } else {
      waiters.add(waiter);
      startCheck();
    }
  }

  private void scheduleCheck() {
    checkTimer.cancel();
    checkTimer = mainLoop.schedule(CHECK_DELAY_MILLIS, this::startCheck);
  }

  private void runCheck(int attemptCount) {
    long coveredCount = interruptionCount.get();
    checkTimer.cancel();
    hasUncheckedCommit.set(false);
    long startMillis = mainLoop.getMonotonicMillis();
    checkStartMillis = startMillis;
    long checkNumber = checks.allocateNumber();
    checker.accept(
        verdict -> {
          recordCheckDuration(
              verdict == RollbackMarker.Verdict.INTACT
                  ? mainLoop.getMonotonicMillis() - startMillis
                  : 0);
          if (verdict == RollbackMarker.Verdict.CONFLICT) {
            recordInterruption();
          }
          if (verdict == RollbackMarker.Verdict.CONFLICT
              || verdict == RollbackMarker.Verdict.INCONCLUSIVE) {
            Backoff.scheduleRetry(
                mainLoop,
                Math.min(attemptCount, MAX_BACKOFF_COUNT),
                () -> runCheck(attemptCount + 1));
          } else {
            passedWriteNumber = checkNumber;
            finishCheck(coveredCount);
            checks.recordPass(checkNumber);
          }
        });
  }

  /** One slow check may be an outlier, which is what hedges are for. */
  private void recordCheckDuration(long checkMillis) {
    long latencyMillis = Math.min(previousCheckMillis, checkMillis);
    previousCheckMillis = checkMillis;
    minHedgeDelayMillis = latencyMillis > SLOW_CHECK_MILLIS ? 2 * latencyMillis : 0;
  }

  private void finishCheck(long coveredCount) {
    isChecking = false;
    checkedInterruptionCount = coveredCount;
    if (hasUncheckedCommit.get()) {
      scheduleCheck();
    }
    List<Waiter> earlierWaiters = waiters;
    waiters = new ArrayList<>();
    earlierWaiters.forEach(this::releaseOrAddWaiter);
  }
}
