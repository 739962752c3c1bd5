package dev.wayline.core.queue.admin;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.queue.storage.BatchDeletions;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageContent;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.MessageTraits;
import java.util.function.Supplier;

/**
 * Which rows a listing has, as pure functions.
 *
 * <p>A message can move to a partition that the listing has passed. So the listing first notes each
 * partition's last sequence number. Its first round has the rows up to that number, and waits for
 * each partition's moves to arrive. Its second round has the later rows whose IDs are not later. A
 * message moves at most once, so one of the rounds finds it.
 */
public final class ListingRules {
  /** The objects of a listed message with the most attributes. */
  private static final long MESSAGE_MEMORY_BYTES =
      500 + MessageContent.computeMaxDecodedBytes(Limits.MAX_ATTRIBUTE_BYTES);

  private static final int MAX_ROW_BYTES =
      EnqueuedBatches.MAX_BATCH_BYTES + Limits.MAX_MESSAGE_BYTES;

  /** With the first row, which may exceed it, a page fits gRPC's default limit of 4 MiB. */
  public static final int MAX_PAGE_BYTES = 2 << 20;

  private ListingRules() {}

  /**
   * Returns the most memory that a page can take. It is reserved in advance, because the page's
   * size is known only after its reads.
   *
   * @param mustAdvance whether the page has a row even if that exceeds {@code maxBytes}
   */
  public static long computeMaxMemoryBytes(int maxCount, long maxBytes, boolean mustAdvance) {
    return maxCount * MESSAGE_MEMORY_BYTES + maxBytes + (mustAdvance ? MAX_ROW_BYTES : 0);
  }

  /** Only batches outside the keys' subqueues move. */
  public static boolean mayMove(MessageFilter.State state) {
    return state == MessageFilter.State.READY || state == MessageFilter.State.DELAYED;
  }

  /** Returns the highest sequence number that the first round lists in a partition. */
  static long getLastSequence(MessageFilter filter, int partitionIndex) {
    if (filter.getLastSequencesCount() == 0) {
      return Long.MAX_VALUE;
    }
    return partitionIndex < filter.getLastSequencesCount()
        ? filter.getLastSequences(partitionIndex)
        : 0;
  }

  static boolean isInRound(MessageFilter filter, int partitionIndex, Entry entry) {
    boolean isLater = MessageRules.getLastSequence(entry) > getLastSequence(filter, partitionIndex);
    if (!filter.getSelectsArrivals()) {
      return !isLater;
    }
    MessageId id = MessageIds.getId(partitionIndex, entry, 0);
    return isLater && id.getSequence() <= getLastSequence(filter, id.getPartition());
  }

  /** Returns the number of the entry's messages whose IDs are below {@code idSequence}. */
  static int countBefore(int partitionIndex, Entry entry, long idSequence) {
    int count = 0;
    while (count < MessageRules.countMessages(entry)
        && MessageIds.getId(partitionIndex, entry, count).getSequence() < idSequence) {
      count++;
    }
    return count;
  }

  /** Returns whether only the payload of {@code entry} tells which of its messages match. */
  static boolean needsKeySearch(MessageFilter filter, Entry entry) {
    return !filter.getKey().isEmpty() && entry.hasEnqueuedBatch() && getKey(entry).isEmpty();
  }

  /** Returns false if no message of {@code entry} has the filter's group and key. */
  static boolean mayMatch(MessageFilter filter, Entry entry) {
    return (filter.getGroup().isEmpty()
            || filter.getGroup().equals(MessageTraits.getTraits(entry).getGroup()))
        && (filter.getKey().isEmpty()
            || filter.getKey().equals(getKey(entry))
            || needsKeySearch(filter, entry));
  }

  /** Returns what the row says about message {@code index} of {@code entry}. */
  static ListedMessage.Builder describeMessage(
      int partitionIndex, Entry entry, int index, long wallMillis) {
    QueuedMessage message = entry.getMessage();
    ListedMessage.Builder listed =
        ListedMessage.newBuilder()
            .setGroup(MessageTraits.getTraits(entry).getGroup())
            .setMessageId(MessageIds.formatId(MessageIds.getId(partitionIndex, entry, index)))
            .setKey(getKey(entry))
            .setAttempt(message.getAttempt() - message.getUnsentAttempts())
            .setLastError(message.getLastError())
            .addAllAttempts(message.getAttemptsList())
            .setPriority(MessageTraits.getPriorityName(MessageTraits.getTraits(entry)))
            .setAgeMs(Math.max(0, wallMillis - MessageRules.getReadyWallMillis(entry)))
            .setDelayMs(Math.max(0, MessageRules.getDueWallMillis(entry) - wallMillis));
    return message.getStartedWallMs() == 0
        ? listed
        : listed.setRunningAttempt(MessageRules.describeAttempt(message, wallMillis));
  }

  /** Returns a function that decodes the next message of {@code entry} at each call. */
  static Supplier<EnqueuedBatches.DecodedMessage> openPayload(Entry entry, ByteString payload) {
    if (!entry.hasEnqueuedBatch()) {
      return () ->
          new EnqueuedBatches.DecodedMessage(
              getKey(entry), 0, MessageContent.of(entry.getMessage(), payload));
    }
    if (BatchDeletions.hasDeletedMessages(entry)) {
      Entry compacted = BatchDeletions.compactBatch(entry, payload);
      return openPayload(compacted, compacted.getPayload().getData());
    }
    return new EnqueuedBatches.Reader(payload, entry.getEnqueuedBatch().getOffset())::readMessage;
  }

  private static String getKey(Entry entry) {
    return entry.hasEnqueuedBatch()
        ? entry.getEnqueuedBatch().getCommonKey()
        : entry.getMessage().getKey();
  }
}
