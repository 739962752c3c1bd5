package dev.wayline.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import dev.wayline.core.migration.stored.Format1Roots;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.SegmentRef;
import dev.wayline.core.proto.StoredTree;
import dev.wayline.core.resharding.ShardRows;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.StoredRows;
import dev.wayline.core.table.TreeIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a root, and the store that has the objects that it references. */
record StoredRoot(RootId id, RootVersion version, BlockingStore store) {
  /** Reading this many unneeded bytes is faster than another request. */
  private static final int MAX_GAP_BYTES = 16 << 10;

  private static final int READ_CONCURRENCY = 256;

  static StoredRoot decodeRoot(BackupPart.Root root, BlockingStore store) {
    return new StoredRoot(
        requireNonNull(ObjectNames.parseRootName(root.getName())),
        BlockingStore.decodeObject(
            root.getName(), root.getBody(), Envelope.Kind.ROOT, RootVersion.parser()),
        store);
  }

  boolean isFormat1() {
    return Format1Roots.isFormat1(version);
  }

  /** Estimates the memory of a scan, which holds one decoded segment of each layer. */
  long estimateScanBytes() {
    return Stream.of(version.getResident(), version.getPaged())
        .flatMap(tree -> tree.getLayersList().stream())
        .mapToLong(
            layer ->
                4L
                    * layer.getSegmentsList().stream()
                        .mapToInt(SegmentRef::getBlockBytes)
                        .max()
                        .orElse(0))
        .sum();
  }

  Iterator<Row> scanRows(StoredTree tree) {
    return new TreeIterator(
        tree,
        (object, range, decoder) ->
            store.readObject(ObjectNames.getDataName(id, object), range, decoder));
  }

  @Nullable Entry findResident(RowKey key) {
    return Iterators.tryFind(scanRows(version.getResident()), row -> row.getKey().equals(key))
        .transform(Row::getEntry)
        .orNull();
  }

  /** Returns the entry that describes the root's keys, if it is a shard that has moved any. */
  @Nullable Entry findShardState() {
    return version.getShardCount() == 0 ? null : findResident(ShardRows.STATE_KEY);
  }

  /** Returns the root in the names of this root's chunks. */
  RootId getChunkRoot() {
    return id.getBaseRoot(version.getShardCount());
  }

  /** Returns the entries of a root of format 1, which its server also kept in memory. */
  List<Entry> readFormat1Entries() {
    Map<Payload, ByteString> segments = readPayloads(Format1Roots.listSegments(version));
    return Format1Roots.mergeEntries(
        version, segment -> segments.getOrDefault(segment, segment.getData()));
  }

  /**
   * Reads and verifies those of {@code payloads} that are not inline. Neighbours share a request.
   */
  Map<Payload, ByteString> readPayloads(List<Payload> payloads) {
    return readGroups(payloads, this::readGroup);
  }

  /** As {@link #readPayloads}, but omits those whose object is the placeholder of a lost one. */
  Map<Payload, ByteString> readPayloadsUnlessLost(List<Payload> payloads) {
    return readGroups(payloads, this::readGroupUnlessLost);
  }

  private static Map<Payload, ByteString> readGroups(
      List<Payload> payloads, Function<List<Payload>, Map<Payload, ByteString>> reader) {
    List<Payload> sorted =
        payloads.stream()
            .filter(Payload::hasObject)
            .sorted(
                Comparator.<Payload>comparingLong(payload -> payload.getObject().getNonce())
                    .thenComparingInt(Payload::getOffset))
            .toList();
    List<List<Payload>> groups = new ArrayList<>();
    for (Payload payload : sorted) {
      Payload previous = groups.isEmpty() ? null : groups.getLast().getLast();
      if (previous == null
          || !previous.getObject().equals(payload.getObject())
          || payload.getOffset() > getEndOffset(previous) + MAX_GAP_BYTES) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(payload);
    }
    Map<Payload, ByteString> values = new HashMap<>();
    Parallel.mapAll(groups, READ_CONCURRENCY, reader).forEach(values::putAll);
    return values;
  }

  /** Returns the approximate size of each object that the root references, by its name. */
  Map<String, Long> listReferences() {
    return listReferences(_ -> {});
  }

