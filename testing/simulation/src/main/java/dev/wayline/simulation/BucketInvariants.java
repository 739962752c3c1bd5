package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.ObjectUsage;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.Row;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.Persistence;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sees every change of the bucket, and verifies that no newest root has a dangling reference. */
final class BucketInvariants implements Persistence {
  static final String PROCESS_PREFIX = "processes/";

  private final VirtualScheduler scheduler;
  private final PartitionInvariants partitions;
  private final ShardInvariants shards;
  private final Map<String, ByteString> immutableObjects = new HashMap<>();
  private final Map<String, Set<String>> referencesByRoot = new TreeMap<>();
  private final Map<Payload, List<Row>> decodedSegments = new HashMap<>();
  private final Map<String, Integer> featureLevelsByRoot = new HashMap<>();
  private final StoredLogs logs = new StoredLogs();
  private boolean isDisabled;

  private record NamedBody(String name, Body content) implements Body {
    @Override
    public int getSize() {
      return content.getSize();
    }

    @Override
    public void read(int offset, ByteBuffer destination) {
      content.read(offset, destination);
    }
  }

  BucketInvariants(VirtualScheduler scheduler, Format format) {
    this.partitions = new PartitionInvariants(format);
    this.shards = new ShardInvariants(format);
    this.scheduler = scheduler;
  }

  /** The checks read whole tables, which is too slow for a model of the peak load. */
  void disableChecks() {
    isDisabled = true;
  }

  @Override
  public Body recordPut(ObjectSummary object, Body body, @Nullable Body replaced) {
    if (isDisabled) {
      return body;
    }
    String name = object.name();
    ByteString bytes = UnsafeByteOperations.unsafeWrap(body.readBytes(0, body.getSize()));
    // The rollback marker of a fenced server of release 0.2.0 has no envelope.
    Supplier<String> content =
        () ->
            bytes.size() >= Envelope.HEADER_BYTES
                ? ObjectInspector.describeObject(bytes)
                : "without an envelope";
    scheduler.traceEvent("store", "applies", name, object.tag(), content);
    RootId root = ObjectNames.parseRootName(name);
    if (root != null) {
      verifyRoot(root, name, bytes);
    } else if (ObjectNames.parseLogEntryName(name) != null) {
      logs.addEntry(name, bytes, this::verifyVersion);
    } else if (ObjectNames.parseDataName(name) != null) {
      ByteString previous = immutableObjects.put(name, bytes);
      verify(previous == null || previous.equals(bytes), "Immutable object %s changed", name);
    }
    return new NamedBody(name, body);
  }

  @Override
  public void recordDelete(Body deleted) {
    if (isDisabled) {
      return;
    }
    String name = ((NamedBody) deleted).name();
    scheduler.traceEvent("store", "deletes", name);
    scheduler.incrementCounter("object deleted");
    verify(
        immutableObjects.remove(name) != null
            || name.startsWith(PROCESS_PREFIX)
            || logs.tryDeleteEntry(name),
        "Mutable object %s was deleted",
        name);
    referencesByRoot.forEach(
        (root, references) ->
            verify(
                !references.contains(name),
                "Dangling reference: %s was deleted while %s references it",
                name,
                root));
  }

  ShardInvariants getShards() {
    return shards;
  }

  List<String> listRootNames() {
    return List.copyOf(referencesByRoot.keySet());
  }

  /** Returns the objects that no root references. */
  Set<String> findOrphans() {
    Set<String> orphans = new TreeSet<>(immutableObjects.keySet());
    referencesByRoot.values().forEach(orphans::removeAll);
    return orphans;
  }

  /** Returns the log entries that no root needs. */
  Set<String> findLogOrphans() {
    return new TreeSet<>(logs.findOrphans());
  }

  /** Forgets the logs, which {@link #recordPut} must then receive again. */
  void clearLogs() {
    logs.clear();
  }

  /** After a rollback, the next commit of each root follows its restored version. */
  void restoreFeatureLevels(Function<String, byte @Nullable []> reader) {
    featureLevelsByRoot.replaceAll(
        (name, _) -> {
          byte[] body = reader.apply(name);
          try {
            return body == null
                ? 0
                : Envelope.decodeObject(
                        ByteString.copyFrom(body), Envelope.Kind.ROOT, RootVersion.parser())
                    .getFeatureLevel();
          } catch (CorruptObjectException e) {
            throw new VerifyException("Restored root " + name + " is unreadable", e);
          }
        });
  }

  void setReferences(String rootName, Set<String> references) {
    referencesByRoot.put(rootName, references);
  }

  /** A count that is too low deletes a live object later, and one that is too high leaks one. */
  private static void verifySpaceMap(String rootName, List<Row> rows) {
    Map<Long, Long> countedBytes = new HashMap<>();
    Map<Long, Long> referencedBytes = new HashMap<>();
    for (Row row : rows) {
      Payload payload = row.getEntry().getPayload();
      if (row.getEntry().hasUsage()) {
        ObjectUsage usage = row.getEntry().getUsage();
        countedBytes.put(usage.getObject().getNonce(), usage.getPayloadBytes());
      } else if (payload.hasObject()) {
        referencedBytes.merge(
            payload.getObject().getNonce(), (long) payload.getLength(), Long::sum);
      }
    }
    verify(
        countedBytes.equals(referencedBytes),
        "The space map of %s differs from its rows: %s",
        rootName,
        Maps.difference(countedBytes, referencedBytes));
  }

  private void verifyRoot(RootId root, String name, ByteString body) {
    try {
      RootVersion stored = Envelope.decodeObject(body, Envelope.Kind.ROOT, RootVersion.parser());
      verifyVersion(root, logs.putRoot(root, stored));
    } catch (CorruptObjectException e) {
      throw new VerifyException("Root " + name + " is unreadable", e);
    }
  }

  private void verifyVersion(RootId root, RootVersion version) {
    String name = ObjectNames.getRootName(root);
    try {
      List<Row> rows =
          ObjectInspector.listRows(root, version, immutableObjects::get, decodedSegments);
      Set<String> references = ObjectInspector.listReferences(root, version, rows);
      for (String reference : references) {
        verify(
            immutableObjects.containsKey(reference),
            "Dangling reference: %s was committed with the missing object %s",
            name,
            reference);
      }
      setReferences(name, references);
      verifySpaceMap(name, rows);
      if (version.getFeatureLevel() < FeatureLevel.LATEST) {
        ReleaseSchema schema = ReleaseSchema.getForLevel(version.getFeatureLevel());
        schema.verifyFields(version);
        rows.forEach(row -> schema.verifyFields(row.getEntry()));
      }
      verify(
          featureLevelsByRoot.merge(name, version.getFeatureLevel(), Math::max)
              == version.getFeatureLevel(),
          "A server of an older release committed %s",
          name);
      partitions.verifyCommit(root, rows);
      shards.verifyCommit(root, rows);
    } catch (CorruptObjectException e) {
      throw new VerifyException("Root " + name + " is unreadable", e);
    }
  }
}
