package dev.wayline.core.queue.scaling;

import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.proto.Transfer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Which consumers of a queue change their partition, as pure functions of the partitions' loads.
 * Most consumers need no rule: one stays while {@code next} delivers, and otherwise tries a random
 * partition. These rules supply the partitions whose messages still wait.
 */
public final class MatchingRules {
  private static final double DRAIN_TOLERANCE_SECONDS = 1;

  /** A transfer of busy consumers takes the source's dequeues of this fraction of a second. */
  private static final int FORCED_DIVISOR = 16;

  /** A tick has one transfer of busy consumers for this many partitions. */
  private static final int PARTITIONS_PER_TRANSFER = 4;

  /** The load of a partition that is neither a source nor a target. */
  static final PartitionLoad UNMATCHED_LOAD =
      PartitionLoad.newBuilder().setIsThrottled(true).build();

  private MatchingRules() {}

  /** A transfer, and the partition that performs it. */
  public record Move(int sourceIndex, Transfer transfer) {}

  /** Returns whether a coordinator that knows {@code assumed} could decide otherwise. */
  public static boolean isDifferent(PartitionLoad assumed, PartitionLoad load) {
    return assumed.getHasDeliveries() != load.getHasDeliveries()
        || assumed.getTopPriority() != load.getTopPriority()
        || exceedsRatio(assumed.getTopPriorityCount(), load.getTopPriorityCount(), 2)
        || exceedsRatio(assumed.getUnservedCount(), load.getUnservedCount(), 2)
        || exceedsRatio(assumed.getIdleConsumerCount(), load.getIdleConsumerCount(), 1.5)
        || exceedsRatio(assumed.getWorkPerSecond(), load.getWorkPerSecond(), 1.25)
        || exceedsRatio(assumed.getDequeuesPerSecond(), load.getDequeuesPerSecond(), 2);
  }

  /**
   * Sends idle consumers to the partitions with unserved messages or, if there are none, to those
   * that are about to run out of consumers, or would in a burst. Each gets at least an even share
   * of the idle consumers over {@code activeCount} partitions. A source keeps such a share or half
   * of its own, since the loads are already outdated.
   *
   * @param arrivingCount the idle consumers that are between two partitions
   */
  static List<Move> moveIdleConsumers(
      List<PartitionLoad> loads, int arrivingCount, int activeCount) {
    int evenCount =
        (arrivingCount + loads.stream().mapToInt(PartitionLoad::getIdleConsumerCount).sum())
            / activeCount;
    int batchSize = getBatchSize(loads);
    boolean isAllServed = loads.stream().allMatch(load -> load.getUnservedCount() == 0);
    boolean hasManyIdleConsumers =
        evenCount >= SizingRules.MAX_OPEN_ACQUISITIONS / 2
            && loads.stream().anyMatch(PartitionLoad::getConsumersStay);
    int[] neededCounts = new int[loads.size()];
    int[] spareCounts = new int[loads.size()];
    for (int index = 0; index < loads.size(); index++) {
      PartitionLoad load = loads.get(index);
      int idleCount = load.getIdleConsumerCount();
      if (load.getIsThrottled()) {
        spareCounts[index] = Math.max(0, idleCount - evenCount);
      } else if (load.getUnservedCount() > 0) {
        // More consumers than a partition serves at once would only have to move again.
        int usefulCount =
            Math.min(
                Math.ceilDiv(load.getUnservedCount(), batchSize),
                SizingRules.MAX_OPEN_ACQUISITIONS);
        neededCounts[index] = Math.max(evenCount, usefulCount);
      } else if (isAllServed
          && index < activeCount
          && (load.getWorkPerSecond() > 0 || hasManyIdleConsumers)
          && idleCount < evenCount / 2) {
        neededCounts[index] = evenCount - idleCount;
      } else {
        spareCounts[index] = idleCount - Math.min(evenCount, idleCount / 2);
      }
    }
    int totalSpareCount = Arrays.stream(spareCounts).sum();
    List<Integer> targets = sortDescending(neededCounts);
    Deque<Integer> sources = new ArrayDeque<>(sortDescending(spareCounts));
    List<Move> moves = new ArrayList<>();
    for (int rank = 0; rank < targets.size(); rank++) {
      int target = targets.get(rank);
      int neededCount =
          Math.min(neededCounts[target], Math.ceilDiv(totalSpareCount, targets.size() - rank));
      totalSpareCount -= neededCount;
      while (neededCount > 0) {
        int source = sources.getFirst();
        int count = Math.min(neededCount, spareCounts[source]);
        moves.add(
            new Move(
                source,
                Transfer.newBuilder().setTargetPartition(target).setConsumerCount(count).build()));
        neededCount -= count;
        spareCounts[source] -= count;
        if (spareCounts[source] == 0) {
          sources.removeFirst();
        }
      }
    }
    return moves;
  }

