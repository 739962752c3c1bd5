package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.Segment;
import dev.wayline.core.runtime.RootContent.StoredSegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * One new segment object. It takes a root's inline entries, payloads and request records, absorbs
 * the newest segments and record parts when they are small, and takes over whatever is live in the
 * objects that are being evacuated. The root keeps changing while the object is written.
 */
final class Flush {
  /** A part is merged once the newer ones are this many times its size. */
  private static final int MERGE_FACTOR = 4;

  private final RootContent content;
  private final Evacuation evacuation;
  private final int keptSegmentCount;
  private final List<EntryId> segmentIds = new ArrayList<>();
  private final List<FlushedEntry> changedEntries = new ArrayList<>();
  private final List<FlushedRecords> flushedRecords = new ArrayList<>();
  private final List<ByteString> payloads = new ArrayList<>();
  private final DataObject object;
  private final ByteString body;
  private final Payload segmentLocation;
  private int nextOffset = Envelope.HEADER_BYTES;

  /** Partly dead objects, by nonce, the entries with payloads in them, and those payloads. */
  record Evacuation(Set<Long> nonces, List<EntryId> entryIds, Map<Payload, ByteString> payloads) {
    static final Evacuation NONE = new Evacuation(Set.of(), List.of(), Map.of());

    boolean containsPayload(Payload payload) {
      return !nonces.isEmpty() && nonces.contains(payload.getObject().getNonce());
    }
  }

  private record FlushedEntry(EntryId id, Entry original, Entry stored) {}

  private record RecordSuffix(RecordGeneration generation, int keptPartCount, ByteString data) {}

  private record FlushedRecords(RecordSuffix suffix, Payload location) {}

  Flush(RootContent content, Evacuation evacuation, long nonce) {
    this.content = content;
    this.evacuation = evacuation;
    Set<EntryId> changedIds = new LinkedHashSet<>(content.table.getInlineIds());
    changedIds.addAll(evacuation.entryIds);
    keptSegmentCount = countKeptSegments(changedIds.size());
    List<EntryId> ids = selectEntryIds(changedIds);
    List<RecordSuffix> suffixes = selectRecordSuffixes();

    int size = suffixes.stream().mapToInt(suffix -> suffix.data.size()).sum();
    List<Entry> originals = new ArrayList<>(ids.size());
    for (EntryId id : ids) {
      Entry entry = content.table.beginFlush(id);
      originals.add(entry);
      size += isStored(entry) ? entry.getSerializedSize() : 0;
      size +=
          evacuation.containsPayload(entry.getPayload())
              ? getMovedData(entry.getPayload()).size()
              : 0;
    }
    object = DataObject.newBuilder().setEpoch(content.epoch).setNonce(nonce).setSize(size).build();

    Segment.Builder builder = Segment.newBuilder();
    for (int index = 0; index < ids.size(); index++) {
      addEntry(builder, ids.get(index), originals.get(index), index < changedIds.size());
    }
    suffixes.forEach(
        suffix -> flushedRecords.add(new FlushedRecords(suffix, appendPayload(suffix.data))));
    body = Envelope.encodeObject(Envelope.Kind.SEGMENT, payloads, builder.build());
    segmentLocation = Payloads.createReference(object, nextOffset, body.substring(nextOffset));
  }

  /** Returns whether publishing would change nothing. */
  boolean isEmpty() {
    return changedEntries.isEmpty()
        && flushedRecords.isEmpty()
        && keptSegmentCount == content.segments.size();
  }

  DataObject getObject() {
    return object;
  }

  ByteString getBody() {
    return body;
  }

  /** Makes the root reference the written object, in place of what that object holds. */
  void publishObject() {
    SpaceMap space = content.space;
    space.registerObject(object);
    changedEntries.forEach(
        entry -> content.table.finishFlush(entry.id, entry.original, entry.stored));
    while (content.segments.size() > keptSegmentCount) {
      space.removeReference(content.segments.removeLast().location());
    }
    if (!segmentIds.isEmpty()) {
      content.segments.add(new StoredSegment(segmentLocation, segmentIds));
      space.addReference(segmentLocation, null);
    }
    for (FlushedRecords records : flushedRecords) {
      RecordGeneration generation = records.suffix.generation;
      if (content.records.getGenerations().contains(generation)) {
        while (generation.parts.size() > records.suffix.keptPartCount) {
          space.removeReference(generation.parts.removeLast());
        }
        generation.parts.add(records.location);
        space.addReference(records.location, null);
      }
    }
  }

