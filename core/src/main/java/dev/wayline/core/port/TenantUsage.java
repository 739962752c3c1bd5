package dev.wayline.core.port;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * The part of a memory budget that each <em>tenant</em>, such as a queue or a lease owner, uses. A
 * tenant may grow until it has twice as much as is still free. So one alone gets two thirds of the
 * budget, and no number of them leaves nothing. Thread-safe.
 *
 * <p>Tenants are identified by a hash, so that the table's size is fixed. Two that collide share
 * one limit.
 */
public final class TenantUsage {
  private static final int MAX_RATIO_TO_FREE_BYTES = 2;

  private final AtomicLongArray bytesByHash;
  private final LongAdder totalBytes = new LongAdder();

  public TenantUsage(long budgetBytes) {
    bytesByHash = new AtomicLongArray(Math.clamp(budgetBytes >> 10, 1 << 10, 1 << 17) - 1);
  }

  /** A negative {@code byteCount} releases memory. */
  public void addBytes(long tenantHash, long byteCount) {
    bytesByHash.addAndGet(Math.floorMod(tenantHash, bytesByHash.length()), byteCount);
    totalBytes.add(byteCount);
  }

  public long getBytes(long tenantHash) {
    return bytesByHash.get(Math.floorMod(tenantHash, bytesByHash.length()));
  }

  public long getTotalBytes() {
    return totalBytes.sum();
  }

  public boolean isWithinShare(long tenantHash, long freeBytes) {
    return getBytes(tenantHash) < MAX_RATIO_TO_FREE_BYTES * freeBytes;
  }
}
