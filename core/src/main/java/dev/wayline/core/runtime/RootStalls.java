package dev.wayline.core.runtime;

import dev.wayline.core.clock.GracePeriods;
import dev.wayline.core.clock.ServerStalls;

/**
 * Applies {@link GracePeriods} to one root, across its reloads. Its own loads and commits are
 * stalls too, since one endpoint may be down, or one prefix throttled, while other roots commit.
 *
 * <p>Only a write reveals an outage, so any time since the start of the root's last successful
 * commit may belong to one. A deadline in that time waits for the next commit. Times are monotonic.
 */
final class RootStalls {
  private static final long NONE = Long.MAX_VALUE;

  private final long rootHash;
  private final long creationMillis;
  private final ServerStalls serverStalls;
  private final GracePeriods gracePeriods = new GracePeriods();

  /** The latest time at which the root is known to have been able to commit. */
  private long provenMillis;

  private long pendingSinceMillis = NONE;

  /** Whether the pending load or commit continues a stall of unknown length. */
  private boolean isStallInherited;

  /** The grace periods that end by this time do not apply to the root. */
  private long skippedGraceEndMillis = Long.MIN_VALUE;

  /** The latest deadline that a change of owner does not delay. */
  private long inheritedHorizonMillis = GracePeriods.UNKNOWN_START;

  RootStalls(long rootHash, ServerStalls serverStalls, long nowMillis) {
    this.rootHash = rootHash;
    this.creationMillis = nowMillis;
    this.serverStalls = serverStalls;
    // A renewal would have loaded the root, so a lease that ended earlier needs no commit first.
    this.provenMillis = Math.min(nowMillis, serverStalls.getHorizonMillis(nowMillis));
  }

  /** Notes a change of owner. The previous owner's commits may have been stalled for any time. */
  void recordMove(long moveMillis, long nowMillis) {
    provenMillis = GracePeriods.UNKNOWN_START;
    gracePeriods.addPeriod(provenMillis, moveMillis + GracePeriods.MAX_GRACE_MILLIS, nowMillis);
  }

  /** Makes the deadlines after {@code timeMillis} wait for the next commit. */
  void requireCommitAfter(long timeMillis) {
    provenMillis = Math.min(provenMillis, timeMillis);
  }

  /** A store error before a new owner's first commit shows that the earlier stall has not ended. */
  void recordFailedRequest() {
    isStallInherited = provenMillis == GracePeriods.UNKNOWN_START;
  }

  /** After a failure, the stall counts from the first load or commit. */
  void recordLoadStart(long nowMillis) {
    pendingSinceMillis = Math.min(pendingSinceMillis, nowMillis);
  }

  void recordLoad(boolean hasDeadlines, long nowMillis) {
    endStall(nowMillis);
    // Without a deadline, no holder was affected by the stalls so far.
    skippedGraceEndMillis =
        hasDeadlines
            ? Long.MIN_VALUE
            : Math.max(gracePeriods.getLatestEndMillis(), serverStalls.getGraceEndMillis());
  }

  /** {@code horizonMillis} is the loaded version's {@link FailoverGraceCutoff}. */
  void setInheritedHorizon(long horizonMillis) {
    inheritedHorizonMillis = horizonMillis;
  }

  void recordCommitStart(long nowMillis) {
    pendingSinceMillis = Math.min(pendingSinceMillis, nowMillis);
    serverStalls.recordCommitStart(nowMillis);
  }

  void recordCommit(long startMillis, long nowMillis) {
    endStall(nowMillis);
    provenMillis = startMillis;
    serverStalls.recordCommit(startMillis, nowMillis);
  }

  /** Passes the stall of a root that is evicted during its load on to the root's next load. */
  void recordEviction(long nowMillis) {
    if (pendingSinceMillis != NONE) {
      serverStalls.addGracePeriod(provenMillis, computeGraceEndMillis(nowMillis), nowMillis);
    }
  }

  /** Returns whether {@code deadlineMillis} waits for a commit that nothing has started. */
  boolean needsCommit(long deadlineMillis, long nowMillis) {
    // The commit that began the server's stall may have been abandoned, so only another can end it.
    return pendingSinceMillis == NONE
        && (deadlineMillis > provenMillis || serverStalls.isInLongStall(nowMillis));
  }

  void requestPeerCheck(long deadlineMillis, long nowMillis) {
    serverStalls.requestPeerCheck(deadlineMillis, nowMillis);
  }

  /** Returns whether an eviction, which discards this object, could shorten a grace period. */
  boolean mayDelayDeadline(long deadlineMillis, long nowMillis) {
    return deadlineMillis <= Math.max(nowMillis, gracePeriods.getLatestEndMillis());
  }

  /** Returns the end of the root's own last grace period. */
  long getGraceEndMillis() {
    return gracePeriods.getLatestEndMillis();
  }

  /** Returns the latest deadline whose row may expire now. */
  long getHorizonMillis(long nowMillis) {
    long timeMillis = Math.max(nowMillis, skippedGraceEndMillis);
    long rootMillis = Math.min(provenMillis, gracePeriods.getHorizonMillis(timeMillis));
    return Math.min(
        rootMillis == GracePeriods.UNKNOWN_START ? inheritedHorizonMillis : rootMillis,
        getServerHorizonMillis(timeMillis, nowMillis));
  }

  /** The control loop passes a new server's stall from one horizon to the next, in this order. */
  private long getServerHorizonMillis(long timeMillis, long nowMillis) {
    // Before creationMillis, this server wrote nothing that could block another's renewals.
    long horizonMillis = Math.max(creationMillis, serverStalls.getMembersHorizonMillis());
    horizonMillis = Math.min(horizonMillis, serverStalls.getHorizonMillis(timeMillis));
    return Math.min(
        horizonMillis, serverStalls.getConflicts().getHorizonMillis(rootHash, nowMillis));
  }

  private void endStall(long nowMillis) {
    gracePeriods.addPeriod(provenMillis, computeGraceEndMillis(nowMillis), nowMillis);
    pendingSinceMillis = NONE;
    isStallInherited = false;
  }

  private long computeGraceEndMillis(long nowMillis) {
    return isStallInherited
        ? nowMillis + GracePeriods.MAX_GRACE_MILLIS
        : GracePeriods.computeGraceEndMillis(pendingSinceMillis, nowMillis);
  }
}
