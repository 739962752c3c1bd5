package dev.wayline.core.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.SlotTable;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve servers of four loops have 192 shards. */
class LoadBalancerTest {
  private static final int SLOT_COUNT = 192;
  private static final int LOOP_COUNT = 48;

  private final List<Owner> owners =
      IntStream.range(10, 22)
          .mapToObj(index -> new Owner("s" + index, "s" + index, Owner.FULL_WEIGHT, 4))
          .toList();
  private final Placement initial =
      Placement.fromTable(SlotTable.getDefaultInstance(), SLOT_COUNT, owners);

  @Test
  void unevenLoadsConvergeWithFewMovesThatEveryServerKeeps() {
    int[] loads = new int[SLOT_COUNT];
    Arrays.fill(loads, 1700);
    new SplittableRandom(1).ints(135, 0, SLOT_COUNT).forEach(slot -> loads[slot] += 1300);
    assertThat(computePeakToMeanRatio(initial, loads)).isGreaterThan(1.35);

    Placement balanced = initial.balanceLoads(loads).balanceLoads(loads).balanceLoads(loads);

    assertThat(computePeakToMeanRatio(balanced, loads)).isLessThan(1.15);
    assertThat(balanced.balanceLoads(loads)).isEqualTo(balanced);
    assertThat(Placement.fromTable(balanced.toTable(1), SLOT_COUNT, owners)).isEqualTo(balanced);
    assertThat(IntStream.range(0, SLOT_COUNT))
        .filteredOn(slot -> balanced.hasMoved(RootId.forShard(slot), initial))
        .hasSizeLessThan(SLOT_COUNT / 6);
  }

  @Test
  void neitherNoiseNorOneHotSlotMovesAnything() {
    int[] loads = new SplittableRandom(1).ints(SLOT_COUNT, 1500, 1900).toArray();
    assertThat(initial.balanceLoads(loads)).isEqualTo(initial);

    loads[7] = 30_000;
    assertThat(initial.balanceLoads(loads)).isEqualTo(initial);
  }

  private static double computePeakToMeanRatio(Placement placement, int[] slotLoads) {
    SlotTable table = placement.toTable(1);
    int[] loopLoads = new int[LOOP_COUNT];
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      loopLoads[4 * table.getAddressIndexes(slot) + table.getLoopIndexes(slot)] += slotLoads[slot];
    }
    return IntStream.of(loopLoads).max().orElseThrow()
        / IntStream.of(loopLoads).average().orElseThrow();
  }
}
