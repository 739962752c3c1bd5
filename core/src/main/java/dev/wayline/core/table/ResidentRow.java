package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.proto.Entry;
import org.jspecify.annotations.Nullable;

/** The mutable state of one resident row, so that a change costs one lookup. */
public final class ResidentRow {
  final RowKey key;

  /** Null once the row is removed. */
  @Nullable Entry entry;

  /** What the tree has. It follows {@code entry} once for each commit. */
  @Nullable Entry savedEntry;

  boolean isChanged;

  /** The rows that expire at one time form a circular list. Both are null outside any. */
  @Nullable ResidentRow previous;

  @Nullable ResidentRow next;
  long expiryMillis;

  ResidentRow(RowKey key) {
    this.key = key;
  }

  /** Returns the present entry of a row that has one. */
  public Entry getEntry() {
    return requireNonNull(entry);
  }
}
