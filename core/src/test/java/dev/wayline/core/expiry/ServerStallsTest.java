package dev.wayline.core.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServerStallsTest {
  private static final long DEADLINE_MILLIS = 9_999;

  private final ServerStalls stalls = new ServerStalls();

  @Test
  void longStallDelaysTheDeadlineThatPrecedesItsFirstCommit() {
    stalls.recordCommitStart(10_000);
    assertThat(stalls.getHorizonMillis(11_000)).isLessThan(DEADLINE_MILLIS);

    stalls.recordCommit(10_000, 12_000);

    assertThat(stalls.getHorizonMillis(14_999)).isLessThan(DEADLINE_MILLIS);
    assertThat(stalls.getHorizonMillis(15_000)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void lateReplyToAnEarlierCommitDoesNotSplitAStall() {
    stalls.recordCommitStart(9_990);
    stalls.recordCommitStart(10_000);

    stalls.recordCommit(9_990, 10_800);
    stalls.recordCommit(10_000, 11_600);

    assertThat(stalls.getHorizonMillis(14_599)).isLessThan(DEADLINE_MILLIS);
  }

  @Test
  void progressCountsAgainOnlyAGracePeriodAfterAnOverload() {
    stalls.recordInput(new InputProgress(9_000, 10), 9_000);
    stalls.recordInput(new InputProgress(19_000, 1_000), 20_000);
    stalls.recordInput(new InputProgress(22_999, 10), 23_000);
    assertThat(stalls.getObsoleteMillis(23_000)).isLessThan(9_000);

    stalls.recordInput(new InputProgress(23_000, 0), 23_000);

    assertThat(stalls.getObsoleteMillis(23_000)).isEqualTo(23_000);
  }

  @Test
  void oneSlowCommitAmongFastOnesIsNoStall() {
    stalls.recordCommitStart(10_000);
    stalls.recordCommitStart(10_010);

    stalls.recordCommit(10_010, 10_070);
    stalls.recordCommit(10_000, 12_000);

    assertThat(stalls.getHorizonMillis(12_000)).isEqualTo(Long.MAX_VALUE);
  }
}
