package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wall clock affects a message's delay only by the time in which no server ran. */
final class DelayClockTest {
  private static final int DELAY_MILLIS = 100_000;
  private static final long HOUR_MILLIS = 3_600_000;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private long enqueueMillis;

  @BeforeEach
  void enqueueMessage() {
    enqueueMillis = script.scheduler.getMillis();
    NewMessage message = script.createMessage("").toBuilder().setDelayMs(DELAY_MILLIS).build();
    script.createEnqueue(QUEUE, List.of(message)).awaitSuccess();
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void jumpDoesNotChangeTheDelay(long offsetMillis) {
    setWallOffsets(offsetMillis);

    assertDeliveredOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void rollingRestartWithWrongClocksDoesNotChangeTheDelay(long offsetMillis) {
    setWallOffsets(offsetMillis);
    for (ServerProcess process : script.cluster.getProcesses()) {
      process.kill();
      script.cluster.startAllServers();
      script.scheduler.runForMillis(5_000);
    }

    assertDeliveredOnTime();
  }

  @Test
  void timeWithoutAnyServerCounts() {
    script.cluster.killAllServers();
    script.scheduler.runForMillis(DELAY_MILLIS / 2);
    script.cluster.startAllServers();

    assertDeliveredOnTime();
  }

  private void setWallOffsets(long offsetMillis) {
    for (String address : script.cluster.getScenario().getAddresses()) {
      script.cluster.setWallOffsetMillis(address, offsetMillis);
    }
  }

  /** The servers' monotonic clocks are wrong by up to 1%. */
  private void assertDeliveredOnTime() {
    List<ByteString> bodies = script.startConsumer();
    script.measureMillisUntil(() -> !bodies.isEmpty());
    assertThat(script.scheduler.getMillis() - enqueueMillis)
        .isBetween(DELAY_MILLIS * 99L / 100, DELAY_MILLIS * 102L / 100);
  }
}
