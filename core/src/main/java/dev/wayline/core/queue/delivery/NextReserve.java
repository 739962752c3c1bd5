package dev.wayline.core.queue.delivery;

import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.Subqueue;

/**
 * Keeps a few plain messages of a busy partition for the {@code next} of the acknowledgements that
 * are about to arrive. If an idle consumer took them, that {@code next} would be empty, and its
 * consumer would need a second call. See journal/decisions/follow-up-path.md.
 */
final class NextReserve {
  /** The longest time for which a message is kept from an idle consumer. */
  private static final long MAX_AGE_MILLIS = 200;

  /** With fewer calls in {@link #MAX_AGE_MILLIS}, the delay would save too little. */
  private static final int MIN_NEXT_COUNT = 3;

  /** The reserve lasts at most this many of the consumers' round trips. */
  private static final int MAX_ROUND_COUNT = 2;

  private final Partition partition;
  private final DeliveryScheduler scheduler;

  /** The times of the newest calls, as a ring. */
  private final long[] nextMillis = new long[MIN_NEXT_COUNT];

  private long nextCount;

  NextReserve(Partition partition, DeliveryScheduler scheduler) {
    this.partition = partition;
    this.scheduler = scheduler;
  }

  /** Notes the {@code next} of an acknowledgement that does not wait. */
  void recordNext() {
    nextMillis[(int) (nextCount++ % MIN_NEXT_COUNT)] = partition.root.getMonotonicMillis();
  }

  /** Returns whether all ready messages are reserved. */
  boolean hasAllMessages() {
    if (nextCount < MIN_NEXT_COUNT
        || scheduler.getSubqueues().hasTasks()
        || partition.root.getMonotonicMillis() - nextMillis[(int) (nextCount % MIN_NEXT_COUNT)]
            >= MAX_AGE_MILLIS) {
      return false;
    }
    Subqueue fresh = scheduler.getSubqueues().getFreshCursor().subqueue;
    long count = fresh.getMessageCount();
    return count > 0
        && count == scheduler.countDeliverable()
        && count <= (long) MAX_ROUND_COUNT * scheduler.deliveries.getInFlightCount()
        && partition.getClusterTimeMillis() - fresh.getFirstReadyWallMillis() < MAX_AGE_MILLIS;
  }
}
