package dev.wayline.server.gateway;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.server.security.RefusedException;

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

  private final MemoryPool.Reservation reservation;
  private final boolean isUrgent;

  /** On a small heap, the largest legal request exceeds the pool. One at a time is admitted. */
  private final long maxCountedBytes;

  RequestMemory(MemoryPool pool, boolean isUrgent) {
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

  private double getMaxFraction(long totalBytes) {
    if (totalBytes >= COPY_COUNT * MIN_LARGE_BYTES) {
      return isUrgent ? TransferMemory.NORMAL_FRACTION : TransferMemory.LARGE_FRACTION;
    }
    return isUrgent ? 1 : TransferMemory.NORMAL_FRACTION;
  }

  public void release() {
    reservation.releaseAll();
  }
}
