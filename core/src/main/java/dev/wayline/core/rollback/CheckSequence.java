package dev.wayline.core.rollback;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Numbers one endpoint's checks, so that a request can wait for one that started after it. A store
 * can go back without an interruption, so an earlier check proves nothing about that request.
 *
 * <p>A read of the newest {@link RollbackMarker} version passes. Any other result may be stale, so
 * after a few of them a write check decides. Every loop may request a check; the rest belongs to
 * {@code mainLoop}.
 */
final class CheckSequence {
  /** The requests of this time share a read, unless no read is in flight. */
  private static final long READ_INTERVAL_MILLIS = 25;

  /** The interval once {@link #BUSY_REQUEST_COUNT} requests share the next read. */
  private static final long BUSY_READ_INTERVAL_MILLIS = 10;

  private static final int BUSY_REQUEST_COUNT = 24;

  /** Commits need no reads, so after this time a write check runs beside the read. */
  static final long SLOW_READ_MILLIS = 300;

  private static final int MAX_READ_COUNT = 16;

  /**
   * The limit while reads fail or are slow. More would queue in an outage, and burst at its end.
   */
  private static final int MAX_FAILING_READ_COUNT = 4;

  /** This many consecutive reads of an old version start a write check. */
  private static final int MAX_STALE_READ_COUNT = 3;

  private final Loop mainLoop;
  private final Consumer<Consumer<RollbackMarker.Verdict>> readChecker;
  private final Runnable startWriteCheck;
  private final AtomicLong requestedNumber = new AtomicLong();
  private final AtomicInteger unreadRequestCount = new AtomicInteger();
  private volatile long startedNumber;
  private volatile long passedNumber;

  private List<Waiter> waiters = new ArrayList<>();
  private Cancellable readTimer = Cancellable.NONE;
  private long startedReadNumber;
  private long passedReadNumber;
  private long failedReadNumber;
  private long readStartMillis;
  private int readCount;
  private long staleReadCount;

  private record Waiter(long checkNumber, Loop loop, Runnable task) {}

  /** {@code startWriteCheck} does nothing while such a check runs. */
  CheckSequence(
      Loop mainLoop,
      Consumer<Consumer<RollbackMarker.Verdict>> readChecker,
      Runnable startWriteCheck) {
    this.mainLoop = mainLoop;
    this.readChecker = readChecker;
    this.startWriteCheck = startWriteCheck;
  }

  /** Returns the number of a check that starts after this call. */
  long requestCheck() {
    long checkNumber = startedNumber + 1;
    boolean isFirst =
        requestedNumber.get() < checkNumber
            && requestedNumber.getAndAccumulate(checkNumber, Math::max) < checkNumber;
    if (unreadRequestCount.incrementAndGet() == BUSY_REQUEST_COUNT || isFirst) {
      mainLoop.execute(this::startDueChecks);
    }
    return checkNumber;
  }

  boolean hasPassed(long checkNumber) {
    return checkNumber <= passedNumber;
  }

  void awaitCheck(long checkNumber, Loop loop, Runnable task) {
    mainLoop.execute(() -> releaseOrAddWaiter(new Waiter(checkNumber, loop, task)));
  }

  /** Returns the number of a check that is about to send its first request. */
  long allocateNumber() {
    long checkNumber = startedNumber + 1;
    startedNumber = checkNumber;
    return checkNumber;
  }

  void recordPass(long checkNumber) {
    passedNumber = Math.max(passedNumber, checkNumber);
    List<Waiter> earlierWaiters = waiters;
    waiters = new ArrayList<>();
    earlierWaiters.forEach(this::releaseOrAddWaiter);
    startDueChecks();
  }

  /** Starts a read that no request waits for, unless one is in flight. */
  void pollRollbackMarker() {
    if (readCount == 0) {
      startRead();
    }
  }

  private void releaseOrAddWaiter(Waiter waiter) {
    if (hasPassed(waiter.checkNumber)) {
      waiter.loop.execute(waiter.task);
    } else {
      waiters.add(waiter);
    }
  }

  private void startDueChecks() {
    readTimer.cancel();
    long checkNumber = requestedNumber.get();
    if (hasPassed(checkNumber)) {
      return;
    }
    boolean areReadsFailing = failedReadNumber > passedReadNumber;
    if (areReadsFailing) {
      startWriteCheck.run();
    }
    if (checkNumber > startedReadNumber
        && readCount < (areReadsFailing ? MAX_FAILING_READ_COUNT : MAX_READ_COUNT)) {
      long intervalMillis =
          unreadRequestCount.get() < BUSY_REQUEST_COUNT
              ? READ_INTERVAL_MILLIS
              : BUSY_READ_INTERVAL_MILLIS;
      long delayMillis = readStartMillis + intervalMillis - mainLoop.getMonotonicMillis();
      if (readCount == 0 || delayMillis <= 0) {
        startRead();
      } else {
        readTimer = mainLoop.schedule(delayMillis, this::startDueChecks);
      }
    }
  }

  private void startRead() {
    unreadRequestCount.set(0);
    long checkNumber = allocateNumber();
    startedReadNumber = checkNumber;
    readStartMillis = mainLoop.getMonotonicMillis();
    readCount++;
    Cancellable slowTimer =
        mainLoop.schedule(SLOW_READ_MILLIS, () -> recordFailedRead(checkNumber));
    readChecker.accept(
        verdict -> {
          slowTimer.cancel();
          readCount--;
          if (verdict == RollbackMarker.Verdict.INTACT) {
            staleReadCount = 0;
            passedReadNumber = Math.max(passedReadNumber, checkNumber);
            recordPass(checkNumber);
            return;
          }
          if (verdict != RollbackMarker.Verdict.INCONCLUSIVE && !hasPassed(checkNumber)) {
            // Each write makes the next seconds' reads stale again, and costs more than a read.
            if (++staleReadCount < MAX_STALE_READ_COUNT) {
              startRead();
              return;
            }
            startWriteCheck.run();
          }
          recordFailedRead(checkNumber);
        });
  }

  private void recordFailedRead(long checkNumber) {
    failedReadNumber = Math.max(failedReadNumber, checkNumber);
    startDueChecks();
  }
}
