package dev.wayline.core.runtime;

/**
 * Delays one root's expiries while its load or commit is stuck, and for a grace period afterwards.
 * No renewal is confirmed meanwhile, even if other roots commit, so that there is no {@link
 * Outage}: one endpoint may be down, or one prefix throttled. Times are monotonic.
 */
final class CommitStalls {
  private static final long STALL_MILLIS = 1000;
  private static final long NONE = Long.MAX_VALUE;

  /** Shorter than {@link Outage#GRACE_MILLIS}, so that work resumes within 3 s of a crash. */
  private static final long TAKEOVER_GRACE_MILLIS = 1000;

  /** Exceeds the age of any deadline, and does not overflow when subtracted from a time. */
  private static final long UNKNOWN_STALL_MILLIS = Long.MAX_VALUE / 4;

  private long pendingSinceMillis = NONE;
  private long stallStartMillis;
  private long graceEndMillis = Long.MIN_VALUE;
  private long takeoverEndMillis = Long.MIN_VALUE;

  /**
   * Assumes that the previous owner's commits were stalled for an unknown time. No row expires for
   * {@link #TAKEOVER_GRACE_MILLIS}, and a write that starts meanwhile and stalls continues that
   * stall.
   */
  void recordTakeover(long nowMillis) {
    takeoverEndMillis = nowMillis + TAKEOVER_GRACE_MILLIS;
  }

  /** Starts a load or a write. After a failure, the time counts from the first of them. */
  void recordStart(long nowMillis) {
    pendingSinceMillis = Math.min(pendingSinceMillis, nowMillis);
  }

  void recordSuccess(long nowMillis) {
    if (isStalled(nowMillis)) {
      // Each stall replaces the previous one, so leases expire even if every write is this slow.
      stallStartMillis =
          isTakingOver(nowMillis) ? nowMillis - UNKNOWN_STALL_MILLIS : pendingSinceMillis;
      graceEndMillis = nowMillis + Outage.GRACE_MILLIS;
    }
    pendingSinceMillis = NONE;
  }

  /** Returns how long ago a deadline must have passed for its row to expire now. */
  long getExpiryDelayMillis(long nowMillis) {
    if (isTakingOver(nowMillis)) {
      return UNKNOWN_STALL_MILLIS;
    }
    if (nowMillis < graceEndMillis) {
      return nowMillis - stallStartMillis;
    }
    return isStalled(nowMillis) ? nowMillis - pendingSinceMillis : 0;
  }

  private boolean isTakingOver(long nowMillis) {
    return Math.min(nowMillis, pendingSinceMillis) < takeoverEndMillis;
  }

  private boolean isStalled(long nowMillis) {
    return pendingSinceMillis != NONE && nowMillis - pendingSinceMillis >= STALL_MILLIS;
  }
}
