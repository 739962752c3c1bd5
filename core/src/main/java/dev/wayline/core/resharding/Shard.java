package dev.wayline.core.resharding;

import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyPage;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.Table;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What the parts of a {@link ShardMachine} share: the root and its stored state. */
final class Shard {
  final Root root;
  final Table table;
  private ShardState state;

  Shard(Root root) {
    this.root = root;
    table = root.getTable();
    state =
        ShardRows.getState(
            root.getId().index(),
            root.getFormat().getShardCount(),
            table.getResident(ShardRows.STATE_KEY));
  }

  ShardState getState() {
    return state;
  }

  boolean isInPhase(ShardState.Phase phase) {
    return state.getPhase() == phase;
  }

  void putState(ShardState.Builder next) {
    state = next.build();
    table.putResident(ShardRows.STATE_KEY, Entry.newBuilder().setShardState(state).build());
  }

  KeyRange getOwnedRange() {
    return KeyRanges.createRange(root.getId().index(), state.getModulus());
  }

  KeyRange getMovingRange() {
    return state.getMove().getRange();
  }

  /** Returns whether this is the child in its move, which has only the moving keys or none. */
  boolean isChild() {
    return root.getId().index() == getMovingRange().getShardIndex();
  }

  /** Returns the other shard of the move. */
  RootId getPeer() {
    KeyRange range = getMovingRange();
    return RootId.forShard((isChild() ? KeyRanges.getParentRange(range) : range).getShardIndex());
  }

  /** Returns the keys of the paged rows whose present entries the destination may lack. */
  NavigableSet<RowKey> listUncopiedKeys() {
    return table.listResident(ShardRows.UNCOPIED_PREFIX).stream()
        .map(row -> RowKey.copyOf(row.getKey().getSuffixAfter(ShardRows.UNCOPIED_PREFIX)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns an empty page that follows the last one that the destination has confirmed. */
  KeyPage.Builder createPage() {
    return KeyPage.newBuilder()
        .setMove(state.getMove())
        .setNumber(state.getSentPageNumber() + 1)
        .setPreviousNumber(state.getPageNumber());
  }

  /** Returns the size of the records in a page. Its rows may have four times as much. */
  int getPageBytes() {
    return root.getLimits().segmentBytes() / 4;
  }
}
