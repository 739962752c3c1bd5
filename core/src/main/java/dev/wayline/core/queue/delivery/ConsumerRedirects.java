package dev.wayline.core.queue.delivery;

import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.Transfer;
import dev.wayline.core.queue.storage.PriorityRules;

/**
 * The coordinator's orders to send away dequeues that could get messages here. It performs no
 * effect.
 *
 * <p>As within a partition, the lower priority gets one dequeue after the higher has had several.
 */
final class ConsumerRedirects {
  static final int NO_TARGET = -1;
  static final int DEQUEUES_PER_LOWER_TURN = 16;

  /**
   * The coordinator renews a transfer for a priority on each tick, and never cancels it. The time
   * counts from the first dequeue that meets it, because there are no ticks without dequeues.
   */
  static final long PRIORITY_TRANSFER_MILLIS = 750;

  private Transfer.Builder balancing = Transfer.newBuilder();
  private Transfer.Builder prioritizing = Transfer.newBuilder();
  private long prioritizingEndMillis;
  private int higherTurnCount;

  /** The target of the last {@code next} that was sent away, whose consumer may ignore the hint. */
  private int hintedIndex = NO_TARGET;

  void addTransfer(Transfer transfer) {
    if (transfer.getIsForPriority()) {
      prioritizing = transfer.toBuilder();
      prioritizingEndMillis = Long.MAX_VALUE;
    } else {
      balancing = transfer.toBuilder();
    }
  }

  /** Makes the next dequeue without a partition follow the hint that a {@code next} was given. */
  void recordHint(int targetIndex) {
    hintedIndex = targetIndex;
  }

  boolean isEmpty() {
    return balancing.getConsumerCount() + prioritizing.getConsumerCount() == 0
        && hintedIndex == NO_TARGET;
  }

  /** Returns the partition for a dequeue that would get {@code localPriority} here, if any. */
  int pollTarget(MessagePriority localPriority, boolean namesPartition, long clockMillis) {
    if (!namesPartition && hintedIndex != NO_TARGET) {
      int targetIndex = hintedIndex;
      hintedIndex = NO_TARGET;
      return targetIndex;
    }
    prioritizingEndMillis = Math.min(prioritizingEndMillis, clockMillis + PRIORITY_TRANSFER_MILLIS);
    if (clockMillis >= prioritizingEndMillis) {
      prioritizing.clearConsumerCount();
    }
    if (prioritizing.getConsumerCount() > 0
        && !(namesPartition && prioritizing.getSparesNamedDequeues())
        && PriorityRules.isHigher(prioritizing.getTargetPriority(), localPriority)) {
      return tryTakeHigherTurn() ? takeConsumer(prioritizing) : NO_TARGET;
    }
    boolean stays =
        balancing.getConsumerCount() == 0
            || (PriorityRules.isHigher(localPriority, balancing.getTargetPriority())
                && tryTakeHigherTurn());
    return stays ? NO_TARGET : takeConsumer(balancing);
  }

  private boolean tryTakeHigherTurn() {
    higherTurnCount = (higherTurnCount + 1) % (DEQUEUES_PER_LOWER_TURN + 1);
    return higherTurnCount > 0;
  }

  private static int takeConsumer(Transfer.Builder transfer) {
    return transfer.setConsumerCount(transfer.getConsumerCount() - 1).getTargetPartition();
  }
}
