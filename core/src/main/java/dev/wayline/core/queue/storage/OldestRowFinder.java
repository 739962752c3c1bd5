package dev.wayline.core.queue.storage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the earliest ready time in a range of rows that is not sorted by it. It keeps a lower bound
 * for each page that it has read, so a later search reads only new rows and the oldest pages.
 */
public final class OldestRowFinder {
  private static final int MAX_PAGE_COUNT = 128;

  private final SubqueueContext partition;
  private final Supplier<RowRange> rangeSupplier;
  private final SharedScan scan;

  /** A page starts at the previous one's end. The rows after the last page have no bound. */
  private final NavigableMap<RowKey, Long> boundsByPageEnd = new TreeMap<>();

  /** The result of the last search. */
  private @Nullable OldestRow oldest;

  private record OldestRow(RowKey key, long readyWallMillis) {}

  public OldestRowFinder(SubqueueContext partition, Supplier<RowRange> rangeSupplier) {
    this.partition = partition;
    this.rangeSupplier = rangeSupplier;
    scan = new SharedScan(partition, () -> readNextPage(rangeSupplier.get(), null));
  }

  public SharedScan getScan() {
    return scan;
  }

  /** Returns the last search's result, or {@link Long#MAX_VALUE} if that row has left the range. */
  public long getReadyWallMillis() {
    return oldest != null && rangeSupplier.get().contains(oldest.key)
        ? oldest.readyWallMillis
        : Long.MAX_VALUE;
  }

  public void onRowAdded(RowKey key, Entry entry) {
    RowKey pageEnd = boundsByPageEnd.higherKey(key);
    if (pageEnd != null) {
      boundsByPageEnd.merge(pageEnd, MessageRules.getReadyWallMillis(entry), Math::min);
    }
  }

  /** Reads the page with the lowest bound, unless no row can be older than {@code candidate}. */
  private void readNextPage(RowRange initialRange, @Nullable OldestRow candidate) {
    // The search keeps its initial end, or it would follow the clock.
    RowRange range = rangeSupplier.get().withMaxEnd(initialRange.end());
    RowRange page = range.isEmpty() ? null : selectPage(range, candidate);
    if (page == null) {
      oldest = candidate;
      mergePagesIfNeeded();
      scan.finish();
      return;
    }
    partition.table.readPaged(
        reader ->
            reader.scanRows(page.start(), page.end(), partition.getLimits().segmentBytes() / 16),
        rows -> {
          OldestRow older = acceptRows(page, rows, candidate);
          partition.effects.executeTask(() -> readNextPage(initialRange, older));
        },
        _ -> {
          oldest = candidate;
          scan.finish();
        });
  }

  private @Nullable RowRange selectPage(RowRange range, @Nullable OldestRow candidate) {
    boundsByPageEnd.headMap(range.start(), true).clear();
    splitPage(range.end());
    long lowestBound = candidate == null ? Long.MAX_VALUE : candidate.readyWallMillis;
    RowRange selected = null;
    RowKey start = range.start();
    for (Map.Entry<RowKey, Long> page : boundsByPageEnd.headMap(range.end(), true).entrySet()) {
      if (page.getValue() < lowestBound) {
        lowestBound = page.getValue();
        selected = new RowRange(start, page.getKey());
      }
      start = page.getKey();
    }
    return selected;
  }

  private @Nullable OldestRow acceptRows(
      RowRange page, TreeReader.RowPage rows, @Nullable OldestRow candidate) {
    OldestRow older = candidate;
    long bound = Long.MAX_VALUE;
    for (Row row : rows.rows()) {
      long readyWallMillis = MessageRules.getReadyWallMillis(row.getEntry());
      bound = Math.min(bound, readyWallMillis);
      if (older == null || readyWallMillis < older.readyWallMillis) {
        older = new OldestRow(row.getKey(), readyWallMillis);
      }
    }
    // A row can have been added before the page's start during the read.
    splitPage(page.start());
    boundsByPageEnd.put(
        Comparators.min(page.end(), requireNonNullElse(rows.next(), page.end())), bound);
    return older;
  }

  private void splitPage(RowKey key) {
    Map.Entry<RowKey, Long> page = boundsByPageEnd.ceilingEntry(key);
    boundsByPageEnd.put(key, page == null ? Long.MIN_VALUE : page.getValue());
  }

  private void mergePagesIfNeeded() {
    while (boundsByPageEnd.size() > MAX_PAGE_COUNT) {
      Iterator<RowKey> ends = new TreeMap<>(boundsByPageEnd).keySet().iterator();
      while (ends.hasNext()) {
        RowKey first = ends.next();
        if (ends.hasNext()) {
          boundsByPageEnd.merge(
              ends.next(), requireNonNull(boundsByPageEnd.remove(first)), Math::min);
        }
      }
    }
  }
}
