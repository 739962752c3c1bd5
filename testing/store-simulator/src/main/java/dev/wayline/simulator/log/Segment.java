package dev.wayline.simulator.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * One file of the log. It stays readable after its retirement for as long as a stale read can reach
 * one of its bodies. Any thread may read and count references; the rest belongs to the writer.
 */
final class Segment {
  final long id;
  final Path path;
  final FileChannel channel;

  /** The size of the records. */
  long size;

  /** The size of the records at the last fsync. */
  long syncedSize;

  /** The size of the file, whose remainder holds zeros or the records of a retired segment. */
  long fileSize;

  /** The entries that recovery needs. */
  final SequencedSet<LogEntry> liveEntries = new LinkedHashSet<>();

  long liveBytes;

  /** The tombstones that recovery needs because this segment may hold a version of their name. */
  final List<LogEntry> dependentTombstones = new ArrayList<>();

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final Consumer<Segment> onUnreferenced;

  Segment(long id, Path path, Consumer<Segment> onUnreferenced) throws IOException {
    this.onUnreferenced = onUnreferenced;
    this.id = id;
    this.path = path;
    this.channel = FileChannel.open(path, CREATE, READ, WRITE);
    this.fileSize = channel.size();
  }

  void readFully(long position, ByteBuffer destination) {
    try {
      int start = destination.position();
      while (destination.hasRemaining()) {
        if (channel.read(destination, position + destination.position() - start) < 0) {
          throw new EOFException();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path + " at offset " + position, e);
    }
  }

  void truncateToRecords() throws IOException {
    channel.truncate(size).force(true);
    fileSize = size;
    syncedSize = size;
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      onUnreferenced.accept(this);
    }
  }
}
