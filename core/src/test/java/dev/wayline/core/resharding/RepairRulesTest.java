package dev.wayline.core.resharding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.proto.ShardState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairRulesTest {
  @Test
  void everyCombinationOfVersionsBecomesOneOwnerForEachKey() {
    List<Integer> leaf = List.of(0, 8);
    List<Integer> inner = List.of(0, 4, 8);
    for (List<Integer> moduli :
        Lists.cartesianProduct(
            List.of(
                List.of(1, 2, 4, 8), List.of(0, 2, 4, 8), inner, inner, leaf, leaf, leaf, leaf))) {
      List<ShardState> states =
          moduli.stream()
              .map(modulus -> ShardState.newBuilder().setModulus(modulus).build())
              .toList();

      List<ShardState> repaired = RepairRules.repairStates(1, states);

      assertThat(hasOneOwnerForEachKey(repaired)).as("%s", moduli).isTrue();
      assertThat(repaired.equals(states)).as("%s", moduli).isEqualTo(hasOneOwnerForEachKey(states));
    }
  }

  private static boolean hasOneOwnerForEachKey(List<ShardState> states) {
    return IntStream.range(0, states.size()).allMatch(hash -> countOwners(states, hash) == 1);
  }

  private static long countOwners(List<ShardState> states, int hash) {
    return IntStream.range(0, states.size())
        .mapToObj(index -> KeyRanges.createRange(index, states.get(index).getModulus()))
        .filter(range -> KeyRanges.containsHash(range, hash))
        .count();
  }
}