  private int countKeptSegments(int changedCount) {
    List<StoredSegment> segments = content.segments;
    long storedCount = segments.stream().mapToLong(segment -> segment.entryIds().size()).sum();
    boolean isMostlyReplaced = storedCount > 3L * content.table.getEntryCount();
    return isMostlyReplaced
        ? 0
        : countKeptParts(
            segments, StoredSegment::location, segment -> segment.entryIds().size(), changedCount);
  }

  /** Returns the changed IDs, and then the other IDs of the merged segments. */
  private List<EntryId> selectEntryIds(Set<EntryId> changedIds) {
    Set<EntryId> mergedIds = keptSegmentCount == 0 ? content.table.getAllIds() : new HashSet<>();
    if (keptSegmentCount > 0) {
      content.segments.stream()
          .skip(keptSegmentCount)
          .forEach(segment -> mergedIds.addAll(segment.entryIds()));
    }
    List<EntryId> ids = new ArrayList<>(changedIds);
    mergedIds.stream().filter(id -> !changedIds.contains(id)).forEach(ids::add);
    return ids;
  }

  private List<RecordSuffix> selectRecordSuffixes() {
    List<RecordSuffix> suffixes = new ArrayList<>();
    List<RecordGeneration> generations = content.records.getGenerations();
    for (RecordGeneration generation : generations) {
      List<Payload> parts = generation.parts;
      int tailBytes = generation.getBytesAfter(parts.size()).size();
      // A generation that no longer grows becomes one part, so that a load needs few requests.
      boolean isFinalMerge =
          !generation.equals(generations.getLast()) && (parts.size() > 1 || tailBytes > 0);
      int keptCount =
          isFinalMerge ? 0 : countKeptParts(parts, part -> part, Payload::getLength, tailBytes);
      ByteString data = generation.getBytesAfter(keptCount);
      if (!data.isEmpty()) {
        suffixes.add(new RecordSuffix(generation, keptCount, data));
      }
    }
    return suffixes;
  }

  /**
   * The size-tiered merge policy: returns how many of the oldest {@code parts} stay as they are.
   */
  private <T> int countKeptParts(
      List<T> parts, Function<T, Payload> getLocation, ToIntFunction<T> getSize, int newSize) {
    int keptCount = parts.size();
    long newerSize = newSize;
    for (int index = parts.size() - 1; index >= 0; index--) {
      long size = getSize.applyAsInt(parts.get(index));
      if (size * MERGE_FACTOR <= newerSize
          || evacuation.containsPayload(getLocation.apply(parts.get(index)))) {
        keptCount = index;
      }
      newerSize += size;
    }
    return keptCount;
  }

  private void addEntry(Segment.Builder segment, EntryId id, Entry original, boolean isChanged) {
    ByteString data = getMovedData(original.getPayload());
    Entry stored =
        data.isEmpty() ? original : original.toBuilder().setPayload(appendPayload(data)).build();
    if (isChanged || !data.isEmpty()) {
      changedEntries.add(new FlushedEntry(id, original, stored));
    }
    if (isStored(stored)) {
      segment.addEntries(stored);
      segmentIds.add(id);
    }
  }

  /** A tombstone has nothing to hide in the oldest segment. */
  private boolean isStored(Entry entry) {
    return keptSegmentCount > 0 || !Table.isTombstone(entry);
  }

  /** Returns the bytes that move into the new object; they are empty if the payload stays. */
  private ByteString getMovedData(Payload payload) {
    return evacuation.containsPayload(payload)
        ? evacuation.payloads.getOrDefault(payload, ByteString.EMPTY)
        : payload.getData();
  }

  private Payload appendPayload(ByteString data) {
    Payload location = Payloads.createReference(object, nextOffset, data);
    payloads.add(data);
    nextOffset += data.size();
    return location;
  }
}
