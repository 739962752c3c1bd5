package dev.wayline.core.key;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyFloor;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.Table;
import dev.wayline.core.table.TreeReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One key's entry, valid during the task that loaded it. A held key is a resident row, and a free
 * one a paged row, so memory follows the leases and not the keys.
 */
public final class KeyRow {
  private static final RowKey FLOOR_KEY = RowKind.KEY_FLOOR.toKey();
  private static final int HISTORY_SCAN_BYTES = 4 << 10;

  private final RootView root;
  private final RowKey rowKey;
  private Entry entry;
  private Location location;
  private @Nullable List<Entry> history;

  private enum Location {
    NONE,
    RESIDENT,
    PAGED
  }

  private KeyRow(RootView root, RowKey rowKey, Entry entry, Location location) {
    this.root = root;
    this.rowKey = rowKey;
    this.entry = entry;
    this.location = location;
  }

  public static RowKey toRowKey(Digest digest) {
    return RowKind.KEY.toKey().withDigest(digest);
  }

  /** A key's own root knows the digest, and can get a command without the name. */
  public static RowKey toRowKey(RootView root, String name) {
    RootId id = root.getId();
    return toRowKey(id.isSingleKey() ? new Digest(id.high(), id.low()) : Digests.hashText(name));
  }

  /** Returns a key that the table is known not to have. It may have expired. */
  public static KeyRow createRow(RootView root, RowKey rowKey, String name) {
    KeyFloor floor = getFloor(root);
    KeyState.Builder key =
        KeyState.newBuilder()
            .setName(name)
            .setToken(floor.getToken())
            .setVersion(floor.getVersion());
    return new KeyRow(root, rowKey, Entry.newBuilder().setKey(key).build(), Location.NONE);
  }

  /** Returns the key if it is resident, which every held key is. */
  public static @Nullable KeyRow findResident(RootView root, RowKey rowKey) {
    Entry entry = root.getTable().getResident(rowKey);
    return entry == null ? null : new KeyRow(root, rowKey, entry, Location.RESIDENT);
  }

  /** Finds a key; at once, unless it is free and its block is not cached. */
  public static void loadRow(
      RootView root,
      RowKey rowKey,
      String name,
      Consumer<KeyRow> onLoaded,
      Consumer<Failure> onFailure) {
    root.getTable().readPaged(reader -> findRow(root, reader, rowKey, name), onLoaded, onFailure);
  }

  /** As {@link #loadRow}, and also reads what {@link #getHistory} returns. */
  public static void loadWithHistory(
      RootView root,
      RowKey rowKey,
      String name,
      Consumer<KeyRow> onLoaded,
      Consumer<Failure> onFailure) {
    Function<TreeReader, KeyRow> query =
        reader -> {
          KeyRow key = findRow(root, reader, rowKey, name);
          if (key.getState().hasHistoryLimit()) {
            key.history = scanHistory(reader, rowKey);
          }
          return key;
        };
    root.getTable().readPaged(query, onLoaded, onFailure);
  }

  private static KeyRow findRow(RootView root, TreeReader reader, RowKey rowKey, String name) {
    KeyRow resident = findResident(root, rowKey);
    return resident != null
        ? resident
        : reader
            .findEntry(rowKey)
            .map(entry -> new KeyRow(root, rowKey, entry, Location.PAGED))
            .orElseGet(() -> createRow(root, rowKey, name));
  }

  private static List<Entry> scanHistory(TreeReader reader, RowKey rowKey) {
    List<Entry> versions = new ArrayList<>();
    RowKey start = rowKey.getSuccessor();
    while (start != null) {
      TreeReader.RowPage page = reader.scanRows(start, rowKey.getPrefixEnd(), HISTORY_SCAN_BYTES);
      page.rows().forEach(row -> versions.add(row.getEntry()));
      start = page.next();
    }
    return versions;
  }

  private static KeyFloor getFloor(RootView root) {
    Entry floor = root.getTable().getResident(FLOOR_KEY);
    return floor == null ? KeyFloor.getDefaultInstance() : floor.getKeyFloor();
  }

  RootView getRoot() {
    return root;
  }

  /** Returns whether the key has been acquired, and has not expired since. */
  boolean exists() {
    return location != Location.NONE;
  }

  /** Returns the stored earlier versions, oldest first. */
  public List<Entry> getHistory() {
    return getState().hasHistoryLimit()
        ? requireNonNull(history, "the key's history is not loaded")
        : List.of();
  }

  /** Replaces the earlier versions with {@code next}: a suffix of them, and at most one more. */
  void putHistory(List<Entry> next) {
    List<Entry> previous = getHistory();
    long minVersion = next.isEmpty() ? Long.MAX_VALUE : next.getFirst().getKey().getVersion();
    for (Entry version : previous) {
      if (version.getKey().getVersion() < minVersion) {
        root.getTable().replacePaged(rowKey.withLong(version.getKey().getVersion()), version, null);
      }
    }
    if (!next.isEmpty() && next.getLast().getKey().getVersion() == getState().getVersion()) {
      root.getTable().replacePaged(rowKey.withLong(getState().getVersion()), null, next.getLast());
    }
    history = next;
  }

  public RowKey getRowKey() {
    return rowKey;
  }

  public Entry getEntry() {
    return entry;
  }

  public KeyState getState() {
    return entry.getKey();
  }

  boolean isTokenBeforeRecovery() {
    return getState().getToken() <= root.getNumberFloor();
  }

  /**
   * Throws if a token or version would not rise, so that the root is reloaded and not committed.
   */
  public void putEntry(Entry next) {
    Table table = root.getTable();
    // The resident entry is newer than this one if another KeyRow has changed the key.
    KeyRules.checkSuccessor(
        requireNonNullElse(table.getResident(rowKey), entry).getKey(), next.getKey());
    boolean becomesPaged = !next.getKey().hasLease() && !root.getId().isSingleKey();
    boolean isPaged = location == Location.PAGED;
    if (!exists()) {
      putShardName(Entry.getDefaultInstance());
    }
    if (isPaged || becomesPaged) {
      table.replacePaged(rowKey, isPaged ? entry : null, becomesPaged ? next : null);
    }
    if (becomesPaged) {
      table.removeResident(rowKey);
    } else {
      table.putResident(rowKey, next);
    }
    entry = next;
    location = becomesPaged ? Location.PAGED : Location.RESIDENT;
  }

  /** Removes a free key without history. The removal takes a version, as a deletion does. */
  void removeEntry() {
    Table table = root.getTable();
    putShardName(null);
    if (!exists()) {
      return;
    }
    if (location == Location.PAGED) {
      table.replacePaged(rowKey, entry, null);
    } else {
      table.removeResident(rowKey);
    }
    KeyFloor floor = KeyRules.raiseFloor(getFloor(root), getState());
    table.putResident(FLOOR_KEY, Entry.newBuilder().setKeyFloor(floor).build());
    entry = createRow(root, rowKey, getState().getName()).entry;
    location = Location.NONE;
  }

  private void putShardName(@Nullable Entry nameEntry) {
    if (!root.getId().isSingleKey()) {
      // KeyState.getNameBytes would replace the cached string, which later calls need.
      ByteString name = ByteString.copyFromUtf8(getState().getName());
      root.getTable().overwritePaged(NameRows.toRowKey(name), nameEntry);
    }
  }

  /** Notes that a reply will report the lease's validity, and returns its monotonic end. */
  public long reportValidity() {
    long endMillis = root.putNewRevision(rowKey, entry);
    entry = requireNonNull(root.getTable().getResident(rowKey));
    return endMillis;
  }
}
