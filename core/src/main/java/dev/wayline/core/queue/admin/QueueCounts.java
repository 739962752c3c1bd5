package dev.wayline.core.queue.admin;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.relay.MoveRules;
import dev.wayline.core.runtime.NumberFloors;
import java.util.List;

/** Counts the messages of queues. */
public final class QueueCounts {
  private QueueCounts() {}

  /** Returns a queue's counts, from its partitions' replies in the order of their indexes. */
  public static GetQueueResponse sumReplies(QueueRoutes queue, List<Reply> replies) {
    GetQueueResponse empty = newCounts(queue.entry()).build();
    GetQueueResponse sum =
        replies.stream().map(Reply::getCounts).reduce(empty, QueueCounts::mergeCounts);
    long numberFloor = NumberFloors.getRecoveryFloor(queue.format());
    long readyCount =
        sum.getReadyCount()
            + MoveRules.countInTransit(Lists.transform(replies, Reply::getReadyMoves), numberFloor);
    long delayedCount =
        sum.getDelayedCount()
            + MoveRules.countInTransit(
                Lists.transform(replies, Reply::getDelayedMoves), numberFloor);
    // A delay can end on the way, and a message can be enqueued and consumed between two replies.
    return sum.toBuilder()
        .setReadyCount(Math.max(sum.getBlockedCount(), readyCount + Math.min(0, delayedCount)))
        .setDelayedCount(Math.max(0, delayedCount))
        .build();
  }

  /** Starts the counts of {@code queue} with the fields that its catalog entry has. */
  static GetQueueResponse.Builder newCounts(QueueEntry queue) {
    GetQueueResponse.Builder counts =
        GetQueueResponse.newBuilder()
            .setQueue(queue.getName())
            .setSettings(queue.getSettings())
            .setPartitionCount(queue.getPartitionCount());
    return queue.getPauseReason().isEmpty()
        ? counts
        : counts.setPauseReason(queue.getPauseReason());
  }

  /** Returns the number of messages in {@code counts} that are not in flight. */
  public static long countStored(GetQueueResponse counts) {
    return counts.getReadyCount() + counts.getDelayedCount() + counts.getDeadCount();
  }

  public static boolean hasMessages(GetQueueResponse counts) {
    return countStored(counts) + counts.getInFlightCount() > 0;
  }

  /** Combines the counts of two partitions of one queue. */
  public static GetQueueResponse mergeCounts(GetQueueResponse first, GetQueueResponse second) {
    GetQueueResponse.Builder merged = first.toBuilder();
    if (second.getRecentFailedAttempts() > first.getRecentFailedAttempts()) {
      merged.setRecentFailedAttempts(second.getRecentFailedAttempts());
    }
    return merged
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
