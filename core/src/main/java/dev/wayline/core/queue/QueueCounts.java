package dev.wayline.core.queue;

import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueuedMessage.Status;

/** Counts the messages of partitions and queues. */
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
        .setOldestAgeMs(Math.max(first.getOldestAgeMs(), second.getOldestAgeMs()))
        .build();
  }

  static boolean isEmpty(GetQueueResponse counts) {
    return counts.getReadyCount()
            + counts.getInFlightCount()
            + counts.getDelayedCount()
            + counts.getDeadCount()
            + counts.getOutgoingCount()
        == 0;
  }

  static GetQueueResponse countMessages(Partition partition) {
    GetQueueResponse.Builder counts =
        GetQueueResponse.newBuilder()
            .setQueue(partition.getQueue().getName())
            .setSettings(partition.getQueue().getSettings());
    long wallMillis = partition.getWallMillis();
    partition.table.forEach(entry -> addEntry(counts, entry, wallMillis));
    return counts.build();
  }

  private static void addEntry(GetQueueResponse.Builder counts, Entry entry, long wallMillis) {
    counts.setOutgoingCount(counts.getOutgoingCount() + entry.getOutgoing().getMessageCount());
    if (!entry.hasRun() && !entry.hasMessage()) {
      return;
    }
    int count = entry.hasRun() ? entry.getRun().getRemainingCount() : 1;
    long dueWallMillis = Backlog.getDueWallMillis(entry);
    Status status = entry.getMessage().getStatus();
    if (status == Status.DEAD) {
      counts.setDeadCount(counts.getDeadCount() + count);
    } else if (dueWallMillis != 0 && dueWallMillis > wallMillis) {
      counts.setDelayedCount(counts.getDelayedCount() + count);
    } else {
      if (status == Status.IN_FLIGHT) {
        counts.setInFlightCount(counts.getInFlightCount() + count);
      } else {
        counts.setReadyCount(counts.getReadyCount() + count);
      }
      long enqueuedWallMillis =
          entry.hasRun()
              ? entry.getRun().getEnqueuedWallMs()
              : entry.getMessage().getEnqueuedWallMs();
      counts.setOldestAgeMs(Math.max(counts.getOldestAgeMs(), wallMillis - enqueuedWallMillis));
    }
  }
}
