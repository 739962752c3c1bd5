package dev.wayline.core.table;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import dev.wayline.core.async.Join;
import dev.wayline.core.port.CoreLimits;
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
    final List<Row> absorbedRows = new ArrayList<>();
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

  void start(Runnable onDone) {
    Join.<TreeFlush, TreeFlush>runAll(
        trees,
        (flush, onRead, _) -> {
          flush.absorbedLayers =
              flush.tree.selectMerge(
                  flush.tree.estimateFlushedBytes(getMaxKeptBytes()), limits.segmentBytes() / 8);
          flush.absorbedLayers.forEach(layer -> layer.isLocked = true);
          readAbsorbed(flush, RowKey.MIN, () -> onRead.accept(flush));
        },
        _ -> writeObject(onDone),
        _ -> {});
  }

  private void readAbsorbed(TreeFlush flush, RowKey start, Runnable onRead) {
    LayerMerge.readPage(
        table,
        flush.absorbedLayers,
        start,
        limits.segmentBytes() / 8,
        page -> {
          flush.absorbedRows.addAll(page.rows());
          if (page.next() == null) {
            onRead.run();
          } else {
            readAbsorbed(flush, page.next(), onRead);
          }
        },
        failure -> {
          LayerMerge.unlockAfterFailure(flush.absorbedLayers, failure);
          flush.absorbedLayers = List.of();
          flush.absorbedRows.clear();
          onRead.run();
        });
  }

  private void writeObject(Runnable onDone) {
    List<RequestRecords.Suffix> suffixes = content.getRecords().selectSuffixes(isEvacuated);
    int size = suffixes.stream().mapToInt(suffix -> suffix.data().size()).sum();
    for (TreeFlush flush : trees) {
      flush.originalRows = flush.tree.beginFlush(MAX_INLINE_BYTES);
      size += mergeRows(flush, flush.originalRows).stream().mapToInt(Row::getSize).sum();
    }
    ObjectBuilder builder = content.getStager().createBuilder(size);
    for (TreeFlush flush : trees) {
      flush.storedRows = flush.originalRows.stream().map(row -> movePayload(row, builder)).toList();
    }
    trees.forEach(flush -> builder.appendSegment(flush.layer, mergeRows(flush, flush.storedRows)));
    List<Payload> recordParts =
        suffixes.stream().map(suffix -> builder.appendBytes(suffix.data())).toList();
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

  private static List<Row> mergeRows(TreeFlush flush, List<Row> newRows) {
    List<Row> merged = new ArrayList<>(newRows.size() + flush.absorbedRows.size());
    PeekingIterator<Row> absorbed = Iterators.peekingIterator(flush.absorbedRows.iterator());
    for (Row row : newRows) {
      while (absorbed.hasNext() && absorbed.peek().getKey().isBefore(row.getKey())) {
        merged.add(absorbed.next());
      }
      if (absorbed.hasNext() && absorbed.peek().getKey().equals(row.getKey())) {
        absorbed.next();
      }
      merged.add(row);
    }
    absorbed.forEachRemaining(merged::add);
    // A tombstone has nothing to hide in the oldest layer.
    if (flush.absorbedLayers.size() == flush.tree.layers.size()) {
      merged.removeIf(Row::isTombstone);
    }
    return merged;
  }

  private Row movePayload(Row row, ObjectBuilder builder) {
    ByteString data = getMovedData(row);
    return data.isEmpty()
        ? row
        : new Row(
            row.getKey(),
            row.getEntry().toBuilder().setPayload(builder.appendPayload(data)).build());
  }

  /** A payload that is not much larger than a reference stays in its row. */
  private ByteString getMovedData(Row row) {
    ByteString data = row.getEntry().getPayload().getData();
    return data.size() > getMaxKeptBytes() ? data : ByteString.EMPTY;
  }

  private int getMaxKeptBytes() {
    return limits.blockBytes() / 256;
  }
}
