package dev.wayline.core.expiry;

import dev.wayline.core.expiry.ExpiryEvidence.RootEvidence;

/**
 * Collects the {@link ExpiryEvidence} of one root, across its reloads. Its own loads and commits
 * are stalls too, since one endpoint may be down, or one prefix throttled, while other roots
 * commit.
 *
 * <p>Only a write reveals an outage, so any time since the start of the root's last successful
 * commit may belong to one. A deadline in that time waits for the next commit. Times are monotonic.
 */
public final class RootStalls {
  private static final long NONE = Long.MAX_VALUE;

  /** Lets one check suffice, although it may measure a millisecond more of lag. */
  private static final long CHECK_MARGIN_MILLIS = 6;

  private final ServerStalls serverStalls;
  private GracePeriods gracePeriods = GracePeriods.EMPTY;

  /** The latest time at which the root is known to have been able to commit. */
  private long provenMillis;

  private long pendingSinceMillis = NONE;
  private long awaitedMillis;

  /** Whether the pending load or commit continues a stall of unknown length. */
  private boolean isStallInherited;

  /** The grace periods that end by this time do not apply to the root. */
  private long skippedGraceEndMillis = Long.MIN_VALUE;

  /** The latest deadline that a change of owner does not delay. */
  private long inheritedHorizonMillis = GracePeriods.UNKNOWN_START;

  public RootStalls(ServerStalls serverStalls, long nowMillis) {
    this.serverStalls = serverStalls;
    // A renewal would have loaded the root, so a lease that ended earlier needs no commit first.
    this.provenMillis = Math.min(nowMillis, serverStalls.getHorizonMillis(nowMillis));
  }

  /** Notes a change of owner. The previous owner's commits may have been stalled for any time. */
  public void recordMove(long moveMillis, long nowMillis) {
    provenMillis = GracePeriods.UNKNOWN_START;
    addGracePeriod(moveMillis + GracePeriods.MAX_GRACE_MILLIS, nowMillis);
  }

  /** Makes the deadlines after {@code timeMillis} wait for the next commit. */
  public void requireCommitAfter(long timeMillis) {
    provenMillis = Math.min(provenMillis, timeMillis);
  }

  /** A store error before a new owner's first commit shows that the earlier stall has not ended. */
  public void recordFailedRequest() {
    isStallInherited = provenMillis == GracePeriods.UNKNOWN_START;
  }

  /** After a failure, the stall counts from the first load or commit. */
  public void recordLoadStart(long nowMillis) {
    pendingSinceMillis = Math.min(pendingSinceMillis, nowMillis);
  }

  public void recordLoad(boolean hasDeadlines, long nowMillis) {
    endStall(nowMillis);
    // Without a deadline, no holder was affected by the stalls so far.
    skippedGraceEndMillis =
        hasDeadlines
            ? Long.MIN_VALUE
            : Math.max(gracePeriods.getLatestEndMillis(), serverStalls.getGraceEndMillis());
  }

  /** {@code horizonMillis} is the loaded version's {@link FailoverGraceCutoff}. */
  public void setInheritedHorizon(long horizonMillis) {
    inheritedHorizonMillis = horizonMillis;
  }

  public void recordCommitStart(long nowMillis) {
    pendingSinceMillis = Math.min(pendingSinceMillis, nowMillis);
    serverStalls.recordCommitStart(nowMillis);
  }

  public void recordCommit(long startMillis, long nowMillis) {
    endStall(nowMillis);
    provenMillis = startMillis;
    serverStalls.recordCommit(startMillis, nowMillis);
  }

  /** Passes the stall of a root that is evicted during its load on to the root's next load. */
  public void recordEviction(long nowMillis) {
    if (pendingSinceMillis != NONE) {
      serverStalls.addGracePeriod(provenMillis, computeGraceEndMillis(nowMillis), nowMillis);
    }
  }

  /**
   * Returns whether a row with {@code deadlineMillis} may expire now. Otherwise it asks for the
   * evidence that is missing, which may run {@code requestCommit}.
   */
  public boolean tryExpire(long deadlineMillis, long nowMillis, Runnable requestCommit) {
    ExpiryEvidence evidence = collectEvidence(nowMillis);
    if (ExpiryRule.computeEarliestExpiry(deadlineMillis, evidence) <= nowMillis) {
      return true;
    }
    serverStalls.requestPeerCheck(deadlineMillis, nowMillis);
    awaitedMillis = ExpiryRule.computeGraceEndMillis(deadlineMillis, evidence);
    if (!ExpiryRule.isAwaitingCommit(deadlineMillis, evidence.root())) {
      long transitMillis = evidence.server().input().getTransitMillis();
      serverStalls.requestPeerCheck(awaitedMillis + transitMillis + CHECK_MARGIN_MILLIS, nowMillis);
    }
    // The commit that began the server's stall may have been abandoned, so only another can end it.
    if (pendingSinceMillis == NONE
        && (deadlineMillis > provenMillis || serverStalls.isInLongStall(nowMillis))) {
      requestCommit.run();
    }
    return false;
  }

  /** Returns whether {@code deadlineMillis} waits for a commit, and none is pending. */
  public boolean needsCommit(long deadlineMillis) {
    return pendingSinceMillis == NONE && deadlineMillis > provenMillis;
  }

  /** Returns whether an eviction, which discards this object, could shorten a grace period. */
  public boolean mayDelayDeadline(long deadlineMillis, long nowMillis) {
    return deadlineMillis <= Math.max(nowMillis, gracePeriods.getLatestEndMillis());
  }

  /** Returns the end of the grace period of the last deadline that could not expire. */
  public long getAwaitedMillis() {
    return awaitedMillis;
  }

  private ExpiryEvidence collectEvidence(long nowMillis) {
    return new ExpiryEvidence(
        new RootEvidence(provenMillis, gracePeriods, inheritedHorizonMillis, skippedGraceEndMillis),
        serverStalls.collectEvidence(nowMillis));
  }

  private void addGracePeriod(long graceEndMillis, long nowMillis) {
    if (graceEndMillis > nowMillis) {
      long obsoleteMillis = serverStalls.getObsoleteMillis(nowMillis);
      gracePeriods = gracePeriods.withPeriod(provenMillis, graceEndMillis, obsoleteMillis);
    }
  }

  private void endStall(long nowMillis) {
    addGracePeriod(computeGraceEndMillis(nowMillis), nowMillis);
    pendingSinceMillis = NONE;
    isStallInherited = false;
  }

  private long computeGraceEndMillis(long nowMillis) {
    return isStallInherited
        ? nowMillis + GracePeriods.MAX_GRACE_MILLIS
        : GracePeriods.computeGraceEndMillis(pendingSinceMillis, nowMillis);
  }
}
