package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A position in sorted rows, at first before them. It creates no object for a row of a block,
 * because a merge or an evacuation visits many rows for each one that a call changes.
 */
abstract class RowCursor {
  /** The key is {@code keyArray} from {@code keyStart} to before {@code keyEnd}. */
  byte[] keyArray = RowKey.MIN.bytes;

  int keyStart;
  int keyEnd;

  /** See {@link RowKey#prefix}. */
  long keyPrefix;

  int rowBytes;
  boolean isTombstone;

  static RowCursor overRows(Iterator<Row> rows) {
    return new ObjectCursor(rows);
  }

  /** Skips the rows before {@code start}, which only the first block may have. */
  static RowCursor overBlocks(Iterator<Block> blocks, RowKey start) {
    return new BlockCursor(blocks, start);
  }

  /** Moves to the next row, or returns false at the end. */
  abstract boolean tryAdvance();

  abstract Row getRow();

  /** Returns the nonce of the object that holds the row's payload, or 0. */
  abstract long getPayloadNonce();

  abstract void copyRowTo(SegmentBuilder segment);

  final int compareKey(long prefix, byte[] array, int start, int end) {
    return keyPrefix != prefix
        ? Long.compareUnsigned(keyPrefix, prefix)
        : Arrays.compareUnsigned(keyArray, keyStart, keyEnd, array, start, end);
  }

  final boolean isBefore(RowKey key) {
    return compareKey(key.prefix, key.bytes, 0, key.bytes.length) < 0;
  }

  private static final class ObjectCursor extends RowCursor {
    private final Iterator<Row> rows;
    private @Nullable Row row;

    ObjectCursor(Iterator<Row> rows) {
      this.rows = rows;
    }

    @Override
    boolean tryAdvance() {
      if (!rows.hasNext()) {
        return false;
      }
      row = rows.next();
      keyArray = row.getKey().bytes;
      keyEnd = keyArray.length;
      keyPrefix = row.getKey().prefix;
      rowBytes = row.getSize();
      isTombstone = row.isTombstone();
      return true;
    }

    @Override
    Row getRow() {
      return requireNonNull(row);
    }

    @Override
    long getPayloadNonce() {
      return getRow().getEntry().getPayload().getObject().getNonce();
    }

    @Override
    void copyRowTo(SegmentBuilder segment) {
      segment.addRow(getRow());
    }
  }

  private static final class BlockCursor extends RowCursor {
    private final Iterator<Block> blocks;
    private final RowKey start;
    private @Nullable Block block;
    private int nextIndex;
    private int rowCount;
    private int rowStart;

    BlockCursor(Iterator<Block> blocks, RowKey start) {
      this.blocks = blocks;
      this.start = start;
    }

    @Override
    boolean tryAdvance() {
      while (block == null || nextIndex == rowCount) {
        if (!blocks.hasNext()) {
          return false;
        }
        Block next = blocks.next();
        nextIndex = block == null ? next.findCeiling(start) : 0;
        rowCount = next.getRowCount();
        keyArray = next.bytes;
        block = next;
      }
      rowStart = block.getOffset(nextIndex++);
      rowBytes = block.getOffset(nextIndex) - rowStart;
      keyStart = rowStart + Row.KEY_OFFSET;
      keyEnd = Row.getKeyEnd(keyArray, rowStart);
      keyPrefix = RowKey.readPrefix(keyArray, keyStart, keyEnd);
      isTombstone = Row.isTombstoneEntry(keyArray, keyEnd, rowStart + rowBytes);
      return true;
    }

    @Override
    Row getRow() {
      return new Row(keyArray, rowStart, rowBytes);
    }

    @Override
    long getPayloadNonce() {
      return Row.readPayloadNonce(keyArray, keyEnd, rowStart + rowBytes);
    }

    @Override
    void copyRowTo(SegmentBuilder segment) {
      long fingerprint = RowKey.computeFingerprint(keyArray, keyStart, keyEnd);
      segment.addEncodedRow(keyArray, rowStart, rowBytes, fingerprint, isTombstone);
    }
  }
}
