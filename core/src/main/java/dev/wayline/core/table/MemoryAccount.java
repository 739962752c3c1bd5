package dev.wayline.core.table;

import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.port.MemoryPool;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One root's part of the server's {@link StateMemory}. */
public final class MemoryAccount {
  /** Keeps the loops from contending for the shared counter. */
  private static final int MAX_UNREPORTED_BYTES = 16 << 10;

  private final StateMemory total;
  private @Nullable Map<Long, Long> bytesByTenant;
  private long reportedBytes;
  private long unreportedBytes;
  private long recordBytes;
  private long mergeBytes;
  private MemoryPool.@Nullable Reservation readBuffer;
  private boolean isClosed;

  MemoryAccount(StateMemory total) {
    this.total = total;
  }

  public void addBytes(long byteCount) {
    unreportedBytes += byteCount;
    if (!isClosed
        && Math.abs(unreportedBytes) > Math.min(MAX_UNREPORTED_BYTES, reportedBytes / 4)) {
      total.addBytes(unreportedBytes);
      reportedBytes += unreportedBytes;
      unreportedBytes = 0;
    }
  }

  /**
   * Charges blocked keys to a tenant, at most until the root is closed. {@link WorkRows} does so
   * for leases and deliveries.
   */
  public void chargeTenant(long tenantHash, long byteCount) {
    if (!isClosed) {
      bytesByTenant = bytesByTenant == null ? new HashMap<>(2) : bytesByTenant;
      bytesByTenant.merge(tenantHash, byteCount, Long::sum);
      bytesByTenant.remove(tenantHash, 0L);
      total.getTenants().addBlockedBytes(tenantHash, byteCount);
    }
  }

  void addRecordBytes(long byteCount) {
    if (byteCount != 0 && !isClosed) {
      addBytes(byteCount);
      recordBytes += byteCount;
      total.addRecordBytes(byteCount);
    }
  }

  public long getBytes() {
    return reportedBytes + unreportedBytes;
  }

  boolean tryReserveMergeBuffer(long byteCount, boolean isLongMerge) {
    boolean isReserved = !isClosed && total.tryReserveMergeBuffer(byteCount, isLongMerge);
    mergeBytes += isReserved ? byteCount : 0;
    return isReserved;
  }

  void releaseMergeBuffer(long byteCount) {
    if (!isClosed) {
      mergeBytes -= byteCount;
      total.releaseMergeBuffer(byteCount);
    }
  }

  /** A load reserves at most half of the pool, so that small ones cannot keep a large one out. */
  boolean tryReserveReadBuffer(long byteCount) {
    if (byteCount == 0) {
      return true;
    }
    MemoryPool pool = total.getLoadLimit().getReadPool();
    readBuffer = pool.openReservation();
    return readBuffer.tryGrowTo(Math.min(byteCount, pool.getCapacityBytes() / 2), 1);
  }

  void releaseReadBuffer() {
    if (readBuffer != null) {
      readBuffer.releaseAll();
    }
  }

  void close() {
    releaseReadBuffer();
    releaseMergeBuffer(mergeBytes);
    addRecordBytes(-recordBytes);
    if (bytesByTenant != null) {
      bytesByTenant.forEach(
          (hash, byteCount) -> total.getTenants().addBlockedBytes(hash, -byteCount));
      bytesByTenant = null;
    }
    total.addBytes(-reportedBytes);
    reportedBytes = 0;
    isClosed = true;
  }
}
