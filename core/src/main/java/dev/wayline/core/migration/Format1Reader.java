package dev.wayline.core.migration;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Join;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.runtime.Root;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Streams the entries and tombstones of a format 1 root, from the newest segment to the oldest.
 * Format 1 put no limit on the size of a segment, so at most {@code bufferBytes} are read at once.
 */
final class Format1Reader {
  private final Root root;
  private final Consumer<Failure> onFailure;
  private final int bufferBytes;
  private final Iterator<Entry> inlineEntries;

  /** Their concatenation is one V1Segment. */
  private final Deque<Payload> unreadRanges;

  private ByteString buffer = ByteString.EMPTY;

  Format1Reader(Root root, RootVersion version, Consumer<Failure> onFailure) {
    this.root = root;
    this.onFailure = onFailure;
    bufferBytes = root.getStorage().config().limits().segmentBytes();
    inlineEntries = version.getV1EntriesList().iterator();
    unreadRanges = new ArrayDeque<>(version.getV1SegmentsList().reversed());
  }

  /** Returns null at the end, and when {@link #fillBuffer} must run first. */
  @Nullable Entry pollEntry() {
    if (inlineEntries.hasNext()) {
      return inlineEntries.next();
    }
    CodedInputStream input = buffer.newCodedInput();
    try {
      if (input.readTag() == 0) {
        return null;
      }
      ByteString encoded = input.readBytes();
      buffer = buffer.substring(input.getTotalBytesRead());
      return Envelope.parseVerified(encoded, Entry.parser());
    } catch (IOException truncated) {
      checkState(hasUnreadBytes(), "a segment of %s ends inside an entry", root.getId());
      return null;
    }
  }

  boolean hasUnreadBytes() {
    return !unreadRanges.isEmpty();
  }

  void fillBuffer(Runnable onFilled) {
    List<Payload> ranges = new ArrayList<>();
    int remainingBytes = bufferBytes;
    while (hasUnreadBytes() && unreadRanges.getFirst().getLength() <= remainingBytes) {
      ranges.add(unreadRanges.removeFirst());
      remainingBytes -= ranges.getLast().getLength();
    }
    if (ranges.isEmpty()) {
      splitSegment(unreadRanges.removeFirst(), ranges, new CRC32C(), () -> fillBuffer(onFilled));
      return;
    }
    Consumer<List<ByteString>> onRead =
        parts -> {
          ByteString joined = buffer.concat(ByteString.copyFrom(parts));
          buffer = UnsafeByteOperations.unsafeWrap(joined.toByteArray());
          onFilled.run();
        };
    Join.<Payload, ByteString>runAll(
        ranges, root::readPayload, root.getScope().guardCallback(onRead), onFailure);
  }

  /**
   * Replaces {@code segment} with {@code ranges} that have checksums of their own. That takes a
   * pass over it, because no entry may be used before the whole segment's checksum has matched.
   */
  private void splitSegment(
      Payload segment, List<Payload> ranges, CRC32C checksum, Runnable onSplit) {
    StoreClient store = root.getStorage().store();
    String name = ObjectNames.getDataName(root.getId(), segment.getObject());
    int readBytes = ranges.stream().mapToInt(Payload::getLength).sum();
    int offset = segment.getOffset() + readBytes;
    int length = Math.min(bufferBytes, segment.getLength() - readBytes);
    if (length > 0) {
      Consumer<ByteString> onRead =
          data -> {
            data.asReadOnlyByteBufferList().forEach(checksum::update);
            ranges.add(Payloads.createReference(segment.getObject(), offset, data));
            splitSegment(segment, ranges, checksum, onSplit);
          };
      store.getData(
          name,
          new Range(offset, length),
          length,
          data -> {
            if (data.size() != length) {
              throw new CorruptObjectException("it ends before offset " + (offset + length));
            }
            return data;
          },
          root.getScope().guardCallback(onRead),
          onFailure);
    } else if ((int) checksum.getValue() == segment.getCrc32C()) {
      ranges.reversed().forEach(unreadRanges::addFirst);
      onSplit.run();
    } else {
      onFailure.accept(store.reportCorruption(name, "its checksum does not match"));
    }
  }
}
