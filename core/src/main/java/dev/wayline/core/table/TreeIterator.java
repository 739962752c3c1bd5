package dev.wayline.core.table;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.core.proto.StoredTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits a stored tree's rows in key order outside a server, with one segment of each layer in
 * memory.
 */
public final class TreeIterator extends AbstractIterator<Row> {
  /** The newest first. */
  private final List<PeekingIterator<Row>> layers = new ArrayList<>();

  /** Reads a range of an object, and repeats a read that the decoder rejects. */
  public interface RangeReader {
    List<Row> readRange(DataObject object, Range range, StoreClient.Decoder<List<Row>> decoder);
  }

  public TreeIterator(StoredTree tree, RangeReader reader) {
    List<Row> inlineRows = new ArrayList<>(StoredRows.listInlineRows(tree));
    inlineRows.sort(Comparator.comparing(Row::getKey));
    layers.add(Iterators.peekingIterator(inlineRows.iterator()));
    for (StoredLayer layer : tree.getLayersList().reversed()) {
      Iterable<List<Row>> segments =
          Iterables.transform(layer.getSegmentsList(), segment -> readSegment(segment, reader));
      layers.add(Iterators.peekingIterator(Iterables.concat(segments).iterator()));
    }
  }

  @Override
  protected @Nullable Row computeNext() {
    Row row;
    do {
      row = pollLowestRow();
    } while (row != null && row.isTombstone());
    return row == null ? endOfData() : row;
  }

  private @Nullable Row pollLowestRow() {
    Row lowest = null;
    for (PeekingIterator<Row> layer : layers) {
      if (layer.hasNext() && (lowest == null || layer.peek().getKey().isBefore(lowest.getKey()))) {
        lowest = layer.peek();
      }
    }
    for (PeekingIterator<Row> layer : layers) {
      if (lowest != null && layer.hasNext() && layer.peek().getKey().equals(lowest.getKey())) {
        layer.next();
      }
    }
    return lowest;
  }

  private static List<Row> readSegment(SegmentRef segment, RangeReader reader) {
    Payload index = segment.getIndex();
    Range range =
        new Range(
            index.getOffset() - segment.getBlockBytes(),
            segment.getBlockBytes() + index.getLength());
    return reader.readRange(
        index.getObject(), range, data -> StoredRows.decodeSegment(segment, range, data));
  }
}
