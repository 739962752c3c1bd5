package dev.wayline.core.runtime;

/**
 * Decides when a root that has two owners must stay unwritten. An owner that writes continuously
 * wins every CAS, and would expire the leases whose renewals wait at the other. Times are
 * monotonic.
 */
final class WritePauses {
  /** Covers the other owner's lost CAS, backoff, load and next CAS. */
  static final long PAUSE_MILLIS = 1000;

  /** A pause starts this long before a deadline, and counts for those this long after its end. */
  private static final long LEAD_MILLIS = 1500;

  /** Exceeds {@link #LEAD_MILLIS} by a pause and the longest backoff. */
  static final long RETRY_LEAD_MILLIS = LEAD_MILLIS + PAUSE_MILLIS + 2000;

  private long commitEndMillis = Long.MAX_VALUE;
  private long coveredDeadlineMillis = Long.MIN_VALUE;

  void recordCommit(long startMillis, long nowMillis) {
    if (commitEndMillis <= startMillis - PAUSE_MILLIS) {
      recordPause(startMillis);
    }
    commitEndMillis = nowMillis;
  }

  void recordPause(long endMillis) {
    coveredDeadlineMillis = endMillis + LEAD_MILLIS;
  }

  boolean isPauseDue(long deadlineMillis, long nowMillis) {
    return Math.max(deadlineMillis, nowMillis) > coveredDeadlineMillis
        && deadlineMillis <= nowMillis + LEAD_MILLIS;
  }
}
