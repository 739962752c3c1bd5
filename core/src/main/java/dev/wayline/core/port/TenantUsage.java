package dev.wayline.core.port;

import java.util.concurrent.atomic.AtomicLong;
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

  /** So few blocked keys, about 128 in all tenants, have not caused a shortage. */
  private static final long MAX_UNCHARGED_BLOCKED_BYTES = 512 << 10;

  private final AtomicLongArray bytesByHash;
  private final AtomicLongArray blockedBytesByHash;
  private final AtomicLong totalBlockedBytes = new AtomicLong();
  private final LongAdder totalBytes = new LongAdder();

  public TenantUsage(long budgetBytes) {
    bytesByHash = new AtomicLongArray(Math.clamp(budgetBytes >> 10, 1 << 10, 1 << 17) - 1);
    blockedBytesByHash = new AtomicLongArray(bytesByHash.length());
  }

  /** A negative {@code byteCount} releases memory. */
  public void addBytes(long tenantHash, long byteCount) {
    bytesByHash.addAndGet(Math.floorMod(tenantHash, bytesByHash.length()), byteCount);
    totalBytes.add(byteCount);
  }

  /**
   * As {@link #addBytes}, for keys with blocked tasks. Those stay for as long as their keys are
   * held or their queue has no consumer, so they limit only their own tenant.
   */
  public void addBlockedBytes(long tenantHash, long byteCount) {
    blockedBytesByHash.addAndGet(Math.floorMod(tenantHash, bytesByHash.length()), byteCount);
    totalBlockedBytes.addAndGet(byteCount);
  }

  public long getBytes(long tenantHash) {
    int index = Math.floorMod(tenantHash, bytesByHash.length());
    boolean chargesBlockedBytes = totalBlockedBytes.get() > MAX_UNCHARGED_BLOCKED_BYTES;
    return bytesByHash.get(index) + (chargesBlockedBytes ? blockedBytesByHash.get(index) : 0);
  }

  /** Excludes the bytes of {@link #addBlockedBytes}. */
  public long getTotalBytes() {
    return totalBytes.sum();
  }

  public boolean isWithinShare(long tenantHash, long freeBytes) {
    return getBytes(tenantHash) < MAX_RATIO_TO_FREE_BYTES * freeBytes;
  }
}
