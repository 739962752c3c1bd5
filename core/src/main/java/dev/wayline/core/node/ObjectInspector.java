package dev.wayline.core.node;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.wayline.core.commitlog.StoredEntry;
import dev.wayline.core.migration.stored.Format1Roots;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Alarm;
import dev.wayline.core.proto.BackupManifest;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.LogEntry;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RollbackMarkerRecord;
import dev.wayline.core.proto.RollbackMarkerVersion;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredTree;
import dev.wayline.core.proto.V1Segment;
import dev.wayline.core.resharding.ShardRows;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.StoredRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads stored objects outside a server, for operators and audits. */
public final class ObjectInspector {
  private static final int MAX_LINE_LENGTH = 200;

  private static final TextFormat.Printer PRINTER = TextFormat.printer().escapingNonAscii(false);

  private ObjectInspector() {}

  /**
   * Returns any stored object as text.
   *
   * @throws IllegalArgumentException if it is damaged, or has a newer format
   */
  public static String describeObject(ByteString body) {
    try {
      Envelope envelope = Envelope.decodeObject(body);
      Message message =
          switch (envelope.kind()) {
            case FORMAT -> Format.parseFrom(envelope.message());
            case MEMBERS -> Members.parseFrom(envelope.message());
            case CLOCKS -> ClockReadings.parseFrom(envelope.message());
            case ROLLBACK_MARKER -> RollbackMarkerVersion.parseFrom(envelope.message());
            case ROLLBACK_MARKER_RECORD -> RollbackMarkerRecord.parseFrom(envelope.message());
            case ALARM -> Alarm.parseFrom(envelope.message());
            case BACKUP -> BackupManifest.parseFrom(envelope.message());
            case BACKUP_PART -> BackupPart.parseFrom(envelope.message());
            case ROOT -> RootVersion.parseFrom(envelope.message());
            case LOG_ENTRY -> LogEntry.parseFrom(envelope.message());
            case SEGMENT, ITEM, CHUNK -> V1Segment.parseFrom(envelope.message());
          };
      String header =
          "kind: %s\nformat_version: %d\npayload_bytes: %d\n"
              .formatted(envelope.kind(), envelope.formatVersion(), envelope.payloads().size());
      return (message instanceof LogEntry
              ? describeEntry(StoredEntry.decodeEntry(body))
              : describeMessage(message))
          .lines()
          .map(line -> Ascii.truncate(line, MAX_LINE_LENGTH, "...") + "\n")
          .collect(Collectors.joining("", header, ""));
    } catch (CorruptObjectException | InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("The object cannot be read: " + e.getMessage(), e);
    }
  }

  /**
   * Returns the names of the immutable objects that a root of format 2 references.
   *
   * @param readObject returns the body of an object by its name, or null if it does not exist
   * @return nothing when {@code name} is not the name of a root
   */
  public static Set<String> listReferences(
      String name, ByteString body, Function<String, @Nullable ByteString> readObject)
      throws CorruptObjectException {
    RootId root = ObjectNames.parseRootName(name);
    if (root == null) {
      return Set.of();
    }
    RootVersion version = Envelope.decodeObject(body, Envelope.Kind.ROOT, RootVersion.parser());
    return listReferences(root, version, listRows(root, version, readObject, new HashMap<>()));
  }

  /** Returns the locations of a version's segments and request records. */
  public static List<Payload> listStructure(RootVersion version) {
    List<Payload> payloads = new ArrayList<>(Format1Roots.listSegments(version));
    for (StoredTree tree : List.of(version.getResident(), version.getPaged())) {
      tree.getLayersList().stream()
          .flatMap(layer -> layer.getSegmentsList().stream())
          .map(
              segment ->
                  segment.getIndex().toBuilder().setFingerprint(segment.getIndexFingerprint()))
          .forEach(index -> payloads.add(index.build()));
    }
    version.getRecordLogsList().forEach(log -> payloads.addAll(log.getPartsList()));
    return payloads;
  }

  /** Returns the names of the immutable objects that a version with these rows references. */
  public static Set<String> listReferences(RootId root, RootVersion version, List<Row> rows) {
    List<Payload> payloads = listStructure(version);
    Set<String> names = new LinkedHashSet<>();
    Entry shardState =
        rows.stream().map(Row::getEntry).filter(Entry::hasShardState).findAny().orElse(null);
    for (Row row : rows) {
      Entry entry = row.getEntry();
      payloads.add(entry.getPayload());
      if (ShardRows.isCopy(root, shardState, row.getKey())) {
        continue;
      }
      Blob blob = entry.getKey().getValue().getBlob();
      for (int index = 0; index < blob.getChunkCrc32CCount(); index++) {
        names.add(
            ObjectNames.getChunkName(
                root.getBaseRoot(version.getShardCount()), entry.getKey().getName(), blob, index));
      }
    }
    payloads.stream()
        .filter(Payload::hasObject)
        .map(Payload::getObject)
        .distinct()
        .forEach(object -> names.add(ObjectNames.getDataName(root, object)));
    return names;
  }

  /**
   * Returns a version's resident and paged rows. Calls may share the cache {@code decodedSegments}.
   */
  public static List<Row> listRows(
      RootId root,
      RootVersion version,
      Function<String, @Nullable ByteString> readObject,
      Map<Payload, List<Row>> decodedSegments)
      throws CorruptObjectException {
    List<Row> rows = new ArrayList<>();
    for (StoredTree tree : List.of(version.getResident(), version.getPaged())) {
      rows.addAll(
          StoredRows.listRows(
              tree,
              object -> readObject.apply(ObjectNames.getDataName(root, object)),
              decodedSegments));
    }
    return rows;
  }

  private static String describeMessage(Message message) {
    return message instanceof RootVersion version
        ? describeRoot(version)
        : PRINTER.printToString(message);
  }

  private static String describeEntry(StoredEntry entry) throws CorruptObjectException {
    StringBuilder text =
        new StringBuilder(
            entry.isFence()
                ? "is_fence: true"
                : "acknowledged_count: " + entry.acknowledgedCount());
    for (int shardIndex : entry.deltasByShard().keySet()) {
      String delta = describeRoot(Objects.requireNonNull(entry.findDelta(shardIndex)));
      text.append("\nshard %d {\n%s}".formatted(shardIndex, delta.indent(2)));
    }
    return text.toString();
  }

  private static String describeRoot(RootVersion version) {
    RootVersion.Builder header = version.toBuilder();
    header.getResidentBuilder().clearRows();
    header.getPagedBuilder().clearRows();
    return PRINTER.printToString(header)
        + describeRows("resident_row", version.getResident())
        + describeRows("paged_row", version.getPaged());
  }

  private static String describeRows(String label, StoredTree tree) {
    return StoredRows.listInlineRows(tree).stream()
        .map(
            row ->
                "%s %s {\n%s}\n"
                    .formatted(
                        label, row.getKey(), PRINTER.printToString(row.getEntry()).indent(2)))
        .collect(Collectors.joining());
  }
}
