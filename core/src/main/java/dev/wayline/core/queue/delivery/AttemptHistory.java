package dev.wayline.core.queue.delivery;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NackReason;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.runtime.RootView;
import java.util.List;

/** Records who ran a message's attempts, when, and how they ended. It needs feature level 4. */
public final class AttemptHistory {
  private static final String EXPIRY_ERROR =
      "the delivery expired: its consumer was killed, hung or disconnected, or its lease was revoked";
  private static final String MISSING_ERROR =
      "the attempt ended without an error text from its consumer";

  private static final int MAX_RECORD_COUNT = 5;
  private static final int MAX_ERROR_BYTES = 256;
  private static final int MIN_REPORTED_FAILURE_COUNT = 2;

  /** Twice the longest default backoff of the libraries, so that a failing task always shows. */
  private static final long RECENT_FAILURE_MILLIS = 600_000;

  private AttemptHistory() {}

  static void recordStart(RootView root, DeliveryRow row, Command.Dequeue dequeue) {
    if (root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      row.owner = dequeue.getOwner();
      row.startedWallMillis = root.getClusterTimeMillis();
    }
  }

  /** Returns the retry or dead letter {@code entry} with a record of the attempt that has ended. */
  static Entry recordEnd(Partition partition, Entry entry, NackReason reason, boolean wasSent) {
    QueuedMessage ended = entry.getMessage();
    if (ended.getStartedWallMs() == 0) {
      return entry;
    }
    QueuedMessage.Builder message = ended.toBuilder().clearOwner().clearStartedWallMs();
    if (wasSent) {
      long wallMillis = partition.getClusterTimeMillis();
      String error = reason.getIsExpiry() ? EXPIRY_ERROR : reason.getError();
      message.addAttempts(
          MessageRules.describeAttempt(ended, wallMillis).setErrorBytes(truncateError(error)));
      if (message.getAttemptsCount() > MAX_RECORD_COUNT) {
        message.removeAttempts(0);
      }
      if (!reason.getRefundAttempt() && ended.getStatus() != QueuedMessage.Status.DEAD) {
        recordFailure(partition, ended.getAttempt() - ended.getUncountedAttempts(), wallMillis);
      }
    }
    return entry.toBuilder().setMessage(message).build();
  }

  /**
   * Returns the {@code last_error} in a dead letter's listing. If the last attempt gave no error,
   * an earlier one's alone would mislead, so the text starts with how that attempt ended.
   */
  public static String explainDeadLetter(QueuedMessage message) {
    String error = message.getLastError();
    String lastAttemptError =
        message.getAttemptsCount() == 0 ? error : message.getAttemptsList().getLast().getError();
    if (!lastAttemptError.isEmpty() && !lastAttemptError.equals(EXPIRY_ERROR)) {
      return error;
    }
    String explanation = lastAttemptError.isEmpty() ? MISSING_ERROR : EXPIRY_ERROR;
    // Release 0.5.0 stored these texts in place of the error.
    return List.of("", EXPIRY_ERROR, MISSING_ERROR).contains(error)
        ? explanation
        : explanation + "; an earlier attempt failed with: " + error;
  }

  /** Returns what the earlier attempts add to the row of {@code message}. */
  static int countBytes(QueuedMessage message) {
    return message.getAttempt() == 0 ? 0 : message.getSerializedSize();
  }

  private static void recordFailure(Partition partition, int failureCount, long wallMillis) {
    if (failureCount >= MIN_REPORTED_FAILURE_COUNT
        && (failureCount >= partition.getState().getRecentFailedAttempts()
            || wallMillis >= partition.getState().getRecentFailureEndWallMs())) {
      partition
          .editState()
          .setRecentFailedAttempts(failureCount)
          .setRecentFailureEndWallMs(wallMillis + RECENT_FAILURE_MILLIS);
    }
  }

  private static ByteString truncateError(String error) {
    ByteString bytes = ByteString.copyFromUtf8(error);
    int length = Math.min(bytes.size(), MAX_ERROR_BYTES);
    while (!bytes.substring(0, length).isValidUtf8()) {
      length--;
    }
    return ByteString.copyFrom(bytes.substring(0, length).asReadOnlyByteBuffer());
  }
}
