package dev.wayline.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LinkMonitorTest {
  @Test
  void probesBackOffWhileEveryCallIsSlow() {
    LinkMonitor link = new LinkMonitor();
    int probeCount = 0;
    for (int tick = 0; tick < 35_000 / Dispatcher.TICK_MILLIS; tick++) {
      for (int index = 0; index < 10; index++) {
        link.recordAttempt(System.nanoTime() - SECONDS.toNanos(1));
      }
      probeCount += link.runTick(0) ? 1 : 0;
    }

    assertThat(probeCount).isEqualTo(5);
  }
}
