package dev.wayline.core.table;

import dev.wayline.core.proto.SegmentIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Encodes sorted rows into blocks as they arrive, so that a segment's rows are never objects. */
final class SegmentBuilder {
  private final int blockBytes;
  private final List<Block> blocks = new ArrayList<>();
  private final List<Row> openRows = new ArrayList<>();
  private final LongStream.Builder fingerprints = LongStream.builder();
  private int openBytes;
  private int byteCount;
  private int rowCount;
  private int tombstoneCount;

  SegmentBuilder(int blockBytes) {
    this.blockBytes = blockBytes;
  }

  void addRow(Row row) {
    openRows.add(row);
    fingerprints.add(row.getKey().getFingerprint());
    openBytes += row.getSize();
    byteCount += row.getSize();
    rowCount++;
    tombstoneCount += row.isTombstone() ? 1 : 0;
    if (openBytes >= blockBytes) {
      closeBlock();
    }
  }

  /** Copies the rows that are in no block yet. Each would keep its source block in memory. */
  void detachOpenRows() {
    openRows.forEach(Row::detachFromBlock);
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
    if (!openRows.isEmpty()) {
      closeBlock();
    }
    BlockIndex.addFilter(index, fingerprints.build().toArray());
    return blocks;
  }

  private void closeBlock() {
    blocks.add(Block.encodeRows(openRows));
    openRows.clear();
    openBytes = 0;
  }
}
