package dev.wayline.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.V1Segment;
import dev.wayline.core.table.Row;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/**
 * Rewrites the keys' roots in format 1, which has no space map. A key in {@code objects} keeps that
 * format until its first commit after the upgrade, so a sweep can be its first call at any time.
 */
record Format1Downgrade(VirtualScheduler scheduler, Cluster cluster) {
  /** Restarts the servers on the rewritten roots, and lets them sweep before any client calls. */
  void downgradeAndSweep() {
    cluster.killAllServers();
    // The writes and deletions that the servers had sent arrive first.
    scheduler.runForMillis(10_000);
    for (ObjectSummary object : cluster.getStore().listObjects("")) {
      RootId root = ObjectNames.parseRootName(object.name());
      if (root != null && root.isSingleKey()) {
        try {
          rewriteRoot(root, object.name());
        } catch (CorruptObjectException e) {
          throw new VerifyException("Root " + object.name() + " is unreadable", e);
        }
      }
    }
    cluster.startAllServers();
    scheduler.runForMillis(10_000L + cluster.getScenario().cleanupIntervalMillis());
  }

  private void rewriteRoot(RootId root, String name) throws CorruptObjectException {
    RootVersion current =
        Envelope.decodeObject(readObject(name), Envelope.Kind.ROOT, RootVersion.parser());
    List<Row> rows = ObjectInspector.listRows(root, current, this::readObject, new HashMap<>());
    // Format 1 has no rows for history or for an expired key.
    if (rows.stream()
        .map(Row::getEntry)
        .anyMatch(entry -> entry.hasKeyFloor() || entry.getKey().hasHistoryLimit())) {
      return;
    }
    RootVersion.Builder version = current.toBuilder().clearResident().clearPaged();
    List<Entry> replacedEntries = new ArrayList<>();
    List<Entry> flushedEntries = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      Entry.Builder entry = rows.get(index).getEntry().toBuilder();
      if (entry.hasUsage()) {
        continue;
      }
      entry.setV1Kind(entry.getValueCase().getNumber()).setV1Low(index);
      if (entry.hasKey()) {
        entry.setV1High(root.high()).setV1Low(root.low());
        replacedEntries.add(
            entry.clone().clearPayload().setKey(KeyState.getDefaultInstance()).build());
      }
      if (scheduler.getRandom().nextBoolean()) {
        flushedEntries.add(entry.build());
      } else {
        version.addV1Entries(entry);
      }
    }
    version.addV1Segments(writeSegment(root, replacedEntries));
    version.addV1Segments(writeSegment(root, flushedEntries));
    Set<String> references = ObjectInspector.listReferences(root, version.build(), rows);
    cluster.getBucket().setReferences(name, references);
    byte[] body = Envelope.encodeObject(Envelope.Kind.ROOT, version.build()).toByteArray();
    cluster
        .getStore()
        .restoreObject(createSummary(name, body), Body.of(body), scheduler.getMicros());
    scheduler.incrementCounter("root downgraded to format 1");
  }

  private Payload writeSegment(RootId root, List<Entry> entries) {
    // The tombstone, of an ID that is never used, keeps the segment from being empty.
    V1Segment segment =
        V1Segment.newBuilder()
            .addAllEntries(entries)
            .addEntries(Entry.getDefaultInstance())
            .build();
    byte[] body = Envelope.encodeObject(Envelope.Kind.SEGMENT, segment).toByteArray();
    DataObject object =
        DataObject.newBuilder()
            .setNonce(scheduler.getRandom().nextLong())
            .setSize(body.length)
            .build();
    ObjectSummary summary = createSummary(ObjectNames.getDataName(root, object), body);
    Body recorded = cluster.getBucket().recordPut(summary, Body.of(body), null);
    cluster.getStore().restoreObject(summary, recorded, scheduler.getMicros());
    return Payloads.createReference(object, Envelope.HEADER_BYTES, segment.toByteString());
  }

  private ByteString readObject(String name) {
    return ByteString.copyFrom(requireNonNull(cluster.getStore().readObject(name), name));
  }

  private static ObjectSummary createSummary(String name, byte[] body) {
    return new ObjectSummary(name, body.length, "format-1", 0);
  }
}
