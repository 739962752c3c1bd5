package dev.wayline.core.queue.delivery;

/**
 * How many tasks a partition prepares ahead of its consumers. It follows the rate at which {@code
 * next} takes tasks, since only those consumers are known to come back.
 */
final class PrefetchDepth {
  private static final double DECAY_MILLIS = 2000;

  /** Covers a key's read and write, and the variation of the arrivals. */
  private static final double LEAD_MILLIS = 300;

  /** Below this recent count, a key would usually be held until its retention ends. */
  private static final double MIN_RECENT_COUNT = 2;

  /** The tasks taken, each decaying with the time constant {@link #DECAY_MILLIS}. */
  private double recentCount;

  private long updateMillis;

  void recordTasks(int taskCount, long nowMillis) {
    recentCount = computeRecentCount(nowMillis) + taskCount;
    updateMillis = nowMillis;
  }

  int computeDepth(long nowMillis) {
    double count = computeRecentCount(nowMillis);
    return count < MIN_RECENT_COUNT
        ? 0
        : (int) Math.min(AcquisitionWindow.MAX_SIZE, Math.ceil(count * LEAD_MILLIS / DECAY_MILLIS));
  }

  private double computeRecentCount(long nowMillis) {
    return recentCount == 0
        ? 0
        : recentCount * StrictMath.exp((updateMillis - nowMillis) / DECAY_MILLIS);
  }
}
