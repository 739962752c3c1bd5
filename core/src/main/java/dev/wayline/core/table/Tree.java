package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.core.proto.StoredTree;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A log-structured merge tree: layers in the store, and newer rows inline in the root. */
final class Tree {
  /** A layer is merged once the newer ones are this many times its size. */
  static final int MERGE_FACTOR = 4;

  /** The objects of an inline row, with and without those of its decoded entry. */
  private static final int PAGED_ROW_OVERHEAD_BYTES = 430;

  private static final int RESIDENT_ROW_OVERHEAD_BYTES = 100;

  /** Oldest first. */
  final List<Layer> layers = new ArrayList<>();

  private final SequencedMap<RowKey, InlineRow> inlineRows = new LinkedHashMap<>(4);

  /**
   * The rows that were inline at the last scan, and so a prefix of {@link #inlineRows}. Most rows
   * leave before any scan.
   */
  private @Nullable NavigableMap<RowKey, InlineRow> sortedRows;

  private final MemoryAccount memory;
  private final boolean isPaged;
  private long inlineBytes;

  /** The result of the last lookup, until any row or layer changes. */
  @Nullable Entry lastFoundEntry;

  /** Null unless the root commits through a log. */
  private @Nullable Changes changes;

  /** What has happened since the last version. */
  private static final class Changes {
    final List<InlineRow> rows = new ArrayList<>();
    final List<ByteString> removedKeys = new ArrayList<>();
    boolean hasNewLayers;
  }

  private static final class InlineRow {
    Row row;

    /** Whether a removal needs a tombstone. */
    boolean mayBeInLayer;

    boolean isChanged;

    /** Whether the last version lacks the row, so that a delta need not remove it. */
    boolean isNew;

    /** Whether {@code sortedRows} has it. */
    boolean isSorted;

    /** Whether a flush has left it inline since its last change. */
    boolean wasKept;

    /** Whether the flush in progress leaves it inline. */
    boolean isKept;

    InlineRow(Row row, boolean mayBeInLayer) {
      this.row = row;
      this.mayBeInLayer = mayBeInLayer;
    }
  }

  Tree(StoredTree stored, boolean isPaged, MemoryAccount memory) {
    this.memory = memory;
    this.isPaged = isPaged;

    stored.getLayersList().forEach(layer -> layers.add(new Layer(layer)));
    stored.getRowsList().forEach(encoded -> putRow(new Row(encoded), !layers.isEmpty()));
  }

  StoredTree toStored() {
    StoredTree.Builder stored = StoredTree.newBuilder();
    layers.forEach(layer -> stored.addLayers(layer.stored));
    inlineRows.values().forEach(inline -> stored.addRows(inline.row.getEncoded()));
    return stored.build();
  }

  /** Starts or stops recording changes. The present content must be that of the last version. */
  void setRecordingChanges(boolean isRecording) {
    if (changes != null) {
      changes.rows.forEach(Tree::markUnchanged);
    }
    changes = isRecording ? new Changes() : null;
  }

  boolean hasNewLayers() {
    return requireNonNull(changes).hasNewLayers;
  }

  /**
   * Moves the recorded changes to {@code stored}, and returns the keys that are no longer inline.
   */
  List<ByteString> takeChanges(StoredTree.Builder stored, boolean includesLayers) {
    Changes taken = requireNonNull(changes);
    if (includesLayers) {
      layers.forEach(layer -> stored.addLayers(layer.stored));
    }
    for (InlineRow inline : taken.rows) {
      if (inline.isChanged) {
        stored.addRows(inline.row.getEncoded());
        markUnchanged(inline);
      }
    }
    changes = new Changes();
    return taken.removedKeys;
  }

  private static void markUnchanged(InlineRow inline) {
    inline.isChanged = false;
    inline.isNew = false;
  }

  /** Stores a row or a tombstone. {@code isReplacement} says whether its key had an entry. */
  void putRow(Row row, boolean isReplacement) {
    lastFoundEntry = null;
    InlineRow inline = inlineRows.get(row.getKey());
    if (inline == null) {
      inline = new InlineRow(row, isReplacement);
      inline.isNew = changes != null;
      inlineRows.put(row.getKey(), inline);

    } else {
      countInline(inline.row, -1);
      inline.row = row;
      inline.wasKept = false;
    }
    countInline(row, 1);
    if (changes != null && !inline.isChanged) {
      inline.isChanged = true;
      changes.rows.add(inline);
    }
    if (!inline.mayBeInLayer && row.isTombstone()) {
      removeInline(row);
    }
  }

  @Nullable Row getInline(RowKey key) {
    InlineRow inline = inlineRows.get(key);
    return inline == null ? null : inline.row;
  }

  Iterator<Row> iterateInline(RowKey start) {
    if (inlineRows.isEmpty()) {
      return Collections.emptyIterator();
    }
    if (sortedRows == null) {
      sortedRows = new TreeMap<>();
    }
    for (InlineRow inline : inlineRows.sequencedValues().reversed()) {
      if (inline.isSorted) {
        break;
      }
      inline.isSorted = true;
      sortedRows.put(inline.row.getKey(), inline);
    }
    return Iterators.transform(
        sortedRows.tailMap(start, true).values().iterator(), inline -> inline.row);
  }

