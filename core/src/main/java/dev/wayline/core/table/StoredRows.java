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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the rows of whole objects, outside a server. */
public final class StoredRows {
  private StoredRows() {}

  public static Collection<Row> listRows(
      StoredTree tree, Function<DataObject, @Nullable ByteString> readObject)
      throws CorruptObjectException {
    return listRows(tree, readObject, new HashMap<>());
  }

  /**
   * Returns a tree's rows in key order. A segment whose object is missing is skipped.
   *
   * @param decodedSegments caches the rows of each segment, by the location of its index
   */
  public static Collection<Row> listRows(
      StoredTree tree,
      Function<DataObject, @Nullable ByteString> readObject,
      Map<Payload, List<Row>> decodedSegments)
      throws CorruptObjectException {
    Map<RowKey, Row> rows = new TreeMap<>();
    for (StoredLayer layer : tree.getLayersList()) {
      for (SegmentRef segment : layer.getSegmentsList()) {
        Payload index = segment.getIndex();
        ByteString body =
            decodedSegments.containsKey(index) ? null : readObject.apply(index.getObject());
        if (body != null) {
          decodedSegments.put(index, decodeSegment(segment, body));
        }
        decodedSegments.getOrDefault(index, List.of()).forEach(row -> rows.put(row.getKey(), row));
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

  /** Changes a tree through its inline rows. None of the rows may have a payload. */
  public static StoredTree replaceRows(
      StoredTree tree, List<Row> removedRows, List<Row> addedRows) {
    Map<RowKey, Row> rows = new TreeMap<>();
    listInlineRows(tree).forEach(row -> rows.put(row.getKey(), row));
    removedRows.forEach(row -> rows.put(row.getKey(), Row.createTombstone(row.getKey())));
    addedRows.forEach(row -> rows.put(row.getKey(), row));
    StoredTree.Builder replaced = tree.toBuilder().clearRows();
    rows.values().forEach(row -> replaced.addRows(row.getEncoded()));
    return replaced.build();
  }

  private static List<Row> decodeSegment(SegmentRef segment, ByteString body)
      throws CorruptObjectException {
    int end = segment.getIndex().getOffset() + segment.getIndex().getLength();
    return decodeSegment(segment, new Range(0, end), body.substring(0, end));
  }

  /** Returns the sorted rows of a segment that lies within {@code range}. */
  static List<Row> decodeSegment(SegmentRef segment, Range range, ByteString data)
      throws CorruptObjectException {
    return SegmentFetcher.decodeParts(segment, null, range, data, _ -> true)
        .blocks()
        .values()
        .stream()
        .flatMap(block -> IntStream.range(0, block.getRowCount()).mapToObj(block::getRow))
        .sorted(Comparator.comparing(Row::getKey))
        .toList();
  }
}
