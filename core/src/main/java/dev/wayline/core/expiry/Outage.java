package dev.wayline.core.expiry;

/**
 * The latest period, on this server's monotonic clock, in which no server is known to have been
 * able to commit.
 *
 * @param endMillis {@link #ONGOING} while this server cannot commit
 * @param graceEndMillis the time until which holders may renew a lease that is due
 */
public record Outage(long startMillis, long endMillis, long graceEndMillis) {
  public static final long ONGOING = Long.MAX_VALUE;

  static final Outage NONE = new Outage(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);

  public boolean isOngoing() {
    return endMillis == ONGOING;
  }

  public long getOverlapMillis(long fromMillis, long toMillis) {
    long overlapStartMillis = Math.max(startMillis, fromMillis);
    long overlapEndMillis = Math.min(endMillis, toMillis);
    return overlapEndMillis > overlapStartMillis ? overlapEndMillis - overlapStartMillis : 0;
  }
}
