package dev.wayline.core.limit;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** Divides a limit equally among the queues that need it, and then among their partitions. */
final class ShareRules {
  private ShareRules() {}

  /** Sets the target of each share. Earlier queues and shares get the remainders of divisions. */
  static void setTargets(int unitCount, List<List<Share>> queues) {
    divideUnits(unitCount, queues);
    // Long deliveries can keep a partition above its target. The others take turns with the rest.
    int pinnedCount =
        queues.stream()
            .flatMap(List::stream)
            .filter(ShareRules::exceedsTarget)
            .mapToInt(share -> share.pinnedCount)
            .sum();
    if (pinnedCount > 0) {
      divideUnits(
          Math.max(0, unitCount - pinnedCount),
          queues.stream()
              .map(shares -> shares.stream().filter(share -> !exceedsTarget(share)).toList())
              .toList());
    }
  }

  private static boolean exceedsTarget(Share share) {
    return share.pinnedCount > share.targetCount;
  }

  private static void divideUnits(int unitCount, List<List<Share>> queues) {
    queues.forEach(shares -> shares.forEach(share -> share.targetCount = 0));
    int neededCount = raiseTargets(unitCount, queues, share -> share.neededCount);
    var _ = raiseTargets(unitCount - neededCount, queues, share -> share.spareCount);
  }

  /** Returns the number of units that it has assigned. */
  private static int raiseTargets(
      int unitCount, List<List<Share>> queues, ToIntFunction<Share> getDemand) {
    List<long[]> demands =
        queues.stream()
            .map(shares -> shares.stream().mapToLong(getDemand::applyAsInt).toArray())
            .toList();
    long[] queueCounts =
        divideEqually(
            unitCount, demands.stream().mapToLong(each -> Arrays.stream(each).sum()).toArray());
    for (int queue = 0; queue < queueCounts.length; queue++) {
      long[] counts = divideEqually(queueCounts[queue], demands.get(queue));
      for (int index = 0; index < counts.length; index++) {
        queues.get(queue).get(index).targetCount += (int) counts[index];
      }
    }
    return (int) Arrays.stream(queueCounts).sum();
  }

  /** Returns the max-min fair division of {@code unitCount}. */
  private static long[] divideEqually(long unitCount, long[] demands) {
    long[] sorted = Arrays.stream(demands).sorted().toArray();
    int index = 0;
    long remainingCount = unitCount;
    while (index < sorted.length && sorted[index] <= remainingCount / (sorted.length - index)) {
      remainingCount -= sorted[index++];
    }
    if (index == sorted.length) {
      return demands;
    }
    long level = remainingCount / (sorted.length - index);
    long remainder = remainingCount % (sorted.length - index);
    long[] counts = new long[demands.length];
    for (index = 0; index < counts.length; index++) {
      counts[index] =
          demands[index] > level && remainder-- > 0 ? level + 1 : Math.min(demands[index], level);
    }
    return counts;
  }
}
