package dev.wayline.core.queue.storage;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AttemptRecord;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.QueuedMessage.Status;
import dev.wayline.core.proto.Traits;
import java.util.ArrayList;
import java.util.List;

/** The life of a message, as pure functions of its entry. Some also apply to a batch. */
public final class MessageRules {
  private MessageRules() {}

  public static boolean isTask(Entry message) {
    return !message.getMessage().getKey().isEmpty();
  }

  public static boolean isInFlight(Entry message) {
    return message.getMessage().getStatus() == Status.IN_FLIGHT;
  }

  public static boolean isBatch(Entry entry) {
    return entry.getMessage().getBodyLengthsCount() > 0;
  }

  public static int countMessages(Entry entry) {
    return MessageIds.countIds(entry);
  }

  /** Returns a number that stays the same while a batch is consumed. */
  public static long getLastSequence(Entry entry) {
    return entry.hasEnqueuedBatch()
        ? entry.getEnqueuedBatch().getNextSequence() + countMessages(entry) - 1
        : entry.getMessage().getSequence();
  }

  /** Returns the time at which a delay ends, or 0. */
  public static long getDueWallMillis(Entry entry) {
    return entry.hasEnqueuedBatch()
        ? entry.getEnqueuedBatch().getDueWallMs()
        : entry.getMessage().getDueWallMs();
  }

  public static long computeDueWallMillis(long wallMillis, int delayMillis) {
    return delayMillis == 0 ? 0 : wallMillis + delayMillis;
  }

  public static long getReadyWallMillis(Entry entry) {
    return entry.hasEnqueuedBatch()
        ? Math.max(entry.getEnqueuedBatch().getEnqueuedWallMs(), getDueWallMillis(entry))
        : entry.getMessage().getReadyWallMs();
  }

  static SubqueueKind selectSubqueue(Entry entry) {
    if (entry.getMessage().getStatus() == Status.DEAD) {
      return SubqueueKind.DEAD;
    }
    if (getDueWallMillis(entry) != 0) {
      return SubqueueKind.DELAYED;
    }
    return entry.hasEnqueuedBatch() ? SubqueueKind.FRESH : SubqueueKind.RETRIED;
  }

  /** Makes a row that has left its subqueue a candidate for delivery. */
  public static Entry takeMessage(Entry entry) {
    QueuedMessage message = entry.getMessage();
    return message.getStatus() != Status.DEAD
        ? entry
        : entry.toBuilder()
            .setMessage(
                message.toBuilder()
                    .setStatus(Status.QUEUED)
                    .setUncountedAttempts(message.getAttempt()))
            .build();
  }

  /** Returns an entry for each message of a batch. It needs no read of the payload. */
  public static List<Entry> splitBatch(Entry batch) {
    QueuedMessage shared = batch.getMessage();
    Payload payload = batch.getPayload();
    List<Entry> messages = new ArrayList<>();
    int offset = 0;
    for (int index = 0; index < shared.getBodyLengthsCount(); index++) {
      int length = shared.getBodyLengths(index);
      int attributeBytes =
          shared.getAttributeLengthsCount() == 0 ? 0 : shared.getAttributeLengths(index);
      offset += EnqueuedBatches.computeHeaderBytes(0, attributeBytes, length);
      Payload body =
          payload.hasObject() && length > 0
              ? payload.toBuilder()
                  .setOffset(payload.getOffset() + offset)
                  .setLength(length)
                  .setCrc32C(shared.getBodyCrc32C(index))
                  .build()
              : EnqueuedBatches.createInline(
                  length == 0
                      ? ByteString.EMPTY
                      : payload.getData().substring(offset, offset + length));
      QueuedMessage.Builder message =
          MessageTraits.newMessage(
                  shared.getSequence() + index, shared.getReadyWallMs(), shared.getTraits())
              .setStatus(shared.getStatus())
              .setAttempt(shared.getAttempt())
              .setToken(shared.getToken())
              .setDeliveryNonce(shared.getDeliveryNonce())
              .setOwner(shared.getOwner())
              .setStartedWallMs(shared.getStartedWallMs())
              .setLimitNamesHash(shared.getLimitNamesHash());
      if (attributeBytes > 0) {
        message.addAttributeLengths(attributeBytes);
      }
      if (shared.hasOrigin()) {
        message.setOrigin(
            MessageIds.sliceOrigin(
                shared.getOrigin(), 1, shared.getBodyLengthsCount() - 1 - index));
      }
      messages.add(batch.toBuilder().setPayload(body).setMessage(message).build());
      offset += length;
    }
    return messages;
  }

