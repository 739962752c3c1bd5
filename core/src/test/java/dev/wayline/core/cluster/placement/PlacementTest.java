package dev.wayline.core.cluster.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.RootRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final String LOCAL_ADDRESS = "local";
  private static final int LOOP_COUNT = 4;
  private static final List<RootId> SHARDS =
      IntStream.range(0, 64)
          .mapToObj(index -> new RootId(RootRef.Kind.SHARD, 0, 0, index))
          .toList();

  private final List<Owner> owners = new ArrayList<>();
  private Placement placement = Placement.EMPTY;
  private int slotCount = SHARDS.size();

  @Test
  void onlyTheChangedServersShardsMoveAndServersAndLoopsStayEven() {
    SplittableRandom random = new SplittableRandom(1);
    setWeight(LOCAL_ADDRESS, Owner.FULL_WEIGHT);
    for (int step = 0; step < 2000; step++) {
      Placement before = placement;
      String address = "server-" + random.nextInt(1 + step / 100);
      boolean isLost = owners.removeIf(owner -> owner.address().equals(address));
      if (isLost) {
        reassignSlots();
      } else {
        setWeight(address, Owner.FULL_WEIGHT);
      }

      for (RootId shard : SHARDS) {
        if (!(isLost ? before : placement).findOwner(shard).address().equals(address)) {
          assertThat(placement.findOwner(shard)).isEqualTo(before.findOwner(shard));
          assertThat(isLost && placement.hasMoved(shard, before)).isFalse();
        }
      }
      assertEven(SHARDS.stream().map(placement::findOwner).toList(), owners.size());
      assertEven(
          SHARDS.stream()
              .filter(shard -> placement.findOwner(shard).address().equals(LOCAL_ADDRESS))
              .map(placement::getLoopIndex)
              .toList(),
          LOOP_COUNT);
      Placement unpublished = placement;
      reassignSlots();
      assertThat(placement).isEqualTo(unpublished);
    }
  }

  @Test
  void partitionsOfOneQueueAreSpreadOut() {
    slotCount = 512;
    for (String address : List.of("a", "b", "c")) {
      IntStream.rangeClosed(1, Owner.FULL_WEIGHT).forEach(weight -> setWeight(address, weight));
    }

    for (int queue = 0; queue < 512; queue++) {
      long queueHash = 2L * queue;
      assertThat(
              countValues(
                  IntStream.range(0, 12)
                      .mapToObj(index -> new RootId(RootRef.Kind.QUEUE, queueHash, 0, index))
                      .map(placement::findOwner)))
          .hasSize(3)
          .allMatch(count -> count <= 5);
    }
  }

  @Test
  void shardsFollowTheSharesUnlessAllAreZero() {
    setWeight("a", 0);
    setWeight("b", 0);
    assertThat(countShards()).containsExactly(32L, 32L);
    setWeight("a", 7);
    assertThat(countShards()).containsExactly(64L);
    setWeight("b", 1);
    assertThat(countShards()).containsExactlyInAnyOrder(56L, 8L);
  }

  private void setWeight(String address, int weight) {
    owners.removeIf(owner -> owner.address().equals(address));
    owners.add(new Owner(address, address, weight, LOOP_COUNT));
    owners.sort(Comparator.comparing(Owner::address));
    reassignSlots();
  }

  private void reassignSlots() {
    placement = Placement.fromTable(placement.toTable(1), slotCount, List.copyOf(owners));
  }

  private Collection<Long> countShards() {
    return countValues(SHARDS.stream().map(placement::findOwner));
  }

  private static void assertEven(List<?> holders, int holderCount) {
    Collection<Long> counts = countValues(holders.stream());
    assertThat(counts).hasSize(Math.min(holderCount, holders.size()));
    long minCount = holders.size() / holderCount;
    assertThat(counts).isSubsetOf(minCount, minCount + 1);
  }

  private static Collection<Long> countValues(Stream<?> values) {
    return values.collect(groupingBy(value -> value, counting())).values();
  }
}
