package dev.wayline.core.resharding;

import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.ShardCounts;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.proto.ShardState.Phase;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives each key exactly one shard after only some roots went back, as pure functions. Open moves
 * end, and a range is split wherever any shard says so. Shards that agree lose nothing.
 */
public final class RepairRules {
  private RepairRules() {}

  /** {@code states} has one element for each shard up to the index limit. */
  public static List<ShardState> repairStates(int baseCount, List<ShardState> states) {
    List<ShardState> settled =
        IntStream.range(0, states.size()).mapToObj(index -> endMove(index, states)).toList();
    int[] moduli = new int[states.size()];
    IntStream.range(0, baseCount).forEach(index -> assignRange(index, baseCount, settled, moduli));
    return IntStream.range(0, states.size())
        .mapToObj(
            index ->
                moduli[index] == settled.get(index).getModulus()
                    ? settled.get(index)
                    : reopenShard(settled.get(index), moduli[index]))
        .toList();
  }

  /** Returns counts by which the servers split the larger ranges, until all are equal. */
  public static ShardCounts computeCounts(long previousVersion, List<ShardState> states) {
    IntSummaryStatistics moduli =
        states.stream()
            .mapToInt(ShardState::getModulus)
            .filter(modulus -> modulus > 0)
            .summaryStatistics();
    long maxVersion =
        states.stream()
            .mapToLong(state -> state.getMove().getVersion())
            .reduce(previousVersion, Math::max);
    return ShardCounts.newBuilder()
        .setVersion(maxVersion + 1)
        .setCount(moduli.getMin())
        .setTargetCount(moduli.getMax())
        .setIndexLimit(states.size())
        .build();
  }

  /** A destination that has not accepted the keys may have lost pages, so the source keeps them. */
  private static ShardState endMove(int index, List<ShardState> states) {
    ShardState state = states.get(index);
    KeyRange range = state.getMove().getRange();
    if (state.getPhase() == Phase.FROZEN) {
      boolean isChild = index == range.getShardIndex();
      int peer = (isChild ? KeyRanges.getParentRange(range) : range).getShardIndex();
      KeyRange peerRange = KeyRanges.createRange(peer, states.get(peer).getModulus());
      if (!KeyRanges.containsRange(peerRange, range)) {
        return reopenShard(state, isChild ? range.getModulus() : range.getModulus() / 2);
      }
    }
    return state.getPhase() == Phase.IDLE || state.getPhase() == Phase.OPENING
        ? state
        : state.toBuilder().setPhase(Phase.CLEANING).build();
  }

  private static ShardState reopenShard(ShardState state, int modulus) {
    return state.toBuilder().setPhase(Phase.OPENING).setModulus(modulus).build();
  }

  private static void assignRange(int index, int modulus, List<ShardState> states, int[] moduli) {
    boolean isSplit =
        states.get(index).getModulus() > modulus
            || IntStream.iterate(
                    index + modulus, other -> other < states.size(), other -> other + modulus)
                .anyMatch(other -> states.get(other).getModulus() > 0);
    if (isSplit) {
      assignRange(index, 2 * modulus, states, moduli);
      assignRange(index + modulus, 2 * modulus, states, moduli);
    } else {
      moduli[index] = modulus;
    }
  }
}
