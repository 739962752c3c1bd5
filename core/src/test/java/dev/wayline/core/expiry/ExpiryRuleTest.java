package dev.wayline.core.expiry;

import static dev.wayline.core.expiry.ExpiryRule.MAX_INPUT_DELAY_MILLIS;
import static dev.wayline.core.expiry.ExpiryRule.UNKNOWN;
import static dev.wayline.core.expiry.GracePeriods.UNKNOWN_START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.expiry.ExpiryEvidence.RootEvidence;
import dev.wayline.core.expiry.ExpiryEvidence.ServerEvidence;
import org.junit.jupiter.api.Test;

/** Each test changes evidence that would let the deadline expire at once. */
class ExpiryRuleTest {
  private static final long DEADLINE_MILLIS = 10_000;

  private long committedMillis = DEADLINE_MILLIS;
  private long failoverCutoffMillis;
  private long skippedGraceEndMillis;
  private long stallStartMillis = DEADLINE_MILLIS;
  private GracePeriods rootPeriods = GracePeriods.EMPTY;
  private GracePeriods serverPeriods = GracePeriods.EMPTY;
  private InputProgress input = InputProgress.UNLIMITED;

  @Test
  void deadlineWaitsForALaterCommit() {
    assertThat(computeExpiryMillis()).isEqualTo(DEADLINE_MILLIS);

    committedMillis--;

    assertThat(computeExpiryMillis()).isEqualTo(UNKNOWN);
  }

  @Test
  void deadlineWaitsForTheEndOfAnEarlierStall() {
    stallStartMillis--;

    assertThat(computeExpiryMillis()).isEqualTo(UNKNOWN);
  }

  @Test
  void deadlineWaitsForTheGracePeriodsOfEarlierStallsOnly() {
    rootPeriods = createPeriod(9_999, 11_000).withPeriod(DEADLINE_MILLIS, 15_000, 0);
    assertThat(computeExpiryMillis()).isEqualTo(11_000);

    serverPeriods = createPeriod(9_000, 12_000);
    assertThat(computeExpiryMillis()).isEqualTo(12_000);

    skippedGraceEndMillis = 12_000;
    assertThat(computeExpiryMillis()).isEqualTo(DEADLINE_MILLIS);
  }

  @Test
  void failoverCutoffCancelsOnlyTheDelayOfAChangeOfOwner() {
    committedMillis = UNKNOWN_START;
    rootPeriods = createPeriod(UNKNOWN_START, 13_000);
    assertThat(computeExpiryMillis()).isEqualTo(UNKNOWN);

    failoverCutoffMillis = DEADLINE_MILLIS;
    assertThat(computeExpiryMillis()).isEqualTo(DEADLINE_MILLIS);

    serverPeriods = createPeriod(UNKNOWN_START, 11_000);
    assertThat(computeExpiryMillis()).isEqualTo(11_000);

    rootPeriods = rootPeriods.withPeriod(9_000, 14_000, 0);
    assertThat(computeExpiryMillis()).isEqualTo(14_000);
  }

  @Test
  void loopsMustProcessTheirInputUpToTheEndOfTheGracePeriod() {
    serverPeriods = createPeriod(9_000, 12_000);

    input = new InputProgress(11_999, 0);
    assertThat(computeExpiryMillis()).isEqualTo(12_000 + MAX_INPUT_DELAY_MILLIS);

    input = new InputProgress(12_000, 0);
    assertThat(computeExpiryMillis()).isEqualTo(12_000);
  }

  @Test
  void renewalGetsTimeToPassLaggingLoops() {
    input = new InputProgress(DEADLINE_MILLIS + 499, 100);
    assertThat(computeExpiryMillis()).isEqualTo(DEADLINE_MILLIS + MAX_INPUT_DELAY_MILLIS);

    input = new InputProgress(DEADLINE_MILLIS + 500, 100);
    assertThat(computeExpiryMillis()).isEqualTo(DEADLINE_MILLIS);
  }

  private static GracePeriods createPeriod(long startMillis, long endMillis) {
    return GracePeriods.EMPTY.withPeriod(startMillis, endMillis, 0);
  }

  private long computeExpiryMillis() {
    return ExpiryRule.computeEarliestExpiry(
        DEADLINE_MILLIS,
        new ExpiryEvidence(
            new RootEvidence(
                committedMillis, rootPeriods, failoverCutoffMillis, skippedGraceEndMillis),
            new ServerEvidence(stallStartMillis, serverPeriods, input)));
  }
}
