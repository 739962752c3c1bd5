package dev.wayline.core.table;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.core.proto.StoredTree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges adjacent layers of any size into one, a page in each task and a segment in each write. */
final class LayerMerge {
  private final RootContent content;
  private final Table table;
  private final TaskScope scope;
  private final CoreLimits limits;
  private final Tree tree;
  private final List<Layer> inputs;
  private final boolean dropsTombstones;
  private final Runnable onDone;
  private final StoredLayer.Builder output = StoredLayer.newBuilder();
  private SegmentBuilder segment;

  LayerMerge(
      RootContent content,
      TaskScope scope,
      CoreLimits limits,
      Tree tree,
      List<Layer> inputs,
      Runnable onDone) {
    this.content = content;
    this.table = content.getTable();
    this.scope = scope;
    this.limits = limits;
    this.segment = new SegmentBuilder(limits.blockBytes());
    this.tree = tree;
    this.inputs = inputs;
    this.dropsTombstones = inputs.getFirst().equals(tree.layers.getFirst());
    this.onDone = onDone;
  }

  /** Damaged layers stay locked, so that the newer ones are still merged. */
  static void unlockAfterFailure(List<Layer> layers, Failure failure) {
    layers.forEach(layer -> layer.isLocked = failure.getCode() == FailureCode.DATA_CORRUPTED);
  }

  void start() {
    inputs.forEach(layer -> layer.isLocked = true);
    continueAt(RowKey.MIN);
  }

  private void continueAt(@Nullable RowKey start) {
    if (start == null) {
      table.replaceLayers(tree, inputs, output.build());
      onDone.run();
    } else {
      // A timer, unlike a queued task, lets the loop read its sockets first.
      scope.scheduleTask(1, () -> copyPage(start));
    }
  }

  private void copyPage(RowKey start) {
    // A page of several blocks reads them together, and each only once.
    int pageBytes = Math.max(limits.segmentBytes() / 16, 8 * limits.blockBytes());
    Tree view = new Tree(StoredTree.getDefaultInstance(), true, table.memory);
    view.layers.addAll(inputs);
    new TreeReader(table.fetcher, view)
        .runQuery(
            reader -> reader.visitRows(start, RowKey.MAX, pageBytes, this::copyRow),
            next -> finishPage(next.orElse(null)),
            this::abortMerge);
  }

  private void copyRow(RowCursor cursor) {
    if (!dropsTombstones || !cursor.isTombstone) {
      cursor.copyRowTo(segment);
    }
  }

  private void finishPage(@Nullable RowKey next) {
    if (segment.getByteCount() < (next == null ? 1 : limits.segmentBytes())) {
      continueAt(next);
      return;
    }
    ObjectBuilder builder = content.getStager().createBuilder(segment.getByteCount());
    builder.appendSegment(output, segment);
    segment = new SegmentBuilder(limits.blockBytes());
    content
        .getStager()
        .stageObject(
            builder,
            isAdopted -> {
              table.space.addSegment(output.getSegmentsList().getLast());
              if (isAdopted) {
                continueAt(next);
              } else {
                abortMerge(Failure.getDefaultInstance());
              }
            });
  }

  private void abortMerge(Failure failure) {
    unlockAfterFailure(inputs, failure);
    output.getSegmentsList().forEach(table::releaseSegment);
    onDone.run();
  }
}
