package dev.wayline.simulator.log;

import static java.util.Objects.requireNonNull;

import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A version or a tombstone. Its body is in memory until it is written, and then in a segment. */
final class LogEntry implements Body {
  static final int TOMBSTONE_SIZE = -1;

  /** The order of changes. Compaction moves entries, so their order in the log means nothing. */
  final long sequence;

  final ObjectSummary object;

  // The range of segments that may hold a version of the name. Only the writer uses it.
  long firstSegmentId = Long.MAX_VALUE;
  long lastSegmentId;

  private @Nullable Body unwrittenBody;
  private @Nullable Segment segment;
  private long bodyPosition;

  /** The log holds one reference until the entry is obsolete. */
  private int referenceCount = 1;

  /** Takes over the reference to {@code unwrittenBody}. */
  LogEntry(long sequence, ObjectSummary object, @Nullable Body unwrittenBody) {
    this.sequence = sequence;
    this.object = object;
    this.unwrittenBody = unwrittenBody;
  }

  boolean isTombstone() {
    return object.size() == TOMBSTONE_SIZE;
  }

  void extendSegmentRange(long firstId, long lastId) {
    firstSegmentId = Math.min(firstSegmentId, firstId);
    lastSegmentId = Math.max(lastSegmentId, lastId);
  }

  synchronized Segment getSegment() {
    return requireNonNull(segment);
  }

  synchronized void setLocation(Segment newSegment, long newBodyPosition) {
    newSegment.retain();
    releaseLocation();
    segment = newSegment;
    bodyPosition = newBodyPosition;
    if (!isTombstone()) {
      extendSegmentRange(newSegment.id, newSegment.id);
    }
  }

  @Override
  public int getSize() {
    return Math.max(0, object.size());
  }

  @Override
  public void read(int offset, ByteBuffer destination) {
    Segment source;
    long position;
    synchronized (this) {
      if (unwrittenBody != null) {
        unwrittenBody.read(offset, destination);
        return;
      }
      source = requireNonNull(segment);
      source.retain();
      position = bodyPosition + offset;
    }
    try {
      source.readFully(position, destination);
    } finally {
      source.release();
    }
  }

  @Override
  public synchronized void retain() {
    referenceCount++;
  }

  @Override
  public synchronized void release() {
    if (--referenceCount == 0) {
      releaseLocation();
    }
  }

  private void releaseLocation() {
    if (unwrittenBody != null) {
      unwrittenBody.release();
      unwrittenBody = null;
    }
    if (segment != null) {
      segment.release();
      segment = null;
    }
  }
}
