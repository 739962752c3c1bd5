package dev.wayline.core.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.port.Cancellable;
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
import java.util.function.BiConsumer;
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
  final MemoryAccount memory;
  private final Map<RowKey, ResidentRow> residentRows = new HashMap<>(4);
  private final List<ResidentRow> changedRows = new ArrayList<>(2);
  private final Map<RowKey, Entry> pinnedEntries = new HashMap<>(0);
  private final ExpiryIndex expiries = new ExpiryIndex();
  private final WorkRows work;
  private final List<RowObserver> rowObservers = new ArrayList<>(0);
  private Runnable readFailureListener = () -> {};
  private @Nullable Consumer<RowKey> pagedRowListener;
  private long changeCount;

  /** Is told of each entry that a state machine stores, unless by {@link #overwritePaged}. */
  public interface RowObserver {
    void onRowStored(RowKey key, @Nullable Entry previous, Entry entry);
  }

  Table(
      RootVersion version,
      SpaceMap space,
      SegmentFetcher fetcher,
      MemoryAccount memory,
      WorkRows work) {
    this.resident = new Tree(version.getResident(), false, memory);
    this.paged = new Tree(version.getPaged(), true, memory);
    this.space = space;
    this.fetcher = fetcher;
    this.memory = memory;
    this.work = work;
  }

  /** No observer may be added or cancelled during the call of an observer. */
  public Cancellable addRowObserver(RowObserver observer) {
    rowObservers.add(observer);
    return () -> rowObservers.remove(observer);
  }

  /** {@code listener} receives the key of each paged row that a state machine stores or removes. */
  public void setPagedRowListener(@Nullable Consumer<RowKey> listener) {
    pagedRowListener = listener;
  }

  public ExpiryIndex getExpiries() {
    return expiries;
  }

  public @Nullable Entry getResident(RowKey key) {
    ResidentRow row = residentRows.get(key);
    return row == null ? null : row.entry;
  }

  /**
   * Keeps the time for which this server has already observed each lease revision. Without it, two
   * servers that write alternately and cannot reach each other would discard elapsed time forever.
   */
  public void inheritExpiries(Table previous, long clockDifferenceMillis) {
    for (ResidentRow observed : previous.residentRows.values()) {
      ResidentRow row = residentRows.get(observed.key);
      if (row != null) {
        expiries.inheritExpiry(row, observed, clockDifferenceMillis);
      }
    }
  }

  /** Returns the resident rows under {@code prefix}, in key order. It visits all of them. */
  public List<Row> listResident(RowKey prefix) {
    List<Row> rows = new ArrayList<>(0);
    for (ResidentRow row : residentRows.values()) {
      if (row.entry != null && row.key.startsWith(prefix)) {
        rows.add(new Row(row.key, row.entry));
      }
    }
    rows.sort(Comparator.comparing(Row::getKey));
    return rows;
  }

  /** Visits the resident rows in any order. */
  public void forEachResident(BiConsumer<RowKey, Entry> visitor) {
    for (ResidentRow row : residentRows.values()) {
      if (row.entry != null) {
        visitor.accept(row.key, row.entry);
      }
    }
  }

  public void putResident(RowKey key, Entry entry) {
    changeResident(getOrAddResident(key), entry);
  }

  /**
   * Returns a handle that spares {@link #replaceResident} the lookup, and is valid until the row is
   * removed. An absent row must be stored at once.
   */
  public ResidentRow getResidentRow(RowKey key) {
    return getOrAddResident(key);
  }

  /** A null {@code entry} removes the row. */
  public void replaceResident(ResidentRow row, @Nullable Entry entry) {
    changeResident(row, entry);
  }

  public void removeResident(RowKey key) {
    ResidentRow row = residentRows.get(key);
    if (row != null) {
      changeResident(row, null);
    }
  }

  /** Runs {@code query} on the paged rows; at once if their blocks are cached. */
  public <T> void readPaged(
      Function<TreeReader, T> query, Consumer<T> onResult, Consumer<Failure> onFailure) {
    Consumer<Failure> onReadFailure =
        failure -> {
          readFailureListener.run();
          onFailure.accept(failure);
        };
    new TreeReader(fetcher, paged).runQuery(query, onResult, onReadFailure);
  }

  /** {@code listener} runs whenever {@link #readPaged} fails. */
  public void setReadFailureListener(Runnable listener) {
    readFailureListener = listener;
  }

  /** Replaces {@code previous}, which must be the key's present entry. Null means no entry. */
  public void replacePaged(RowKey key, @Nullable Entry previous, @Nullable Entry entry) {
    checkArgument(entry == null || entry.getDeadlineMs() == 0, "paged row %s has a deadline", key);
    Entry pinned = pinnedEntries.get(key);
    // An outdated entry would release the bytes of the wrong object.
    checkState(
        pinned == null ? mayBeCurrent(key, previous) : pinned.equals(previous),
        "the previous entry of paged row %s is outdated",
        key);
    if (pinned != null) {
      putPinned(key, entry);
    }
    changeCount += previous == null && entry == null ? 0 : 1;
    countPayloads(previous, entry);
    storePaged(key, previous, entry);
    notifyObservers(key, previous, entry);
  }

  /** Replaces a paged row without reading it. No row of its kind may ever have a payload. */
  public void overwritePaged(RowKey key, @Nullable Entry entry) {
    changeCount++;
    storePaged(key, NO_ENTRY, entry);
  }

  private void storePaged(RowKey key, @Nullable Entry previous, @Nullable Entry entry) {
    storeRow(paged, key, previous, entry);
    if (pagedRowListener != null) {
      pagedRowListener.accept(key);
    }
  }

  /** Keeps a paged row's present entry available to {@link #getPinned}, until it is removed. */
  public void pinRow(RowKey key, Entry entry) {
    putPinned(key, entry);
  }

  public void unpinRow(RowKey key) {
    putPinned(key, null);
  }

  public Entry getPinned(RowKey key) {
    return requireNonNull(pinnedEntries.get(key));
  }

  /** Returns the size of the rows that the root object itself holds. */
  public long getInlineBytes() {
    saveResident();
    return resident.getInlineBytes() + paged.getInlineBytes();
  }

  /** Returns the memory of the paged rows that a flush would free. */
  public long estimateUnflushedMemoryBytes() {
    return paged.estimateInlineMemoryBytes();
  }

  public long getChangeCount() {
    return changeCount;
  }

  /** Adds a row that has been read from the resident tree. */
  void loadResident(Row row) {
    if (row.getEntry().hasUsage()) {
      space.loadUsage(row.getEntry().getUsage());
    } else {
      ResidentRow loaded = getOrAddResident(row.getKey());
      markSaved(loaded, row.getEntry());
      expiries.updateRow(loaded, null);
      work.replaceRow(loaded.key, null, loaded.entry);
    }
  }

  /**
   * Notes that a published layer holds {@code original} as {@code stored}, which differs at most in
   * the location of its payload. The row may have changed since the flush began.
   */
  void finishFlush(Tree tree, Row original, Row stored) {
    saveResident();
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
      markSaved(getOrAddResident(key), entry);
    } else if (pinnedEntries.containsKey(key)) {
      putPinned(key, entry);
    }
  }

  /** Replaces layers with {@code merged}, whose segments the space map already counts. */
  void replaceLayers(Tree tree, List<Layer> replaced, StoredLayer merged) {
    tree.replaceLayers(replaced, merged);
    replaced.forEach(layer -> layer.getSegments().forEach(this::releaseSegment));
  }

  /** Drops every layer and tombstone of a table that has no paged row and no stored payload. */
  void inlineResidentRows() {
    saveResident();
    for (Tree tree : List.of(resident, paged)) {
      replaceLayers(tree, List.copyOf(tree.layers), StoredLayer.getDefaultInstance());
      ImmutableList.copyOf(tree.iterateInline(RowKey.MIN)).forEach(tree::removeInline);
    }
    space.forgetSavedCounts();
    forEachResident((key, entry) -> storeRow(resident, key, null, entry));
  }

  void close() {
    work.close(residentRows.values());
  }

  /**
   * Frees the rows of a closed table that {@link #inheritExpiries} does not need. Its memory is no
   * longer counted, but timers and open requests retain it for seconds.
   */
  public void releaseRowsWithoutDeadlines() {
    residentRows.values().removeIf(row -> row.next == null);
    pinnedEntries.clear();
  }

  void releaseSegment(SegmentRef segment) {
    space.removeSegment(segment);
    fetcher.cache.removeSegment(segment);
  }

  /** Checks the inline rows, and the cached blocks if {@code entry} references an object. */
  @SuppressWarnings("ReferenceEquality") // An equal entry may be that of another key.
  private boolean mayBeCurrent(RowKey key, @Nullable Entry entry) {
    if (entry != null && entry == paged.lastFoundEntry) {
      return true;
    }
    if (entry != null && entry.getPayload().hasObject()) {
      return new TreeReader(fetcher, paged).mayHaveEntry(key, entry);
    }
    Row row = paged.getInline(key);
    return row == null || (row.isTombstone() ? entry == null : row.getEntry().equals(entry));
  }

  /** Runs with each change of a row, because cleanup may consult the space map in any task. */
  private void countPayloads(@Nullable Entry previous, @Nullable Entry entry) {
    space.replacePayload(
        requireNonNullElse(previous, NO_ENTRY).getPayload(),
        requireNonNullElse(entry, NO_ENTRY).getPayload());
  }

  private static void storeRow(
      Tree tree, RowKey key, @Nullable Entry previous, @Nullable Entry entry) {
    if (previous == null && entry == null) {
      return;
    }
    tree.putRow(entry == null ? Row.createTombstone(key) : new Row(key, entry), previous != null);
  }

  /** Brings the tree up to date with the resident rows. */
  void saveResident() {
    for (ResidentRow row : changedRows) {
      storeRow(resident, row.key, row.savedEntry, row.entry);
      markSaved(row, row.entry);
      if (row.entry == null) {
        residentRows.remove(row.key);
        memory.addBytes(-ROW_OVERHEAD_BYTES);
      }
    }
    changedRows.clear();
  }

  private ResidentRow getOrAddResident(RowKey key) {
    ResidentRow row = residentRows.get(key);
    if (row == null) {
      row = new ResidentRow(key);
      residentRows.put(key, row);
      memory.addBytes(ROW_OVERHEAD_BYTES);
    }
    return row;
  }

  private void changeResident(ResidentRow row, @Nullable Entry entry) {
    Entry previous = row.entry;
    row.entry = entry;
    countPayloads(previous, entry);
    expiries.updateRow(row, previous);
    work.replaceRow(row.key, previous, entry);
    changeCount++;
    if (!row.isChanged) {
      row.isChanged = true;
      changedRows.add(row);
    }
    notifyObservers(row.key, previous, entry);
  }

  private void notifyObservers(RowKey key, @Nullable Entry previous, @Nullable Entry entry) {
    if (entry != null && !rowObservers.isEmpty()) {
      rowObservers.forEach(observer -> observer.onRowStored(key, previous, entry));
    }
  }

  private void markSaved(ResidentRow row, @Nullable Entry entry) {
    memory.addBytes(
        requireNonNullElse(entry, NO_ENTRY).getSerializedSize()
            - requireNonNullElse(row.savedEntry, NO_ENTRY).getSerializedSize());
    row.entry = entry;
    row.savedEntry = entry;
    row.isChanged = false;
  }

  private void putPinned(RowKey key, @Nullable Entry entry) {
    Entry previous = entry == null ? pinnedEntries.remove(key) : pinnedEntries.put(key, entry);
    memory.addBytes(estimateMemoryBytes(entry) - estimateMemoryBytes(previous));
  }

  private static long estimateMemoryBytes(@Nullable Entry entry) {
    return entry == null ? 0 : ROW_OVERHEAD_BYTES + entry.getSerializedSize();
  }
}
