package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.storage.MessageRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What becomes of a message once its key has answered, as pure functions. */
final class ClaimRules {
  /** The delay of {@link RetryLater}. */
  static final long RETRY_MILLIS = 1000;

  private ClaimRules() {}

  /** The outcome for one message of a dequeue. Any lease is abandoned unless it is a claim. */
  sealed interface Decision {}

  /** The dequeue may claim {@code row}. */
  record Claim(Entry row) implements Decision {}

  /** Someone else holds the key, so {@code row} moves to the key's subqueue. */
  record Block(Entry row) implements Decision {}

  /** The granted lease has already ended; the message is the next to be taken. */
  record RetryNow() implements Decision {}

  /** The message is taken again after a delay. A null {@code failure} is a pending completion. */
  record RetryLater(@Nullable Failure failure) implements Decision {}

  /** The message was purged or completed while its key was being acquired. */
  record Drop() implements Decision {}

  /** Names one delivery of a message in a dequeue's request record. */
  record DeliveryId(long sequence, long attempt) {}

  /**
   * Decides a message's claim.
   *
   * @param row the message's present row, or null if it has been removed
   * @param hasLeaseEnded whether the lease in {@code keyReply} is known to have ended since
   */
  static Decision decideClaim(@Nullable Entry row, Reply keyReply, boolean hasLeaseEnded) {
    if (row == null) {
      return new Drop();
    }
    if (!MessageRules.isTask(row) || keyReply.getToken() != 0) {
      return hasLeaseEnded ? new RetryNow() : new Claim(row);
    }
    // A failure, such as OVERLOADED, says nothing about the key's holder.
    if (keyReply.hasFailure()) {
      return new RetryLater(keyReply.getFailure());
    }
    // A key that has the task's completion is already sending it, which removes the row.
    return keyReply.hasApplyTaskResult() ? new RetryLater(null) : new Block(row);
  }

  /** Returns the request record's outcome for the {@code claimed} messages and batches. */
  static Outcome encodeDeliveries(List<Entry> claimed) {
    Outcome.Builder outcome = Outcome.newBuilder();
    long previousSequence = 0;
    for (Entry entry : claimed) {
      for (int index = 0; index < MessageRules.countMessages(entry); index++) {
        long sequence = entry.getMessage().getSequence() + index;
        outcome.addDeliveries(sequence - previousSequence);
        outcome.addDeliveries(entry.getMessage().getAttempt());
        previousSequence = sequence;
      }
    }
    return outcome.build();
  }

  static List<DeliveryId> decodeDeliveries(Outcome outcome) {
    List<DeliveryId> ids = new ArrayList<>();
    long sequence = 0;
    for (int index = 0; index + 1 < outcome.getDeliveriesCount(); index += 2) {
      sequence += outcome.getDeliveries(index);
      ids.add(new DeliveryId(sequence, outcome.getDeliveries(index + 1)));
    }
    return ids;
  }
}
