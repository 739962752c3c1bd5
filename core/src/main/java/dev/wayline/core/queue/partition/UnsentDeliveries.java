package dev.wayline.core.queue.partition;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.queue.storage.MessageRules;

/**
 * The deliveries that no reply has contained. One that ends in this state uses no attempt. A later
 * load of the partition knows only those that were stored with {@code is_unsent}.
 */
public final class UnsentDeliveries {

  private final RangeSet<Long> sequences = TreeRangeSet.create();

  /** The requests whose replies are being assembled. Only one request can get a delivery. */
  private final Multiset<Long> openRequestHashes = HashMultiset.create(0);

  private long endedCount;

  public static Entry setUnsent(Entry delivery, boolean isUnsent) {
    return delivery.toBuilder()
        .setMessage(delivery.getMessage().toBuilder().setIsUnsent(isUnsent))
        .build();
  }

  public void openReply(long requestHash) {
    openRequestHashes.add(requestHash);
  }

  public void closeReply(long requestHash) {
    openRequestHashes.remove(requestHash);
  }

  public boolean hasOpenReply(long requestHash) {
    return openRequestHashes.contains(requestHash);
  }

  public void recordClaim(Entry delivery) {
    sequences.add(getSequences(delivery));
  }

  public void recordReply(Entry delivery) {
    sequences.remove(getSequences(delivery));
  }

  /** Forgets {@code delivery}, which has ended. */
  public void recordEnd(Entry delivery) {
    if (containsDelivery(delivery)) {
      sequences.remove(getSequences(delivery));
      endedCount++;
    }
  }

  public boolean containsDelivery(Entry delivery) {
    return sequences.contains(delivery.getMessage().getSequence());
  }

  /** Returns how many have ended unsent. A reply that is being assembled must not contain them. */
  public long getEndedCount() {
    return endedCount;
  }

  private static Range<Long> getSequences(Entry delivery) {
    long first = delivery.getMessage().getSequence();
    return Range.closedOpen(first, first + MessageRules.countMessages(delivery));
  }
}
