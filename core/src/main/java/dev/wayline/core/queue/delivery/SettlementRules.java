package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NackReason;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.storage.MessageRules;
import java.util.List;

/** How a delivery ends, as pure functions of its row. */
final class SettlementRules {
  /** The time after which a task's key is asked again, if it has not answered. */
  static final int PROBE_TIMEOUT_MILLIS = 5000;

  /** Outlasts the last write of a key's previous owner. */
  static final int PROBE_DELAY_MILLIS = 700;

  /** Lets the key of an expired lease send its result before it is asked. */
  static final int EXPIRY_MARGIN_MILLIS = 100;

  private static final QueueSettings SINGLE_ATTEMPT =
      QueueSettings.newBuilder().setMaxAttempts(1).build();

  private SettlementRules() {}

  /** What follows from a key's reply to the probe of a task's lease. */
  enum ProbeDecision {
    /** The delivery has ended meanwhile. */
    IGNORE,
    PROBE_AGAIN,
    APPLY_RESULT,
    /** The key has neither the lease nor a result. */
    EXPIRE
  }

  /** Returns the messages of {@code row}, which is in flight, as retries or dead letters. */
  static List<Entry> endAttempt(
      DeliveryRow row, NackReason reason, QueueSettings settings, long dueWallMillis) {
    QueueSettings limit = reason.getDeadLetter() ? SINGLE_ATTEMPT : settings;
    return MessageRules.splitIfBatch(row.encodeEntry()).stream()
        .map(message -> countAttempt(message, reason, row.state == DeliveryState.UNSENT))
        .map(message -> MessageRules.endDelivery(message, limit, dueWallMillis))
        .toList();
  }

  static ProbeDecision decideProbeReply(DeliveryRow task, Reply reply) {
    if (!task.isInFlight()) {
      return ProbeDecision.IGNORE;
    }
    if (reply.hasFailure() || reply.getToken() != 0) {
      return ProbeDecision.PROBE_AGAIN;
    }
    return reply.hasApplyTaskResult() ? ProbeDecision.APPLY_RESULT : ProbeDecision.EXPIRE;
  }

  static long computeProbeDelayMillis(Reply reply) {
    return reply.hasFailure() ? PROBE_DELAY_MILLIS : reply.getValidForMs() + EXPIRY_MARGIN_MILLIS;
  }

  private static Entry countAttempt(Entry entry, NackReason reason, boolean isUnsent) {
    QueuedMessage.Builder message = entry.getMessage().toBuilder().clearIsUnsent();
    if (isUnsent || reason.getRefundAttempt()) {
      message.setUncountedAttempts(message.getUncountedAttempts() + 1);
    }
    if (isUnsent) {
      message.setUnsentAttempts(message.getUnsentAttempts() + 1);
    }
    if (!reason.getError().isEmpty()) {
      message.setLastError(reason.getError());
    }
    return entry.toBuilder().setMessage(message).build();
  }
}
