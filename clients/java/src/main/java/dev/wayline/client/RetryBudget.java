package dev.wayline.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the retries in each 10 s window to 10% of the calls, plus a reserve.
 *
 * <p>When the owner of many keys fails, every attempt in flight can fail at once, through a healthy
 * server. The reserve therefore follows the peak number of attempts in flight.
 */
final class RetryBudget {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int CALLS_PER_RETRY = 10;
  private static final int MIN_RESERVE = 20;
  private static final int RESERVE_PER_ATTEMPT_IN_FLIGHT = 2;

  private long windowStartNanos;
  private int callCount;
  private int retryCount;
  private int peakInFlightCount;
  private int previousLimit;

  RetryBudget(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void recordFirstAttempt(int inFlightCount, long nowNanos) {
    advanceWindow(nowNanos);
    callCount++;
    peakInFlightCount = Math.max(peakInFlightCount, inFlightCount);
  }

  boolean tryAcquireRetry(long nowNanos) {
    advanceWindow(nowNanos);
    if (retryCount >= Math.max(previousLimit, computeLimit())) {
      return false;
    }
    retryCount++;
    return true;
  }

  private int computeLimit() {
    return callCount / CALLS_PER_RETRY
        + MIN_RESERVE
        + RESERVE_PER_ATTEMPT_IN_FLIGHT * peakInFlightCount;
  }

  private void advanceWindow(long nowNanos) {
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    // Long polls outlive several windows, so the reserve decays instead of restarting.
    previousLimit = computeLimit();
    peakInFlightCount = peakInFlightCount * 7 / 8;
    windowStartNanos = nowNanos;
    callCount = 0;
    retryCount = 0;
  }
}
