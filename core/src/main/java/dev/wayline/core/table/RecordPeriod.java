package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RecordLog;
import dev.wayline.core.proto.RequestKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The request records of one period: an append-only log in its stored form, and a hash index. A
 * server holds millions of records, so none of them is an object.
 *
 * <pre>
 * request hash (12) | fingerprint (4) | length-delimited Outcome
 * </pre>
 */
final class RecordPeriod {
  static final Outcome CONFLICT =
      Outcome.newBuilder().setRefusal(FailureCode.REQUEST_ID_CONFLICT).build();

  private static final long PERIOD_MILLIS = 75_000;
  private static final int LOW_OFFSET = 8;
  private static final int FINGERPRINT_OFFSET = 12;
  private static final int OUTCOME_OFFSET = 16;
  private static final int POSITION_MASK = (1 << 24) - 1;
  private static final int MAX_LOG_BYTES = 4 << 20;

  /** The stored prefix of the log. */
  final List<Payload> parts = new ArrayList<>();

  private final long firstClockMillis;
  private final boolean hasPublicFingerprints;
  private final boolean isImported;
  private long lastClockMillis;
  private long maxRequestTimeMillis;
  private byte[] log;
  private int logBytes;
  private int recordCount;

  /** The length of the log in the last version. */
  private int versionBytes;

  /** Open addressing. A cell is 8 hash bits, which spare most log reads, and the offset plus 1. */
  private int[] index = new int[8];

  RecordPeriod(long clockMillis) {
    firstClockMillis = clockMillis;
    hasPublicFingerprints = true;
    isImported = false;
    log = new byte[64];
  }

  RecordPeriod(RecordLog stored, ByteString content) {
    firstClockMillis = stored.getFirstClockMs();
    hasPublicFingerprints = stored.getHasPublicFingerprints();
    isImported = stored.getIsImported();
    lastClockMillis = stored.getLastClockMs();
    maxRequestTimeMillis = stored.getMaxRequestTimeMs();
    parts.addAll(stored.getPartsList());
    log = content.toByteArray();
    logBytes = log.length;
    rebuildIndex(Integer.highestOneBit(logBytes / OUTCOME_OFFSET + 2) * 2);
  }

  long getFirstClockMillis() {
    return firstClockMillis;
  }

  boolean isImported() {
    return isImported;
  }

  long getLastClockMillis() {
    return lastClockMillis;
  }

  long getMaxRequestTimeMillis() {
    return maxRequestTimeMillis;
  }

  boolean hasPublicFingerprints() {
    return hasPublicFingerprints;
  }

  boolean isFull(long clockMillis) {
    return clockMillis - firstClockMillis >= PERIOD_MILLIS
        || logBytes >= MAX_LOG_BYTES
        || !hasPublicFingerprints
        || isImported;
  }

  long getMemoryBytes() {
    return log.length + (long) Integer.BYTES * index.length;
  }

  void trimToSize() {
    log = Arrays.copyOf(log, logBytes);
  }

  @Nullable Outcome findOutcome(RequestKey request) {
    // For a new request, this avoids the cache misses in all older periods.
    if (hasPublicFingerprints && request.getTimeMs() > maxRequestTimeMillis) {
      return null;
    }
    boolean hasConflict = false;
    for (int cell = findCell(request, getFirstCell(request.getHigh()));
        cell >= 0;
        cell = findCell(request, getNextCell(cell))) {
      Outcome outcome = readOutcome(getOffset(cell) + OUTCOME_OFFSET);
      if (!hasPublicFingerprints || readFingerprint(getOffset(cell)) == request.getFingerprint()) {
        return outcome.toBuilder().clearOperation().clearKeyTag().build();
      }
      // Below feature level 4, neither has an operation, and an ID has one scope for all.
      hasConflict |=
          outcome.getOperation() == request.getOperation()
              || outcome.getOperation() == 0
              || request.getOperation() == 0;
    }
    return hasConflict ? CONFLICT : null;
  }

  OptionalInt findFingerprint(RequestKey request) {
    int cell = findCell(request, getFirstCell(request.getHigh()));
    return cell < 0 ? OptionalInt.empty() : OptionalInt.of(readFingerprint(getOffset(cell)));
  }

