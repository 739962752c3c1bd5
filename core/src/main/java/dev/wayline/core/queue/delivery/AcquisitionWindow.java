package dev.wayline.core.queue.delivery;

import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.queue.scaling.SizingRules;

/**
 * A congestion window on a partition's key acquisitions. While the store or the keys' owners are
 * overloaded, it keeps tasks in the backlog, where waiting is free, instead of in requests that
 * time out after their write.
 */
final class AcquisitionWindow {
  private static final long TARGET_LATENCY_MILLIS = 600;
  private static final int MIN_SIZE = 16;
  private static final int INITIAL_SIZE = 256;
  static final int MAX_SIZE = SizingRules.MAX_OPEN_ACQUISITIONS;
  private static final double PACED_INCREMENT = 0.2;
  private static final double MAX_INCREMENT = 3;

  private final int maxSize;
  private double size;
  private int openCount;

  AcquisitionWindow(CoreLimits limits) {
    maxSize = Math.min(MAX_SIZE, limits.partitionWorkPerSecond());
    size = Math.min(INITIAL_SIZE, maxSize);
  }

  int getSize() {
    return (int) size;
  }

  boolean isFull() {
    return openCount >= size;
  }

  void recordStart() {
    openCount++;
  }

  void recordEnd() {
    openCount--;
  }

  /**
   * Unless the store is the limit, a queue's windows together keep about {@link #MAX_SIZE}, so that
   * the keys of one slow server do not stall all deliveries.
   */
  void adaptSize(long latencyMillis, boolean hasFailed, int partitionCount, boolean isStorePacing) {
    int minSize =
        isStorePacing
            ? MIN_SIZE
            : Math.clamp(MAX_SIZE / Math.max(1, partitionCount), MIN_SIZE, INITIAL_SIZE);
    // A large window grows more slowly. With equal steps, the partition that sees a slightly longer
    // latency than the others falls to minSize, and its tasks wait twice as long as theirs.
    double minFraction = Math.min(1, minSize / size);
    double increment = isStorePacing ? PACED_INCREMENT : MAX_INCREMENT * minFraction * minFraction;
    boolean isCongested = hasFailed || latencyMillis > TARGET_LATENCY_MILLIS;
    size =
        Math.clamp(isCongested ? size - 1 : size + increment, Math.min(minSize, maxSize), maxSize);
  }
}
