package dev.wayline.core.objectstore;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.proto.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Byte ranges of data objects, by nonce. It evicts the least recently used object. The bytes are
 * copied into reused pages, because evicted arrays would fill the old generation in seconds.
 */
final class ObjectCache {
  private static final int PAGE_BYTES = 1024;
  private static final int RANGE_OVERHEAD_BYTES = 128;

  private final SequencedMap<Long, CachedObject> objects = new LinkedHashMap<>(16, 0.75f, true);
  private final List<byte[]> freePages = new ArrayList<>();
  private final long capacityBytes;
  private long usedBytes;

  /** The bytes of an object from {@code start} to before {@code end}. */
  private record CachedRange(int start, int end, List<byte[]> pages) {
    long getUsedBytes() {
      return (long) pages.size() * PAGE_BYTES + RANGE_OVERHEAD_BYTES;
    }
  }

  /** An object can have hundreds of ranges, so a search reads only their bounds. */
  private static final class CachedObject {
    final List<CachedRange> ranges = new ArrayList<>(1);

    /** The start and the end of each range. */
    private int[] bounds = new int[2];

    void addRange(CachedRange range) {
      int index = 2 * ranges.size();
      bounds = Ints.ensureCapacity(bounds, index + 2, index);
      bounds[index] = range.start;
      bounds[index + 1] = range.end;
      ranges.add(range);
    }

    @Nullable CachedRange findRange(int start, int end) {
      for (int index = 0; index < ranges.size(); index++) {
        if (start >= bounds[2 * index] && end <= bounds[2 * index + 1]) {
          return ranges.get(index);
        }
      }
      return null;
    }
  }

  ObjectCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getMemoryBytes() {
    return usedBytes + (long) freePages.size() * PAGE_BYTES;
  }

  boolean hasFreeSpace() {
    return usedBytes < capacityBytes - capacityBytes / 8;
  }

  @Nullable ByteString getPayload(Payload payload) {
    CachedRange range = findRange(payload);
    if (range == null) {
      return null;
    }
    ByteBuffer data = ByteBuffer.allocate(payload.getLength());
    while (data.hasRemaining()) {
      int offset = payload.getOffset() - range.start + data.position();
      int pageOffset = offset % PAGE_BYTES;
      data.put(
          range.pages.get(offset / PAGE_BYTES),
          pageOffset,
          Math.min(PAGE_BYTES - pageOffset, data.remaining()));
    }
    return UnsafeByteOperations.unsafeWrap(data.array());
  }

  void putRange(long nonce, int offset, ByteString data) {
    if (data.size() > capacityBytes) {
      return;
    }
    List<byte[]> pages = new ArrayList<>(Math.ceilDiv(data.size(), PAGE_BYTES));
    ByteBuffer source = data.asReadOnlyByteBuffer();
    while (source.hasRemaining()) {
      byte[] page = freePages.isEmpty() ? new byte[PAGE_BYTES] : freePages.removeLast();
      source.get(page, 0, Math.min(PAGE_BYTES, source.remaining()));
      pages.add(page);
    }
    CachedRange range = new CachedRange(offset, offset + data.size(), pages);
    objects.computeIfAbsent(nonce, _ -> new CachedObject()).addRange(range);
    usedBytes += range.getUsedBytes();
    while (usedBytes > capacityBytes) {
      removeObject(requireNonNull(objects.firstEntry()).getKey());
    }
  }

  void removeObject(long nonce) {
    CachedObject object = objects.remove(nonce);
    if (object != null) {
      for (CachedRange range : object.ranges) {
        usedBytes -= range.getUsedBytes();
        freePages.addAll(range.pages);
      }
    }
  }

  private @Nullable CachedRange findRange(Payload payload) {
    CachedObject object = objects.get(payload.getObject().getNonce());
    return object == null
        ? null
        : object.findRange(payload.getOffset(), payload.getOffset() + payload.getLength());
  }
}