  void addRecord(RequestKey request, Outcome result, long clockMillis) {
    Outcome outcome = result.toBuilder().setOperation(request.getOperation()).build();
    int offset = logBytes;
    int outcomeBytes = CodedOutputStream.computeMessageSizeNoTag(outcome);
    logBytes += OUTCOME_OFFSET + outcomeBytes;
    if (logBytes > log.length) {
      log = Arrays.copyOf(log, logBytes + logBytes / 2);
    }
    ByteBuffer.wrap(log, offset, OUTCOME_OFFSET)
        .putLong(request.getHigh())
        .putInt(request.getLow())
        .putInt(request.getFingerprint());
    try {
      CodedOutputStream.newInstance(log, offset + OUTCOME_OFFSET, outcomeBytes)
          .writeMessageNoTag(outcome);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lastClockMillis = clockMillis;
    maxRequestTimeMillis = Math.max(maxRequestTimeMillis, request.getTimeMs());
    if (recordCount >= index.length - index.length / 4) {
      rebuildIndex(index.length * 2);
    } else {
      addToIndex(request.getHigh(), offset);
    }
  }

  /** Returns the log after its first {@code partCount} parts. */
  ByteString getBytesAfter(int partCount) {
    int offset = 0;
    for (int part = 0; part < partCount; part++) {
      offset += parts.get(part).getLength();
    }
    // Safe, because written bytes never change.
    return UnsafeByteOperations.unsafeWrap(log, offset, logBytes - offset);
  }

  /** Returns the length of the record at {@code offset} of {@code log}. */
  static int getRecordBytes(ByteString log, int offset) {
    CodedInputStream input = log.substring(offset + OUTCOME_OFFSET).newCodedInput();
    try {
      return input.readRawVarint32() + input.getTotalBytesRead() + OUTCOME_OFFSET;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the hash and the fingerprint of {@code record}. */
  static RequestKey readRequest(ByteString record) {
    ByteBuffer buffer = record.substring(0, OUTCOME_OFFSET).asReadOnlyByteBuffer();
    return RequestKey.newBuilder()
        .setHigh(buffer.getLong())
        .setLow(buffer.getInt())
        .setFingerprint(buffer.getInt())
        .build();
  }

  /** Returns the period for the next version. */
  RecordLog toStored() {
    versionBytes = logBytes;
    return createHeader().addAllParts(parts).setTail(getBytesAfter(parts.size())).build();
  }

  /** Returns the period without its parts, and with only the records since the last version. */
  RecordLog takeAppended() {
    ByteString appended =
        UnsafeByteOperations.unsafeWrap(log, versionBytes, logBytes - versionBytes);
    versionBytes = logBytes;
    return createHeader().setTail(appended).build();
  }

  private RecordLog.Builder createHeader() {
    return RecordLog.newBuilder()
        .setFirstClockMs(firstClockMillis)
        .setLastClockMs(lastClockMillis)
        .setMaxRequestTimeMs(maxRequestTimeMillis)
        .setHasPublicFingerprints(hasPublicFingerprints)
        .setIsImported(isImported);
  }

  /** Returns the first cell from {@code startCell} with the ID of {@code request}, or -1. */
  private int findCell(RequestKey request, int startCell) {
    long hash = request.getHigh();
    for (int cell = startCell; index[cell] != 0; cell = getNextCell(cell)) {
      if ((index[cell] & ~POSITION_MASK) != getTag(hash)) {
        continue;
      }
      ByteBuffer buffer = ByteBuffer.wrap(log);
      if (buffer.getLong(getOffset(cell)) == hash
          && buffer.getInt(getOffset(cell) + LOW_OFFSET) == request.getLow()) {
        return cell;
      }
    }
    return -1;
  }

  private int getOffset(int cell) {
    return (index[cell] & POSITION_MASK) - 1;
  }

  /** Returns whether a command on a key in {@code range} may need the record at {@code offset}. */
  boolean isRecordInRange(int offset, KeyRange range) {
    Outcome outcome = readOutcome(offset + OUTCOME_OFFSET);
    return !outcome.hasKeyTag()
        || (outcome.getKeyTag() > 0 && KeyRanges.containsHash(range, outcome.getKeyTag() - 1L));
  }

  private int readFingerprint(int offset) {
    return ByteBuffer.wrap(log).getInt(offset + FINGERPRINT_OFFSET);
  }

  private Outcome readOutcome(int offset) {
    try {
      return Outcome.parseFrom(
          CodedInputStream.newInstance(log, offset, logBytes - offset).readBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void rebuildIndex(int cellCount) {
    index = new int[cellCount];
    recordCount = 0;
    ByteBuffer buffer = ByteBuffer.wrap(log);
    CodedInputStream input = CodedInputStream.newInstance(log, 0, logBytes);
    try {
      while (!input.isAtEnd()) {
        addToIndex(buffer.getLong(input.getTotalBytesRead()), input.getTotalBytesRead());
        input.skipRawBytes(OUTCOME_OFFSET);
        input.skipRawBytes(input.readRawVarint32());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addToIndex(long hash, int offset) {
    int cell = getFirstCell(hash);
    while (index[cell] != 0) {
      cell = getNextCell(cell);
    }
    index[cell] = getTag(hash) | (offset + 1);
    recordCount++;
  }

  private int getFirstCell(long hash) {
    return (int) hash & (index.length - 1);
  }

  private int getNextCell(int cell) {
    return (cell + 1) & (index.length - 1);
  }

  private static int getTag(long hash) {
    return (int) (hash >>> 32) & ~POSITION_MASK;
  }
}
