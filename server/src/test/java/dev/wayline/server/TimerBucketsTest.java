package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimerBucketsTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<String> events = new ArrayList<>();
  private long nowMillis = 7;

  @Test
  void runsUncancelledTimersInOrderAndNeverEarly() {
    channel.freezeTime();
    TimerBuckets timers =
        new TimerBuckets(channel.eventLoop(), () -> nowMillis, TimeUnit.MILLISECONDS::toNanos);
    timers.scheduleTask(10_000, () -> events.add("first"));
    timers.scheduleTask(10_000, () -> events.add("cancelled")).cancel();
    timers.scheduleTask(10_001, () -> timers.scheduleTask(0, () -> events.add("nested")));

    advanceTime(9999);
    assertThat(events).isEmpty();
    advanceTime(40);
    advanceTime(0);
    assertThat(events).containsExactly("first", "nested");
  }

  private void advanceTime(long millis) {
    nowMillis += millis;
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }
}
