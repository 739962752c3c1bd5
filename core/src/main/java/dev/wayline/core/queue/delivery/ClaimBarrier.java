package dev.wayline.core.queue.delivery;

/**
 * Delays one empty reply until the batches that emptied the backlog are claimed, since their calls
 * can still fail and return them. Later batches do not count: with steady traffic one is always
 * open, and no dequeue could be empty.
 */
final class ClaimBarrier {
  private final Claimer claimer;
  private final KeyAcquirer acquirer;

  // The claimer's counts when the backlog was seen to be empty.
  private long claimCount;
  private long returnCount = -1;

  ClaimBarrier(Claimer claimer, KeyAcquirer acquirer) {
    this.acquirer = acquirer;
    this.claimer = claimer;
  }

  /** Returns whether every message that was ready before the first invocation has been claimed. */
  boolean tryPass(boolean isBacklogEmpty) {
    if (isBacklogEmpty && returnCount != acquirer.getReturnCount()) {
      claimCount = claimer.getClaimCount();
      returnCount = acquirer.getReturnCount();
    }
    return isBacklogEmpty && !claimer.hasOpenClaimAmong(claimCount);
  }
}
