package dev.wayline.core.queue;

import dev.wayline.api.v1.GetQueueResponse;

/** Counts the messages of queues. */
public final class QueueCounts {
  private QueueCounts() {}

  /** Combines the counts of two partitions of one queue. */
  public static GetQueueResponse mergeCounts(GetQueueResponse first, GetQueueResponse second) {
    return first.toBuilder()
        .setReadyCount(first.getReadyCount() + second.getReadyCount())
        .setInFlightCount(first.getInFlightCount() + second.getInFlightCount())
        .setDelayedCount(first.getDelayedCount() + second.getDelayedCount())
        .setDeadCount(first.getDeadCount() + second.getDeadCount())
        .setOutgoingCount(first.getOutgoingCount() + second.getOutgoingCount())
        .setBlockedCount(first.getBlockedCount() + second.getBlockedCount())
        .setConsumerCount(first.getConsumerCount() + second.getConsumerCount())
        .setOldestAgeMs(Math.max(first.getOldestAgeMs(), second.getOldestAgeMs()))
        .build();
  }
}
