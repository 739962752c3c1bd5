package dev.wayline.core.queue.relay;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Move;
import dev.wayline.core.proto.MoveTotals;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Origin;
import dev.wayline.core.queue.scaling.SizingRules;
import dev.wayline.core.queue.storage.BatchDeletions;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which messages move to which partition, as pure functions. Only batches move, so no moved message
 * has ever been delivered. None moves twice, which is what lets two rounds of a purge find all.
 */
public final class MoveRules {
  private MoveRules() {}

  /** What becomes of a batch. */
  sealed interface Decision {}

  /** The batch stays as it is. */
  record Stay() implements Decision {}

  /**
   * The batch has tasks that should move to their keys' shards, but not every shard has a
   * partition.
   */
  record AwaitGrowth() implements Decision {}

  /**
   * Parts of the batch leave.
   *
   * @param remainder replaces the batch under the same row key, unless it is null
   */
  record Split(@Nullable Entry remainder, Map<Integer, NewBatch> batchesByPartition)
      implements Decision {}

  /**
   * Returns whether a new batch is split before it is stored. In {@code objects} that adds a commit
   * to its latency and saves none, so the batch must be too large for one loop to deliver at once.
   */
  static boolean isSplitOnArrival(QueueRoutes routes, NewBatch batch, CoreLimits limits) {
    return batch.getHasTasks()
        && !batch.hasMove()
        && routes.entry().getPartitionCount() > 1
        && (routes.isPacked()
            ? routes.isInEveryShard()
            : SizingRules.countTasks(batch) >= SizingRules.getLargeBatchCount(limits));
  }

  /**
   * Returns whether the queue has grown so much since its stored batches were spread over {@code
   * spreadCount} partitions that it pays to read them again.
   */
  static boolean needsSpreading(QueueRoutes routes, int spreadCount) {
    int count = routes.entry().getPartitionCount();
    int previousCount = Math.max(1, spreadCount);
    return count >= 2 * previousCount || (count > previousCount && routes.isInEveryShard());
  }

  static boolean isMovable(Entry entry, int partitionIndex) {
    return entry.hasEnqueuedBatch()
        && MessageIds.getOrigin(entry.getEnqueuedBatch(), partitionIndex).getPartition()
            == partitionIndex;
  }

  /**
   * Divides a movable batch among the partitions.
   *
   * @param selectIndex returns the partition for a key, which is empty for a plain message
   * @param data the payload of {@code entry}
   */
  static Decision splitEnqueuedBatch(
      QueueRoutes routes,
      int partitionIndex,
      ToIntFunction<String> selectIndex,
      Entry entry,
      ByteString data) {
    if (BatchDeletions.hasDeletedMessages(entry)) {
      Entry compacted = BatchDeletions.compactBatch(entry, data);
      return splitEnqueuedBatch(
          routes, partitionIndex, selectIndex, compacted, compacted.getPayload().getData());
    }
    EnqueuedBatch batch = entry.getEnqueuedBatch();
    Origin origin = MessageIds.getOrigin(batch, partitionIndex);
    Map<Integer, Part> parts = new TreeMap<>();
    EnqueuedBatches.Reader reader = new EnqueuedBatches.Reader(data, batch.getOffset());
    for (int followingCount = batch.getRemainingCount() - 1;
        followingCount >= 0;
        followingCount--) {
      int offset = reader.getOffset();
      String key = reader.readMessage().key();
      if (!key.isEmpty()
          && routes.isPacked()
          && !routes.isInEveryShard()
          && !routes.entry().getSettings().getOrderedByKey()) {
        return new AwaitGrowth();
      }
      Part part = parts.computeIfAbsent(selectIndex.applyAsInt(key), _ -> new Part());
      part.messages.add(data.substring(offset, reader.getOffset()));
      part.distances.add(MessageIds.getDistance(origin, followingCount));
      part.hasTasks |= !key.isEmpty();
    }

    Part staying = parts.remove(partitionIndex);
    return parts.isEmpty()
        ? new Stay()
        : new Split(
            staying == null ? null : staying.toRemainder(batch, origin),
            new TreeMap<>(Maps.transformValues(parts, part -> part.toMovedBatch(batch, origin))));
  }

