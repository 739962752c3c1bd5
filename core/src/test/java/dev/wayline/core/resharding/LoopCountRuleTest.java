package dev.wayline.core.resharding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.resharding.ShardCountRule.ClusterLoad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopCountRuleTest {
  @Test
  void waitsUntilNoFurtherServerJoins() {
    ShardCountRule rule = new LoopCountRule(CoreLimits.forHeap(1 << 30));
    for (int second = 0; second < 25; second++) {
      int loopCount = Math.min(96, 36 + 4 * second);
      assertThat(rule.selectCount(64, new ClusterLoad(3, loopCount, 1_000_000), 1000L * second))
          .isEqualTo(64);
    }

    assertThat(rule.selectCount(64, new ClusterLoad(3, 96, 1_000_000), 25_000)).isEqualTo(128);
  }

  @Test
  void waitsOnceForSeveralStepsInOneDirection() {
    ShardCountRule rule = new LoopCountRule(CoreLimits.forHeap(1 << 30));
    for (int second = 0; second <= 120; second++) {
      rule.selectCount(512, new ClusterLoad(3, 12, 0), 1000L * second);
    }

    assertThat(rule.selectCount(256, new ClusterLoad(3, 12, 0), 180_000)).isEqualTo(128);
    assertThat(rule.selectCount(128, new ClusterLoad(3, 96, 1_000_000), 240_000)).isEqualTo(128);
    assertThat(rule.selectCount(128, new ClusterLoad(3, 12, 0), 241_000)).isEqualTo(128);
  }

  @ParameterizedTest
  @CsvSource({
    // The servers of 8 loops, the commands a second, the seconds, and the expected count.
    "7, 0, 600, 64",
    "8, 0, 1, 128",
    "8, 10000, 9, 64",
    "8, 10000, 10, 128"
  })
  void largeClusterGrowsBeforeItIsBusy(
      int serverCount, long commandRate, int seconds, int expectedCount) {
    ClusterLoad load = new ClusterLoad(serverCount, 8 * serverCount, commandRate);

    assertThat(selectCountAfter(seconds, 64, load)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    // The count, the loops, the commands a second, the seconds, and the expected count.
    "64, 32, 1000000, 600, 64",
    "64, 36, 20000, 9, 64",
    "64, 36, 20000, 10, 128",
    "64, 400, 19000, 600, 64",
    "128, 96, 700000, 10, 256",
    "256, 96, 700000, 600, 256",
    "512, 400, 3000000, 10, 1024",
    "256, 96, 0, 600, 256",
    "128, 28, 0, 600, 128",
    "128, 24, 40000, 119, 128",
    "128, 24, 40000, 120, 64"
  })
  void selectsCount(int count, int loopCount, long commandRate, int seconds, int expectedCount) {
    assertThat(selectCountAfter(seconds, count, new ClusterLoad(3, loopCount, commandRate)))
        .isEqualTo(expectedCount);
  }

  private static int selectCountAfter(int seconds, int count, ClusterLoad load) {
    ShardCountRule rule = new LoopCountRule(CoreLimits.forHeap(1 << 30));
    int selectedCount = count;
    for (int second = 0; second <= seconds; second++) {
      selectedCount = rule.selectCount(count, load, 1000L * second);
    }
    return selectedCount;
  }
}
