package dev.wayline.core.queue.delivery;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NackReason;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.task.TaskRules;
import java.util.List;

/**
 * How a delivery ends or is extended, as pure functions of its row. A task that a consumer may have
 * received stops being in flight only when its key has confirmed how the lease ended, so a task in
 * a subqueue has no completion anywhere, and can be purged.
 */
final class SettlementRules {
  /** The time after which a task's key is asked again, if it has not answered. */
  static final int PROBE_TIMEOUT_MILLIS = 5000;

  /** Outlasts the last write of a key's previous owner. */
  static final int PROBE_DELAY_MILLIS = 700;

  /** Lets the key of an expired lease send its result before it is asked. */
  static final int EXPIRY_MARGIN_MILLIS = 100;

  static final String EXPIRY_ERROR =
      "the delivery expired: its consumer was killed, hung or disconnected, or its lease was revoked";
  static final String MISSING_ERROR = "the attempt ended without an error text from its consumer";

  private SettlementRules() {}

  /**
   * What a rule needs besides the delivery's row.
   *
   * @param clockMillis the root's logical clock
   * @param isUnsent whether no reply has contained the delivery, so that it uses no attempt
   */
  record Context(QueueSettings settings, long clockMillis, long wallMillis, boolean isUnsent) {}

  /** A change of a delivery's row, and its effects. */
  sealed interface Transition {}

  /** The event concerns an earlier delivery, or another task. */
  record Ignore() implements Transition {}

  /** The row becomes {@code next}. */
  record Update(Entry next) implements Transition {}

  /** The row becomes {@code next}, and its key is asked about the lease. */
  record Probe(Entry next) implements Transition {}

  /** The row is removed, and {@code followUps} enter the outbox in the same commit. */
  record Complete(ByteString followUps) implements Transition {}

  /** The row is removed, and {@code messages} enter their subqueues, as retries or dead letters. */
  record Requeue(List<Entry> messages) implements Transition {}

  static Transition nackDelivery(
      Entry delivery, int delayMillis, NackReason reason, Context context) {
    long dueWallMillis = MessageRules.computeDueWallMillis(context.wallMillis, delayMillis);
    List<Entry> messages =
        MessageRules.isBatch(delivery) ? MessageRules.splitBatch(delivery) : List.of(delivery);
    return new Requeue(
        messages.stream()
            .map(message -> countAttempt(message, reason, context.isUnsent))
            .map(message -> MessageRules.endDelivery(message, context.settings, dueWallMillis))
            .map(message -> explainDeadLetter(message, reason))
            .toList());
  }

  static Transition extendDelivery(Entry delivery, int durationMillis, Context context) {
    return new Update(MessageRules.extendDelivery(delivery, context.clockMillis + durationMillis));
  }

  /** A task's lease is its key's, so the deadline of its row only says when to ask the key. */
  static Transition expireDelivery(Entry delivery, Context context) {
    return MessageRules.isTask(delivery)
        ? new Probe(
            MessageRules.extendDelivery(delivery, context.clockMillis + PROBE_TIMEOUT_MILLIS))
        : nackDelivery(delivery, 0, TaskRules.EXPIRY, context);
  }

  static Transition applyResult(Entry task, Command.ApplyTaskResult taskResult, Context context) {
    TaskResult result = taskResult.getResult();
    return switch (TaskRules.getEffect(task.getMessage(), result)) {
      case COMPLETE -> new Complete(taskResult.getFollowUps());
      case END_DELIVERY -> nackDelivery(task, result.getDelayMs(), result.getReason(), context);
      case NONE -> new Ignore();
    };
  }

  /** Applies the key's {@code reply} to a probe of the lease with {@code probedToken}. */
  static Transition applyProbeReply(Entry task, long probedToken, Reply reply, Context context) {
    if (!MessageRules.isInFlight(task) || task.getMessage().getToken() != probedToken) {
      return new Ignore();
    }
    if (reply.hasFailure() || reply.getToken() != 0) {
      long delayMillis =
          reply.hasFailure() ? PROBE_DELAY_MILLIS : reply.getValidForMs() + EXPIRY_MARGIN_MILLIS;
      return new Update(task.toBuilder().setDeadlineMs(context.clockMillis + delayMillis).build());
    }
    return reply.hasApplyTaskResult()
        ? applyResult(task, reply.getApplyTaskResult(), context)
        : nackDelivery(task, 0, TaskRules.EXPIRY, context);
  }

  /** An earlier attempt's error would mislead whoever reads the dead letter. */
  private static Entry explainDeadLetter(Entry entry, NackReason reason) {
    QueuedMessage message = entry.getMessage();
    if (message.getStatus() != QueuedMessage.Status.DEAD || !reason.getError().isEmpty()) {
      return entry;
    }
    String error = reason.getIsExpiry() ? EXPIRY_ERROR : MISSING_ERROR;
    return entry.toBuilder().setMessage(message.toBuilder().setLastError(error)).build();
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
