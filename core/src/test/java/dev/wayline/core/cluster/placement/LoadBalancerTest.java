package dev.wayline.core.cluster.placement;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.SlotLoadReport;
import dev.wayline.core.proto.SlotTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Twelve servers of four loops have 192 shards. */
class LoadBalancerTest {
  private static final int SLOT_COUNT = 192;
  private static final int LOOP_COUNT = 48;
  private static final int BALANCING_TICK_COUNT = 23;

  private final List<Owner> owners =
      IntStream.range(10, 22)
          .mapToObj(index -> new Owner("s" + index, "s" + index, Owner.FULL_WEIGHT, 4))
          .toList();
  private final Set<String> addresses = owners.stream().map(Owner::address).collect(toSet());
  private final Placement initial =
      Placement.fromTable(SlotTable.getDefaultInstance(), SLOT_COUNT, owners);

  @Test
  void unevenLoadsConvergeWithFewMovesThatEveryServerKeeps() {
    int[] loads = createUnevenLoads();
    assertThat(computePeakToMeanRatio(initial, loads)).isGreaterThan(1.35);

    Placement balanced =
        initial
            .balanceLoads(loads, addresses)
            .balanceLoads(loads, addresses)
            .balanceLoads(loads, addresses);

    assertThat(computePeakToMeanRatio(balanced, loads)).isLessThan(1.15);
    assertThat(balanced.balanceLoads(loads, addresses)).isEqualTo(balanced);
    assertThat(Placement.fromTable(balanced.toTable(1), SLOT_COUNT, owners)).isEqualTo(balanced);
    assertThat(IntStream.range(0, SLOT_COUNT))
        .filteredOn(slot -> balanced.hasMoved(RootId.forShard(slot), initial))
        .hasSizeLessThan(SLOT_COUNT / 6);
  }

  @Test
  void neitherNoiseNorOneHotSlotMovesAnything() {
    int[] loads = new SplittableRandom(1).ints(SLOT_COUNT, 1500, 1900).toArray();
    assertThat(initial.balanceLoads(loads, addresses)).isEqualTo(initial);

    loads[7] = 30_000;
    assertThat(initial.balanceLoads(loads, addresses)).isEqualTo(initial);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a burst,                   1,  5, 0, 0",
    "one saturated server,      1, 23, 2, 8",
    "a general overload,        7, 23, 0, 0"
  })
  void onlyALastingSaturationMovesSlotsAndOnlyThoseOfItsServers(
      String description,
      int saturatedCount,
      int saturatedTickCount,
      int minMovedCount,
      int maxMovedCount) {
    int[] loads = createUnevenLoads();
    IntStream.range(0, SLOT_COUNT)
        .filter(slot -> initial.toTable(1).getAddressIndexes(slot) == 0)
        .limit(2)
        .forEach(slot -> loads[slot] += 3000);
    var planner = new PlacementPlanner("s10", createShardMap());
    planner.planPlacement(owners);
    var random = new SplittableRandom(1);

    for (int remainingCount = BALANCING_TICK_COUNT; remainingCount > 0; remainingCount--) {
      List<Heartbeat> heartbeats =
          createHeartbeats(loads, remainingCount <= saturatedTickCount ? saturatedCount : 0);
      planner.countTick(random, () -> heartbeats);
    }

    Placement balanced = planner.planPlacement(owners);
    assertThat(IntStream.range(0, SLOT_COUNT))
        .as(description)
        .filteredOn(slot -> balanced.hasMoved(RootId.forShard(slot), initial))
        .hasSizeBetween(minMovedCount, maxMovedCount);
  }

  private List<Heartbeat> createHeartbeats(int[] loads, int saturatedCount) {
    List<Heartbeat> heartbeats = new ArrayList<>();
    for (Owner owner : owners) {
      Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setAddress(owner.address());
      heartbeat.getHealthBuilder().setAdmissionDelayMs(heartbeats.size() < saturatedCount ? 50 : 0);
      SlotLoadReport.Builder report = heartbeat.getSlotLoadsBuilder();
      for (int slot = heartbeats.size(); slot < SLOT_COUNT; slot += owners.size()) {
        report.addSlots(slot).addCommandsPerSecond(loads[slot]);
      }
      heartbeats.add(heartbeat.build());
    }
    return heartbeats;
  }

  private static ShardMap createShardMap() {
    return new ShardMap(Format.newBuilder().setShardCount(SLOT_COUNT).build());
  }

  private static int[] createUnevenLoads() {
    int[] loads = new int[SLOT_COUNT];
    Arrays.fill(loads, 1700);
    new SplittableRandom(1).ints(135, 0, SLOT_COUNT).forEach(slot -> loads[slot] += 1300);
    return loads;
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
