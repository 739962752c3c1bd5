package dev.wayline.core.queue;

import dev.wayline.core.lane.PriorityRules;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.sizing.PriorityMatchingRules;

/**
 * Counts a partition's ready messages by priority. Prefetched and woken tasks have left their
 * lanes, but must still attract consumers.
 */
record PriorityCounts(Partition partition, Backlog backlog) {
  /** Returns the highest ready priority. An empty partition has the lowest. */
  MessagePriority findLocalPriority() {
    if (backlog.countDeliverable() == 0) {
      return MessagePriority.LOW;
    }
    return backlog.hasPriorities() ? findTopPriority(0) : MessagePriority.NORMAL;
  }

  /** Sets the top priority of {@code load}, which has its rates and its batch size. */
  void addToLoad(PartitionLoad.Builder load, int waiterCount) {
    if (backlog.hasPriorities() && backlog.countDeliverable() > 0) {
      long servedCount =
          (PriorityMatchingRules.countExpectedDequeues(load.build()) + waiterCount)
              * load.getBatchSize();
      MessagePriority top = findTopPriority(servedCount);
      load.setTopPriority(top)
          .setTopPriorityCount(Math.clamp(countReady(top) - servedCount, 0, Integer.MAX_VALUE));
    }
  }

  /** Returns the highest priority with more than {@code minCount} messages, or else the normal. */
  private MessagePriority findTopPriority(long minCount) {
    return PriorityRules.HIGHEST_FIRST.stream()
        .filter(priority -> countReady(priority) > minCount)
        .findFirst()
        .orElse(MessagePriority.NORMAL);
  }

  private long countReady(MessagePriority priority) {
    return backlog.getLanes().countReady(priority)
        + partition.getUnclaimedCount(priority)
        + backlog.blocked.countWoken(priority);
  }
}
