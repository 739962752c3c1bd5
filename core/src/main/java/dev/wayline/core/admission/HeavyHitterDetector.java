package dev.wayline.core.admission;

/**
 * Detects that one tenant's new work makes up over two thirds of the calls that a loop delays. It
 * is the Boyer-Moore majority vote, with a bounded count so that it follows a change.
 */
final class HeavyHitterDetector {
  private static final int MAX_VOTE_COUNT = 1024;
  private static final int OPPOSING_VOTE_WEIGHT = 2;

  private long candidateHash;
  private int voteCount;

  void recordCall(AdmissionClass admissionClass) {
    if (admissionClass.isNewWork()
        && (voteCount == 0 || admissionClass.getTenantHash() == candidateHash)) {
      candidateHash = admissionClass.getTenantHash();
      voteCount = Math.min(MAX_VOTE_COUNT, voteCount + 1);
    } else {
      voteCount = Math.max(0, voteCount - OPPOSING_VOTE_WEIGHT);
    }
  }

  boolean isFlooded() {
    return voteCount >= MAX_VOTE_COUNT / 4;
  }
}
