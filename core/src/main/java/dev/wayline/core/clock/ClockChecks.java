package dev.wayline.core.clock;

/**
 * Checks a server's wall clock against the store's, as pure functions. A store time of 0 is
 * unknown. See journal/decisions/store-date-header.md.
 */
public final class ClockChecks {
  /** A {@code Date} header is truncated to seconds, and then spends some time in transit. */
  public static final long STORE_ERROR_MILLIS = 1200;

  /** A start below the cluster time of existing roots would shorten new delays when they load. */
  private static final long MAX_UNCHECKED_LEAD_MILLIS = 30_000;

  /** S3 refuses a request whose signature is further from its own time. */
  public static final long MAX_SKEW_MILLIS = 900_000;

  private ClockChecks() {}

  /** The cluster time, a server's wall time and the store's time at one moment. */
  public record Reading(long clusterMillis, long wallMillis, long storeMillis) {
    public static final Reading NONE = new Reading(0, 0, 0);

    /** The cluster time stands in for a store whose responses have no {@code Date} header. */
    public long getStoreOrClusterMillis() {
      return storeMillis == 0 ? clusterMillis : storeMillis;
    }
  }

  /** Returns the cluster time of a server that has no peer. {@code saved} is from the bucket. */
  public static long computeStartMillis(Reading saved, long wallMillis, long storeMillis) {
    if (saved.clusterMillis == 0) {
      boolean isAhead = storeMillis > 0 && wallMillis > storeMillis + MAX_UNCHECKED_LEAD_MILLIS;
      return isAhead ? storeMillis : wallMillis;
    }
    // The cluster time may have been behind the wall clock already, which is not downtime.
    long continuedMillis = saved.clusterMillis + estimateDowntime(saved, wallMillis, storeMillis);
    return Math.max(saved.clusterMillis, Math.min(wallMillis, continuedMillis));
  }

  /**
   * Returns the later of the server's and the store's time, unless that is far ahead of the other
   * and the cluster time does not show that the other has gone back.
   */
  public static long estimateWallMillis(Reading now) {
    long storeMillis = now.getStoreOrClusterMillis();
    long earlierMillis = Math.min(now.wallMillis, storeMillis);
    long laterMillis = Math.max(now.wallMillis, storeMillis);
    boolean trustsLater =
        laterMillis <= earlierMillis + MAX_SKEW_MILLIS
            || earlierMillis < now.clusterMillis - MAX_SKEW_MILLIS;
    return trustsLater ? laterMillis : earlierMillis;
  }

  /** For a command, which has no cluster time. A time that is too late would disable the floor. */
  public static long selectEarlierMillis(long wallMillis, long storeMillis) {
    return storeMillis == 0 ? wallMillis : Math.min(wallMillis, storeMillis);
  }

  /** Prefers the store's clock if it certainly shows less, and ignores one that has gone back. */
  private static long estimateDowntime(Reading saved, long wallMillis, long storeMillis) {
    long wallElapsedMillis = wallMillis - saved.wallMillis;
    // Release 0.4.0 saved no store time.
    long storeElapsedMillis =
        storeMillis - (saved.storeMillis == 0 ? saved.wallMillis : saved.storeMillis);
    long maxElapsedMillis = storeElapsedMillis + STORE_ERROR_MILLIS;
    boolean usesStoreClock =
        maxElapsedMillis >= 0 && (wallElapsedMillis < 0 || maxElapsedMillis < wallElapsedMillis);
    return Math.max(
        0, usesStoreClock ? storeElapsedMillis - STORE_ERROR_MILLIS : wallElapsedMillis);
  }
}
