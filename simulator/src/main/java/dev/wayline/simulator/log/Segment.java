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

/**
 * One file of the log. It stays open after its deletion for as long as a stale read can reach one
 * of its bodies. Any thread may read and count references; the rest belongs to the writer.
 */
final class Segment {
  final long id;
  final Path path;
  final FileChannel channel;
  long size;

  /** The entries that recovery needs. */
  final SequencedSet<LogEntry> liveEntries = new LinkedHashSet<>();

  long liveBytes;

  /** The tombstones that recovery needs because this segment may hold a version of their name. */
  final List<LogEntry> dependentTombstones = new ArrayList<>();

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  Segment(long id, Path path) throws IOException {
    this.id = id;
    this.path = path;
    this.channel = FileChannel.open(path, CREATE, READ, WRITE);
    this.size = channel.size();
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

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      // Closing a deleted file frees its pages, which is too slow for a thread that holds a lock.
      Thread.startVirtualThread(this::closeChannel);
    }
  }

  private void closeChannel() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close " + path, e);
    }
  }
}