  /** Returns an entry for each message of a new batch, whose payload has the bytes {@code data}. */
  public static List<Entry> splitEnqueuedBatch(Entry entry, ByteString data) {
    EnqueuedBatch enqueuedBatch = entry.getEnqueuedBatch();
    // A batch that was stored in an ordered queue has its delay in this field.
    long dueWallMillis =
        Math.max(enqueuedBatch.getDueWallMs(), enqueuedBatch.getTraits().getNotBeforeWallMs());
    long readyWallMillis = Math.max(enqueuedBatch.getEnqueuedWallMs(), dueWallMillis);
    Traits traits = enqueuedBatch.getTraits().toBuilder().clearNotBeforeWallMs().build();
    EnqueuedBatches.Reader reader = new EnqueuedBatches.Reader(data, 0);
    List<Entry> messages = new ArrayList<>();
    for (int index = 0; index < enqueuedBatch.getRemainingCount(); index++) {
      TakenMessage taken =
          reader
              .readMessage()
              .toTaken(
                  entry.getPayload(),
                  enqueuedBatch.getNextSequence() + index,
                  readyWallMillis,
                  traits);
      Entry.Builder message =
          (enqueuedBatch.hasOrigin() ? addOrigin(taken, enqueuedBatch) : taken).entry().toBuilder();
      message.getMessageBuilder().setDueWallMs(dueWallMillis);
      messages.add(message.build());
    }
    return messages;
  }

  static TakenMessage addOrigin(TakenMessage message, EnqueuedBatch enqueuedBatch) {
    int count = countMessages(message.entry());
    long followingCount =
        enqueuedBatch.getNextSequence()
            + enqueuedBatch.getRemainingCount()
            - message.getSequence()
            - count;
    Entry.Builder entry = message.entry().toBuilder();
    entry
        .getMessageBuilder()
        .setOrigin(MessageIds.sliceOrigin(enqueuedBatch.getOrigin(), count, (int) followingCount));
    return new TakenMessage(entry.build(), message.body());
  }

  public static Entry endDelivery(Entry entry, QueueSettings settings, long dueWallMillis) {
    QueuedMessage.Builder message =
        entry.getMessage().toBuilder().clearHeldGroups().clearDeliveryNonce().clearLimitNamesHash();
    int maxAttempts = settings.getMaxAttempts();
    if (maxAttempts != 0 && message.getAttempt() - message.getUncountedAttempts() >= maxAttempts) {
      message.setStatus(Status.DEAD);
    } else {
      message.setStatus(Status.QUEUED).setDueWallMs(dueWallMillis);
    }
    return entry.toBuilder().clearDeadlineMs().clearRevision().setMessage(message).build();
  }

  /** Describes the newest delivery of {@code message}, as if it ended at {@code wallMillis}. */
  public static AttemptRecord.Builder describeAttempt(QueuedMessage message, long wallMillis) {
    return AttemptRecord.newBuilder()
        .setAttempt(message.getAttempt() - message.getUnsentAttempts())
        .setOwner(message.getOwner())
        .setStartTimeMs(message.getStartedWallMs())
        .setDurationMs(Math.max(0, wallMillis - message.getStartedWallMs()));
  }

  public static List<Entry> splitIfBatch(Entry entry) {
    return isBatch(entry) ? splitBatch(entry) : List.of(entry);
  }
}
