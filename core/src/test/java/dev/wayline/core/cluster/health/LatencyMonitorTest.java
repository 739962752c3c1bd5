package dev.wayline.core.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ScriptedStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyMonitorTest {
  private final ScriptedStore loop = new ScriptedStore();
  private final Counters counters = new Counters();
  private final LatencyMonitor monitor =
      new LatencyMonitor(loop, new LoopProbes(loop, List.of()), counters);

  @Test
  void lateWritesAtTheStartOfAnOutageDoNotMakeAServerLookSlow() {
    runTicks(/* latencyMillis= */ 60, /* failureCount= */ 0);
    runTicks(/* latencyMillis= */ 1000, /* failureCount= */ 20);
    assertThat(monitor.getHealth().getStoreLatencyUs()).isEqualTo(60_000);

    runTicks(/* latencyMillis= */ 1000, /* failureCount= */ 1);
    assertThat(monitor.getHealth().getStoreLatencyUs()).isEqualTo(1_000_000);
  }

  /** Each tick has three successful writes. */
  private void runTicks(int latencyMillis, int failureCount) {
    for (int tick = 0; tick < 10; tick++) {
      counters.addToCounter(Counter.STORE_TIMED_WRITES, 3);
      counters.addToCounter(Counter.STORE_TIMED_WRITE_MILLIS, 3L * latencyMillis);
      counters.addToCounter(Counter.STORE_FAILURES, failureCount);
      loop.runForMillis(LatencyMonitor.TICK_MILLIS);
      monitor.takeSample(List.of());
    }
  }
}
