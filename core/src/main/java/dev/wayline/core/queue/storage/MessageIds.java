package dev.wayline.core.queue.storage;

import com.google.common.collect.ImmutableMap;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.Origin;
import dev.wayline.core.proto.QueuedMessage;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A message's ID names the partition and the sequence number of its enqueue. A message that gets
 * another number, or moves, keeps them in an {@link Origin}. Batches are consumed from their start,
 * so a message is addressed by the number of messages that follow it.
 */
public final class MessageIds {
  public static final Comparator<MessageId> ORDER =
      Comparator.comparingInt(MessageId::getPartition).thenComparingLong(MessageId::getSequence);

  private static final Pattern ID_PATTERN =
      Pattern.compile("(0|[1-9][0-9]{0,5})-([1-9][0-9]{0,17})");

  private MessageIds() {}

  static int countIds(Entry entry) {
    return entry.hasEnqueuedBatch()
        ? entry.getEnqueuedBatch().getRemainingCount()
        : Math.max(1, entry.getMessage().getBodyLengthsCount());
  }

  /** Returns the ID of message {@code index} of a batch or batch. IDs rise with the index. */
  public static MessageId getId(int partitionIndex, Entry entry, int index) {
    MessageId.Builder id = MessageId.newBuilder();
    if (!entry.getEnqueuedBatch().hasOrigin() && !entry.getMessage().hasOrigin()) {
      long first =
          entry.hasEnqueuedBatch()
              ? entry.getEnqueuedBatch().getNextSequence()
              : entry.getMessage().getSequence();
      return id.setPartition(partitionIndex).setSequence(first + index).build();
    }
    Origin origin =
        entry.hasEnqueuedBatch()
            ? entry.getEnqueuedBatch().getOrigin()
            : entry.getMessage().getOrigin();
    int distance = getDistance(origin, countIds(entry) - 1 - index);
    return id.setPartition(origin.getPartition())
        .setSequence(origin.getLastSequence() - distance)
        .build();
  }

  /**
   * Returns those of {@code ids}, which are in {@link #ORDER}, that {@code entry} has, by index.
   */
  public static Map<Integer, MessageId> findIds(
      int partitionIndex, Entry entry, NavigableSet<MessageId> ids) {
    int count = countIds(entry);
    MessageId lowest = ids.ceiling(getId(partitionIndex, entry, 0));
    if (lowest == null || ORDER.compare(lowest, getId(partitionIndex, entry, count - 1)) > 0) {
      return ImmutableMap.of();
    }
    ImmutableMap.Builder<Integer, MessageId> found = ImmutableMap.builder();
    for (int index = 0; index < count; index++) {
      MessageId id = getId(partitionIndex, entry, index);
      if (ids.contains(id)) {
        found.put(index, id);
      }
    }
    return found.buildOrThrow();
  }

  /** Returns null unless {@code text} has the form of an ID. */
  public static @Nullable MessageId parseId(String text) {
    Matcher matcher = ID_PATTERN.matcher(text);
    return matcher.matches()
        ? MessageId.newBuilder()
            .setPartition(Integer.parseInt(matcher.group(1)))
            .setSequence(Long.parseLong(matcher.group(2)))
            .build()
        : null;
  }

  public static String formatId(MessageId id) {
    return formatId(id.getPartition(), id.getSequence());
  }

  /** Returns the origin of a batch that is stored in partition {@code partitionIndex}. */
  public static Origin getOrigin(EnqueuedBatch batch, int partitionIndex) {
    return batch.hasOrigin()
        ? batch.getOrigin()
        : Origin.newBuilder()
            .setPartition(partitionIndex)
            .setLastSequence(batch.getNextSequence() + batch.getRemainingCount() - 1)
            .build();
  }

  public static int getDistance(Origin origin, int followingCount) {
    return origin.getDistancesCount() == 0
        ? followingCount
        : origin.getDistances(origin.getDistancesCount() - 1 - followingCount);
  }

  /** Returns the origin of the {@code count} messages before the last {@code followingCount}. */
  public static Origin sliceOrigin(Origin origin, int count, int followingCount) {
    Origin.Builder slice = origin.toBuilder().clearDistances();
    if (count == 1 || origin.getDistancesCount() == 0) {
      return slice
          .setLastSequence(origin.getLastSequence() - getDistance(origin, followingCount))
          .build();
    }
    int end = origin.getDistancesCount() - followingCount;
    return slice.addAllDistances(origin.getDistancesList().subList(end - count, end)).build();
  }

  public static String formatId(int partition, long sequence) {
    return partition + "-" + sequence;
  }

  /** Returns the ID of {@code message}, or of the part of that batch with {@code sequence}. */
  public static String formatId(int partitionIndex, QueuedMessage message, long sequence) {
    if (!message.hasOrigin()) {
      return formatId(partitionIndex, sequence);
    }
    Origin origin = message.getOrigin();
    int followingCount =
        (int) (message.getSequence() + Math.max(1, message.getBodyLengthsCount()) - 1 - sequence);
    return formatId(
        origin.getPartition(), origin.getLastSequence() - getDistance(origin, followingCount));
  }
}