  /**
   * Sends a few busy consumers to the partitions that need the longest to deliver their backlogs.
   * Each source is random among those far ahead of its target, because a delivery's holder may
   * never return.
   *
   * @param lastDeliveryMillis when each partition last delivered; those without dequeues take turns
   */
  static List<Move> moveBusyConsumers(
      List<PartitionLoad> loads, List<Long> lastDeliveryMillis, RandomGenerator random) {
    double[] drainSeconds =
        loads.stream().mapToDouble(MatchingRules::computeDrainSeconds).toArray();
    List<Integer> targets =
        IntStream.range(0, loads.size())
            .filter(index -> drainSeconds[index] > DRAIN_TOLERANCE_SECONDS)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingDouble(index -> -drainSeconds[index])
                    .thenComparing(lastDeliveryMillis::get))
            .limit(Math.ceilDiv(loads.size(), PARTITIONS_PER_TRANSFER))
            .toList();
    BitSet pairedIndexes = new BitSet();
    List<Move> moves = new ArrayList<>();
    for (int target : targets) {
      pairedIndexes.set(target);
      double maxSourceSeconds = (drainSeconds[target] - DRAIN_TOLERANCE_SECONDS) / 2;
      int[] sources =
          IntStream.range(0, loads.size())
              .filter(index -> !pairedIndexes.get(index) && drainSeconds[index] <= maxSourceSeconds)
              .filter(index -> loads.get(index).getHasDeliveries())
              .toArray();
      if (sources.length == 0) {
        break;
      }
      int source = sources[random.nextInt(sources.length)];
      pairedIndexes.set(source);
      moves.add(
          new Move(
              source,
              Transfer.newBuilder()
                  .setTargetPartition(target)
                  .setConsumerCount(1 + loads.get(source).getDequeuesPerSecond() / FORCED_DIVISOR)
                  .setIsForced(true)
                  .build()));
    }
    return moves;
  }

  /** Returns infinity for a partition that has unserved messages and no dequeues. */
  private static double computeDrainSeconds(PartitionLoad load) {
    double messagesPerSecond = (double) load.getDequeuesPerSecond() * load.getBatchSize();
    return load.getUnservedCount() == 0 ? 0 : load.getUnservedCount() / messagesPerSecond;
  }

  /** Returns the number of messages that one of the idle consumers takes at least. */
  private static int getBatchSize(List<PartitionLoad> loads) {
    return Math.max(
        1,
        loads.stream()
            .filter(load -> load.getIdleConsumerCount() > 0)
            .mapToInt(PartitionLoad::getBatchSize)
            .min()
            .orElse(1));
  }

  /** Returns the indexes of the positive {@code counts}, the highest first. */
  private static List<Integer> sortDescending(int[] counts) {
    return IntStream.range(0, counts.length)
        .filter(index -> counts[index] > 0)
        .boxed()
        .sorted(Comparator.comparingInt(index -> -counts[index]))
        .toList();
  }

  private static boolean exceedsRatio(int first, int second, double ratio) {
    return Math.max(first, second) > ratio * Math.min(first, second);
  }
}
