package dev.wayline.core.commitlog;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.proto.LogEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.RootReplay;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A log's entry. Each delta is encoded like a root object, so damage to it has the same extent: one
 * key for an inline value, and otherwise one shard.
 *
 * @param acknowledgedCount how many entries the writer had acknowledged when it built this one
 * @param isIntact false if some deltas may be damaged
 */
public record StoredEntry(
    Map<Integer, ByteString> deltasByShard, long acknowledgedCount, boolean isIntact) {
  /** Ends a log. All fences are equal, so it does not matter whose write created one. */
  public static final ByteString FENCE_BODY = encodeEntry(Map.of(), 0);

  static final StoredEntry FENCE = new StoredEntry(Map.of(), 0, true);

  static ByteString encodeEntry(Map<Integer, ByteString> deltasByShard, long acknowledgedCount) {
    LogEntry.Builder directory = LogEntry.newBuilder().setAcknowledgedCount(acknowledgedCount);
    deltasByShard.forEach(
        (shard, delta) -> directory.addShardIndexes(shard).addDeltaLengths(delta.size()));
    directory.setDirectoryCrc32C(computeChecksum(directory.build())).setFingerprint(0);
    return Envelope.encodeObject(
        Envelope.Kind.LOG_ENTRY,
        List.copyOf(deltasByShard.values()),
        directory.build(),
        ObjectRepair::storeFingerprint);
  }

  /** Throws only if the header or the directory of {@code body} is damaged. */
  public static StoredEntry decodeEntry(ByteString body) throws CorruptObjectException {
    try {
      return decodeDirectory(Envelope.decodeObject(body), true);
    } catch (CorruptObjectException e) {
      if (!Envelope.hasCurrentVersion(body)) {
        throw e;
      }
      return decodeDirectory(Envelope.decodeObject(Envelope.withValidChecksum(body)), false);
    }
  }

  public boolean isFence() {
    return deltasByShard.isEmpty();
  }

  /** Returns null if the entry has no delta of {@code shardIndex}. Marks damaged inline values. */
  public @Nullable RootVersion findDelta(int shardIndex) throws CorruptObjectException {
    ByteString delta = deltasByShard.get(shardIndex);
    try {
      return delta == null
          ? null
          : Envelope.decodeObject(delta, Envelope.Kind.ROOT, RootVersion.parser());
    } catch (CorruptObjectException e) {
      RootVersion salvaged = RootCodec.salvageRoot(delta);
      if (salvaged == null) {
        throw new CorruptObjectException("its delta of shard " + shardIndex + " is damaged", e);
      }
      return salvaged;
    }
  }

  public void applyTo(RootReplay replay) throws CorruptObjectException {
    RootVersion delta = findDelta(replay.getShardIndex());
    if (delta != null) {
      replay.applyDelta(delta);
    }
  }

  int countDeltaBytes() {
    return deltasByShard.values().stream().mapToInt(ByteString::size).sum();
  }

  private static StoredEntry decodeDirectory(Envelope envelope, boolean isIntact)
      throws CorruptObjectException {
    LogEntry directory = Envelope.parseKnownFields(envelope.message(), LogEntry.parser());
    if (envelope.kind() != Envelope.Kind.LOG_ENTRY
        || !directory.hasDirectoryCrc32C()
        || directory.getDirectoryCrc32C() != computeChecksum(directory)
        || directory.getDeltaLengthsList().stream().mapToLong(length -> length).sum()
            != envelope.payloads().size()) {
      throw new CorruptObjectException("its directory of deltas is damaged");
    }
    Map<Integer, ByteString> deltasByShard = new LinkedHashMap<>();
    for (int index = 0, offset = 0; index < directory.getShardIndexesCount(); index++) {
      int endOffset = offset + directory.getDeltaLengths(index);
      deltasByShard.put(
          directory.getShardIndexes(index), envelope.payloads().substring(offset, endOffset));
      offset = endOffset;
    }
    return new StoredEntry(deltasByShard, directory.getAcknowledgedCount(), isIntact);
  }

  private static int computeChecksum(LogEntry directory) {
    return Digests.computeCrc32c(
        directory.toBuilder().clearDirectoryCrc32C().clearFingerprint().build().toByteString());
  }
}
