package dev.wayline.core.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.core.proto.Payload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Byte ranges of data objects, by nonce. It evicts the least recently used object. */
final class ObjectCache {
  private static final int RANGE_OVERHEAD_BYTES = 128;

  private final SequencedMap<Long, List<CachedRange>> objects =
      new LinkedHashMap<>(16, 0.75f, true);
  private final long capacityBytes;
  private long usedBytes;

  /** Bytes that start at {@code offset} of an object. */
  record CachedRange(int offset, ByteString data) {
    /** Returns null unless this range contains all of {@code payload}. */
    @Nullable ByteString slicePayload(Payload payload) {
      int start = payload.getOffset() - offset;
      int end = start + payload.getLength();
      return start >= 0 && end <= data.size() ? data.substring(start, end) : null;
    }
  }

  ObjectCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  boolean hasFreeSpace() {
    return usedBytes < capacityBytes - capacityBytes / 8;
  }

  @Nullable ByteString getPayload(Payload payload) {
    for (CachedRange range : objects.getOrDefault(payload.getObject().getNonce(), List.of())) {
      ByteString data = range.slicePayload(payload);
      if (data != null) {
        return data;
      }
    }
    return null;
  }

  void putRange(long nonce, CachedRange range) {
    objects.computeIfAbsent(nonce, _ -> new ArrayList<>(1)).add(range);
    usedBytes += range.data.size() + RANGE_OVERHEAD_BYTES;
    while (usedBytes > capacityBytes) {
      removeObject(requireNonNull(objects.firstEntry()).getKey());
    }
  }

  void removeObject(long nonce) {
    List<CachedRange> ranges = objects.remove(nonce);
    if (ranges != null) {
      ranges.forEach(range -> usedBytes -= range.data.size() + RANGE_OVERHEAD_BYTES);
    }
  }
}
