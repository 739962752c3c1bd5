package dev.wayline.api;

/**
 * The {@code partition_count} of an enqueue, for a queue with more partitions than its bucket had
 * shards at {@code init}. A plain number that high has always meant that shard count, and a retry
 * must keep its meaning. The libraries of 0.4.0 pass on any number of up to 9 digits.
 */
public final class GrownCounts {
  private static final int OFFSET = 100_000_000;
  private static final int FACTOR = 1000;

  private GrownCounts() {}

  public static int encodeCount(int partitionCount) {
    return OFFSET + FACTOR * partitionCount;
  }

  /** Returns 0 unless {@code number} is a result of {@link #encodeCount}. */
  public static int decodeCount(int number) {
    return number > OFFSET && number % FACTOR == 0 ? (number - OFFSET) / FACTOR : 0;
  }
}
