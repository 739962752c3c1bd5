package dev.wayline.simulator.log;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel.MapMode;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Rebuilds the live entries from the segments. */
final class LogRecovery {
  private LogRecovery() {}

  /** Returns the newest entry of each name, tombstones included. */
  static Collection<LogEntry> recoverEntries(SegmentDirectory directory) throws IOException {
    Map<String, LogEntry> entries = new HashMap<>();
    Segment active = directory.getActiveSegment();
    for (Segment segment : directory.getSegments()) {
      segment.size = scanSegment(segment, segment.id == active.id, entries);
    }
    // This also syncs the records that SIGKILL left in the page cache, before they can be read.
    active.truncateToRecords();
    SyncMarker.writeMarker(active);
    for (LogEntry entry : entries.values()) {
      directory.addLiveEntry(entry);
      if (entry.isTombstone()) {
        directory.reviewTombstone(entry);
      }
    }
    return entries.values();
  }

  /** Merges the valid records at the start of {@code segment}, and returns their total size. */
  private static long scanSegment(Segment segment, boolean isLast, Map<String, LogEntry> entries)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer input =
          segment.channel.map(MapMode.READ_ONLY, 0, segment.fileSize, arena).asByteBuffer();
      for (LogEntry entry; (entry = RecordCodec.decodeRecord(input, segment)) != null; ) {
        entry.setLocation(segment, input.position() - RecordCodec.CHECKSUM_BYTES - entry.getSize());
        entries.merge(entry.object.name(), entry, LogRecovery::selectNewer);
      }
      // A segment is truncated and synced before its successor exists, so only the last can be
      // torn.
      if (input.hasRemaining()
          && (!isLast
              || RecordCodec.isCorruptAfterSync(input, segment)
              || SyncMarker.hasLaterMarker(input, segment))) {
        throw new IOException(segment.path + " has a corrupt record at offset " + input.position());
      }
      return input.position();
    }
  }

  private static LogEntry selectNewer(LogEntry first, LogEntry second) {
    boolean isFirstNewer = first.sequence > second.sequence;
    LogEntry newer = isFirstNewer ? first : second;
    LogEntry older = isFirstNewer ? second : first;
    newer.extendSegmentRange(older.firstSegmentId, older.lastSegmentId);
    older.release();
    return newer;
  }
}
