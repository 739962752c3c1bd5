package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorted rows in one array: the unit that is read, verified and cached.
 *
 * <pre>row count (4) | offset of each row, and of the end (4 each) | rows</pre>
 */
final class Block {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  final byte[] bytes;

  Block(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Encodes the first {@code rowCount} rows, which end at {@code rowEnds} of {@code rows}. */
  static Block encodeRows(byte[] rows, int[] rowEnds, int rowCount) {
    int headerBytes = Integer.BYTES * (rowCount + 2);
    ByteBuffer buffer = ByteBuffer.allocate(headerBytes + rowEnds[rowCount - 1]);
    buffer.putInt(rowCount).putInt(headerBytes);
    for (int index = 0; index < rowCount; index++) {
      buffer.putInt(headerBytes + rowEnds[index]);
    }
    return new Block(buffer.put(rows, 0, buffer.remaining()).array());
  }

  ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  int getSize() {
    return bytes.length;
  }

  int getRowCount() {
    return (int) INTS.get(bytes, 0);
  }

  Row getRow(int index) {
    int offset = getOffset(index);
    return new Row(bytes, offset, getOffset(index + 1) - offset);
  }

  /** Returns the index of the first row at or above {@code key}, or else the row count. */
  int findCeiling(RowKey key) {
    int low = 0;
    int high = getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int offset = getOffset(middle);
      int keyEnd = Row.getKeyEnd(bytes, offset);
      if (Arrays.compareUnsigned(
              bytes, offset + Row.KEY_OFFSET, keyEnd, key.bytes, 0, key.bytes.length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int getOffset(int index) {
    return (int) INTS.get(bytes, Integer.BYTES * (index + 1));
  }
}
