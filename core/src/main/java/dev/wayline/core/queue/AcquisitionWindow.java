package dev.wayline.core.queue;

/**
 * A congestion window on a partition's key acquisitions. While the store throttles, it keeps tasks
 * in the backlog, where waiting is free, instead of in requests that time out after their write.
 */
final class AcquisitionWindow {
  private static final long TARGET_LATENCY_MILLIS = 600;
  private static final double MIN_SIZE = 16;
  private static final double MAX_SIZE = 1024;
  private static final double INCREMENT = 0.2;

  private double size = MAX_SIZE;
  private int openCount;

  boolean isFull() {
    return openCount >= size;
  }

  void recordStart() {
    openCount++;
  }

  void recordEnd(long latencyMillis, boolean hasFailed) {
    boolean isCongested = hasFailed || latencyMillis > TARGET_LATENCY_MILLIS;
    size = Math.clamp(isCongested ? size - 1 : size + INCREMENT, MIN_SIZE, MAX_SIZE);
    openCount--;
  }
}
