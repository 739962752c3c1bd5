package dev.wayline.core.queue;

import com.google.common.primitives.Ints;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.proto.Transfer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Which consumers of a queue change their partition, as pure functions of the partitions' loads.
 */
final class MatchingRules {
  private static final int DELAY_TOLERANCE_MILLIS = 300;

  /** A larger transfer is limited to a partition's fair share, and its effect is awaited. */
  private static final int SMALL_TRANSFER_COUNT = 32;

  /** A busy partition's consumers are idle only between two relays. */
  private static final int RESERVE_DIVISOR = 4;

  private MatchingRules() {}

  /** A transfer, and the partition that performs it. */
  record Move(int sourceIndex, Transfer transfer) {}

  /** Returns whether a coordinator that knows {@code assumed} could decide otherwise. */
  static boolean isDifferent(PartitionLoad assumed, PartitionLoad load) {
    return assumed.getHasDeliveries() != load.getHasDeliveries()
        || exceedsRatio(assumed.getUnservedCount(), load.getUnservedCount(), 2)
        || exceedsRatio(assumed.getIdleConsumerCount(), load.getIdleConsumerCount(), 1.5)
        || exceedsRatio(assumed.getWorkPerSecond(), load.getWorkPerSecond(), 1.25)
        || exceedsRatio(assumed.getDequeuesPerSecond(), load.getDequeuesPerSecond(), 2)
        || isMuchLonger(assumed.getDelayMs(), load.getDelayMs())
        || isMuchLonger(load.getDelayMs(), assumed.getDelayMs());
  }

  /** Returns the load of a partition on which nothing has happened for {@code elapsedMillis}. */
  static PartitionLoad extrapolateLoad(PartitionLoad load, long elapsedMillis) {
    return load.getUnservedCount() == 0
        ? load
        : load.toBuilder()
            .setDelayMs(Ints.saturatedCast(load.getDelayMs() + elapsedMillis))
            .build();
  }

  /**
   * Sends idle consumers to unserved messages, the oldest first. The rest even out the first {@code
   * activeCount} partitions, so that a new message usually finds a consumer waiting.
   */
  static List<Move> moveIdleConsumers(List<PartitionLoad> loads, int activeCount) {
    int[] idleCounts = loads.stream().mapToInt(PartitionLoad::getIdleConsumerCount).toArray();
    int remainingCount = Arrays.stream(idleCounts).sum();
    int fairCount = remainingCount / activeCount;
    int batchSize = getBatchSize(loads);
    int[] targetCounts = new int[loads.size()];
    List<Integer> unserved = sortByDelay(loads, load -> load.getUnservedCount() > 0).reversed();
    for (int rank = 0; rank < unserved.size(); rank++) {
      int index = unserved.get(rank);
      targetCounts[index] =
          Ints.min(
              Math.ceilDiv(loads.get(index).getUnservedCount(), batchSize),
              Math.max(SMALL_TRANSFER_COUNT, fairCount),
              Math.ceilDiv(remainingCount, unserved.size() - rank));
      remainingCount -= targetCounts[index];
    }
    boolean isBusy = loads.stream().anyMatch(load -> load.getWorkPerSecond() > 0);
    int meanCount = isBusy ? remainingCount / activeCount : 0;
    List<Move> moves = new ArrayList<>();
    int source = 0;
    for (int index = 0; index < loads.size(); index++) {
      int idleCount = loads.get(index).getIdleConsumerCount();
      int neededCount =
          targetCounts[index]
              + (index < activeCount && idleCount < meanCount / 2 ? meanCount - idleCount : 0);
      while (neededCount > 0 && source < loads.size()) {
        int reservedCount =
            Math.min(
                loads.get(source).getWorkPerSecond() / batchSize / RESERVE_DIVISOR,
                fairCount * 3 / 4);
        int count = Math.min(neededCount, idleCounts[source] - Math.max(meanCount, reservedCount));
        if (count <= 0) {
          source++;
          continue;
        }
        idleCounts[source] -= count;
        neededCount -= count;
        moves.add(
            new Move(
                source,
                Transfer.newBuilder().setTargetPartition(index).setConsumerCount(count).build()));
      }
    }
    return moves;
  }

  /**
   * Sends one busy consumer to the partition whose messages have been without a dequeue for the
   * longest time. The source is random, because the holder of a delivery may never return.
   *
   * @param lastDeliveryMillis for each partition, when it last delivered messages
   */
  static List<Move> moveBusyConsumer(
      List<PartitionLoad> loads, List<Long> lastDeliveryMillis, RandomGenerator random) {
    int target =
        IntStream.range(0, loads.size())
            .filter(index -> isStarved(loads.get(index)))
            .boxed()
            .min(Comparator.comparing(lastDeliveryMillis::get))
            .orElse(-1);
    int[] sources =
        IntStream.range(0, loads.size())
            .filter(index -> index != target && loads.get(index).getHasDeliveries())
            .toArray();
    if (target < 0 || sources.length == 0) {
      return List.of();
    }
    return List.of(
        new Move(
            sources[random.nextInt(sources.length)],
            Transfer.newBuilder()
                .setTargetPartition(target)
                .setConsumerCount(1)
                .setIsForced(true)
                .build()));
  }

  private static boolean isStarved(PartitionLoad load) {
    return load.getUnservedCount() > 0 && load.getDequeuesPerSecond() == 0;
  }

  /**
   * Returns the load after {@code count} idle consumers have arrived, or left if it is negative.
   */
  static PartitionLoad addConsumers(PartitionLoad load, int count, int batchSize) {
    int servedCount = Math.clamp(count, 0, Math.ceilDiv(load.getUnservedCount(), batchSize));
    return load.toBuilder()
        .setUnservedCount(
            count >= SMALL_TRANSFER_COUNT
                ? 0
                : (int) Math.max(0, load.getUnservedCount() - (long) servedCount * batchSize))
        .setIdleConsumerCount(load.getIdleConsumerCount() + count - servedCount)
        .build();
  }

  /** Returns the number of messages that one of the idle consumers takes at least. */
  static int getBatchSize(List<PartitionLoad> loads) {
    return Math.max(
        1,
        loads.stream()
            .filter(load -> load.getIdleConsumerCount() > 0)
            .mapToInt(PartitionLoad::getBatchSize)
            .min()
            .orElse(1));
  }

  private static List<Integer> sortByDelay(
      List<PartitionLoad> loads, Predicate<PartitionLoad> isIncluded) {
    return IntStream.range(0, loads.size())
        .filter(index -> isIncluded.test(loads.get(index)))
        .boxed()
        .sorted(Comparator.comparingInt(index -> loads.get(index).getDelayMs()))
        .toList();
  }

  private static boolean isMuchLonger(int delayMillis, int otherMillis) {
    return delayMillis > 1.25 * otherMillis + DELAY_TOLERANCE_MILLIS;
  }

  private static boolean exceedsRatio(int first, int second, double ratio) {
    return Math.max(first, second) > ratio * Math.min(first, second);
  }
}
