package dev.wayline.core.queue.scaling;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.proto.Transfer;
import dev.wayline.core.queue.scaling.MatchingRules.Move;
import dev.wayline.core.queue.storage.PriorityRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Extends {@link MatchingRules} so that consumers go to the partitions with the highest priority,
 * as pure functions. They change nothing while every partition reports the normal one.
 */
public final class PriorityMatchingRules {
  private PriorityMatchingRules() {}

  /** Hides the unserved messages of lower priorities, so that idle consumers reach them last. */
  public static List<PartitionLoad> hideLowerPriorities(List<PartitionLoad> loads) {
    if (!hasPriorities(loads)) {
      return loads;
    }
    MessagePriority top = findTopPriority(loads);
    return loads.stream()
        .map(
            load ->
                load.getTopPriority() == top ? load : load.toBuilder().clearUnservedCount().build())
        .toList();
  }

  /**
   * Returns {@code busyMoves} with their targets' priorities, and the moves that take busy
   * consumers from lower priorities to the highest.
   *
   * @param initialPartitionCount the dequeues that name no partition start below this index
   */
  public static List<Move> addPriorityMoves(
      List<PartitionLoad> loads,
      List<Move> busyMoves,
      int initialPartitionCount,
      RandomGenerator random) {
    if (!hasPriorities(loads)) {
      return busyMoves;
    }
    List<Move> moves = new ArrayList<>();
    for (Move move : busyMoves) {
      MessagePriority priority = loads.get(move.transfer().getTargetPartition()).getTopPriority();
      moves.add(
          new Move(
              move.sourceIndex(), move.transfer().toBuilder().setTargetPriority(priority).build()));
    }
    MessagePriority top = findTopPriority(loads);
    if (top == MessagePriority.LOW) {
      return moves;
    }
    List<Integer> targets =
        selectIndexes(
            loads, load -> load.getTopPriority() == top && countUnserved(load) > 0, random);
    int neededCount =
        Ints.saturatedCast(
            targets.stream().mapToLong(index -> countNeededConsumers(loads.get(index))).sum());
    List<Integer> sources = selectSources(loads, top, neededCount, initialPartitionCount, random);
    for (int rank = 0; rank < sources.size(); rank++) {
      int target = targets.get(rank % targets.size());
      int count =
          Math.min(
              countNeededConsumers(loads.get(target)), Math.ceilDiv(neededCount, sources.size()));
      boolean isUnused = hasConsumers(loads) && !hasConsumers(loads.get(sources.get(rank)));
      moves.add(
          new Move(
              sources.get(rank),
              newTransfer(target, count, top).setSparesNamedDequeues(isUnused).build()));
    }
    // The targets form a ring, so that a consumer that has drained one needs no tick to go on.
    for (int rank = 0; rank < targets.size() && targets.size() > 1; rank++) {
      int next = targets.get((rank + 1) % targets.size());
      moves.add(
          new Move(
              targets.get(rank),
              newTransfer(next, countNeededConsumers(loads.get(next)), top).build()));
    }
    return moves;
  }

  private static Transfer.Builder newTransfer(int target, int count, MessagePriority priority) {
    return Transfer.newBuilder()
        .setTargetPartition(target)
        .setConsumerCount(count)
        .setIsForced(true)
        .setTargetPriority(priority)
        .setIsForPriority(true);
  }

  /**
   * Returns as many partitions below {@code top} as will have {@code neededCount} dequeues before
   * the next tick. Where consumers are slow, that is all which have one, since any may return
   * first.
   */
  private static List<Integer> selectSources(
      List<PartitionLoad> loads,
      MessagePriority top,
      int neededCount,
      int initialPartitionCount,
      RandomGenerator random) {
    List<Integer> candidates =
        selectIndexes(loads, load -> PriorityRules.isHigher(top, load.getTopPriority()), random);
    candidates.removeIf(index -> index >= initialPartitionCount && !hasConsumers(loads.get(index)));
    int sourceCount = 0;
    for (long expectedCount = 0;
        expectedCount < neededCount && sourceCount < candidates.size();
        sourceCount++) {
      expectedCount += countExpectedDequeues(loads.get(candidates.get(sourceCount)));
    }
    return candidates.subList(0, sourceCount);
  }

  /** Half of the last window's count, rounded down, so that a single dequeue predicts none. */
  public static long countExpectedDequeues(PartitionLoad load) {
    return load.getDequeuesPerSecond() / 4;
  }

  static boolean hasConsumers(List<PartitionLoad> loads) {
    return Iterables.any(loads, PriorityMatchingRules::hasConsumers);
  }

  private static boolean hasConsumers(PartitionLoad load) {
    return load.getHasDeliveries() || load.getDequeuesPerSecond() > 0;
  }

  private static boolean hasPriorities(List<PartitionLoad> loads) {
    return Iterables.any(loads, load -> load.getTopPriority() != MessagePriority.NORMAL);
  }

  private static MessagePriority findTopPriority(List<PartitionLoad> loads) {
    return loads.stream()
        .filter(load -> countUnserved(load) > 0)
        .map(PartitionLoad::getTopPriority)
        .min(Comparator.comparingInt(PriorityRules.HIGHEST_FIRST::indexOf))
        .orElse(MessagePriority.LOW);
  }

  private static int countUnserved(PartitionLoad load) {
    return load.getTopPriorityCount() > 0 ? load.getTopPriorityCount() : load.getUnservedCount();
  }

  private static int countNeededConsumers(PartitionLoad load) {
    return Math.ceilDiv(countUnserved(load), Math.max(1, load.getBatchSize()));
  }

  /** Returns the indexes in a random order. */
  private static List<Integer> selectIndexes(
      List<PartitionLoad> loads, Predicate<PartitionLoad> isSelected, RandomGenerator random) {
    List<Integer> indexes = new ArrayList<>();
    IntStream.range(0, loads.size())
        .filter(index -> isSelected.test(loads.get(index)))
        .forEach(indexes::add);
    Collections.shuffle(indexes, random);
    return indexes;
  }
}
