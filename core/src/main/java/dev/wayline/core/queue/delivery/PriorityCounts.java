package dev.wayline.core.queue.delivery;

import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.queue.scaling.PriorityMatchingRules;
import dev.wayline.core.queue.storage.PriorityRules;

/**
 * Counts a partition's ready messages by priority. Prefetched and unblocked tasks have left their
 * subqueues, but must still attract consumers.
 */
record PriorityCounts(DeliveryScheduler scheduler) {
  /** Returns the highest ready priority. An empty partition has the lowest. */
  MessagePriority findLocalPriority() {
    if (scheduler.countDeliverable() == 0) {
      return MessagePriority.LOW;
    }
    return scheduler.hasPriorities() ? findTopPriority(0) : MessagePriority.NORMAL;
  }

  /** Sets the top priority of {@code load}, which has its rates and its batch size. */
  void addToLoad(PartitionLoad.Builder load, int waiterCount) {
    if (scheduler.hasPriorities() && scheduler.countDeliverable() > 0) {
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
    return scheduler.getSubqueues().countReady(priority)
        + scheduler.deliveries.getUnclaimedCount(priority)
        + scheduler.blocked.countUnblocked(priority);
  }
}
