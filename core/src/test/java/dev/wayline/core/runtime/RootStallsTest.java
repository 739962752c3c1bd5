package dev.wayline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.clock.ServerStalls;
import org.junit.jupiter.api.Test;

class RootStallsTest {
  private static final long DEADLINE_MILLIS = 10_000;

  @Test
  void abandonedCommitOfAnotherRootDoesNotDelayADeadlineForEver() {
    ServerStalls server = new ServerStalls();
    RootStalls root = new RootStalls(0, server, 0);
    root.recordCommitStart(10_010);
    new RootStalls(0, server, 0).recordCommitStart(10_030);
    root.recordCommit(10_010, 10_070);
    assertThat(root.needsCommit(DEADLINE_MILLIS, 10_100)).isFalse();
    assertThat(root.getHorizonMillis(11_100)).isLessThan(DEADLINE_MILLIS);

    assertThat(root.needsCommit(DEADLINE_MILLIS, 11_100)).isTrue();

    root.recordCommitStart(11_100);
    root.recordCommit(11_100, 11_160);
    assertThat(root.needsCommit(DEADLINE_MILLIS, 13_000)).isFalse();
    assertThat(root.getHorizonMillis(14_200)).isGreaterThan(DEADLINE_MILLIS);
  }
}
