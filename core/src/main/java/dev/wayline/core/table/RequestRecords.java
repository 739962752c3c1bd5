package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.KeyPage;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RecordLog;
import dev.wayline.core.proto.RecordPosition;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.proto.RootVersion;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The outcomes of a root's recent requests. They expire one period at a time. */
public final class RequestRecords {
  /** The deduplication window plus the longest attempt. */
  public static final long RETENTION_MILLIS =
      Limits.DEDUPLICATION_WINDOW_MILLIS + Limits.MAX_WAIT_MILLIS + Limits.ATTEMPT_TIMEOUT_MILLIS;

  /** Stands for the record of a different request with the same ID and operation. */
  public static final Outcome CONFLICT = RecordPeriod.CONFLICT;

  private static final int MAX_FLUSHED_BYTES = 16 << 20;

  /** Oldest first. */
  private final List<RecordPeriod> periods = new ArrayList<>(1);

  private final SpaceMap space;
  private final MemoryAccount memory;
  private long horizonMillis;

  /** Whether the periods or their parts have changed since the last version. */
  private boolean hasNewStructure;

  /** The end of a period's log, after its first {@code keptPartCount} stored parts. */
  record Suffix(RecordPeriod period, int keptPartCount, ByteString data) {}

  RequestRecords(SpaceMap space, MemoryAccount memory, long horizonMillis) {
    this.space = space;
    this.memory = memory;
    this.horizonMillis = horizonMillis;
  }

  /** Returns whether the record of an earlier attempt of {@code request} may have been dropped. */
  public boolean isBelowHorizon(RequestKey request) {
    return request.getTimeMs() != 0 && request.getTimeMs() <= horizonMillis;
  }

  public void raiseHorizon(long minHorizonMillis) {
    horizonMillis = Math.max(horizonMillis, minHorizonMillis);
  }

  /** Includes the records that have been dropped. */
  public long getMaxRequestTimeMillis() {
    long maxMillis = horizonMillis;
    for (RecordPeriod period : periods) {
      maxMillis = Math.max(maxMillis, period.getMaxRequestTimeMillis());
    }
    return maxMillis;
  }

  /** Returns the request's own outcome, or else {@link #CONFLICT}, or else null. */
  public @Nullable Outcome findOutcome(RequestKey request) {
    return findOutcome(request, /* includesImported= */ false);
  }

  /**
   * Only a command on a key may use imported records. A request such as a purge has the same record
   * key in every partition.
   */
  public @Nullable Outcome findOutcome(RequestKey request, boolean includesImported) {
    boolean hasConflict = false;
    for (RecordPeriod period : periods) {
      Outcome outcome =
          includesImported || !period.isImported() ? period.findOutcome(request) : null;
      if (CONFLICT.equals(outcome)) {
        hasConflict = true;
      } else if (outcome != null) {
        return outcome;
      }
    }
    return hasConflict ? CONFLICT : null;
  }

  /** Returns whether {@link #findCommandFingerprint} has a result for any request. */
  public boolean hasCommandFingerprints() {
    return !periods.isEmpty() && !periods.getFirst().hasPublicFingerprints();
  }

  /** Returns empty unless {@link #findOutcome} reads a record without a public fingerprint. */
  public OptionalInt findCommandFingerprint(RequestKey request) {
    for (RecordPeriod period : periods) {
      if (period.hasPublicFingerprints()) {
        break; // The others are the oldest.
      }
      OptionalInt fingerprint = period.findFingerprint(request);
      if (fingerprint.isPresent()) {
        return fingerprint;
      }
    }
    return OptionalInt.empty();
  }

  public void addRecord(RequestKey request, Outcome outcome, long clockMillis) {
    if (periods.isEmpty() || periods.getLast().isFull(clockMillis)) {
      if (!periods.isEmpty()) {
        changeNewest(RecordPeriod::trimToSize);
      }
      addPeriod(new RecordPeriod(selectFirstClockMillis(clockMillis)));
    }
    changeNewest(period -> period.addRecord(request, outcome, clockMillis));
  }

  /** Returns whether every record has the form that {@link #exportRecords} needs. */
  public boolean isExportable() {
    return periods.isEmpty() || periods.getFirst().hasPublicFingerprints();
  }

