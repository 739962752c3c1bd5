package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Join;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.table.BlockCache.Address;
import dev.wayline.core.table.SegmentFetcher.Miss;
import dev.wayline.core.table.SegmentFetcher.Parts;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a synchronous query on a tree whose blocks may not be in memory. A run that misses a block
 * is discarded, and is repeated once its misses have been fetched. The result of the last run is
 * passed on in the same task, so it describes the tree as it is then.
 */
public final class TreeReader {
  private final SegmentFetcher fetcher;
  private final Tree tree;
  private final List<Miss> misses = new ArrayList<>(0);
  private @Nullable Parts fetched;

  /** Some rows in key order, and where the scan continues; {@code next} is null at its end. */
  public record RowPage(List<Row> rows, @Nullable RowKey next) {}

  TreeReader(SegmentFetcher fetcher, Tree tree) {
    this.fetcher = fetcher;
    this.tree = tree;
  }

  <T> void runQuery(
      Function<TreeReader, T> query, Consumer<T> onResult, Consumer<Failure> onFailure) {
    T result = query.apply(this);
    if (misses.isEmpty()) {
      onResult.accept(result);
      return;
    }
    List<Miss> requested = List.copyOf(misses);
    misses.clear();
    Join.<Miss, Parts>runAll(
        requested,
        fetcher::fetchParts,
        results -> {
          fetched = fetched == null ? new Parts() : fetched;
          for (Parts parts : results) {
            fetched.indexes().putAll(parts.indexes());
            fetched.blocks().putAll(parts.blocks());
          }
          runQuery(query, onResult, onFailure);
        },
        onFailure);
  }

  public Optional<Entry> findEntry(RowKey key) {
    Row row = tree.getInline(key);
    long fingerprint = key.getFingerprint();
    for (int index = tree.layers.size() - 1; row == null && index >= 0; index--) {
      int missCount = misses.size();
      row = findRow(tree.layers.get(index), key, fingerprint);
      // A block that passed the filter probably has the key, so older ones are not fetched yet.
      if (misses.size() > missCount && misses.getLast().index() != null) {
        break;
      }
    }
    return row == null || row.isTombstone() ? Optional.empty() : Optional.of(row.getEntry());
  }

  /** Returns false if the rows in memory show that {@code key} does not have {@code entry}. */
  boolean mayHaveEntry(RowKey key, Entry entry) {
    return entry.equals(findEntry(key).orElse(null)) || !misses.isEmpty();
  }

  /**
   * Returns rows from {@code start} to before {@code end}. It visits about {@code maxBytes} of rows
   * and tombstones, so a page can be empty before the end.
   */
  public RowPage scanRows(RowKey start, RowKey end, int maxBytes) {
    return scanRows(start, end, maxBytes, false);
  }

  RowPage scanRows(RowKey start, RowKey end, int maxBytes, boolean includesTombstones) {
    int missCount = misses.size();
    Queue<Cursor> cursors = new PriorityQueue<>();
    new Cursor(tree.iterateInline(start), tree.layers.size()).advanceIn(cursors, end);
    for (int index = 0; index < tree.layers.size(); index++) {
      new Cursor(new LayerIterator(tree.layers.get(index), start, end, 8 * maxBytes), index)
          .advanceIn(cursors, end);
    }
    List<Row> rows = new ArrayList<>();
    int byteCount = 0;
    while (!cursors.isEmpty() && misses.size() == missCount) {
      Row row = requireNonNull(cursors.element().row);
      if (includesTombstones || !row.isTombstone()) {
        rows.add(row);
      }
      byteCount += row.getSize();
      while (!cursors.isEmpty() && cursors.element().getKey().equals(row.getKey())) {
        cursors.remove().advanceIn(cursors, end);
      }
      if (byteCount >= maxBytes || misses.size() > missCount) {
        // The rows so far are complete, so the missing block is left to the next page.
        misses.subList(missCount, misses.size()).clear();
        return new RowPage(rows, row.getKey().getSuccessor());
      }
    }
    return new RowPage(rows, null);
  }

