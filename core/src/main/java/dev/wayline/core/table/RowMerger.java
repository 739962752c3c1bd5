package dev.wayline.core.table;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits the newest row or tombstone of each key in several cursors, in key order. */
final class RowMerger {
  /** Oldest first. */
  private final RowCursor[] cursors;

  /**
   * From {@code firstOpen} on, the indexes of the cursors that have a row, in the order of their
   * keys and then newest first. The largest layer usually stays in front, so a heap would be
   * slower.
   */
  private final int[] order;

  private int firstOpen;
  private byte[] passedArray = RowKey.MIN.bytes;
  private int passedStart;
  private int passedEnd;

  RowMerger(List<RowCursor> oldestFirst) {
    cursors = oldestFirst.toArray(RowCursor[]::new);
    order = new int[cursors.length];
    firstOpen = cursors.length;
    for (int index = 0; index < cursors.length; index++) {
      order[--firstOpen] = index;
      advanceFirst();
    }
  }

  /** Returns the cursor that has the present row, or null at the end. */
  @Nullable RowCursor getCursor() {
    return firstOpen < order.length ? cursors[order[firstOpen]] : null;
  }

  /** Passes the present key, and returns {@link #getCursor}. */
  @Nullable RowCursor advanceKey() {
    RowCursor cursor = cursors[order[firstOpen]];
    long passedPrefix = cursor.keyPrefix;
    passedArray = cursor.keyArray;
    passedStart = cursor.keyStart;
    passedEnd = cursor.keyEnd;
    do {
      advanceFirst();
      cursor = getCursor();
    } while (cursor != null
        && cursor.compareKey(passedPrefix, passedArray, passedStart, passedEnd) == 0);
    return cursor;
  }

  /** Returns the key that the last {@link #advanceKey} passed. */
  RowKey getPassedKey() {
    return new RowKey(Arrays.copyOfRange(passedArray, passedStart, passedEnd));
  }

  private void advanceFirst() {
    int index = order[firstOpen];
    if (!cursors[index].tryAdvance()) {
      firstOpen++;
      return;
    }
    int position = firstOpen;
    for (; position + 1 < order.length && isBefore(order[position + 1], index); position++) {
      order[position] = order[position + 1];
    }
    order[position] = index;
  }

  private boolean isBefore(int index, int otherIndex) {
    RowCursor other = cursors[otherIndex];
    int comparison =
        cursors[index].compareKey(other.keyPrefix, other.keyArray, other.keyStart, other.keyEnd);
    return comparison < 0 || (comparison == 0 && index > otherIndex);
  }
}
