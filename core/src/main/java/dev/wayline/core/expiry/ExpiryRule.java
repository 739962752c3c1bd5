package dev.wayline.core.expiry;

import dev.wayline.core.expiry.ExpiryEvidence.RootEvidence;

/** The rule that delays an expiry until its holder has had a chance to renew, as pure functions. */
public final class ExpiryRule {
  /** The longest time by which lagging loops delay an expiry. */
  public static final long MAX_INPUT_DELAY_MILLIS = 30_000;

  /** The time of an expiry that waits for the end of a stall. */
  static final long UNKNOWN = Long.MAX_VALUE;

  private ExpiryRule() {}

  /**
   * Returns the earliest time at which a row with {@code deadlineMillis} may expire, or {@link
   * #UNKNOWN}. Later evidence can give an earlier time.
   */
  static long computeEarliestExpiry(long deadlineMillis, ExpiryEvidence evidence) {
    if (isAwaitingCommit(deadlineMillis, evidence.root())
        || deadlineMillis > evidence.server().stallStartMillis()) {
      return UNKNOWN;
    }
    long graceEndMillis = computeGraceEndMillis(deadlineMillis, evidence);
    InputProgress input = evidence.server().input();
    return input.processedMillis() >= graceEndMillis + input.getTransitMillis()
        ? graceEndMillis
        : graceEndMillis + MAX_INPUT_DELAY_MILLIS;
  }

  /** Only a write reveals an outage, so a deadline needs a commit that started after it. */
  static boolean isAwaitingCommit(long deadlineMillis, RootEvidence root) {
    return deadlineMillis
        > GracePeriods.resolveStartMillis(root.committedMillis(), root.failoverCutoffMillis());
  }

  /** Returns until when a renewal counts as punctual, given the stalls that have ended. */
  static long computeGraceEndMillis(long deadlineMillis, ExpiryEvidence evidence) {
    RootEvidence root = evidence.root();
    long endMillis =
        Math.max(
            root.gracePeriods().findEndMillis(deadlineMillis, root.failoverCutoffMillis()),
            evidence
                .server()
                .gracePeriods()
                .findEndMillis(deadlineMillis, GracePeriods.UNKNOWN_START));
    return endMillis > root.skippedGraceEndMillis()
        ? Math.max(deadlineMillis, endMillis)
        : deadlineMillis;
  }
}
