package dev.wayline.server.gateway;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.core.admission.AdmissionClass;
import dev.wayline.core.admission.Priorities;
import dev.wayline.core.async.Priority;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.TenantUsage;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.security.RefusedException;
import java.util.Arrays;

/**
 * The memory of one request, from its first byte until its response. A request that does not fit is
 * refused and never queued, so it neither grows old nor blocks those behind it.
 */
public final class RequestMemory {
  /** Enough for the largest batch. A field can take 50 times more memory than its encoding. */
  public static final int MAX_FIELD_COUNT = 20 * Limits.MAX_BATCH_COUNT;

  private static final int CALL_BYTES = 768;
  private static final int FIELD_BYTES = 96;

  /** A request exists as bytes and as a message, and later as a message and as a command. */
  private static final int COPY_COUNT = 2;

  private static final int MIN_LARGE_BYTES = 128 << 10;

  /**
   * Below this part of the pool, the loops need not contend for the tenants' counters. One tenant
   * can then fill 73%, which holds a stream's 100,000 waiting calls on a heap of 1 GiB.
   */
  private static final double UNCHARGED_FRACTION = 0.4;

  private static final long[] NO_TENANTS = {};

  private final MemoryPool pool;
  private final TenantUsage tenants;
  private final MemoryPool.Reservation reservation;
  private final boolean isUrgent;

  /** On a small heap, the largest legal request exceeds the pool. One at a time is admitted. */
  private final long maxCountedBytes;

  private long[] tenantHashes = NO_TENANTS;

  RequestMemory(MemoryPool pool, TenantUsage tenants, boolean isUrgent) {
    this.pool = pool;
    this.tenants = tenants;
    this.reservation = pool.openReservation();
    this.isUrgent = isUrgent;
    this.maxCountedBytes = pool.getCapacityBytes() * 2 / 3;
  }

  public static void checkFieldCount(int fieldCount) throws RefusedException {
    if (fieldCount > MAX_FIELD_COUNT) {
      throw new RefusedException(
          FailureCode.TOO_LARGE,
          "The request has more than %d values, and a batch at most %d elements. Split the batch."
              .formatted(MAX_FIELD_COUNT, Limits.MAX_BATCH_COUNT));
    }
  }

  /** Raises the reservation to that of a request of {@code encodedBytes} and {@code fieldCount}. */
  public void reserveFor(long encodedBytes, int fieldCount) throws RefusedException {
    checkFieldCount(fieldCount);
    reserveParsed(COPY_COUNT * encodedBytes, fieldCount);
  }

  /** Raises the reservation to that of {@code fieldCount} values, whose bytes exist only once. */
  public void reserveParsed(long byteCount, int fieldCount) throws RefusedException {
    long totalBytes =
        Math.min(maxCountedBytes, CALL_BYTES + byteCount + (long) FIELD_BYTES * fieldCount);
    if (!reservation.tryGrowTo(totalBytes, getMaxFraction(totalBytes))) {
      throw new RefusedException(
          FailureCode.OVERLOADED,
          "Other requests are using all of this server's request memory. Retry later.");
    }
  }

  /**
   * As {@link #reserveParsed}, for the messages of one upload. Flow control counts their compressed
   * bytes, so it does not bound them.
   */
  public void reserveQueued(long byteCount, int messageCount) throws RefusedException {
    if (byteCount > maxCountedBytes + Limits.MAX_FRAME_BYTES) {
      throw new RefusedException(
          FailureCode.OVERLOADED,
          "The upload inflates faster than the store takes it, and %d bytes are waiting. Send it without compression."
              .formatted(byteCount));
    }
    reserveParsed(byteCount, messageCount);
  }

  /** Refuses a fully reserved request whose queue or connection has used up its share. */
  void chargeTenants(Request request, ClientConnection connection) throws RefusedException {
    if (pool.hasSpace(0, UNCHARGED_FRACTION)
        || Priorities.getPriority(request) == Priority.RENEWAL) {
      return;
    }
    long byteCount = reservation.getReservedBytes();
    long freeBytes =
        (long) (getMaxFraction(0) * pool.getCapacityBytes()) - pool.getUsedBytes() + byteCount;
    long[] hashes = {AdmissionClass.ofRequest(request).flow().hashCode(), connection.hashCode()};
    if (!Arrays.stream(hashes).allMatch(hash -> tenants.isWithinShare(hash, freeBytes))) {
      throw new RefusedException(
          FailureCode.OVERLOADED,
          "This queue or connection is using its whole share of the request memory. Retry later.");
    }
    tenantHashes = hashes;
    addTenantBytes(byteCount);
  }

  private void addTenantBytes(long byteCount) {
    for (long hash : tenantHashes) {
      tenants.addBytes(hash, byteCount);
    }
  }

  private double getMaxFraction(long totalBytes) {
    if (totalBytes >= COPY_COUNT * MIN_LARGE_BYTES) {
      return isUrgent ? TransferMemory.NORMAL_FRACTION : TransferMemory.LARGE_FRACTION;
    }
    return isUrgent ? 1 : TransferMemory.NORMAL_FRACTION;
  }

  public void release() {
    addTenantBytes(-reservation.getReservedBytes());
    tenantHashes = NO_TENANTS;
    reservation.releaseAll();
  }
}
