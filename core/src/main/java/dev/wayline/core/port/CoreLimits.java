package dev.wayline.core.port;

/**
 * Sizes and rates that only tests vary.
 *
 * @param stateBytes the memory for resident rows and request records, over all loops
 * @param blockBytes the size from which a block of rows is closed
 * @param segmentBytes the size from which a segment is closed
 * @param partitionWorkPerSecond the load for which a queue gets one more partition
 * @param shrinkDelayMillis how long a queue's load must be low before it loses partitions
 */
public record CoreLimits(
    long stateBytes,
    int blockBytes,
    int segmentBytes,
    int partitionWorkPerSecond,
    int shrinkDelayMillis) {
  public static CoreLimits forHeap(long heapBytes) {
    return new CoreLimits(heapBytes / 4, 32 << 10, 4 << 20, 6000, 60_000);
  }

  /**
   * Returns the largest payload that a delayed run keeps in its row. Such runs are read in the
   * order of their due times, so a payload anywhere else costs a read of its own.
   */
  public int getMaxDelayedRowBytes() {
    return blockBytes / 16;
  }
}
