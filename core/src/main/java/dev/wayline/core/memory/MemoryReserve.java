package dev.wayline.core.memory;

import dev.wayline.api.Limits;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A token bucket for memory that frees itself, such as request records. It refills once in a
 * deduplication window, so at most about twice its capacity is in use. Thread-safe.
 */
final class MemoryReserve {
  private static final long MIN_CAPACITY_BYTES = 2 << 20;

  private final long capacityBytes;
  private final long bytesPerMilli;

  /** The bucket is full once {@code bytesPerMilli} times the clock has reached this value. */
  private final AtomicLong takenBytes = new AtomicLong();

  MemoryReserve(long capacityBytes) {
    this.capacityBytes = Math.max(MIN_CAPACITY_BYTES, capacityBytes);
    this.bytesPerMilli = this.capacityBytes / Limits.DEDUPLICATION_WINDOW_MILLIS;
  }

  boolean tryTakeBytes(long byteCount, long monotonicMillis) {
    long refilledBytes = monotonicMillis * bytesPerMilli;
    long limitBytes = refilledBytes + capacityBytes;
    return takenBytes.getAndUpdate(
            bytes -> bytes < limitBytes ? Math.max(bytes, refilledBytes) + byteCount : bytes)
        < limitBytes;
  }
}
