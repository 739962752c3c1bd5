package dev.wayline.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SilenceMonitorTest {
  /** The loop blocks before or after the ping is written, and reads the answer right afterwards. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedClientDoesNotSuspectItsServer(boolean isPingWritten) throws Exception {
    ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    AtomicInteger silenceCount = new AtomicInteger();
    SilenceMonitor monitor = new SilenceMonitor(loop, () -> {}, silenceCount::incrementAndGet);
    Runnable blockAndRead =
        () -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
          loop.execute(monitor::recordActivity);
          loop.execute(loop::shutdown);
        };

    loop.execute(
        () -> {
          if (isPingWritten) {
            monitor.startPing();
            loop.execute(blockAndRead);
          } else {
            loop.execute(blockAndRead);
            monitor.startPing();
          }
        });

    assertThat(loop.awaitTermination(60, TimeUnit.SECONDS)).isTrue();
    assertThat(silenceCount).hasValue(0);
  }
}
