package dev.wayline.core.runtime;

import java.util.function.LongSupplier;

/**
 * Decides when a root that has two owners must stay unwritten: from shortly before a deadline until
 * the other owner has committed its {@link BlockedCalls}. Times are monotonic.
 */
final class WritePauses {
  static final long POLL_MILLIS = 50;

  /** A pause starts at most this long before a deadline. */
  private static final long LEAD_MILLIS = 1500;

  /** Exceeds {@link #LEAD_MILLIS} by a slow write and the longest backoff. */
  static final long RETRY_LEAD_MILLIS = LEAD_MILLIS + 1000 + 2000;

  /** A peer that only had a stale version has committed and reported that within this time. */
  private static final long MIN_STALL_MILLIS = 800;

  private static final long MAX_PAUSE_MILLIS = 4000;

  private final LongSupplier peerStallStartMillis;
  private long startMillis;
  private long nextStartMillis = Long.MIN_VALUE;

  WritePauses(LongSupplier peerStallStartMillis) {
    this.peerStallStartMillis = peerStallStartMillis;
  }

  boolean tryStartPause(long deadlineMillis, long nowMillis) {
    startMillis = nowMillis;
    return nowMillis >= nextStartMillis
        && deadlineMillis <= nowMillis + LEAD_MILLIS
        && peerStallStartMillis.getAsLong() <= nowMillis - MIN_STALL_MILLIS;
  }

  boolean tryEndPause(long nowMillis) {
    long pauseMillis = nowMillis - startMillis;
    // Each report gives a slightly different start for the same stall.
    if (pauseMillis < MAX_PAUSE_MILLIS
        && peerStallStartMillis.getAsLong() <= startMillis - MIN_STALL_MILLIS / 2) {
      return false;
    }
    // This owner keeps at least half of the time.
    nextStartMillis = nowMillis + pauseMillis;
    return true;
  }
}
