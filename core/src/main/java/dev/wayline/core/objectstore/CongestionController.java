package dev.wayline.core.objectstore;

import dev.wayline.core.port.ObjectStore.Failed;
import org.jspecify.annotations.Nullable;

/**
 * Finds the request rate that the store accepts from one loop. It is CUBIC on a rate: throttling
 * sets the limit just below the accepted rate, from where it grows slowly and then quickly.
 *
 * <p>Slowing down does not cure an outage or random errors. While those last, the limit only keeps
 * retries from adding to the healthy rate. Rates are requests per second. See
 * journal/decisions/congestion-control.md.
 */
final class CongestionController {
  private static final long WINDOW_MILLIS = 250;
  private static final int AMPLE_RESULT_COUNT = 64;
  private static final int MIN_RESULT_COUNT = 4;
  private static final double MAX_THROTTLED_FRACTION = 0.04;
  private static final double MAX_ERROR_FRACTION = 0.3;
  private static final double MIN_RATE = 10;
  private static final double UNLIMITED_RATE = 1e9;
  private static final double DECREASE_FRACTION = 0.1;
  private static final long PLATEAU_MILLIS = 1500;
  private static final double CATCH_UP_FACTOR = 1.2;
  private static final long MAX_DEGRADED_MILLIS = 5000;

  /** For a loop that was new or idle before an outage, and so knows no healthy rate. */
  private static final double MIN_RESTART_RATE = 300;

  private long windowStartMillis;
  private int sentCount;
  private int successCount;
  private int throttledCount;
  private int errorCount;

  private double healthyRate;
  private double plateauRate = UNLIMITED_RATE;
  private long decreaseMillis;

  /** The highest accepted rate in a series of decreases with no recovery between them. */
  private double seriesRate;

  private boolean isInSeries;
  private long degradedUntilMillis;
  private boolean isDegraded;
  private boolean isCatchingUp;

  CongestionController(long nowMillis) {
    windowStartMillis = nowMillis;
    decreaseMillis = nowMillis;
    degradedUntilMillis = nowMillis;
  }

  double getRateLimit(long nowMillis) {
    double progress = (nowMillis - decreaseMillis) / (double) PLATEAU_MILLIS;
    double offset = progress - 1;
    // The second term lifts a very low limit quickly.
    double scale = DECREASE_FRACTION * plateauRate + (offset > 1 ? MIN_RATE * (offset - 1) : 0);
    return plateauRate + scale * offset * offset * offset;
  }

  /** Returns whether the limit only spreads an outage's backlog, and the store accepts more. */
  boolean isCatchingUp() {
    return isCatchingUp;
  }

  void recordSend() {
    sentCount++;
  }

  /** Records an attempt's result, which is a success if {@code failure} is null. */
  void recordResult(@Nullable Failed failure, long sentMillis, long nowMillis) {
    if (sentMillis < decreaseMillis) {
      return; // It says nothing about the present limit.
    }
    if (failure == null) {
      successCount++;
    } else if (failure.cause() == Failed.Cause.THROTTLED) {
      throttledCount++;
    } else if (failure.cause() == Failed.Cause.TRANSIENT) {
      errorCount++;
    }
    int resultCount = successCount + throttledCount + errorCount;
    if (resultCount >= MIN_RESULT_COUNT
        && nowMillis - windowStartMillis >= getWindowMillis(resultCount)) {
      evaluateWindow(resultCount, nowMillis);
      windowStartMillis = nowMillis;
      sentCount = 0;
      successCount = 0;
      throttledCount = 0;
      errorCount = 0;
    }
  }

  /** The more evidence a window has, the sooner it ends. */
  private long getWindowMillis(int resultCount) {
    if (throttledCount >= AMPLE_RESULT_COUNT / 4) {
      return WINDOW_MILLIS / 2;
    }
    return resultCount >= AMPLE_RESULT_COUNT ? WINDOW_MILLIS : 3 * WINDOW_MILLIS;
  }

  private void evaluateWindow(int resultCount, long nowMillis) {
    double sentRate = 1000.0 * sentCount / (nowMillis - windowStartMillis);
    double acceptedRate = sentRate * successCount / resultCount;
    boolean isThrottled = throttledCount > Math.max(1, MAX_THROTTLED_FRACTION * resultCount);
    boolean wasDegraded = isDegraded;
    boolean isRateIndependent = isThrottled && sentRate < seriesRate / 2;
    if (isRateIndependent) {
      // Half the rate is still throttled, so the cause is probably no rate limit. The loop returns
      // to less than its best rate: if there is a limit, exceeding it would mislead the other
      // loops.
      healthyRate = Math.max(0.9 * healthyRate, 0.7 * seriesRate);
    }
    boolean isFailing =
        isRateIndependent
            || successCount == 0
            || errorCount > Math.max(MIN_RESULT_COUNT, MAX_ERROR_FRACTION * resultCount);
    if (isFailing) {
      degradedUntilMillis = nowMillis + MAX_DEGRADED_MILLIS;
    }
    isDegraded = isFailing || (wasDegraded && isThrottled && nowMillis < degradedUntilMillis);
    if (isDegraded || nowMillis - decreaseMillis > 2 * PLATEAU_MILLIS) {
      isInSeries = false;
      seriesRate = 0;
    }

    if (isDegraded) {
      // The limit falls further only when nearly all requests fail.
      restartCurve(Math.min(5 * acceptedRate, healthyRate), nowMillis);
    } else if (isThrottled) {
      // A series' first window includes the burst that the store tolerates.
      seriesRate = isInSeries ? Math.max(seriesRate, acceptedRate) : 0;
      isInSeries = true;
      restartCurve(acceptedRate, nowMillis);
    } else if (wasDegraded) {
      restartCurve(Math.max(MIN_RESTART_RATE, CATCH_UP_FACTOR * healthyRate), nowMillis);
      isCatchingUp = true;
    } else if (!isInSeries) {
      healthyRate += 0.1 * (acceptedRate - healthyRate);
    }
  }

  private void restartCurve(double rate, long nowMillis) {
    isCatchingUp = false;
    plateauRate = Math.max(MIN_RATE, rate);
    decreaseMillis = nowMillis;
  }
}
