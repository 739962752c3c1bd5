package dev.wayline.core.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Format;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
  private static final int SHARD_COUNT = 128;

  /** The joining servers raise their weights at different times, so the owners are never stable. */
  @ParameterizedTest
  @CsvSource({"10, 2, 4", "3, 21, 5"})
  void slotsMoveFewTimesWhileSeveralServersJoin(
      int oldCount, int joiningCount, int joinIntervalTicks) {
    PlacementPlanner planner =
        new PlacementPlanner(
            getAddress(0), new ShardMap(Format.newBuilder().setShardCount(SHARD_COUNT).build()));
    SplittableRandom random = new SplittableRandom(1);
    Placement placement = planner.planPlacement(listOwners(oldCount, 0, joinIntervalTicks, 0));
    IntStream.range(0, 10).forEach(_ -> planner.countTick(random, List::of));
    long moveCount = 0;
    // A table for each change of the owners would move the fewest slots.
    Placement ideal = placement;
    long idealMoveCount = 0;

    for (int tick = 0; tick < 200; tick++) {
      List<Owner> owners = listOwners(oldCount, joiningCount, joinIntervalTicks, tick);
      Placement next = planner.planPlacement(owners);
      moveCount += countMoves(placement, next);
      placement = next;
      planner.countTick(random, List::of);
      Placement nextIdeal = Placement.fromTable(ideal.toTable(0), SHARD_COUNT, owners);
      idealMoveCount += countMoves(ideal, nextIdeal);
      ideal = nextIdeal;
    }

    assertThat(moveCount).isLessThan(3 * idealMoveCount);
  }

  private static List<Owner> listOwners(
      int oldCount, int joiningCount, int joinIntervalTicks, int tick) {
    return IntStream.range(0, oldCount + joiningCount)
        .mapToObj(
            index -> {
              int ageTicks = tick - (index - oldCount) * joinIntervalTicks;
              int weight =
                  index < oldCount
                      ? Owner.FULL_WEIGHT
                      : Math.clamp(
                          1 + Math.floorDiv(ageTicks, PlacementPlanner.PUBLICATION_TICK_COUNT),
                          0,
                          Owner.FULL_WEIGHT);
              return new Owner(getAddress(index), getAddress(index), weight, 4);
            })
        .toList();
  }

  private static long countMoves(Placement previous, Placement next) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(index -> next.hasMoved(RootId.forShard(index), previous))
        .count();
  }

  private static String getAddress(int index) {
    return "s%02d:1".formatted(index);
  }
}
