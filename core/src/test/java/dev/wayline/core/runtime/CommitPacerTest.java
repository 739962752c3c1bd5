package dev.wayline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.ScriptedStore;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
  private final ScriptedStore loop = new ScriptedStore();
  private final CommitPacer pacer = new CommitPacer(loop, 0);

  @Test
  void keepsTheMinimumOfTheStoreOnAnIdleServer() {
    assertThat(new CommitPacer(loop, 20).computeIntervalMillis()).isEqualTo(20);
  }

  @Test
  void busyLoopWithoutLagIsNotPaced() {
    assertThat(runLoad(2, 1)).isZero();
  }

  @Test
  void longTasksOnAnIdleServerAreNotPaced() {
    assertThat(runLoad(20, 80)).isZero();
  }

  @Test
  void intervalLastsUntilTheServerHasSpareTime() {
    assertThat(runLoad(20, 0)).isEqualTo(CommitPacer.MAX_INTERVAL_MILLIS);
    assertThat(runLoad(2, 1)).isEqualTo(CommitPacer.MAX_INTERVAL_MILLIS);
    assertThat(runLoad(1, 2)).isZero();
  }

  @Test
  void firstCommitAfterIdleTimeIsNotPaced() {
    assertThat(runLoad(20, 0)).isPositive();
    loop.runForMillis(60_000);
    assertThat(pacer.computeIntervalMillis()).isZero();
  }

  /** Commits for 5 s, each time with a task and then idle time. Returns the last interval. */
  private long runLoad(int taskMillis, int idleMillis) {
    long intervalMillis = 0;
    for (int count = 5000 / (taskMillis + idleMillis); count > 0; count--) {
      intervalMillis = pacer.computeIntervalMillis();
      loop.spendMillis(taskMillis);
      loop.runForMillis(idleMillis);
    }
    return intervalMillis;
  }
}
