package dev.wayline.core.objectstore;

/** Follows the 98th percentile of a request latency by stochastic approximation. */
final class LatencyEstimator {
  private static final double QUANTILE = 0.98;
  private static final double STEP_FRACTION = 0.05;
  private static final double MIN_MILLIS = 25;
  private static final double MAX_MILLIS = 2000;
  private static final int TRANSFER_BYTES_PER_MILLI = 60_000;

  private double quantileMillis = 130;

  void recordLatency(long latencyMillis, int byteCount) {
    double direction = latencyMillis > getHedgeDelayMillis(byteCount) ? QUANTILE : QUANTILE - 1;
    quantileMillis =
        Math.clamp(quantileMillis * (1 + STEP_FRACTION * direction), MIN_MILLIS, MAX_MILLIS);
  }

  long getHedgeDelayMillis(int byteCount) {
    return (long) quantileMillis + byteCount / TRANSFER_BYTES_PER_MILLI;
  }
}
