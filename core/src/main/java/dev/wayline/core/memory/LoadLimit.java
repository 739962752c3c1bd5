package dev.wayline.core.memory;

import com.google.common.collect.Iterables;
import dev.wayline.core.port.MemoryPool;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The limit above which a server loads no root. The budget bounds the work that a server admits
 * itself, but a survivor can inherit the work of any number of servers. Thread-safe. See
 * journal/decisions/inherited-roots.md.
 */
public final class LoadLimit {
  /** The interval at which a waiting root calls {@link #tryAdmitWaiter}. */
  public static final long POLL_MILLIS = 250;

  private static final long MIN_HEADROOM_BYTES = 2 << 20;
  private static final int MAX_ADMITTED_WAITER_COUNT = 256;

  private final long maxAdmittedBytes;
  private final long headroomBytes;
  private final LongSupplier usedBytes;
  private final MemoryPool readPool;

  /** The bytes that each waiting root needs, first in, first out. */
  private final Map<Object, Long> bytesByWaiter = new LinkedHashMap<>();

  private volatile long shortageEndMillis = Long.MIN_VALUE;

  /** {@code maxAdmittedBytes} is the usage up to which admitted work may grow. */
  LoadLimit(long maxAdmittedBytes, LongSupplier usedBytes) {
    this.maxAdmittedBytes = maxAdmittedBytes;
    this.headroomBytes = Math.max(MIN_HEADROOM_BYTES, maxAdmittedBytes / 8);
    this.usedBytes = usedBytes;
    this.readPool = new MemoryPool(headroomBytes);
  }

  /** Returns the pool of the rows and request records that are being read, and not yet decoded. */
  public MemoryPool getReadPool() {
    return readPool;
  }

  /**
   * Returns whether a root that is being loaded may take {@code byteCount} more bytes.
   *
   * @param isEssential gives a higher limit to keys and the catalog, without which no partition
   *     could end its work
   */
  public boolean hasSpace(long byteCount, boolean isEssential) {
    return usedBytes.getAsLong() + byteCount
        <= maxAdmittedBytes + headroomBytes + (isEssential ? headroomBytes / 2 : 0);
  }

  /** Adds or updates a waiter. One that only a larger server can load never gets a turn. */
  public synchronized void putWaiter(Object waiter, long neededBytes) {
    if (neededBytes <= maxAdmittedBytes + headroomBytes / 2) {
      bytesByWaiter.put(waiter, neededBytes);
    } else {
      bytesByWaiter.remove(waiter);
    }
  }

  public synchronized void removeWaiter(Object waiter) {
    bytesByWaiter.remove(waiter);
  }

  /** Returns whether {@code waiter} and those before it fit, and otherwise records a shortage. */
  public synchronized boolean tryAdmitWaiter(Object waiter, long nowMillis) {
    // The needed bytes are lower bounds. Without a margin, many loads would be aborted.
    long byteCount = headroomBytes / 8;
    for (var entry : Iterables.limit(bytesByWaiter.entrySet(), MAX_ADMITTED_WAITER_COUNT)) {
      byteCount += entry.getValue();
      if (!hasSpace(byteCount, false)) {
        shortageEndMillis = nowMillis + 4 * POLL_MILLIS;
        return false;
      }
      if (entry.getKey().equals(waiter)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a root is waiting for the memory of others. */
  public boolean hasShortage(long nowMillis) {
    return nowMillis < shortageEndMillis;
  }
}
