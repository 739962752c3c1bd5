package dev.wayline.core.table;

import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.proto.StoredLayer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable, sorted part of a tree, cut into segments of a bounded size. */
final class Layer {
  final StoredLayer stored;
  private final RowKey[] firstKeys;
  private final long byteCount;

  /** The index of each segment that a lookup has used, for as long as the cache holds it. */
  final @Nullable BlockIndex[] cachedIndexes;

  /** Set while a merge reads the layer, and for good once one has found it damaged. */
  boolean isLocked;

  Layer(StoredLayer stored) {
    this.stored = stored;
    firstKeys =
        getSegments().stream()
            .map(segment -> RowKey.copyOf(segment.getFirstKey()))
            .toArray(RowKey[]::new);
    cachedIndexes = new BlockIndex[firstKeys.length];
    byteCount = getSegments().stream().mapToLong(SegmentRef::getBlockBytes).sum();
  }

  List<SegmentRef> getSegments() {
    return stored.getSegmentsList();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns false if a cached filter rules {@code key} out, as it does in most layers. */
  boolean mayContain(RowKey key) {
    int segmentIndex = cachedIndexes.length == 1 ? 0 : findSegment(key);
    BlockIndex index = segmentIndex < 0 ? null : cachedIndexes[segmentIndex];
    return index == null || index.mayContain(key.getFingerprint());
  }

  /** Returns the index of the last segment that starts at or below {@code key}, or -1. */
  int findSegment(RowKey key) {
    int index = Arrays.binarySearch(firstKeys, key);
    return index >= 0 ? index : -index - 2;
  }
}
