package dev.wayline.core.cluster.placement;

/**
 * Divides slots among holders in proportion to their weights, with the fewest moves. The result
 * depends on the arguments alone, and a balanced assignment is left as it is.
 *
 * <p>A slot moves where its donor's slots are dense and its receiver's are sparse, so that any run
 * of consecutive slots is spread out too.
 */
final class SlotBalancer {
  static final int UNASSIGNED = -1;

  private static final int MAX_NEIGHBOR_DISTANCE = 32;
  private static final int ADJACENT_DENSITY = 4096;

  private final int[] holders;
  private final int[] weights;
  private final int[] slotCounts;

  /** For each holder and slot, the sum of the inverse distances to the holder's nearby slots. */
  private final int[][] densities;

  private int unassignedCount;

  private SlotBalancer(int[] holders, int[] weights) {
    this.holders = holders;
    this.weights = weights;
    this.slotCounts = new int[weights.length];
    this.densities = new int[weights.length][holders.length];
    this.unassignedCount = holders.length;
    for (int slot = 0; slot < holders.length; slot++) {
      if (holders[slot] != UNASSIGNED && weights[holders[slot]] == 0) {
        holders[slot] = UNASSIGNED;
      }
      countSlot(slot, 1);
    }
  }

  /**
   * Balances {@code holders} in place.
   *
   * @param holders for each slot, an index of {@code weights} or {@link #UNASSIGNED}
   * @param weights at least one of them is positive
   */
  static void balanceSlots(int[] holders, int[] weights) {
    new SlotBalancer(holders, weights).moveSlots();
  }

  private void moveSlots() {
    while (true) {
      int receiver = 0;
      int donor = 0;
      for (int holder = 1; holder < weights.length; holder++) {
        if (isLighter(holder, slotCounts[holder] + 1, receiver, slotCounts[receiver] + 1)) {
          receiver = holder;
        }
        if (weights[donor] == 0
            || isLighter(donor, slotCounts[donor], holder, slotCounts[holder])) {
          donor = holder;
        }
      }
      if (unassignedCount > 0) {
        moveSlot(UNASSIGNED, receiver);
      } else if (isLighter(receiver, slotCounts[receiver] + 1, donor, slotCounts[donor])) {
        moveSlot(donor, receiver);
      } else {
        return;
      }
    }
  }

  /** Compares the slots for each unit of weight that two holders would have. */
  private boolean isLighter(int holder, int slotCount, int other, int otherSlotCount) {
    return slotCount * weights[other] < otherSlotCount * weights[holder];
  }

  private void moveSlot(int donor, int receiver) {
    int bestSlot = 0;
    int bestGain = Integer.MIN_VALUE;
    for (int slot = 0; slot < holders.length; slot++) {
      if (holders[slot] == donor) {
        int gain = (donor == UNASSIGNED ? 0 : densities[donor][slot]) - densities[receiver][slot];
        if (gain > bestGain) {
          bestGain = gain;
          bestSlot = slot;
        }
      }
    }
    countSlot(bestSlot, -1);
    holders[bestSlot] = receiver;
    countSlot(bestSlot, 1);
  }

  /** Adds {@code slot} to its holder's totals, or removes it if {@code sign} is -1. */
  private void countSlot(int slot, int sign) {
    int holder = holders[slot];
    if (holder == UNASSIGNED) {
      return;
    }
    slotCounts[holder] += sign;
    unassignedCount -= sign;
    for (int distance = 1; distance <= MAX_NEIGHBOR_DISTANCE; distance++) {
      int density = sign * (ADJACENT_DENSITY / distance);
      densities[holder][(slot + distance) % holders.length] += density;
      densities[holder][Math.floorMod(slot - distance, holders.length)] += density;
    }
  }
}
