package dev.wayline.simulator.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The segments in a locked data directory, and which of their entries recovery needs. */
final class SegmentDirectory implements Closeable {
  private static final int ID_DIGITS = 16;
  private static final String SUFFIX = ".segment";

  private final Path directory;
  private final FileChannel lockFile;
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();

  SegmentDirectory(Path directory) throws IOException {
    this.directory = directory;
    createDirectories(directory.toAbsolutePath().normalize());
    lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("another process is using the data directory " + directory);
    }
    try (var paths = Files.newDirectoryStream(directory, "[0-9a-f]".repeat(ID_DIGITS) + SUFFIX)) {
      for (Path path : paths) {
        long id = HexFormat.fromHexDigitsToLong(path.getFileName().toString(), 0, ID_DIGITS);
        segments.put(id, new Segment(id, path));
      }
    }
    if (segments.isEmpty()) {
      addSegment();
    }
  }

  Collection<Segment> getSegments() {
    return segments.values();
  }

  /** Returns the segment that is appended to. */
  Segment getActiveSegment() {
    return segments.lastEntry().getValue();
  }

  void addSegment() throws IOException {
    long id = segments.isEmpty() ? 1 : segments.lastKey() + 1;
    segments.put(id, new Segment(id, directory.resolve(HexFormat.of().toHexDigits(id) + SUFFIX)));
    syncDirectory(directory);
  }

  /** Deletes a segment with no live entries. The entries that replace them must be durable. */
  void deleteSegment(Segment segment) throws IOException {
    segments.remove(segment.id);
    Files.delete(segment.path);
    syncDirectory(directory);
    segment.dependentTombstones.forEach(this::reviewTombstone);
    segment.dependentTombstones.clear();
    segment.release();
  }

  /**
   * Returns the inactive segment with the fewest live bytes, among those that are under half live.
   */
  @Nullable Segment findSparseSegment() {
    Segment sparsest = null;
    for (Segment segment : segments.headMap(segments.lastKey()).values()) {
      if (2 * segment.liveBytes < segment.size
          && (sparsest == null || segment.liveBytes < sparsest.liveBytes)) {
        sparsest = segment;
      }
    }
    return sparsest;
  }

  void addLiveEntry(LogEntry entry) {
    Segment segment = entry.getSegment();
    segment.liveEntries.add(entry);
    segment.liveBytes += RecordCodec.getRecordSize(entry);
  }

  void removeLiveEntry(LogEntry entry) {
    Segment segment = entry.getSegment();
    segment.liveEntries.remove(entry);
    segment.liveBytes -= RecordCodec.getRecordSize(entry);
  }

  /** Drops a live tombstone, unless another segment could then resurrect its object. */
  void reviewTombstone(LogEntry tombstone) {
    for (Segment segment : segments.tailMap(tombstone.firstSegmentId).values()) {
      if (segment.id > tombstone.lastSegmentId) {
        break;
      }
      if (segment.id != tombstone.getSegment().id) {
        segment.dependentTombstones.add(tombstone);
        return;
      }
    }
    removeLiveEntry(tombstone);
    tombstone.release();
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      for (Segment segment : segments.values()) {
        segment.channel.close();
      }
    }
  }

  /** Creates the missing directories of {@code path} so that they survive a power loss. */
  private static void createDirectories(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDirectories(parent);
      Files.createDirectories(path);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
