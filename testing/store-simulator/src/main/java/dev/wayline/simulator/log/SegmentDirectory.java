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
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The segments in a locked data directory, and which of their entries recovery needs. */
final class SegmentDirectory implements Closeable {
  private static final int ID_DIGITS = 16;
  private static final String SUFFIX = ".segment";
  private static final String RETIRED_SUFFIX = ".retired";
  private static final int MAX_REUSABLE_COUNT = 2;

  private final Path directory;
  private final FileChannel lockFile;
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();

  /** Retired segments that no read can reach. An fsync after overwriting one is twice as fast. */
  private final Queue<Segment> reusableSegments = new ConcurrentLinkedQueue<>();

  SegmentDirectory(Path directory) throws IOException {
    this.directory = directory;
    createDirectories(directory.toAbsolutePath().normalize());
    lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("another process is using the data directory " + directory);
    }
    String idGlob = "[0-9a-f]".repeat(ID_DIGITS);
    try (var paths = Files.newDirectoryStream(directory, idGlob + RETIRED_SUFFIX)) {
      for (Path path : paths) {
        Files.delete(path);
      }
    }
    try (var paths = Files.newDirectoryStream(directory, idGlob + SUFFIX)) {
      for (Path path : paths) {
        long id = HexFormat.fromHexDigitsToLong(path.getFileName().toString(), 0, ID_DIGITS);
        segments.put(id, new Segment(id, path, reusableSegments::add));
      }
    }
    // After SIGKILL, the last rename may not be durable yet.
    syncDirectory(directory);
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
    Path path = getPath(id, SUFFIX);
    Segment reused = reusableSegments.poll();
    if (reused != null) {
      reused.channel.close();
      Files.move(getPath(reused.id, RETIRED_SUFFIX), path);
    }
    segments.put(id, new Segment(id, path, reusableSegments::add));
    syncDirectory(directory);
  }

  /** Retires a segment with no live entries. The entries that replace them must be durable. */
  void retireSegment(Segment segment) throws IOException {
    segments.remove(segment.id);
    Files.move(segment.path, getPath(segment.id, RETIRED_SUFFIX));
    syncDirectory(directory);
    segment.dependentTombstones.forEach(this::reviewTombstone);
    segment.dependentTombstones.clear();
    segment.release();
  }

  /** Deletes at most one file, because freeing its pages delays the next commit. */
  void deleteSurplusFile() throws IOException {
    if (hasSurplusFile()) {
      Segment surplus = reusableSegments.remove();
      surplus.channel.close();
      Files.delete(getPath(surplus.id, RETIRED_SUFFIX));
    }
  }

  boolean hasSurplusFile() {
    return reusableSegments.size() > MAX_REUSABLE_COUNT;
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

  private Path getPath(long id, String suffix) {
    return directory.resolve(HexFormat.of().toHexDigits(id) + suffix);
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
