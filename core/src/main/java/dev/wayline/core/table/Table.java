package dev.wayline.core.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.proto.StoredLayer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a root. <em>Resident</em> rows are all in memory, and may have deadlines.
 * <em>Paged</em> rows are read on demand. A key's two rows are independent of each other.
 *
 * <p>Compaction moves payloads between tasks. An entry that is kept beyond the task that read it
 * must therefore not be stored again: read it again, or pin it.
 */
public final class Table {
  /** The objects around one decoded row. */
  private static final int ROW_OVERHEAD_BYTES = 600;

  private static final Entry NO_ENTRY = Entry.getDefaultInstance();

  final Tree resident;
  final Tree paged;
  final SpaceMap space;
  final SegmentFetcher fetcher;
  private final MemoryAccount memory;
  private final Map<RowKey, Entry> residentEntries = new HashMap<>(4);
  private final Map<RowKey, Entry> pinnedEntries = new HashMap<>(0);
  private final ExpiryIndex expiries = new ExpiryIndex();
  private long changeCount;

  Table(RootVersion version, SpaceMap space, SegmentFetcher fetcher, MemoryAccount memory) {
    this.resident = new Tree(version.getResident());
    this.paged = new Tree(version.getPaged());
    this.space = space;
    this.fetcher = fetcher;
    this.memory = memory;
  }

  public ExpiryIndex getExpiries() {
    return expiries;
  }

  public @Nullable Entry getResident(RowKey key) {
    return residentEntries.get(key);
  }

  /** Returns the resident rows under {@code prefix}, in key order. It visits all of them. */
  public List<Row> listResident(RowKey prefix) {
    List<Row> rows = new ArrayList<>(0);
    residentEntries.forEach(
        (key, entry) -> {
          if (key.startsWith(prefix)) {
            rows.add(new Row(key, entry));
          }
        });
    rows.sort(Comparator.comparing(Row::getKey));
    return rows;
  }

  public void putResident(RowKey key, Entry entry) {
    storeRow(resident, key, indexResident(key, entry), entry);
  }

  public void removeResident(RowKey key) {
    storeRow(resident, key, indexResident(key, null), null);
  }

  /** Runs {@code query} on the paged rows; at once if their blocks are cached. */
  public <T> void readPaged(
      Function<TreeReader, T> query, Consumer<T> onResult, Consumer<Failure> onFailure) {
    new TreeReader(fetcher, paged).runQuery(query, onResult, onFailure);
  }

  /** Replaces {@code previous}, which must be the key's present entry. Null means no entry. */
  public void replacePaged(RowKey key, @Nullable Entry previous, @Nullable Entry entry) {
    checkArgument(entry == null || entry.getDeadlineMs() == 0, "paged row %s has a deadline", key);
    if (pinnedEntries.containsKey(key)) {
      putInMemory(pinnedEntries, key, entry);
    }
    storeRow(paged, key, previous, entry);
  }

  /** Keeps a paged row's present entry available to {@link #getPinned}, until it is removed. */
  public void pinRow(RowKey key, Entry entry) {
    putInMemory(pinnedEntries, key, entry);
  }

  public void unpinRow(RowKey key) {
    putInMemory(pinnedEntries, key, null);
  }

  public Entry getPinned(RowKey key) {
    return requireNonNull(pinnedEntries.get(key));
  }

  /** Returns the size of the rows that the root object itself holds. */
  public long getInlineBytes() {
    return resident.getInlineBytes() + paged.getInlineBytes();
  }

  public long getChangeCount() {
    return changeCount;
  }

  /** Reads every resident row from {@code start} on into memory. */
  void loadResident(RowKey start, int pageBytes, Runnable onLoaded, Consumer<Failure> onFailure) {
    new TreeReader(fetcher, resident)
        .runQuery(
            reader -> reader.scanRows(start, RowKey.MAX, pageBytes),
            page -> {
              for (Row row : page.rows()) {
                if (row.getEntry().hasUsage()) {
                  space.loadUsage(row.getEntry().getUsage());
                } else {
                  indexResident(row.getKey(), row.getEntry());
                }
              }
              if (page.next() == null) {
                onLoaded.run();
              } else {
                loadResident(page.next(), pageBytes, onLoaded, onFailure);
              }
            },
            onFailure);
  }

  /**
   * Notes that a published layer holds {@code original} as {@code stored}, which differs at most in
   * the location of its payload. The row may have changed since the flush began.
   */
  void finishFlush(Tree tree, Row original, Row stored) {
    RowKey key = original.getKey();
    Row current = requireNonNull(tree.getInline(key));
    boolean isUnchanged = current.equals(original);
    if (isUnchanged) {
      tree.removeInline(current);
    }
    if (stored.equals(original)
        || !(isUnchanged
            || current.getEntry().getPayload().equals(original.getEntry().getPayload()))) {
      return;
    }
    Entry entry = stored.getEntry();
    if (!isUnchanged) {
      entry = current.getEntry().toBuilder().setPayload(entry.getPayload()).build();
      tree.putRow(new Row(key, entry), true);
    }
    space.replacePayload(Payload.getDefaultInstance(), entry.getPayload());
    if (tree.equals(resident)) {
      putInMemory(residentEntries, key, entry);
    } else if (pinnedEntries.containsKey(key)) {
      putInMemory(pinnedEntries, key, entry);
    }
  }

  /** Replaces layers with {@code merged}, whose segments the space map already counts. */
  void replaceLayers(Tree tree, List<Layer> replaced, StoredLayer merged) {
    tree.replaceLayers(replaced, merged);
    replaced.forEach(layer -> layer.getSegments().forEach(this::releaseSegment));
  }

  void releaseSegment(SegmentRef segment) {
    space.removeSegment(segment);
    fetcher.cache.removeSegment(segment);
  }

  private void storeRow(Tree tree, RowKey key, @Nullable Entry previous, @Nullable Entry entry) {
    if (previous == null && entry == null) {
      return;
    }
    changeCount++;
    space.replacePayload(
        requireNonNullElse(previous, NO_ENTRY).getPayload(),
        requireNonNullElse(entry, NO_ENTRY).getPayload());
    tree.putRow(entry == null ? Row.createTombstone(key) : new Row(key, entry), previous != null);
  }

  private @Nullable Entry indexResident(RowKey key, @Nullable Entry entry) {
    Entry previous = putInMemory(residentEntries, key, entry);
    expiries.updateRow(
        key, requireNonNullElse(previous, NO_ENTRY), requireNonNullElse(entry, NO_ENTRY));
    return previous;
  }

  private @Nullable Entry putInMemory(
      Map<RowKey, Entry> entries, RowKey key, @Nullable Entry entry) {
    Entry previous = entry == null ? entries.remove(key) : entries.put(key, entry);
    memory.addBytes(estimateMemoryBytes(entry) - estimateMemoryBytes(previous));
    return previous;
  }

  private static long estimateMemoryBytes(@Nullable Entry entry) {
    return entry == null ? 0 : ROW_OVERHEAD_BYTES + entry.getSerializedSize();
  }
}
