package dev.wayline.core.table;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Join;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.table.BlockCache.Address;
import dev.wayline.core.table.SegmentFetcher.Miss;
import dev.wayline.core.table.SegmentFetcher.Parts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
  private double readAheadFraction;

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
    Entry entry = row == null || row.isTombstone() ? null : row.getEntry();
    // After a miss, a newer layer may have the key.
    tree.lastFoundEntry = misses.isEmpty() ? entry : null;
    return Optional.ofNullable(entry);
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
    return scanRows(start, end, maxBytes, 0);
  }

  /** As above. After a miss, each layer reads at least its part of {@code readAheadBytes}. */
  public RowPage scanRows(RowKey start, RowKey end, int maxBytes, int readAheadBytes) {
    readAheadFraction = (double) readAheadBytes / Math.max(1, tree.countLayerBytes());
    List<Row> rows = new ArrayList<>();
    Consumer<RowCursor> collectRow =
        cursor -> {
          if (!cursor.isTombstone) {
            rows.add(cursor.getRow());
          }
        };
    return new RowPage(rows, visitRows(start, end, maxBytes, collectRow).orElse(null));
  }

  /**
   * Visits a page of rows and tombstones, and returns where the next page starts. It reports a miss
   * only before its first row, so a query that consists of this call visits no row twice.
   */
  Optional<RowKey> visitRows(RowKey start, RowKey end, int maxBytes, Consumer<RowCursor> visitor) {
    int missCount = misses.size();
    List<RowCursor> cursors = new ArrayList<>(tree.layers.size() + 1);
    // Beyond this, the layers would evict each other's blocks before the scan reaches them.
    long cachedBytes = fetcher.cache.blocks.capacityBytes / 2 / Math.max(1, tree.layers.size());
    for (Layer layer : tree.layers) {
      long neededBytes = Math.max(8L * maxBytes, (long) (readAheadFraction * layer.getByteCount()));
      int readAheadBytes = (int) Math.min(neededBytes, Math.max(maxBytes, cachedBytes));
      cursors.add(
          RowCursor.overBlocks(new BlockIterator(layer, start, end, readAheadBytes), start));
    }
    cursors.add(RowCursor.overRows(tree.iterateInline(start)));
    RowMerger merger = new RowMerger(cursors);
    int byteCount = 0;
    RowCursor cursor = misses.size() == missCount ? merger.getCursor() : null;
    while (cursor != null && cursor.isBefore(end)) {
      visitor.accept(cursor);
      byteCount += cursor.rowBytes;
      cursor = merger.advanceKey();
      if (byteCount >= maxBytes || misses.size() > missCount) {
        // The rows so far are complete, so the missing block is left to the next page.
        misses.subList(missCount, misses.size()).clear();
        return Optional.of(merger.getPassedKey().getSuccessor());
      }
    }
    return Optional.empty();
  }

  /** Returns all blocks of a small layer. */
  List<Block> listBlocks(Layer layer) {
    return ImmutableList.copyOf(
        new BlockIterator(layer, RowKey.MIN, RowKey.MAX, (int) layer.getByteCount()));
  }

  private @Nullable Row findRow(Layer layer, RowKey key, long fingerprint) {
    int segmentIndex = layer.mayContain(key) ? layer.findSegment(key) : -1;
    if (segmentIndex < 0) {
      return null;
    }
    SegmentRef segment = layer.getSegments().get(segmentIndex);
    int readAheadBytes = fetcher.getLookupReadAheadBytes();
    BlockIndex index = getIndex(layer, segmentIndex, readAheadBytes);
    if (index == null || !index.mayContain(fingerprint)) {
      return null;
    }
    int blockNumber = index.findBlock(key);
    Block block =
        blockNumber < index.getBlockCount()
            ? getBlock(
                segment, index, blockNumber, readAheadBytes, /* isAligned= */ readAheadBytes > 0)
            : null;
    Row row = block == null ? null : block.getRow(block.findCeiling(key));
    return row != null && row.getKey().equals(key) ? row : null;
  }

  private @Nullable BlockIndex getIndex(Layer layer, int segmentIndex, int readAheadBytes) {
    SegmentRef segment = layer.getSegments().get(segmentIndex);
    Address address = Address.ofIndex(segment);
    BlockIndex index = fetcher.cache.indexes.get(address);
    if (index != null) {
      index.setLink(layer.cachedIndexes, segmentIndex);
    }
    index = index == null && fetched != null ? fetched.indexes().get(address) : index;
    if (index == null) {
      misses.add(new Miss(segment, null, 0, readAheadBytes, /* isAligned= */ false));
    }
    return index;
  }

  private @Nullable Block getBlock(
      SegmentRef segment, BlockIndex index, int number, int readAheadBytes, boolean isAligned) {
    Address address = Address.of(segment, index.getOffset(number));
    Block block = fetcher.cache.blocks.get(address);
    block = block == null && fetched != null ? fetched.blocks().get(address) : block;
    if (block == null) {
      misses.add(new Miss(segment, index, number, readAheadBytes, isAligned));
    }
    return block;
  }

  /** A layer's blocks from a key on. It ends early at a miss. */
  private final class BlockIterator extends AbstractIterator<Block> {
    private final Layer layer;
    private final List<SegmentRef> segments;
    private final RowKey start;
    private final RowKey end;
    private final int readAheadBytes;
    private int segmentIndex;
    private int nextBlockNumber;

    BlockIterator(Layer layer, RowKey start, RowKey end, int readAheadBytes) {
      this.layer = layer;
      this.segments = layer.getSegments();
      this.start = start;
      this.end = end;
      this.readAheadBytes = readAheadBytes;
      this.segmentIndex = Math.max(0, layer.findSegment(start));
    }

    @Override
    protected @Nullable Block computeNext() {
      Block block = openNextBlock();
      return block == null ? endOfData() : block;
    }

    private @Nullable Block openNextBlock() {
      for (; segmentIndex < segments.size(); segmentIndex++, nextBlockNumber = 0) {
        SegmentRef segment = segments.get(segmentIndex);
        BlockIndex index =
            RowKey.copyOf(segment.getFirstKey()).isBefore(end)
                ? getIndex(layer, segmentIndex, readAheadBytes)
                : null;
        if (index == null) {
          return null;
        }
        nextBlockNumber = Math.max(nextBlockNumber, index.findBlock(start));
        if (nextBlockNumber < index.getBlockCount()) {
          return getBlock(
              segment, index, nextBlockNumber++, readAheadBytes, /* isAligned= */ false);
        }
      }
      return null;
    }
  }
}
