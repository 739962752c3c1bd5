package dev.wayline.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the retries in each 10 s window to 10% of the calls, plus a reserve.
 *
 * <p>When the owner of many keys fails, every attempt in flight can fail at once, through a healthy
 * server. The reserve therefore follows the peak number of attempts in flight.
 *
 * <p>An outage exhausts the budget. Some retries still probe for its end, and each retry that
 * succeeds allows ten more, so the waiting calls resume as fast as the servers answer them.
 */
final class RetryBudget {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int CALLS_PER_RETRY = 10;
  private static final int MIN_RESERVE = 20;
  private static final int RESERVE_PER_ATTEMPT_IN_FLIGHT = 2;
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long windowStartNanos;
  private long lastRetryNanos;
  private int callCount;
  private int retryCount;
  private int peakInFlightCount;
  private int previousLimit;

  RetryBudget(long nowNanos) {
    windowStartNanos = nowNanos;
    lastRetryNanos = nowNanos;
  }

  void recordFirstAttempt(int inFlightCount, long nowNanos) {
    advanceWindow(nowNanos);
    callCount++;
    peakInFlightCount = Math.max(peakInFlightCount, inFlightCount);
  }

  boolean tryAcquireRetry(long nowNanos) {
    advanceWindow(nowNanos);
    if (retryCount >= getLimit() && nowNanos - lastRetryNanos < PROBE_INTERVAL_NANOS) {
      return false;
    }
    lastRetryNanos = nowNanos;
    retryCount++;
    return true;
  }

  void recordSuccessfulRetry() {
    retryCount = Math.max(0, Math.min(retryCount, getLimit()) - CALLS_PER_RETRY);
  }

  private int getLimit() {
    return Math.max(previousLimit, computeLimit());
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
