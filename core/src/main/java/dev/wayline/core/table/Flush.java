package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Join;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.StoredLayer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Moves a root's inline rows, payloads and request records to one new object. It absorbs the newest
 * layers and record parts while they are small, which saves their merges a request. The root keeps
 * changing while the object is written.
 */
final class Flush {
  /** For each tree. With the absorbed parts, an object stays far below the limit of a read. */
  private static final int MAX_INLINE_BYTES = 16 << 20;

  private final RootContent content;
  private final Table table;
  private final CoreLimits limits;
  private final LongPredicate isEvacuated;
  private final List<TreeFlush> trees;

  private static final class TreeFlush {
    final Tree tree;
    final StoredLayer.Builder layer = StoredLayer.newBuilder();
    List<List<Block>> absorbedBlocks = List.of();
    List<Layer> absorbedLayers = List.of();
    List<Row> originalRows = List.of();
    List<Row> storedRows = List.of();

    TreeFlush(Tree tree) {
      this.tree = tree;
    }
  }

  /** Creates a flush that also rewrites the record parts in objects whose nonce is evacuated. */
  Flush(RootContent content, CoreLimits limits, LongPredicate isEvacuated) {
    this.content = content;
    this.table = content.getTable();
    this.limits = limits;
    this.isEvacuated = isEvacuated;
    this.trees = List.of(new TreeFlush(table.resident), new TreeFlush(table.paged));
  }

  /** See {@link Tree#planFlush} for {@code maxKeptBytes}. */
  void start(long maxKeptBytes, Runnable onDone) {
    Join.<TreeFlush, TreeFlush>runAll(
        trees,
        (flush, onRead, _) -> {
          flush.absorbedLayers =
              flush.tree.selectMerge(
                  flush.tree.planFlush(maxKeptBytes, row -> getMovedData(row).size()),
                  limits.segmentBytes() / 8);
          flush.absorbedLayers.forEach(layer -> layer.isLocked = true);
          readAbsorbed(flush, () -> onRead.accept(flush));
        },
        _ -> writeObject(onDone),
        _ -> {});
  }

  private void readAbsorbed(TreeFlush flush, Runnable onRead) {
    new TreeReader(table.fetcher, flush.tree)
        .runQuery(
            reader -> flush.absorbedLayers.stream().map(reader::listBlocks).toList(),
            blocks -> {
              flush.absorbedBlocks = blocks;
              onRead.run();
            },
            failure -> {
              LayerMerge.unlockAfterFailure(flush.absorbedLayers, failure);
              flush.absorbedLayers = List.of();
              onRead.run();
            });
  }

  private void writeObject(Runnable onDone) {
    List<RequestRecords.Suffix> suffixes = content.getRecords().selectSuffixes(isEvacuated);
    int size = suffixes.stream().mapToInt(suffix -> suffix.data().size()).sum();
    for (TreeFlush flush : trees) {
      flush.originalRows = flush.tree.beginFlush(MAX_INLINE_BYTES);
      size += mergeRows(flush, flush.originalRows, _ -> {});
    }
    ObjectBuilder builder = content.getStager().createBuilder(size);
    for (TreeFlush flush : trees) {
      flush.storedRows = flush.originalRows.stream().map(row -> movePayload(row, builder)).toList();
    }
    for (TreeFlush flush : trees) {
      SegmentBuilder segment = new SegmentBuilder(limits.blockBytes());
      if (mergeRows(flush, flush.storedRows, cursor -> cursor.copyRowTo(segment)) > 0) {
        builder.appendSegment(flush.layer, segment);
      }
    }
    List<Payload> recordParts =
        suffixes.stream().map(suffix -> builder.appendRecords(suffix.data())).toList();
    Consumer<Boolean> finish =
        isAdopted -> {
          trees.forEach(flush -> flush.absorbedLayers.forEach(layer -> layer.isLocked = false));
          if (isAdopted) {
            trees.forEach(this::publishLayer);
            for (int index = 0; index < suffixes.size(); index++) {
              content.getRecords().publishSuffix(suffixes.get(index), recordParts.get(index));
            }
          }
          onDone.run();
        };
    if (size == 0) {
      finish.accept(true);
    } else {
      content.getStager().stageObject(builder, finish);
    }
  }

  private void publishLayer(TreeFlush flush) {
    flush.layer.getSegmentsList().forEach(table.space::addSegment);
    table.replaceLayers(flush.tree, flush.absorbedLayers, flush.layer.build());
    for (int index = 0; index < flush.originalRows.size(); index++) {
      table.finishFlush(flush.tree, flush.originalRows.get(index), flush.storedRows.get(index));
    }
  }

  /** Visits the rows of the new layer, and returns their size. */
  private static int mergeRows(TreeFlush flush, List<Row> newRows, Consumer<RowCursor> visitor) {
    List<RowCursor> cursors = new ArrayList<>();
    flush.absorbedBlocks.forEach(
        blocks -> cursors.add(RowCursor.overBlocks(blocks.iterator(), RowKey.MIN)));
    cursors.add(RowCursor.overRows(newRows.iterator()));
    // A tombstone has nothing to hide in the oldest layer.
    boolean dropsTombstones = flush.absorbedLayers.size() == flush.tree.layers.size();
    RowMerger merger = new RowMerger(cursors);
    int byteCount = 0;
    for (RowCursor cursor = merger.getCursor(); cursor != null; cursor = merger.advanceKey()) {
      if (!dropsTombstones || !cursor.isTombstone) {
        visitor.accept(cursor);
        byteCount += cursor.rowBytes;
      }
    }
    return byteCount;
  }

  private Row movePayload(Row row, ObjectBuilder builder) {
    ByteString data = getMovedData(row);
    return data.isEmpty()
        ? row
        : new Row(
            row.getKey(),
            row.getEntry().toBuilder()
                .setPayload(
                    builder.appendPayload(data, ObjectRepair.needsFingerprint(row.getEntry())))
                .build());
  }

  /** Returns the payload, unless it stays in its row. */
  private ByteString getMovedData(Row row) {
    // A payload of up to 128 bytes, by default, is not much larger than a reference to it.
    int maxKeptBytes = limits.blockBytes() / 256;
    if (row.getSize() <= maxKeptBytes) {
      return ByteString.EMPTY;
    }
    Entry entry = row.getEntry();
    ByteString data = entry.getPayload().getData();
    boolean isDelayed = entry.getEnqueuedBatch().getDueWallMs() != 0;
    return data.size() > (isDelayed ? limits.getMaxDelayedRowBytes() : maxKeptBytes)
        ? data
        : ByteString.EMPTY;
  }
}
