package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RecordLog;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.Segment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;

/** Everything that a root stores, in mutable form: a loaded version plus the changes since. */
final class RootContent {
  final SpaceMap space = new SpaceMap();
  final RequestRecords records = new RequestRecords(space);
  final List<StoredSegment> segments = new ArrayList<>();
  final Table table;
  long sequence;
  long epoch;

  /** A published segment. Its IDs let a merge take the entries from memory. */
  record StoredSegment(Payload location, List<EntryId> entryIds) {}

  RootContent(LongConsumer onNewExpiry) {
    table = new Table(space, onNewExpiry);
  }

  /** Returns the payloads that {@link #loadVersion} needs, in the order in which it needs them. */
  static List<Payload> listParts(RootVersion version) {
    List<Payload> parts = new ArrayList<>(version.getSegmentsList());
    version.getRecordLogsList().forEach(log -> parts.addAll(log.getPartsList()));
    return parts;
  }

  void loadVersion(RootVersion version, List<ByteString> parts) {
    sequence = version.getSequence();
    records.raiseHorizon(version.getRequestHorizonMs());
    // A new writer must not publish what an earlier one staged: cleanup may have deleted it.
    epoch = version.getEpoch() + 1;
    Iterator<ByteString> remainingParts = parts.iterator();
    for (Payload location : version.getSegmentsList()) {
      Segment segment = Envelope.parseVerified(remainingParts.next(), Segment.parser());
      List<EntryId> entryIds = new ArrayList<>(segment.getEntriesCount());
      segment.getEntriesList().forEach(entry -> entryIds.add(table.loadFromSegment(entry)));
      segments.add(new StoredSegment(location, entryIds));
      space.addReference(location, null);
    }
    for (Entry entry : version.getEntriesList()) {
      if (Table.isTombstone(entry)) {
        table.removeEntry(EntryId.of(entry));
      } else {
        table.putEntry(entry);
      }
    }
    for (RecordLog log : version.getRecordLogsList()) {
      ByteString stored = ByteString.EMPTY;
      for (int part = 0; part < log.getPartsCount(); part++) {
        stored = stored.concat(remainingParts.next());
      }
      records.loadGeneration(log, stored.concat(log.getTail()));
    }
    // Replaced entries name objects whose deletion an earlier writer has already requested.
    space.removeUnreferenced();
  }

  RootVersion buildNextVersion(long commitId, long clockMillis) {
    records.removeExpired(clockMillis);
    RootVersion.Builder version =
        RootVersion.newBuilder()
            .setSequence(++sequence)
            .setCommitId(commitId)
            .setEpoch(epoch)
            .setRequestHorizonMs(records.getHorizonMillis())
            .setClockMs(clockMillis);
    table.getInlineEntries().forEach(version::addEntries);
    segments.forEach(segment -> version.addSegments(segment.location));
    records.getGenerations().forEach(generation -> version.addRecordLogs(generation.toStored()));
    return version.build();
  }
}
