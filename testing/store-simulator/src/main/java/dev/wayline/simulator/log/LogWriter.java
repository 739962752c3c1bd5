package dev.wayline.simulator.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends batches of changes and compacts sparse segments, on one thread. */
final class LogWriter {
  private static final long MIN_COMPACTION_BYTES = 128 << 10;

  private final SegmentDirectory directory;
  private final long segmentBytes;
  private final RecordCodec codec = new RecordCodec();

  /** The bookkeeping for records that are not durable yet. */
  private final List<Runnable> pendingUpdates = new ArrayList<>();

  /** A new entry, and the one that it makes obsolete. */
  record Change(LogEntry entry, @Nullable LogEntry replaced) {}

  LogWriter(SegmentDirectory directory, long segmentBytes) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
  }

  boolean hasCompactionWork() {
    return directory.findSparseSegment() != null || directory.hasSurplusFile();
  }

  /** Makes {@code changes} durable, and with the same fsync a step of compaction. */
  void writeBatch(List<Change> changes) throws IOException {
    long batchBytes = 0;
    for (Change change : changes) {
      batchBytes += RecordCodec.getRecordSize(change.entry());
    }
    // Each byte moved frees at least one more, so compaction keeps up with any write rate.
    moveLiveEntries(MIN_COMPACTION_BYTES + batchBytes);
    for (Change change : changes) {
      appendEntry(change.entry());
      pendingUpdates.add(() -> dropReplacedEntry(change));
    }
    syncActiveSegment();
  }

  void reclaimSegments() throws IOException {
    Segment segment;
    while ((segment = directory.findSparseSegment()) != null && segment.liveEntries.isEmpty()) {
      directory.retireSegment(segment);
    }
    directory.deleteSurplusFile();
  }

  private void moveLiveEntries(long budgetBytes) throws IOException {
    Segment source = directory.findSparseSegment();
    for (long bytes = 0; bytes < budgetBytes && source != null && !source.liveEntries.isEmpty(); ) {
      LogEntry entry = source.liveEntries.getFirst();
      directory.removeLiveEntry(entry);
      appendEntry(entry);
      bytes += RecordCodec.getRecordSize(entry);
    }
  }

  private void appendEntry(LogEntry entry) throws IOException {
    if (directory.getActiveSegment().size >= segmentBytes) {
      syncActiveSegment();
      directory.getActiveSegment().truncateToRecords();
      directory.addSegment();
    }
    Segment segment = directory.getActiveSegment();
    long bodyPosition = codec.encodeRecord(entry, segment);
    pendingUpdates.add(
        () -> {
          entry.setLocation(segment, bodyPosition);
          directory.addLiveEntry(entry);
        });
  }

  private void dropReplacedEntry(Change change) {
    LogEntry replaced = change.replaced();
    if (replaced != null) {
      change.entry().extendSegmentRange(replaced.firstSegmentId, replaced.lastSegmentId);
      directory.removeLiveEntry(replaced);
      replaced.release();
    }
    if (change.entry().isTombstone()) {
      directory.reviewTombstone(change.entry());
    }
  }

  private void syncActiveSegment() throws IOException {
    Segment segment = directory.getActiveSegment();
    codec.flushBuffer(segment);
    segment.channel.force(false);
    segment.syncedSize = segment.size;
    SyncMarker.writeMarker(segment);
    pendingUpdates.forEach(Runnable::run);
    pendingUpdates.clear();
  }
}
