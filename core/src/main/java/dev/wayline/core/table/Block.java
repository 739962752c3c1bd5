package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Sorted rows in one array: the unit that is read, verified and cached.
 *
 * <pre>row count (4) | offset of each row, and of the end (4 each) | rows</pre>
 */
final class Block {
  private final ByteBuffer buffer;

  Block(byte[] bytes) {
    this.buffer = ByteBuffer.wrap(bytes);
  }

  static Block encodeRows(List<Row> rows) {
    int offset = Integer.BYTES * (rows.size() + 2);
    ByteBuffer buffer = ByteBuffer.allocate(offset + rows.stream().mapToInt(Row::getSize).sum());
    buffer.putInt(rows.size()).putInt(offset);
    for (Row row : rows) {
      offset += row.getSize();
      buffer.putInt(offset);
    }
    rows.forEach(row -> row.getEncoded().copyTo(buffer));
    return new Block(buffer.array());
  }

  ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  int getSize() {
    return buffer.capacity();
  }

  int getRowCount() {
    return buffer.getInt(0);
  }

  Row getRow(int index) {
    int offset = getOffset(index);
    return new Row(
        UnsafeByteOperations.unsafeWrap(buffer.array(), offset, getOffset(index + 1) - offset));
  }

  /** Returns the index of the first row at or above {@code key}, or else the row count. */
  int findCeiling(RowKey key) {
    int low = 0;
    int high = getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int start = getOffset(middle) + Short.BYTES;
      int end = start + buffer.getShort(start - Short.BYTES);
      if (Arrays.compareUnsigned(buffer.array(), start, end, key.bytes, 0, key.bytes.length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int getOffset(int index) {
    return buffer.getInt(Integer.BYTES * (index + 1));
  }
}
