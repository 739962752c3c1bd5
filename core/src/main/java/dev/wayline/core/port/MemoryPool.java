package dev.wayline.core.port;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes of one kind of buffer against a capacity. A reservation names the fraction of
 * the capacity that it may fill, which keeps the rest for more urgent work. Thread-safe.
 */
public final class MemoryPool {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns whether {@code byteCount} more bytes stay within {@code maxFraction} of the pool. */
  public boolean hasSpace(long byteCount, double maxFraction) {
    return usedBytes.get() + byteCount <= maxFraction * capacityBytes;
  }

  public Reservation openReservation() {
    return new Reservation();
  }

  /** One owner's part of the pool. It is used by one thread at a time. */
  public final class Reservation {
    private long reservedBytes;

    public long getReservedBytes() {
      return reservedBytes;
    }

    /** Raises the reservation to at least {@code totalBytes}, or returns false. */
    public boolean tryGrowTo(long totalBytes, double maxFraction) {
      long extraBytes = totalBytes - reservedBytes;
      while (extraBytes > 0) {
        long oldBytes = usedBytes.get();
        if (oldBytes + extraBytes > maxFraction * capacityBytes) {
          return false;
        }
        if (usedBytes.compareAndSet(oldBytes, oldBytes + extraBytes)) {
          reservedBytes = totalBytes;
          break;
        }
      }
      return true;
    }

    /** Counts bytes that exist already, even above the capacity. A negative count releases. */
    public void addBytes(long byteCount) {
      if (byteCount != 0) {
        usedBytes.addAndGet(byteCount);
        reservedBytes += byteCount;
      }
    }

    public void releaseAll() {
      addBytes(-reservedBytes);
    }
  }
}
