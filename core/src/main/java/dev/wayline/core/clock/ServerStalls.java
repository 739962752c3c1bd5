package dev.wayline.core.clock;

import org.jspecify.annotations.Nullable;

/**
 * The stalls that delay the expiries of all of a server's roots: outages, pauses of a loop or a
 * peer, and times in which commits were pending and none succeeded. Times are monotonic.
 * Thread-safe.
 */
public final class ServerStalls {
  private static final long NONE = Long.MAX_VALUE;
  private static final long MAX_LEAD_MILLIS = 1000;
  private static final long MIN_CHECK_INTERVAL_MILLIS = 100;

  private final GracePeriods gracePeriods = new GracePeriods();
  private final RootConflicts conflicts = new RootConflicts();

  /** No commit that started at or after this time has succeeded, although one is pending. */
  private long stallStartMillis = NONE;

  private long latestCommitStartMillis = Long.MIN_VALUE;

  /** Since when a peer may hold a renewal that has not arrived, or {@link Long#MAX_VALUE}. */
  private long peerSilenceStartMillis = NONE;

  private @Nullable Runnable checkPeers;
  private long peerCheckMillis = Long.MIN_VALUE;
  private long membersHorizonMillis = NONE;

  public RootConflicts getConflicts() {
    return conflicts;
  }

  public synchronized void setPeerSilenceStart(long startMillis) {
    peerSilenceStartMillis = startMillis;
  }

  /** {@code checkPeers} starts a round of heartbeats and a read of members, from any thread. */
  public synchronized void enablePeerChecks(Runnable checkPeers, long nowMillis) {
    this.checkPeers = checkPeers;
    membersHorizonMillis = nowMillis;
  }

  /** Starts a check, unless one has started since {@code deadlineMillis} or very recently. */
  public synchronized void requestPeerCheck(long deadlineMillis, long nowMillis) {
    if (checkPeers != null
        && peerCheckMillis < Math.min(deadlineMillis, nowMillis - MIN_CHECK_INTERVAL_MILLIS)) {
      peerCheckMillis = nowMillis;
      checkPeers.run();
    }
  }

  public synchronized void recordMembersRead(long startMillis) {
    membersHorizonMillis = Math.max(membersHorizonMillis, startMillis);
  }

  /** Returns the time after which an unknown server may have started. */
  public synchronized long getMembersHorizonMillis() {
    return membersHorizonMillis;
  }

  public synchronized void recordCommitStart(long nowMillis) {
    stallStartMillis = Math.min(stallStartMillis, nowMillis);
    latestCommitStartMillis = Math.max(latestCommitStartMillis, nowMillis);
  }

  /** A reply can be late, so a success proves only that the store worked at {@code startMillis}. */
  public synchronized void recordCommit(long startMillis, long nowMillis) {
    if (startMillis >= stallStartMillis) {
      long graceEndMillis = GracePeriods.computeGraceEndMillis(stallStartMillis, nowMillis);
      addGracePeriod(estimateStartMillis(nowMillis), graceEndMillis, nowMillis);
      stallStartMillis = latestCommitStartMillis > startMillis ? startMillis + 1 : NONE;
    }
  }

  /** Counts the lateness of an event that was due {@code intervalMillis} after the previous one. */
  public void recordTick(long previousMillis, long intervalMillis, long nowMillis) {
    long graceEndMillis =
        GracePeriods.computeGraceEndMillis(previousMillis + intervalMillis, nowMillis);
    addGracePeriod(previousMillis, graceEndMillis, nowMillis);
  }

  /** As {@link GracePeriods#addPeriod}. */
  public synchronized void addGracePeriod(long startMillis, long graceEndMillis, long nowMillis) {
    gracePeriods.addPeriod(startMillis, graceEndMillis, nowMillis);
  }

  /**
   * Returns the latest deadline that no stall, as far as it is known now, delays at {@code
   * timeMillis}.
   */
  public synchronized long getHorizonMillis(long timeMillis) {
    long openStallMillis = Math.min(estimateStartMillis(timeMillis), peerSilenceStartMillis);
    return Math.min(openStallMillis, gracePeriods.getHorizonMillis(timeMillis));
  }

  public synchronized boolean isInLongStall(long nowMillis) {
    return stallStartMillis <= nowMillis - GracePeriods.LONG_STALL_MILLIS;
  }

  /** Returns when the grace periods of all stalls that have ended will be over. */
  public synchronized long getGraceEndMillis() {
    return gracePeriods.getLatestEndMillis();
  }

  /**
   * An outage precedes the first commit that meets it, and so does the deadline for which that
   * commit was made. The deadline's root may be evicted, and must find it delayed at its next load.
   */
  private long estimateStartMillis(long nowMillis) {
    return stallStartMillis == NONE
        ? NONE
        : stallStartMillis - Math.clamp((nowMillis - stallStartMillis) / 4, 0, MAX_LEAD_MILLIS);
  }
}
