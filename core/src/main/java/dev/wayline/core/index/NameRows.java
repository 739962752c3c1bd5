package dev.wayline.core.index;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Format;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.List;
import java.util.stream.IntStream;

/** Locates the rows that hold the names of keys. */
public final class NameRows {
  /** Part of the storage format. A listing writes each index root once. */
  public static final int INDEX_ROOT_COUNT = 8;

  private static final RowKey PREFIX = RowKind.KEY_NAME.toKey();

  private NameRows() {}

  /** Returns the roots that hold names: the format's shards, or else the index roots. */
  public static List<RootId> listRoots(Format format) {
    return format.getShardCount() > 0
        ? IntStream.range(0, format.getShardCount()).mapToObj(RootId::forShard).toList()
        : IntStream.range(0, INDEX_ROOT_COUNT).mapToObj(RootId::forIndex).toList();
  }

  /** Returns the index root for a hash, or for any other number. */
  public static RootId selectIndexRoot(long number) {
    return RootId.forIndex(Math.floorMod(number, INDEX_ROOT_COUNT));
  }

  /** A shard also has the names of keys that are on their way to it, or have left. */
  static boolean isOwned(RootView root, RowKey key) {
    return KeyRanges.containsKey(root.getKeyRange(), getName(key).toStringUtf8());
  }

  public static RowKey toRowKey(ByteString name) {
    return PREFIX.withBytes(name);
  }

  public static ByteString getName(RowKey key) {
    return key.getSuffixAfter(PREFIX);
  }
}
