package dev.wayline.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.RootRef;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final List<RootId> PARTITIONS =
      IntStream.range(0, 120)
          .mapToObj(
              index -> new RootId(RootRef.Kind.QUEUE, Digests.hashText("jobs").high(), 0, index))
          .toList();
  private static final List<View.Owner> OWNERS =
      IntStream.range(0, 6)
          .mapToObj(index -> new View.Owner("server-" + index, "", View.Owner.FULL_SHARE))
          .toList();

  @Test
  void spreadsPartitionsEvenly() {
    List<View.Owner> assigned = assignPartitions(OWNERS);
    assertThat(OWNERS)
        .allSatisfy(
            owner -> assertThat(Collections.frequency(assigned, owner)).isLessThanOrEqualTo(21));
  }

  @Test
  void doesNotDependOnTheOrderOfOwners() {
    assertThat(assignPartitions(OWNERS.reversed())).isEqualTo(assignPartitions(OWNERS));
  }

  @Test
  void movesFewPartitionsWhenAServerIsLost() {
    List<View.Owner> before = assignPartitions(OWNERS);
    List<View.Owner> after = assignPartitions(OWNERS.subList(1, 6));
    assertThat(IntStream.range(0, 120).filter(index -> !before.get(index).equals(after.get(index))))
        .hasSizeLessThan(50);
  }

  @Test
  void joiningServerTakesOnlyItsShare() {
    View.Owner joining = new View.Owner("joining", "", 1);
    assertThat(
            Collections.frequency(
                assignPartitions(List.of(OWNERS.get(0), OWNERS.get(1), joining)), joining))
        .isBetween(1, 9);
  }

  private static List<View.Owner> assignPartitions(List<View.Owner> owners) {
    Placement placement = new Placement(owners);
    return PARTITIONS.stream().map(placement::findOwner).toList();
  }
}
