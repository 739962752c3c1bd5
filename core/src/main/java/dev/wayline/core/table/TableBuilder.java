package dev.wayline.core.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.core.proto.StoredTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * Builds the table of a new root outside a server, from rows with distinct keys in any order. Only
 * the rows since the last {@link #flushRows} are in memory.
 */
public final class TableBuilder {
  private static final int EPOCH = 1;
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int MAX_KEPT_PAYLOAD_BYTES = 128;
  private static final int MAX_INLINE_BYTES = 32 << 10;

  private final RandomGenerator random;
  private final BiConsumer<DataObject, ByteString> objectWriter;
  private final TreeBuilder resident = new TreeBuilder();
  private final TreeBuilder paged = new TreeBuilder();
  private final Map<DataObject, SpaceMap.Usage> placeholdersByLostObject = new LinkedHashMap<>();
  private int payloadBytes;
  private int rowBytes;

  private static final class TreeBuilder {
    final StoredTree.Builder stored = StoredTree.newBuilder();
    final List<Row> rowsWithPayloads = new ArrayList<>();
    final List<Row> rows = new ArrayList<>();
    final List<RowKey> lastKeysOfLayers = new ArrayList<>();

    /**
     * Returns a layer to which the sorted rows can be appended, so sorted input makes one layer.
     */
    StoredLayer.Builder selectLayer() {
      for (int index = 0; index < lastKeysOfLayers.size(); index++) {
        if (lastKeysOfLayers.get(index).isBefore(rows.getFirst().getKey())) {
          lastKeysOfLayers.set(index, rows.getLast().getKey());
          return stored.getLayersBuilder(index);
        }
      }
      lastKeysOfLayers.add(rows.getLast().getKey());
      return stored.addLayersBuilder();
    }

    /** A reader would find only one of two rows with one key. */
    void sortRows() {
      rows.sort(Comparator.comparing(Row::getKey));
      for (int index = 1; index < rows.size(); index++) {
        RowKey key = rows.get(index).getKey();
        checkState(rows.get(index - 1).getKey().isBefore(key), "two rows have the key %s", key);
      }
    }

    StoredTree buildTree() {
      rows.addAll(rowsWithPayloads);
      sortRows();
      rows.forEach(row -> stored.addRows(row.getEncoded()));
      return stored.build();
    }
  }

  public TableBuilder(RandomGenerator random, BiConsumer<DataObject, ByteString> objectWriter) {

    this.random = random;
    this.objectWriter = objectWriter;
  }

  /** Adds a row whose payload is inline, or in a lost object. That payload will read as damaged. */
  public void addRow(Row row, boolean isResident) {
    TreeBuilder tree = isResident ? resident : paged;
    if (row.getEntry().getPayload().hasObject()) {
      addEncodedRow(tree, redirectToPlaceholder(row));
    } else if (row.getEntry().getPayload().getData().size() > MAX_KEPT_PAYLOAD_BYTES) {
      tree.rowsWithPayloads.add(row);
      payloadBytes += row.getSize();
    } else {
      addEncodedRow(tree, row);
    }
  }

  /** Writes the payloads, and then the rows, if they exceed {@code maxBytes}. */
  public void flushRows(int maxBytes) {
    if (payloadBytes > maxBytes) {
      writePayloads(resident);
      writePayloads(paged);
      payloadBytes = 0;
    }
    if (rowBytes > maxBytes) {
      writeSegment(resident);
      writeSegment(paged);
      rowBytes = 0;
    }
  }

  /** Returns a version with the table and its epoch. A key's own root keeps its value inline. */
  public RootVersion.Builder buildVersion(RootId root) {
    for (SpaceMap.Usage usage : placeholdersByLostObject.values()) {
      addEncodedRow(resident, SpaceMap.createRow(usage));
      objectWriter.accept(usage.object, Envelope.PLACEHOLDER);
    }
    if (!root.isSingleKey()) {
      flushRows(MAX_INLINE_BYTES);
    }
    return RootVersion.newBuilder()
        .setEpoch(EPOCH)
        .setResident(resident.buildTree())
        .setPaged(paged.buildTree());
  }

  private Row redirectToPlaceholder(Row row) {
    Entry.Builder entry = row.getEntry().toBuilder();
    SpaceMap.Usage usage =
        placeholdersByLostObject.computeIfAbsent(
            entry.getPayload().getObject(),
            lost -> new SpaceMap.Usage(createDataObject(lost.getSize())));
    usage.payloadBytes += entry.getPayload().getLength();
    entry.getPayloadBuilder().setObject(usage.object);
    return new Row(row.getKey(), entry.build());
  }

  /** A decoded entry would take several times the memory. */
  private void addEncodedRow(TreeBuilder tree, Row row) {
    tree.rows.add(new Row(row.getEncoded()));
    rowBytes += row.getSize();
  }

  private void writePayloads(TreeBuilder tree) {
    int byteCount =
        tree.rowsWithPayloads.stream()
            .mapToInt(row -> row.getEntry().getPayload().getData().size())
            .sum();
    if (byteCount == 0) {
      return;
    }
    ObjectBuilder builder = createBuilder(byteCount);
    for (Row row : tree.rowsWithPayloads) {
      Payload location =
          builder.appendPayload(
              row.getEntry().getPayload().getData(), ObjectRepair.needsFingerprint(row.getEntry()));
      addEncodedRow(
          tree, new Row(row.getKey(), row.getEntry().toBuilder().setPayload(location).build()));
    }
    tree.rowsWithPayloads.clear();
    SpaceMap.Usage usage = new SpaceMap.Usage(builder.object);
    usage.payloadBytes = byteCount;
    addEncodedRow(resident, SpaceMap.createRow(usage));
    objectWriter.accept(builder.object, builder.buildBody());
  }

  private void writeSegment(TreeBuilder tree) {
    if (!tree.rows.isEmpty()) {
      tree.sortRows();
      ObjectBuilder builder = createBuilder(tree.rows.stream().mapToInt(Row::getSize).sum());
      builder.appendSegment(tree.selectLayer(), tree.rows);
      tree.rows.clear();
      objectWriter.accept(builder.object, builder.buildBody());
    }
  }

  private ObjectBuilder createBuilder(int size) {
    return new ObjectBuilder(createDataObject(size), BLOCK_BYTES);
  }

  private DataObject createDataObject(int size) {
    return DataObject.newBuilder()
        .setEpoch(EPOCH)
        .setNonce(random.nextLong())
        .setSize(size)
        .build();
  }
}
