package dev.wayline.core.queue;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.proto.Entry;

/**
 * The deliveries that this load of the partition has claimed, and that no reply has contained. One
 * that ends in this state uses no attempt. A later load cannot know what was sent, so it counts
 * every delivery.
 */
final class UnsentDeliveries {

  private final RangeSet<Long> sequences = TreeRangeSet.create();
  private long endedCount;

  void recordClaim(Entry delivery) {
    sequences.add(getSequences(delivery));
  }

  void recordReply(Entry delivery) {
    sequences.remove(getSequences(delivery));
  }

  /** Forgets {@code delivery}, which has ended. */
  void recordEnd(Entry delivery) {
    if (containsDelivery(delivery)) {
      sequences.remove(getSequences(delivery));
      endedCount++;
    }
  }

  boolean containsDelivery(Entry delivery) {
    return sequences.contains(delivery.getMessage().getSequence());
  }

  /** Returns how many have ended unsent. A reply that is being assembled must not contain them. */
  long getEndedCount() {
    return endedCount;
  }

  private static Range<Long> getSequences(Entry delivery) {
    long first = delivery.getMessage().getSequence();
    return Range.closedOpen(first, first + MessageRules.countMessages(delivery));
  }
}
