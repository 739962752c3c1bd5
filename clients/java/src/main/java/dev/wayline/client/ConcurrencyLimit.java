package dev.wayline.client;

/**
 * A congestion window that follows the latency, as in TCP Vegas. It grows until calls take {@link
 * #MAX_QUEUEING_MILLIS} longer than they did at best. See journal/decisions/tenant-flood.md.
 */
final class ConcurrencyLimit {
  static final int MIN_LIMIT = 64;
  static final int INITIAL_LIMIT = 256;

  private static final double MAX_QUEUEING_MILLIS = 150;
  private static final double SAMPLE_WEIGHT = 1.0 / 32;

  /** For each reply, so the limit changes by half in a round trip. */
  private static final double STEP = 0.5;

  private double limit = INITIAL_LIMIT;
  private double meanLatencyMillis;
  private double baseLatencyMillis = Double.POSITIVE_INFINITY;
  private long sampleCount;

  int getLimit() {
    return (int) limit;
  }

  /**
   * Records a successful call.
   *
   * @param concurrency the number of open calls when it started, with itself
   * @param isLimiting whether calls are waiting for the limit
   */
  void recordLatency(double latencyMillis, int concurrency, boolean isLimiting) {
    double weight = Math.max(SAMPLE_WEIGHT, 1.0 / ++sampleCount);
    meanLatencyMillis += weight * (latencyMillis - meanLatencyMillis);
    // A latency that persists at the lowest limit is the store's or the network's.
    if (limit == MIN_LIMIT && concurrency <= MIN_LIMIT) {
      baseLatencyMillis = Math.max(baseLatencyMillis, latencyMillis);
    }
    baseLatencyMillis = Math.min(baseLatencyMillis, meanLatencyMillis);
    if (meanLatencyMillis > baseLatencyMillis + MAX_QUEUEING_MILLIS) {
      limit = Math.max(MIN_LIMIT, limit - STEP);
    } else if (isLimiting) {
      limit += STEP;
    }
  }
}