  /**
   * Adds about {@code maxBytes} of the records after {@code position} to {@code page}, and advances
   * {@code position}. Returns whether none remains. It omits those whose {@code key_tag} is outside
   * the page's range, or else each doubling of the shard count would double the records.
   */
  public boolean exportRecords(
      RecordPosition.Builder position, int maxBytes, long clockMillis, KeyPage.Builder page) {
    page.setRequestHorizonMs(horizonMillis);
    int remainingBytes = maxBytes;
    for (RecordPeriod period : periods) {
      if (period.getFirstClockMillis() < position.getFirstClockMs()) {
        continue;
      }
      ByteString log = period.getBytesAfter(0);
      int start =
          period.getFirstClockMillis() == position.getFirstClockMs() ? position.getOffset() : 0;
      int end = start;
      ByteString.Output selected = ByteString.newOutput();
      while (end < log.size() && end - start < remainingBytes) {
        int recordBytes = RecordPeriod.getRecordBytes(log, end);
        if (period.isRecordInRange(end, page.getMove().getRange())) {
          selected.write(log.substring(end, end + recordBytes).toByteArray(), 0, recordBytes);
        }
        end += recordBytes;
      }
      if (selected.size() > 0) {
        page.addRecordsBuilder()
            .setData(selected.toByteString())
            .setMaxRequestTimeMs(period.getMaxRequestTimeMillis())
            .setAgeMs(Math.max(0, clockMillis - period.getLastClockMillis()));
      }
      remainingBytes -= end - start;
      position.setFirstClockMs(period.getFirstClockMillis()).setOffset(end);
      if (end < log.size()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Adds the records of {@code page}. They keep their age, and known ones are left out, so keys
   * that move back and forth do not multiply them.
   */
  public void importRecords(KeyPage page, long clockMillis) {
    raiseHorizon(page.getRequestHorizonMs());
    for (KeyPage.Records records : page.getRecordsList()) {
      if (records.getAgeMs() > RETENTION_MILLIS) {
        raiseHorizon(records.getMaxRequestTimeMs());
        continue;
      }
      ByteString log = selectUnknownRecords(records.getData());
      if (!log.isEmpty()) {
        RecordLog.Builder header =
            RecordLog.newBuilder()
                .setFirstClockMs(selectFirstClockMillis(clockMillis))
                .setLastClockMs(clockMillis - records.getAgeMs())
                .setMaxRequestTimeMs(records.getMaxRequestTimeMs())
                .setHasPublicFingerprints(true)
                .setIsImported(true);
        addPeriod(new RecordPeriod(header.build(), log));
      }
    }
  }

  private ByteString selectUnknownRecords(ByteString log) {
    List<ByteString> unknownRecords = new ArrayList<>();
    for (int offset = 0; offset < log.size(); ) {
      ByteString record = log.substring(offset, offset + RecordPeriod.getRecordBytes(log, offset));
      Outcome known = findOutcome(RecordPeriod.readRequest(record), /* includesImported= */ true);
      if (known == null || known.equals(CONFLICT)) {
        unknownRecords.add(record);
      }
      offset += record.size();
    }
    return Payloads.concatenateParts(unknownRecords);
  }

  /** A {@link RecordPosition} names a period by this time, so no two periods share one. */
  private long selectFirstClockMillis(long clockMillis) {
    return periods.isEmpty()
        ? clockMillis
        : Math.max(clockMillis, periods.getLast().getFirstClockMillis() + 1);
  }

  public long getMemoryBytes() {
    return periods.stream().mapToLong(RecordPeriod::getMemoryBytes).sum();
  }

  public boolean hasExpired(long clockMillis) {
    return !periods.isEmpty()
        && clockMillis - periods.getFirst().getLastClockMillis() > RETENTION_MILLIS;
  }

  void removeExpired(long clockMillis) {
    while (hasExpired(clockMillis)) {
      RecordPeriod expired = periods.removeFirst();
      hasNewStructure = true;
      raiseHorizon(expired.getMaxRequestTimeMillis());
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
      addPeriod(new RecordPeriod(log, stored.concat(log.getTail())));
    }
  }

  void addToVersion(RootVersion.Builder version) {
    version.setRequestHorizonMs(horizonMillis);
    periods.forEach(period -> version.addRecordLogs(period.toStored()));
    hasNewStructure = false;
  }

  boolean hasNewStructure() {
    return hasNewStructure;
  }

  /** As {@link #addToVersion}, with only the new records. The structure must be unchanged. */
  void addAppendedToVersion(RootVersion.Builder version) {
    version.setRequestHorizonMs(horizonMillis);
    if (!periods.isEmpty()) {
      version.addRecordLogs(periods.getLast().takeAppended());
    }
  }

  long countTailBytes() {
    long byteCount = 0;
    for (RecordPeriod period : periods) {
      byteCount += period.getBytesAfter(period.parts.size()).size();
    }
    return byteCount;
  }

  boolean hasPartIn(LongPredicate isSelectedNonce) {
    return periods.stream()
        .flatMap(period -> period.parts.stream())
        .anyMatch(part -> isSelectedNonce.test(part.getObject().getNonce()));
  }

  /** Returns what a flush should store: the tails, and the parts that are merged with them. */
  List<Suffix> selectSuffixes(LongPredicate isEvacuated) {
    List<Suffix> suffixes = new ArrayList<>();
    int byteCount = 0;
    for (RecordPeriod period : periods.reversed()) {
      int keptCount = countKeptParts(period, isEvacuated);
      ByteString data = period.getBytesAfter(keptCount);
      if (!data.isEmpty() && byteCount < MAX_FLUSHED_BYTES) {
        suffixes.add(new Suffix(period, keptCount, data));
        byteCount += data.size();
      }
    }
    return suffixes;
  }

  void publishSuffix(Suffix suffix, Payload location) {
    List<Payload> parts = suffix.period.parts;
    if (periods.contains(suffix.period)) {
      while (parts.size() > suffix.keptPartCount) {
        space.removeRecordPart(parts.removeLast());
      }
      parts.add(location);
      hasNewStructure = true;
      space.addRecordPart(location);
    }
  }

  private int countKeptParts(RecordPeriod period, LongPredicate isEvacuated) {
    List<Payload> parts = period.parts;
    long newerBytes = period.getBytesAfter(parts.size()).size();
    // A period that no longer grows becomes one part, so that a load needs few requests.
    if (!period.equals(periods.getLast()) && (parts.size() > 1 || newerBytes > 0)) {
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

  private void addPeriod(RecordPeriod period) {
    periods.add(period);
    hasNewStructure = true;
    memory.addRecordBytes(period.getMemoryBytes());
  }

  private void changeNewest(Consumer<RecordPeriod> change) {
    RecordPeriod newest = periods.getLast();
    long previousBytes = newest.getMemoryBytes();
    change.accept(newest);
    memory.addRecordBytes(newest.getMemoryBytes() - previousBytes);
  }
}
