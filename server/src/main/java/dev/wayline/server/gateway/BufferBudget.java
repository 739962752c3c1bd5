package dev.wayline.server.gateway;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.security.RefusedException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of all large transfers on a server together. It is thread-safe. */
public final class BufferBudget {
  /** Requests up to this size are never refused, so large transfers cannot block a renewal. */
  private static final long EXEMPT_BYTES = 64 << 10;

  private final AtomicLong availableBytes;

  public BufferBudget(long capacityBytes) {
    this.availableBytes = new AtomicLong(capacityBytes);
  }

  public Reservation openReservation() {
    return new Reservation();
  }

  /** One request's part of the budget. It is used by one thread at a time. */
  public final class Reservation {
    private long reservedBytes;

    /** Raises the reservation to {@code totalBytes}, unless it is that large already. */
    public void reserveBytes(long totalBytes) throws RefusedException {
      long extraBytes = totalBytes - EXEMPT_BYTES - reservedBytes;
      if (extraBytes <= 0) {
        return;
      }
      if (availableBytes.addAndGet(-extraBytes) < 0) {
        availableBytes.addAndGet(extraBytes);
        throw new RefusedException(
            FailureCode.OVERLOADED,
            "Other large transfers are using all of this server's buffer memory. Retry later.");
      }
      reservedBytes += extraBytes;
    }

    public void releaseBytes() {
      if (reservedBytes > 0) {
        availableBytes.addAndGet(reservedBytes);
        reservedBytes = 0;
      }
    }
  }
}
