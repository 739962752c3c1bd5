package dev.wayline.checker;

import dev.wayline.checker.proto.Report;
import dev.wayline.checker.proto.Violation;

/** Collects a {@link Report} in bounded memory. Thread-safe. */
final class Findings {
  private static final int MAX_DESCRIBED_COUNT = 100;

  private final Report.Builder report = Report.newBuilder();

  synchronized void addViolation(Violation violation) {
    report.setViolationCount(report.getViolationCount() + 1);
    if (report.getViolationsCount() < MAX_DESCRIBED_COUNT) {
      report.addViolations(violation);
    }
  }

  synchronized void addCompletionEvidence(long requestNumber, boolean isApplied, String evidence) {
    if (isApplied) {
      report.putAppliedCompletions(requestNumber, evidence);
    } else {
      report.putUnappliedCompletions(requestNumber, evidence);
    }
  }

  synchronized Report getReport() {
    return report.build();
  }
}
