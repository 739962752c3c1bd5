package dev.wayline.core.table;

import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.proto.StoredLayer;
import java.util.Arrays;
import java.util.List;

/** An immutable, sorted part of a tree, cut into segments of a bounded size. */
final class Layer {
  final StoredLayer stored;
  private final RowKey[] firstKeys;
  private final long byteCount;

  /** Set while a merge reads the layer, and for good once one has found it damaged. */
  boolean isLocked;

  Layer(StoredLayer stored) {
    this.stored = stored;
    firstKeys =
        getSegments().stream()
            .map(segment -> RowKey.copyOf(segment.getFirstKey()))
            .toArray(RowKey[]::new);
    byteCount = getSegments().stream().mapToLong(SegmentRef::getBlockBytes).sum();
  }

  List<SegmentRef> getSegments() {
    return stored.getSegmentsList();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the index of the last segment that starts at or below {@code key}, or -1. */
  int findSegment(RowKey key) {
    int index = Arrays.binarySearch(firstKeys, key);
    return index >= 0 ? index : -index - 2;
  }
}