  /** Also passes each entry to {@code visitor}. */
  Map<String, Long> listReferences(Consumer<Entry> visitor) {
    Map<String, Long> sizesByName = new HashMap<>();
    Set<DataObject> objects = new HashSet<>();
    Consumer<Payload> addPayload =
        payload -> {
          if (payload.hasObject()) {
            objects.add(payload.getObject());
          }
        };
    ObjectInspector.listStructure(version).forEach(addPayload);
    visitEntries(
        entry -> {
          visitor.accept(entry);
          addPayload.accept(entry.getPayload());
          KeyState key = entry.getKey();
          int chunkCount = key.getValue().getBlob().getChunkCrc32CCount();
          for (int index = 0; index < chunkCount; index++) {
            sizesByName.put(
                ObjectNames.getChunkName(
                    getChunkRoot(), key.getName(), key.getValue().getBlob(), index),
                key.getValue().getSize() / chunkCount);
          }
        });
    objects.forEach(
        object -> sizesByName.put(ObjectNames.getDataName(id, object), (long) object.getSize()));
    return sizesByName;
  }

  /** Verifies each range that the root references in {@code body}, the object {@code name}. */
  void verifyReferencedRanges(String name, ByteString body) throws CorruptObjectException {
    Predicate<DataObject> isInBody = object -> ObjectNames.getDataName(id, object).equals(name);
    List<Payload> payloads = new ArrayList<>();
    Consumer<Payload> addPayload =
        payload -> {
          if (payload.hasObject() && isInBody.test(payload.getObject())) {
            payloads.add(payload);
          }
        };
    ObjectInspector.listStructure(version).forEach(addPayload);
    visitEntries(entry -> addPayload.accept(entry.getPayload()));
    for (Payload payload : payloads) {
      var _ = extractPayload(body, 0, payload);
    }
    for (StoredTree tree : List.of(version.getResident(), version.getPaged())) {
      StoredRows.listRows(tree, object -> isInBody.test(object) ? body : null);
    }
  }

  /** Of a key that another shard owns, the visitor gets only the payload. */
  private void visitEntries(Consumer<Entry> visitor) {
    if (isFormat1()) {
      readFormat1Entries().forEach(visitor);
    }
    Entry shardState = findShardState();
    for (StoredTree tree : List.of(version.getResident(), version.getPaged())) {
      scanRows(tree)
          .forEachRemaining(
              row ->
                  visitor.accept(
                      ShardRows.isCopy(id, shardState, row.getKey())
                          ? row.getEntry().toBuilder().clearKey().build()
                          : row.getEntry()));
    }
  }

  /** Returns a verified payload from {@code data}, which starts at {@code startOffset}. */
  private static ByteString extractPayload(ByteString data, int startOffset, Payload payload)
      throws CorruptObjectException {
    int endOffset = getEndOffset(payload);
    if (startOffset + data.size() < endOffset) {
      throw new CorruptObjectException("it ends before offset " + endOffset);
    }
    ByteString value = data.substring(payload.getOffset() - startOffset, endOffset - startOffset);
    return ObjectRepair.verifyOrRepairRange(
        value, payload.getOffset(), payload.getCrc32C(), payload.getFingerprint());
  }

  private Map<Payload, ByteString> readGroup(List<Payload> group) {
    int start = group.getFirst().getOffset();
    int length = group.stream().mapToInt(StoredRoot::getEndOffset).max().orElseThrow() - start;
    return store.readObject(
        ObjectNames.getDataName(id, group.getFirst().getObject()),
        new Range(start, length),
        data -> {
          Map<Payload, ByteString> values = new HashMap<>();
          for (Payload payload : group) {
            ByteString value = extractPayload(data, start, payload);
            // A copy, which does not keep the gaps in memory.
            values.put(payload, ByteString.copyFrom(value.asReadOnlyByteBuffer()));
          }
          return values;
        });
  }

  private Map<Payload, ByteString> readGroupUnlessLost(List<Payload> group) {
    try {
      return readGroup(group);
    } catch (BackupException e) {
      String name = ObjectNames.getDataName(id, group.getFirst().getObject());
      if (e.isDamage() && store.readEnvelope(name).equals(Envelope.PLACEHOLDER)) {
        return Map.of();
      }
      throw e;
    }
  }

  private static int getEndOffset(Payload payload) {
    return payload.getOffset() + payload.getLength();
  }
}
