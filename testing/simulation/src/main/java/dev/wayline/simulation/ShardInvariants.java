package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.ShardCounts;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.proto.ShardState.Phase;
import dev.wayline.core.resharding.ShardRows;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Verifies at every commit that no key has two shards, and that a move changes no row of a key. */
final class ShardInvariants {
  private final int baseCount;
  private final Map<Integer, ShardState> states = new TreeMap<>();
  private final Map<KeyRange, Map<RowKey, Entry>> frozenRows = new HashMap<>();
  private ShardCounts counts;

  ShardInvariants(Format format) {
    baseCount = format.getShardCount();
    counts = ShardMap.createInitialCounts(format);
  }

  ShardCounts getCounts() {
    return counts;
  }

  Phase getPhase(int shardIndex) {
    return states.getOrDefault(shardIndex, ShardState.getDefaultInstance()).getPhase();
  }

  /** Returns whether the count has reached its target, and every shard has ended its move. */
  boolean isSettled() {
    return counts.getCount() == counts.getTargetCount()
        && states.values().stream().allMatch(state -> state.getPhase() == Phase.IDLE);
  }

  void verifyCommit(RootId root, List<Row> rows) {
    Entry stateEntry = null;
    for (Row row : rows) {
      counts = row.getEntry().hasShardCounts() ? row.getEntry().getShardCounts() : counts;
      stateEntry = row.getEntry().hasShardState() ? row.getEntry() : stateEntry;
    }
    if (root.kind() != RootRef.Kind.SHARD) {
      return;
    }
    ShardState state = ShardRows.getState(root.index(), baseCount, stateEntry);
    KeyRange owned = KeyRanges.createRange(root.index(), state.getModulus());
    Phase previousPhase = getPhase(root.index());
    states.put(root.index(), state);
    states.forEach(
        (index, other) -> {
          KeyRange range = KeyRanges.createRange(index, other.getModulus());
          verify(
              index == root.index()
                  || !(KeyRanges.containsRange(owned, range)
                      || KeyRanges.containsRange(range, owned)),
              "Two owners: %s and shard/%s have the same keys",
              root,
              index);
        });
    for (Row row : rows) {
      QueuedMessage message = row.getEntry().getMessage();
      verify(
          message.getStatus() != QueuedMessage.Status.IN_FLIGHT
              || row.getEntry().getDeadlineMs() != 0
              || KeyRanges.containsKey(owned, message.getKey()),
          "No deadline: a task in %s has its key in another root",
          root);
    }
    KeyRange moving = state.getMove().getRange();
    if (state.getPhase() == Phase.FROZEN && previousPhase != Phase.FROZEN) {
      frozenRows.put(moving, selectRows(moving, rows));
    } else if (state.getPhase() == Phase.OPENING && frozenRows.containsKey(moving)) {
      verify(
          selectRows(moving, rows).equals(frozenRows.remove(moving)),
          "Changed by a move: the keys that %s has accepted",
          root);
    } else if (state.getPhase() == Phase.IDLE) {
      verify(
          rows.stream().noneMatch(row -> ShardRows.isOutside(owned, row.getKey())),
          "Foreign row: %s has a key outside its range",
          root);
    }
  }

  /** The history checker covers the payloads, whose locations differ. */
  private static Map<RowKey, Entry> selectRows(KeyRange range, List<Row> rows) {
    Map<RowKey, Entry> selected = new HashMap<>();
    for (Row row : rows) {
      if (ShardRows.isInside(range, row.getKey())
          || RowKind.fromKey(row.getKey()) == RowKind.MOVING_ROW) {
        selected.put(row.getKey(), row.getEntry().toBuilder().clearPayload().build());
      }
    }
    return selected;
  }
}