  private @Nullable Row findRow(Layer layer, RowKey key, long fingerprint) {
    int segmentIndex = layer.findSegment(key);
    if (segmentIndex < 0) {
      return null;
    }
    SegmentRef segment = layer.getSegments().get(segmentIndex);
    int readAheadBytes = fetcher.getLookupReadAheadBytes();
    BlockIndex index = getIndex(segment, readAheadBytes);
    if (index == null || !index.mayContain(fingerprint)) {
      return null;
    }
    int blockNumber = index.findBlock(key);
    Block block =
        blockNumber < index.getBlockCount()
            ? getBlock(segment, index, blockNumber, readAheadBytes)
            : null;
    Row row = block == null ? null : block.getRow(block.findCeiling(key));
    return row != null && row.getKey().equals(key) ? row : null;
  }

  private @Nullable BlockIndex getIndex(SegmentRef segment, int readAheadBytes) {
    Address address = Address.ofIndex(segment);
    BlockIndex index = fetcher.cache.indexes.get(address);
    index = index == null && fetched != null ? fetched.indexes().get(address) : index;
    if (index == null) {
      misses.add(new Miss(segment, null, 0, readAheadBytes));
    }
    return index;
  }

  private @Nullable Block getBlock(
      SegmentRef segment, BlockIndex index, int number, int readAheadBytes) {
    Address address = Address.of(segment, index.getOffset(number));
    Block block = fetcher.cache.blocks.get(address);
    block = block == null && fetched != null ? fetched.blocks().get(address) : block;
    if (block == null) {
      misses.add(new Miss(segment, index, number, readAheadBytes));
    }
    return block;
  }

  /** One input of a scan. Of equal keys, the one from the newest layer comes first. */
  private static final class Cursor implements Comparable<Cursor> {
    private final Iterator<Row> rows;
    private final int layerIndex;
    private @Nullable Row row;

    Cursor(Iterator<Row> rows, int layerIndex) {
      this.rows = rows;
      this.layerIndex = layerIndex;
    }

    void advanceIn(Queue<Cursor> cursors, RowKey end) {
      row = rows.hasNext() ? rows.next() : null;
      if (row != null && row.getKey().isBefore(end)) {
        cursors.add(this);
      }
    }

    RowKey getKey() {
      return requireNonNull(row).getKey();
    }

    @Override
    public int compareTo(Cursor other) {
      int order = getKey().compareTo(other.getKey());
      return order != 0 ? order : Integer.compare(other.layerIndex, layerIndex);
    }
  }

  /** A layer's rows from a key on. It ends early at a miss. */
  private final class LayerIterator extends AbstractIterator<Row> {
    private final List<SegmentRef> segments;
    private final RowKey start;
    private final RowKey end;
    private final int readAheadBytes;
    private int segmentIndex;
    private int nextBlockNumber;
    private @Nullable Block block;
    private int rowIndex;

    LayerIterator(Layer layer, RowKey start, RowKey end, int readAheadBytes) {
      this.segments = layer.getSegments();
      this.start = start;
      this.end = end;
      this.readAheadBytes = readAheadBytes;
      this.segmentIndex = Math.max(0, layer.findSegment(start));
    }

    @Override
    protected @Nullable Row computeNext() {
      if (block == null || rowIndex == block.getRowCount()) {
        block = openNextBlock();
        if (block == null) {
          return endOfData();
        }
        rowIndex = block.findCeiling(start);
      }
      return block.getRow(rowIndex++);
    }

    private @Nullable Block openNextBlock() {
      for (; segmentIndex < segments.size(); segmentIndex++, nextBlockNumber = 0) {
        SegmentRef segment = segments.get(segmentIndex);
        BlockIndex index =
            RowKey.copyOf(segment.getFirstKey()).isBefore(end)
                ? getIndex(segment, readAheadBytes)
                : null;
        if (index == null) {
          return null;
        }
        nextBlockNumber = Math.max(nextBlockNumber, index.findBlock(start));
        if (nextBlockNumber < index.getBlockCount()) {
          return getBlock(segment, index, nextBlockNumber++, readAheadBytes);
        }
      }
      return null;
    }
  }
}
