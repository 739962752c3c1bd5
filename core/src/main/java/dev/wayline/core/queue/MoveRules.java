package dev.wayline.core.queue;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.lane.MessageIds;
import dev.wayline.core.lane.RunDeletions;
import dev.wayline.core.lane.Runs;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Move;
import dev.wayline.core.proto.MoveTotals;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.Origin;
import dev.wayline.core.proto.Run;
import dev.wayline.core.sizing.SizingRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which messages move to which partition, as pure functions. Only runs move, so no moved message
 * has ever been delivered. None moves twice, which is what lets two rounds of a purge find all.
 */
final class MoveRules {
  private MoveRules() {}

  /** What becomes of a run. */
  sealed interface Decision {}

  /** The run stays as it is. */
  record Stay() implements Decision {}

  /**
   * The run has tasks that should move to their keys' shards, but not every shard has a partition.
   */
  record AwaitGrowth() implements Decision {}

  /**
   * Parts of the run leave.
   *
   * @param remainder replaces the run under the same row key, unless it is null
   */
  record Split(@Nullable Entry remainder, Map<Integer, NewRun> runsByPartition)
      implements Decision {}

  /**
   * Returns whether a new run is split before it is stored. In {@code objects} that adds a commit
   * to its latency and saves none, so the run must be too large for one loop to deliver at once.
   */
  static boolean isSplitOnArrival(QueueRoutes routes, NewRun run, CoreLimits limits) {
    return run.getHasTasks()
        && !run.hasMove()
        && routes.entry().getPartitionCount() > 1
        && (routes.isPacked()
            ? routes.isInEveryShard()
            : SizingRules.countTasks(run) >= SizingRules.getLargeBatchCount(limits));
  }

  /**
   * Returns whether the queue has grown so much since its stored runs were spread over {@code
   * spreadCount} partitions that it pays to read them again.
   */
  static boolean needsSpreading(QueueRoutes routes, int spreadCount) {
    int count = routes.entry().getPartitionCount();
    int previousCount = Math.max(1, spreadCount);
    return count >= 2 * previousCount || (count > previousCount && routes.isInEveryShard());
  }

  static boolean isMovable(Entry entry, int partitionIndex) {
    return entry.hasRun()
        && MessageIds.getOrigin(entry.getRun(), partitionIndex).getPartition() == partitionIndex;
  }

  /**
   * Divides a movable run among the partitions.
   *
   * @param selectIndex returns the partition for a key, which is empty for a plain message
   * @param data the payload of {@code entry}
   */
  static Decision splitRun(
      QueueRoutes routes,
      int partitionIndex,
      ToIntFunction<String> selectIndex,
      Entry entry,
      ByteString data) {
    if (RunDeletions.hasDeletedMessages(entry)) {
      Entry compacted = RunDeletions.compactRun(entry, data);
      return splitRun(
          routes, partitionIndex, selectIndex, compacted, compacted.getPayload().getData());
    }
    Run run = entry.getRun();
    Origin origin = MessageIds.getOrigin(run, partitionIndex);
    Map<Integer, Part> parts = new TreeMap<>();
    Runs.Reader reader = new Runs.Reader(data, run.getOffset());
    for (int followingCount = run.getRemainingCount() - 1; followingCount >= 0; followingCount--) {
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
            staying == null ? null : staying.toRemainder(run, origin),
            new TreeMap<>(Maps.transformValues(parts, part -> part.toMovedRun(run, origin))));
  }

  /** Returns {@code totals} with {@code count} more messages at {@code index}. */
  static List<Long> addToTotal(List<Long> totals, int index, int count, long numberFloor) {
    long[] sums = Longs.ensureCapacity(Longs.toArray(totals), index + 1, 0);
    sums[index] = Math.max(sums[index], numberFloor) + count;
    return Longs.asList(sums);
  }

  /** Returns whether a partition has sent more to another than that one had received. */
  static boolean hasUnreceivedMoves(List<MoveTotals> totalsByPartition, long numberFloor) {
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
  static long countInTransit(List<MoveTotals> totalsByPartition, long numberFloor) {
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

  /** The messages of one run for one partition. */
  private static final class Part {
    final List<ByteString> messages = new ArrayList<>();
    final List<Integer> distances = new ArrayList<>();
    boolean hasTasks;

    /** The part takes the run's last sequence numbers, which the moved messages no longer need. */
    Entry toRemainder(Run run, Origin origin) {
      return Entry.newBuilder()
          .setPayload(Payloads.createInline(Payloads.concatenateParts(messages)))
          .setRun(
              run.toBuilder()
                  .clearOffset()
                  .setNextSequence(
                      run.getNextSequence() + run.getRemainingCount() - messages.size())
                  .setRemainingCount(messages.size())
                  .setOrigin(selectIds(run, origin)))
          .build();
    }

    NewRun toMovedRun(Run run, Origin origin) {
      NewRun.Builder moved = NewRun.newBuilder();
      return (run.hasTraits() ? moved.setTraits(run.getTraits()) : moved)
          .setMessageCount(messages.size())
          .setHasTasks(hasTasks)
          .setCommonKey(run.getCommonKey())
          .setData(Payloads.concatenateParts(messages))
          .setMove(
              Move.newBuilder()
                  .setOrigin(selectIds(run, origin))
                  .setEnqueuedWallMs(run.getEnqueuedWallMs())
                  .setDueWallMs(run.getDueWallMs()))
          .build();
    }

    private Origin selectIds(Run run, Origin origin) {
      return messages.size() == run.getRemainingCount()
          ? origin
          : origin.toBuilder().clearDistances().addAllDistances(distances).build();
    }
  }
}