  static void addSent(MoveTotals.Builder totals, int target, int count, long numberFloor) {
    while (totals.getSentCount() <= target) {
      totals.addSent(0);
    }
    totals.setSent(target, Math.max(totals.getSent(target), numberFloor) + count);
  }

  static void addReceived(MoveTotals.Builder totals, int source, int count, long numberFloor) {
    while (totals.getReceivedCount() <= source) {
      totals.addReceived(0);
    }
    totals.setReceived(source, Math.max(totals.getReceived(source), numberFloor) + count);
  }

  /** Returns whether a partition has sent more to another than that one had received. */
  public static boolean hasUnreceivedMoves(List<MoveTotals> totalsByPartition, long numberFloor) {
    for (int source = 0; source < totalsByPartition.size(); source++) {
      MoveTotals sender = totalsByPartition.get(source);
      int targetCount = Math.min(sender.getSentCount(), totalsByPartition.size());
      for (int target = 0; target < targetCount; target++) {
        MoveTotals receiver = totalsByPartition.get(target);
        long receivedCount =
            source < receiver.getReceivedCount() ? receiver.getReceived(source) : 0;
        if (sender.getSent(target) > Math.max(numberFloor, receivedCount)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns what moves have taken from the sum of the partitions' counts. Each partition was read
   * at another time, so it is negative if a message was counted both before and after its move.
   */
  public static long countInTransit(List<MoveTotals> totalsByPartition, long numberFloor) {
    long count = 0;
    for (MoveTotals totals : totalsByPartition) {
      ToLongFunction<List<Long>> sum =
          values ->
              values.stream()
                  .limit(totalsByPartition.size())
                  .mapToLong(total -> Math.max(0, total - numberFloor))
                  .sum();
      count += sum.applyAsLong(totals.getSentList()) - sum.applyAsLong(totals.getReceivedList());
    }
    return count;
  }

  /** The messages of one batch for one partition. */
  private static final class Part {
    final List<ByteString> messages = new ArrayList<>();
    final List<Integer> distances = new ArrayList<>();
    boolean hasTasks;

    /**
     * The part takes the batch's last sequence numbers, which the moved messages no longer need.
     */
    Entry toRemainder(EnqueuedBatch batch, Origin origin) {
      return Entry.newBuilder()
          .setPayload(Payloads.createInline(Payloads.concatenateParts(messages)))
          .setEnqueuedBatch(
              batch.toBuilder()
                  .clearOffset()
                  .setNextSequence(
                      batch.getNextSequence() + batch.getRemainingCount() - messages.size())
                  .setRemainingCount(messages.size())
                  .setOrigin(selectIds(batch, origin)))
          .build();
    }

    NewBatch toMovedBatch(EnqueuedBatch batch, Origin origin) {
      NewBatch.Builder moved = NewBatch.newBuilder();
      return (batch.hasTraits() ? moved.setTraits(batch.getTraits()) : moved)
          .setMessageCount(messages.size())
          .setHasTasks(hasTasks)
          .setCommonKey(batch.getCommonKey())
          .setData(Payloads.concatenateParts(messages))
          .setMove(
              Move.newBuilder()
                  .setOrigin(selectIds(batch, origin))
                  .setEnqueuedWallMs(batch.getEnqueuedWallMs())
                  .setDueWallMs(batch.getDueWallMs()))
          .build();
    }

    private Origin selectIds(EnqueuedBatch batch, Origin origin) {
      return messages.size() == batch.getRemainingCount()
          ? origin
          : origin.toBuilder().clearDistances().addAllDistances(distances).build();
    }
  }
}
