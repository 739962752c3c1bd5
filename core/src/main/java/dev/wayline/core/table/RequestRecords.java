package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RecordLog;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.proto.RootVersion;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The outcomes of a root's recent requests. They expire one generation at a time. */
public final class RequestRecords {
  /** The deduplication window plus the longest attempt. */
  public static final long RETENTION_MILLIS =
      Limits.DEDUPLICATION_WINDOW_MILLIS + Limits.MAX_WAIT_MILLIS + Limits.ATTEMPT_TIMEOUT_MILLIS;

  private static final int MAX_FLUSHED_BYTES = 16 << 20;

  /** Oldest first. */
  private final List<RecordGeneration> generations = new ArrayList<>(1);

  private final SpaceMap space;
  private final MemoryAccount memory;
  private long horizonMillis;

  /** The end of a generation's log, after its first {@code keptPartCount} stored parts. */
  record Suffix(RecordGeneration generation, int keptPartCount, ByteString data) {}

  RequestRecords(SpaceMap space, MemoryAccount memory, long horizonMillis) {
    this.space = space;
    this.memory = memory;
    this.horizonMillis = horizonMillis;
  }

  /** Returns whether the record of an earlier attempt of {@code request} may have been dropped. */
  public boolean isBelowHorizon(RequestKey request) {
    return request.getTimeMs() != 0 && request.getTimeMs() <= horizonMillis;
  }

  public @Nullable Outcome findOutcome(RequestKey request) {
    for (RecordGeneration generation : generations) {
      Outcome outcome = generation.findOutcome(request);
      if (outcome != null) {
        return outcome;
      }
    }
    return null;
  }

  public boolean hasFormat1Record(RequestKey request) {
    return generations.stream()
        .anyMatch(generation -> generation.isFormat1() && generation.findOutcome(request) != null);
  }

  public boolean hasAnyFormat1Record() {
    return !generations.isEmpty() && generations.getFirst().isFormat1();
  }

  public void addRecord(RequestKey request, Outcome outcome, long clockMillis) {
    if (generations.isEmpty() || generations.getLast().isFull(clockMillis)) {
      if (!generations.isEmpty()) {
        changeNewest(RecordGeneration::trimToSize);
      }
      addGeneration(new RecordGeneration(clockMillis));
    }
    changeNewest(generation -> generation.addRecord(request, outcome, clockMillis));
  }

  public long getMemoryBytes() {
    return generations.stream().mapToLong(RecordGeneration::getMemoryBytes).sum();
  }

  public boolean hasExpired(long clockMillis) {
    return !generations.isEmpty()
        && clockMillis - generations.getFirst().getLastClockMillis() > RETENTION_MILLIS;
  }

  void removeExpired(long clockMillis) {
    while (hasExpired(clockMillis)) {
      RecordGeneration expired = generations.removeFirst();
      horizonMillis = Math.max(horizonMillis, expired.getMaxRequestTimeMillis());
      expired.parts.forEach(space::removeRecordPart);
      memory.addRecordBytes(-expired.getMemoryBytes());
    }
  }

  void loadLogs(List<RecordLog> logs, Iterator<ByteString> parts) {
    for (RecordLog log : logs) {
      ByteString stored = ByteString.EMPTY;
      for (Payload part : log.getPartsList()) {
        stored = stored.concat(parts.next());
        space.addRecordPart(part);
      }
      addGeneration(new RecordGeneration(log, stored.concat(log.getTail())));
    }
  }

  void addToVersion(RootVersion.Builder version) {
    version.setRequestHorizonMs(horizonMillis);
    generations.forEach(generation -> version.addRecordLogs(generation.toStored()));
  }

  long countTailBytes() {
    return generations.stream()
        .mapToLong(generation -> generation.getBytesAfter(generation.parts.size()).size())
        .sum();
  }

  boolean hasPartIn(LongPredicate isSelectedNonce) {
    return generations.stream()
        .flatMap(generation -> generation.parts.stream())
        .anyMatch(part -> isSelectedNonce.test(part.getObject().getNonce()));
  }

  /** Returns what a flush should store: the tails, and the parts that are merged with them. */
  List<Suffix> selectSuffixes(LongPredicate isEvacuated) {
    List<Suffix> suffixes = new ArrayList<>();
    int byteCount = 0;
    for (RecordGeneration generation : generations.reversed()) {
      int keptCount = countKeptParts(generation, isEvacuated);
      ByteString data = generation.getBytesAfter(keptCount);
      if (!data.isEmpty() && byteCount < MAX_FLUSHED_BYTES) {
        suffixes.add(new Suffix(generation, keptCount, data));
        byteCount += data.size();
      }
    }
    return suffixes;
  }

  void publishSuffix(Suffix suffix, Payload location) {
    List<Payload> parts = suffix.generation.parts;
    if (generations.contains(suffix.generation)) {
      while (parts.size() > suffix.keptPartCount) {
        space.removeRecordPart(parts.removeLast());
      }
      parts.add(location);
      space.addRecordPart(location);
    }
  }

  private int countKeptParts(RecordGeneration generation, LongPredicate isEvacuated) {
    List<Payload> parts = generation.parts;
    long newerBytes = generation.getBytesAfter(parts.size()).size();
    // A generation that no longer grows becomes one part, so that a load needs few requests.
    if (!generation.equals(generations.getLast()) && (parts.size() > 1 || newerBytes > 0)) {
      return 0;
    }
    int keptCount = parts.size();
    for (int index = parts.size() - 1; index >= 0; index--) {
      Payload part = parts.get(index);
      if ((long) part.getLength() * Tree.MERGE_FACTOR <= newerBytes
          || isEvacuated.test(part.getObject().getNonce())) {
        keptCount = index;
      }
      newerBytes += part.getLength();
    }
    return keptCount;
  }

  private void addGeneration(RecordGeneration generation) {
    generations.add(generation);
    memory.addRecordBytes(generation.getMemoryBytes());
  }

  private void changeNewest(Consumer<RecordGeneration> change) {
    RecordGeneration newest = generations.getLast();
    long previousBytes = newest.getMemoryBytes();
    change.accept(newest);
    memory.addRecordBytes(newest.getMemoryBytes() - previousBytes);
  }
}
