package dev.wayline.core.key;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.Table;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One key's entry, valid during the task that loaded it. A held key is a resident row, and a free
 * one a paged row, so memory follows the leases and not the keys.
 */
public final class KeyRow {
  private final Root root;
  private final RowKey rowKey;
  private Entry entry;
  private boolean isPaged;

  private KeyRow(Root root, RowKey rowKey, Entry entry, boolean isPaged) {
    this.root = root;
    this.rowKey = rowKey;
    this.entry = entry;
    this.isPaged = isPaged;
  }

  public static RowKey toRowKey(Digest digest) {
    return RowKind.KEY.toKey().withDigest(digest);
  }

  /** Returns a key that the table is known not to have. */
  public static KeyRow createRow(Root root, RowKey rowKey, String name) {
    return new KeyRow(
        root,
        rowKey,
        Entry.newBuilder().setKey(KeyState.newBuilder().setName(name)).build(),
        false);
  }

  /** Returns the key if it is resident, which every held key is. */
  public static @Nullable KeyRow findResident(Root root, RowKey rowKey) {
    Entry entry = root.getTable().getResident(rowKey);
    return entry == null ? null : new KeyRow(root, rowKey, entry, false);
  }

  /** Finds a key; at once, unless it is free and its block is not cached. */
  public static void loadRow(
      Root root,
      RowKey rowKey,
      String name,
      Consumer<KeyRow> onLoaded,
      Consumer<Failure> onFailure) {
    root.getTable()
        .readPaged(
            reader -> {
              KeyRow resident = findResident(root, rowKey);
              return resident != null
                  ? resident
                  : reader
                      .findEntry(rowKey)
                      .map(entry -> new KeyRow(root, rowKey, entry, true))
                      .orElseGet(() -> createRow(root, rowKey, name));
            },
            onLoaded,
            onFailure);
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
    if (isPaged || becomesPaged) {
      table.replacePaged(rowKey, isPaged ? entry : null, becomesPaged ? next : null);
    }
    if (becomesPaged) {
      table.removeResident(rowKey);
    } else {
      table.putResident(rowKey, next);
    }
    entry = next;
    isPaged = becomesPaged;
  }

  /** Notes that a reply will report the lease's validity, and returns its monotonic end. */
  public long reportValidity() {
    long endMillis = root.putNewRevision(rowKey, entry);
    entry = requireNonNull(root.getTable().getResident(rowKey));
    return endMillis;
  }
}
