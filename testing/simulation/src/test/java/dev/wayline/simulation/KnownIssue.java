package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Assumptions;

/** Marks the assertion of a known issue, or of a documented limit, as expected to fail. */
final class KnownIssue {
  private KnownIssue() {}

  /** Skips the test if {@code assertion} fails, and fails it once the bug is fixed. */
  static void expectFailure(ThrowingCallable assertion) {
    assertThatThrownBy(assertion, "the known issue is fixed; remove its mark and its line in docs/")
        .isInstanceOf(AssertionError.class);
    Assumptions.abort("Expected failure of a known issue");
  }

  /** Without the bug's trigger, the test is a control, and {@code assertion} must pass. */
  static void expectFailureIf(boolean hasTrigger, Runnable assertion) {
    if (hasTrigger) {
      expectFailure(assertion::run);
    } else {
      assertion.run();
    }
  }
}
