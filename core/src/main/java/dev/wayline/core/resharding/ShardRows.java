package dev.wayline.core.resharding;

import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.TreeReader;
import org.jspecify.annotations.Nullable;

/** The rows of a shard that belong to keys, and those that describe their moves. */
public final class ShardRows {
  public static final RowKey STATE_KEY = RowKind.SHARD_STATE.toKey();

  /** Precedes the row key of a resident row on its way, which no rule may find. */
  static final RowKey MOVING_PREFIX = RowKind.MOVING_ROW.toKey();

  /** Precedes the row key of a paged row whose present entry the destination may lack. */
  static final RowKey UNCOPIED_PREFIX = RowKind.UNCOPIED_ROW.toKey();

  static final RowKey FLOOR_KEY = RowKind.KEY_FLOOR.toKey();
  static final RowKey KEY_PREFIX = RowKind.KEY.toKey();
  static final RowKey RESULT_PREFIX = RowKind.TASK_RESULT.toKey();
  private static final RowKey NAME_PREFIX = RowKind.KEY_NAME.toKey();

  private ShardRows() {}

  /** Returns the state of a shard whose row has {@code entry}, given the format's shard count. */
  public static ShardState getState(int shardIndex, int shardCount, @Nullable Entry entry) {
    return entry != null
        ? entry.getShardState()
        : ShardState.newBuilder().setModulus(shardIndex < shardCount ? shardCount : 0).build();
  }

  /**
   * Returns whether a row is only a copy, whose chunks the key's owner may have deleted.
   *
   * @param stateEntry that of {@link #STATE_KEY} in the same root
   */
  public static boolean isCopy(RootId root, @Nullable Entry stateEntry, RowKey key) {
    if (stateEntry == null) {
      return false;
    }
    ShardState state = stateEntry.getShardState();
    return key.startsWith(MOVING_PREFIX)
        ? state.getPhase() != ShardState.Phase.OPENING
        : isOutside(KeyRanges.createRange(root.index(), state.getModulus()), key);
  }

  /** Returns whether {@code key} is that of a row of a key outside {@code range}. */
  public static boolean isOutside(KeyRange range, RowKey key) {
    return isOfKey(key) && !isInside(range, key);
  }

  /** Returns whether {@code key} is that of a row of a key in {@code range}. */
  public static boolean isInside(KeyRange range, RowKey key) {
    return key.startsWith(NAME_PREFIX)
        ? KeyRanges.containsKey(range, key.getSuffixAfter(NAME_PREFIX).toStringUtf8())
        : isOfKey(key) && KeyRanges.containsHash(range, key.getDigest().high());
  }

  /**
   * Reads a page of the paged rows of all keys: their states and versions, and then their names.
   */
  static TreeReader.RowPage scanRows(TreeReader reader, RowKey start, int maxBytes) {
    boolean isInNames = !start.isBefore(NAME_PREFIX);
    TreeReader.RowPage page =
        reader.scanRows(start, (isInNames ? NAME_PREFIX : KEY_PREFIX).getPrefixEnd(), maxBytes);
    return page.next() != null || isInNames
        ? page
        : new TreeReader.RowPage(page.rows(), NAME_PREFIX);
  }

  private static boolean isOfKey(RowKey key) {
    return key.startsWith(KEY_PREFIX)
        || key.startsWith(RESULT_PREFIX)
        || key.startsWith(NAME_PREFIX);
  }
}
