package dev.wayline.core.cluster.placement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Evens out the loops' measured loads by swapping slots between them. A swap changes no count of
 * slots, so {@link SlotBalancer} keeps the result. See journal/decisions/placement.md.
 */
final class LoadBalancer {
  /** A loop with less than this multiple of the mean load keeps its slots. */
  private static final double TOLERATED_LOAD_FACTOR = 1.15;

  /** A swap delays the calls of two slots, so it must lower its loop's load to this fraction. */
  private static final double MAX_REMAINING_FRACTION = 0.92;

  /** Loading roots takes CPU time, so a round has at most one swap for this many loops. */
  private static final int LOOPS_PER_SWAP = 6;

  /** In commands a second. A smaller gain is noise, or is a few percent of a core. */
  private static final int MIN_MOVED_LOAD = 100;

  private final int[] holders;
  private final double[] weights;
  private final int[] slotLoads;
  private final long[] loopLoads;

  private LoadBalancer(int[] holders, double[] weights, int[] slotLoads) {
    this.holders = holders;
    this.weights = weights;
    this.slotLoads = slotLoads;
    this.loopLoads = new long[weights.length];
    for (int slot = 0; slot < holders.length; slot++) {
      loopLoads[holders[slot]] += slotLoads[slot];
    }
  }

  /**
   * Performs one round of swaps on {@code holders}, in place.
   *
   * @param holders for each slot, the index of its loop in {@code weights}
   * @param weights each loop's capacity; positive for those that have slots
   * @param isSaturated selects the loops that may be relieved
   */
  static void swapSlots(
      int[] holders, double[] weights, int[] slotLoads, IntPredicate isSaturated) {
    new LoadBalancer(holders, weights, slotLoads).runRound(isSaturated);
  }

  private void runRound(IntPredicate isSaturated) {
    double meanLoad = Arrays.stream(loopLoads).sum() / Arrays.stream(weights).sum();
    List<Integer> busyLoops =
        IntStream.range(0, weights.length)
            .filter(isSaturated)
            .filter(loop -> loopLoads[loop] > TOLERATED_LOAD_FACTOR * meanLoad * weights[loop])
            .boxed()
            .sorted(Comparator.comparingDouble(loop -> -computeRelativeLoad(loop, 0)))
            .toList();
    int remainingSwapCount = Math.ceilDiv(weights.length, LOOPS_PER_SWAP);
    for (int loop : busyLoops) {
      if (remainingSwapCount > 0 && trySwapSlot(loop)) {
        remainingSwapCount--;
      }
    }
  }

  /** Makes the swap after which the busier of its two loops has the least load. */
  private boolean trySwapSlot(int loop) {
    double bestLoad = MAX_REMAINING_FRACTION * computeRelativeLoad(loop, 0);
    int bestSlot = -1;
    int bestOtherSlot = -1;
    for (int slot = 0; slot < holders.length; slot++) {
      for (int otherSlot = 0; holders[slot] == loop && otherSlot < holders.length; otherSlot++) {
        int movedLoad = slotLoads[slot] - slotLoads[otherSlot];
        double load =
            Math.max(
                computeRelativeLoad(loop, -movedLoad),
                computeRelativeLoad(holders[otherSlot], movedLoad));
        if (load < bestLoad && movedLoad >= MIN_MOVED_LOAD) {
          bestLoad = load;
          bestSlot = slot;
          bestOtherSlot = otherSlot;
        }
      }
    }
    if (bestSlot < 0) {
      return false;
    }
    moveSlot(bestSlot, holders[bestOtherSlot]);
    moveSlot(bestOtherSlot, loop);
    return true;
  }

  private void moveSlot(int slot, int loop) {
    loopLoads[holders[slot]] -= slotLoads[slot];
    loopLoads[loop] += slotLoads[slot];
    holders[slot] = loop;
  }

  private double computeRelativeLoad(int loop, int addedLoad) {
    return (loopLoads[loop] + addedLoad) / weights[loop];
  }
}
