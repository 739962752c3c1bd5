package dev.wayline.core.table;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.wayline.core.proto.SegmentIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes sorted rows into blocks as they arrive, so that a segment's rows are never objects. */
final class SegmentBuilder {
  private final int blockBytes;
  private final List<Block> blocks = new ArrayList<>();
  private byte[] openRows = new byte[1024];
  private int[] openRowEnds = new int[64];
  private long[] fingerprints = new long[64];
  private int openBytes;
  private int openRowCount;
  private int byteCount;
  private int rowCount;
  private int tombstoneCount;

  SegmentBuilder(int blockBytes) {
    this.blockBytes = blockBytes;
  }

  void addRow(Row row) {
    openRows = Bytes.ensureCapacity(openRows, openBytes + row.getSize(), openBytes);
    row.writeTo(openRows, openBytes);
    countRow(row.getSize(), row.getKey().getFingerprint(), row.isTombstone());
  }

  void addEncodedRow(byte[] array, int offset, int size, long fingerprint, boolean isTombstone) {
    openRows = Bytes.ensureCapacity(openRows, openBytes + size, openBytes);
    System.arraycopy(array, offset, openRows, openBytes, size);
    countRow(size, fingerprint, isTombstone);
  }

  int getByteCount() {
    return byteCount;
  }

  int getRowCount() {
    return rowCount;
  }

  int getTombstoneCount() {
    return tombstoneCount;
  }

  /** Adds the filter to {@code index}, and returns the blocks. No row may follow. */
  List<Block> finishSegment(SegmentIndex.Builder index) {
    if (openRowCount > 0) {
      closeBlock();
    }
    BlockIndex.addFilter(index, Arrays.copyOf(fingerprints, rowCount));
    return blocks;
  }

  private void countRow(int size, long fingerprint, boolean isTombstone) {
    openBytes += size;
    byteCount += size;
    tombstoneCount += isTombstone ? 1 : 0;
    openRowEnds = Ints.ensureCapacity(openRowEnds, openRowCount + 1, openRowCount);
    openRowEnds[openRowCount++] = openBytes;
    fingerprints = Longs.ensureCapacity(fingerprints, rowCount + 1, rowCount);
    fingerprints[rowCount++] = fingerprint;
    if (openBytes >= blockBytes) {
      closeBlock();
    }
  }

  private void closeBlock() {
    blocks.add(Block.encodeRows(openRows, openRowEnds, openRowCount));
    openBytes = 0;
    openRowCount = 0;
  }
}
