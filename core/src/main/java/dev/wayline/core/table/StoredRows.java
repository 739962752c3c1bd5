package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.core.proto.StoredTree;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads rows from whole objects, outside a server. */
public final class StoredRows {
  private StoredRows() {}

  /** Returns a tree's rows in key order. A segment whose object is missing is skipped. */
  public static Collection<Row> listRows(
      StoredTree tree, Function<DataObject, @Nullable ByteString> readObject)
      throws CorruptObjectException {
    Map<RowKey, Row> rows = new TreeMap<>();
    for (StoredLayer layer : tree.getLayersList()) {
      for (SegmentRef segment : layer.getSegmentsList()) {
        Payload index = segment.getIndex();
        ByteString body = readObject.apply(index.getObject());
        if (body == null) {
          continue;
        }
        int end = index.getOffset() + index.getLength();
        for (Block block :
            SegmentFetcher.decodeParts(segment, null, new Range(0, end), body.substring(0, end))
                .blocks()
                .values()) {
          IntStream.range(0, block.getRowCount())
              .mapToObj(block::getRow)
              .forEach(row -> rows.put(row.getKey(), row));
        }
      }
    }
    listInlineRows(tree).forEach(row -> rows.put(row.getKey(), row));
    rows.values().removeIf(Row::isTombstone);
    return rows.values();
  }

  /** Returns the rows and tombstones that the root object itself holds. */
  public static List<Row> listInlineRows(StoredTree tree) {
    return tree.getRowsList().stream().map(Row::new).toList();
  }
}
