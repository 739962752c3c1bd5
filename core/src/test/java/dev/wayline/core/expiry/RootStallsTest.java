package dev.wayline.core.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RootStallsTest {
  private static final long DEADLINE_MILLIS = 10_000;

  private int commitRequestCount;

  @Test
  void abandonedCommitOfAnotherRootDoesNotDelayADeadlineForEver() {
    ServerStalls server = new ServerStalls();
    RootStalls root = new RootStalls(server, 0);
    root.recordCommitStart(10_010);
    new RootStalls(server, 0).recordCommitStart(10_030);
    root.recordCommit(10_010, 10_070);
    assertThat(tryExpire(root, 10_100)).isFalse();
    assertThat(commitRequestCount).isZero();

    assertThat(tryExpire(root, 11_100)).isFalse();
    assertThat(commitRequestCount).isOne();

    root.recordCommitStart(11_100);
    root.recordCommit(11_100, 11_160);
    assertThat(tryExpire(root, 13_000)).isFalse();
    assertThat(commitRequestCount).isOne();
    assertThat(tryExpire(root, 14_200)).isTrue();
  }

  private boolean tryExpire(RootStalls root, long nowMillis) {
    return root.tryExpire(DEADLINE_MILLIS, nowMillis, () -> commitRequestCount++);
  }
}
