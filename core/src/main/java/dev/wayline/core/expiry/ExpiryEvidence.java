package dev.wayline.core.expiry;

/** What a server knows about the renewals that may not have reached one of its roots. */
record ExpiryEvidence(RootEvidence root, ServerEvidence server) {
  /**
   * The root's own loads and commits.
   *
   * @param committedMillis the latest time at which the root is known to have been able to commit
   * @param failoverCutoffMillis the latest deadline that a change of owner does not delay
   * @param skippedGraceEndMillis the periods that end by this time do not apply, because the root
   *     had no deadline during their stalls
   */
  record RootEvidence(
      long committedMillis,
      GracePeriods gracePeriods,
      long failoverCutoffMillis,
      long skippedGraceEndMillis) {}

  /**
   * What delays all roots of the server.
   *
   * @param stallStartMillis the start of the earliest stall that has not ended: no commit succeeds,
   *     a peer is silent, or the quorum is lost; {@link Long#MAX_VALUE} without one
   * @param input the progress of all loops of all servers
   */
  record ServerEvidence(long stallStartMillis, GracePeriods gracePeriods, InputProgress input) {}
}
