package dev.wayline.core.queue.delivery;

import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import java.util.ArrayList;
import java.util.List;

/** What becomes of a message once its key has answered, as pure functions. */
final class ClaimRules {
  /** The delay of {@link Decision#RETRY_LATER}. */
  static final long RETRY_MILLIS = 1000;

  private ClaimRules() {}

  /** The outcome for one selected row. Any lease is abandoned unless it is a claim. */
  enum Decision {
    CLAIM,
    /** Someone else holds the key, so the task moves to the key's subqueue. */
    BLOCK,
    /** The granted lease has already ended; the task is the next to be taken. */
    RETRY_NOW,
    RETRY_LATER,
    /** The message was purged or completed while its key was being acquired. */
    DROP
  }

  /** Names one delivery of a message in a dequeue's request record. */
  record DeliveryId(long sequence, long attempt) {}

  /** {@code hasLeaseEnded} says whether the lease in {@code keyReply} is known to have ended. */
  static Decision decideClaim(DeliveryRow row, Reply keyReply, boolean hasLeaseEnded) {
    if (row.state.isFinal()) {
      return Decision.DROP;
    }
    if (!row.isTask() || keyReply.getToken() != 0) {
      return hasLeaseEnded ? Decision.RETRY_NOW : Decision.CLAIM;
    }
    // A failure, such as OVERLOADED, says nothing about the key's holder. A key that has the task's
    // completion is already sending it, which removes the row.
    return keyReply.hasFailure() || keyReply.hasApplyTaskResult()
        ? Decision.RETRY_LATER
        : Decision.BLOCK;
  }

  /** Returns the request record's outcome for the {@code claimed} messages and batches. */
  static Outcome.Builder encodeDeliveries(List<DeliveryRow> claimed) {
    Outcome.Builder outcome = Outcome.newBuilder();
    long previousSequence = 0;
    for (DeliveryRow row : claimed) {
      for (int index = 0; index < row.messageCount; index++) {
        long sequence = row.sequence + index;
        outcome.addDeliveries(sequence - previousSequence);
        outcome.addDeliveries(row.attempt);
        previousSequence = sequence;
      }
    }
    return outcome;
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
