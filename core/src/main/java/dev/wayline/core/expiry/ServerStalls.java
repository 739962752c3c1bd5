package dev.wayline.core.expiry;

import dev.wayline.core.expiry.ExpiryEvidence.ServerEvidence;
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

  /**
   * A check skips a peer with a heartbeat in flight. After this time, the periodic ones suffice.
   */
  private static final long CHECK_RETRY_MILLIS = 200;

  private GracePeriods gracePeriods = GracePeriods.EMPTY;

  /** Of all servers. It stands still during an overload. */
  private volatile InputProgress input = InputProgress.UNLIMITED;

  /** The loops must get to this time for an overload to be over. */
  private long overloadEndMillis = Long.MIN_VALUE;

  /** No commit that started at or after this time has succeeded, although one is pending. */
  private long stallStartMillis = NONE;

  private long latestCommitStartMillis = Long.MIN_VALUE;
  private long ownerChangeMillis = Long.MIN_VALUE;

  /** Since when a peer may hold a renewal that has not arrived, or {@link Long#MAX_VALUE}. */
  private long peerSilenceStartMillis = NONE;

  private @Nullable Runnable checkPeers;
  private long peerCheckMillis = Long.MIN_VALUE;

  /** Since when another side of a network partition may have been serving. */
  private long quorumLossMillis = NONE;

  public synchronized void setPeerSilenceStart(long startMillis) {
    peerSilenceStartMillis = startMillis;
  }

  /**
   * Takes the progress of all servers. Loops that lag for a second make renewals time out, so their
   * progress counts again only once they have kept up for a whole grace period.
   */
  public synchronized void recordInput(InputProgress progress, long nowMillis) {
    if (progress.lagMillis() >= GracePeriods.LONG_STALL_MILLIS) {
      overloadEndMillis = nowMillis + GracePeriods.MAX_GRACE_MILLIS;
    }
    if (progress.processedMillis() >= overloadEndMillis) {
      input = progress;
    } else {
      long processedMillis = Math.min(input.processedMillis(), progress.processedMillis());
      long lagMillis = Math.max(input.lagMillis(), progress.lagMillis());
      input =
          new InputProgress(processedMillis, Math.min(lagMillis, GracePeriods.LONG_STALL_MILLIS));
    }
  }

  /** {@code checkPeers} starts a round of probes and heartbeats, from any thread. */
  public synchronized void enablePeerChecks(Runnable checkPeers) {
    this.checkPeers = checkPeers;
  }

  /** Starts a check if {@code timeMillis} has passed, unless one has started very recently. */
  synchronized void requestPeerCheck(long timeMillis, long nowMillis) {
    if (checkPeers != null
        && timeMillis <= nowMillis
        && peerCheckMillis
            < Math.min(timeMillis + CHECK_RETRY_MILLIS, nowMillis - MIN_CHECK_INTERVAL_MILLIS)) {
      peerCheckMillis = nowMillis;
      checkPeers.run();
    }
  }

  /** Another side may hold renewals that this server's commits block, until one side gives way. */
  public synchronized void recordQuorum(boolean hasQuorum, long nowMillis) {
    quorumLossMillis =
        hasQuorum ? NONE : Math.min(quorumLossMillis, nowMillis - GracePeriods.MAX_GRACE_MILLIS);
  }

  /**
   * Counts an outage of writes that ended at {@code endMillis}. An idle server sends no write but
   * that of {@code clocks}, so the outage may have begun a whole interval before that one.
   */
  public void recordWriteOutage(long endMillis, long nowMillis) {
    addGracePeriod(
        endMillis - GracePeriods.MAX_GRACE_MILLIS,
        endMillis + GracePeriods.MAX_GRACE_MILLIS,
        nowMillis);
  }

  public synchronized void recordOwnerChange(long nowMillis) {
    ownerChangeMillis = Math.max(ownerChangeMillis, nowMillis);
  }

  synchronized void recordCommitStart(long nowMillis) {
    stallStartMillis = Math.min(stallStartMillis, nowMillis);
    latestCommitStartMillis = Math.max(latestCommitStartMillis, nowMillis);
  }

  /** A reply can be late, so a success proves only that the store worked at {@code startMillis}. */
  synchronized void recordCommit(long startMillis, long nowMillis) {
    if (startMillis >= stallStartMillis) {
      long graceEndMillis = GracePeriods.computeGraceEndMillis(stallStartMillis, nowMillis);
      addGracePeriod(estimateStartMillis(nowMillis), graceEndMillis, nowMillis);
      stallStartMillis = latestCommitStartMillis > startMillis ? startMillis + 1 : NONE;
    }
  }

  /** Counts the lateness of an event that was due {@code intervalMillis} after the previous one. */
  void recordTick(long previousMillis, long intervalMillis, long nowMillis) {
    long graceEndMillis =
        GracePeriods.computeGraceEndMillis(previousMillis + intervalMillis, nowMillis);
    addGracePeriod(previousMillis, graceEndMillis, nowMillis);
  }

  /** Delays the deadlines after {@code startMillis} until {@code graceEndMillis}. */
  synchronized void addGracePeriod(long startMillis, long graceEndMillis, long nowMillis) {
    if (graceEndMillis > nowMillis) {
      gracePeriods =
          gracePeriods.withPeriod(startMillis, graceEndMillis, getObsoleteMillis(nowMillis));
    }
  }

  /** Returns the latest end of a grace period that can delay no expiry any more. */
  long getObsoleteMillis(long nowMillis) {
    InputProgress progress = input;
    return Math.clamp(
        progress.processedMillis() - progress.getTransitMillis(),
        nowMillis - ExpiryRule.MAX_INPUT_DELAY_MILLIS,
        nowMillis);
  }

  synchronized ServerEvidence collectEvidence(long nowMillis) {
    // Leases must expire although the endpoint of the clocks object is down.
    long quorumMillis = Math.max(quorumLossMillis, nowMillis - ExpiryRule.MAX_INPUT_DELAY_MILLIS);
    return new ServerEvidence(
        Math.min(getOpenStallStartMillis(nowMillis), quorumMillis), gracePeriods, input);
  }

  /** Returns the latest deadline that no stall delays. */
  synchronized long getHorizonMillis(long nowMillis) {
    return Math.min(getOpenStallStartMillis(nowMillis), gracePeriods.getHorizonMillis(nowMillis));
  }

  private long getOpenStallStartMillis(long nowMillis) {
    return Math.min(estimateStartMillis(nowMillis), peerSilenceStartMillis);
  }

  synchronized boolean isInLongStall(long nowMillis) {
    return stallStartMillis <= nowMillis - GracePeriods.LONG_STALL_MILLIS;
  }

  /** Returns when the grace periods of all stalls that have ended will be over. */
  synchronized long getGraceEndMillis() {
    return gracePeriods.getLatestEndMillis();
  }

  /**
   * An outage precedes the first commit that meets it, and so does the deadline for which that
   * commit was made. The deadline's root may be evicted, and must find it delayed at its next load.
   *
   * <p>No server commits for the deadline of a root that has moved and is not loaded. So a long
   * stall that begins in the grace period of a move covers that period too.
   */
  private long estimateStartMillis(long nowMillis) {
    if (stallStartMillis == NONE) {
      return NONE;
    }
    long earliestMoveMillis = stallStartMillis - GracePeriods.MAX_GRACE_MILLIS;
    return ownerChangeMillis >= earliestMoveMillis && isInLongStall(nowMillis)
        ? earliestMoveMillis
        : stallStartMillis - Math.clamp((nowMillis - stallStartMillis) / 4, 0, MAX_LEAD_MILLIS);
  }
}