  /**
   * Chooses the rows that the next flush leaves inline, and returns the size that the others have
   * in a layer, without the payloads that move.
   *
   * <p>A new resident row, or the tombstone of a key that has just been acquired, is usually
   * replaced before the flush after it. Up to {@code maxKeptBytes} of such rows stay inline once.
   */
  long planFlush(long maxKeptBytes, ToIntFunction<Row> countMovedBytes) {
    long keptBytes = 0;
    long flushedBytes = 0;
    for (InlineRow inline : inlineRows.values()) {
      Row row = inline.row;
      inline.isKept =
          !inline.wasKept
              && isPaged == row.isTombstone()
              && keptBytes + row.getSize() <= maxKeptBytes;
      inline.wasKept = true;
      if (inline.isKept) {
        keptBytes += row.getSize();
      } else {
        flushedBytes += row.getSize() - countMovedBytes.applyAsInt(row);
      }
    }
    return flushedBytes;
  }

  long countLayerBytes() {
    // Runs for each load of a key, which usually has no layer.
    return layers.isEmpty() ? 0 : layers.stream().mapToLong(Layer::getByteCount).sum();
  }

  /** Includes replaced rows and tombstones. */
  long countRows() {
    return inlineRows.size() + layers.stream().mapToLong(layer -> layer.stored.getRowCount()).sum();
  }

  long getInlineBytes() {
    return inlineBytes;
  }

  long estimateInlineMemoryBytes() {
    return estimateMemoryBytes(inlineRows.size(), inlineBytes);
  }

  /** Returns the first inline rows, up to about {@code maxBytes}, for a new layer. */
  List<Row> beginFlush(long maxBytes) {
    List<Row> rows = new ArrayList<>();
    long byteCount = 0;
    List<InlineRow> sorted = new ArrayList<>(inlineRows.values());
    sorted.removeIf(inline -> inline.isKept);
    sorted.sort((first, second) -> first.row.getKey().compareTo(second.row.getKey()));
    for (InlineRow inline : sorted) {
      if (byteCount >= maxBytes) {
        break;
      }
      inline.mayBeInLayer = true;
      rows.add(inline.row);
      byteCount += inline.row.getSize();
    }
    return rows;
  }

  void removeInline(Row row) {
    lastFoundEntry = null;
    InlineRow removed = requireNonNull(inlineRows.remove(row.getKey()));
    if (changes != null && !removed.isNew) {
      changes.removedKeys.add(UnsafeByteOperations.unsafeWrap(row.getKey().bytes));
    }
    removed.isChanged = false;
    if (removed.isSorted) {
      requireNonNull(sortedRows).remove(row.getKey());
    }
    countInline(row, -1);
  }

  private void countInline(Row row, long sign) {
    long byteCount = sign * row.getSize();
    inlineBytes += byteCount;
    memory.addBytes(estimateMemoryBytes(sign, byteCount));
  }

  private long estimateMemoryBytes(long rowCount, long byteCount) {
    // An inline row is in memory both decoded and encoded.
    return rowCount * (isPaged ? PAGED_ROW_OVERHEAD_BYTES : RESIDENT_ROW_OVERHEAD_BYTES)
        + 2 * byteCount;
  }

  /**
   * The size-tiered merge policy. Returns the newest layers that should become one.
   *
   * @param newBytes the size of further rows that join the merge
   * @param maxBytes the most that the returned layers may have together
   */
  List<Layer> selectMerge(long newBytes, long maxBytes) {
    int start = layers.size();
    long newerBytes = newBytes;
    long rowCount = 0;
    long tombstoneCount = 0;
    for (int index = layers.size() - 1; index >= 0; index--) {
      Layer layer = layers.get(index);
      if (layer.isLocked || newerBytes - newBytes + layer.getByteCount() > maxBytes) {
        break;
      }
      rowCount += layer.stored.getRowCount();
      tombstoneCount += layer.stored.getTombstoneCount();
      // Only a merge with the oldest layer drops tombstones, and it drops most replaced rows.
      if (index == 0
          ? newerBytes >= layer.getByteCount() || 4 * tombstoneCount > rowCount
          : newerBytes >= MERGE_FACTOR * layer.getByteCount()) {
        start = index;
      }
      newerBytes += layer.getByteCount();
    }
    return List.copyOf(layers.subList(start, layers.size()));
  }

  /** Replaces adjacent layers with {@code merged}; without any, that becomes the newest layer. */
  void replaceLayers(List<Layer> replaced, StoredLayer merged) {
    lastFoundEntry = null;
    int start = replaced.isEmpty() ? layers.size() : layers.indexOf(replaced.getFirst());
    layers.subList(start, start + replaced.size()).clear();
    if (changes != null) {
      changes.hasNewLayers = true;
    }
    if (merged.getSegmentsCount() > 0) {
      layers.add(start, new Layer(merged));
    }
  }
}
