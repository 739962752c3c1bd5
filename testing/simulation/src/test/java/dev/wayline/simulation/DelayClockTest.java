package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"4000, false", "15000, false", "15000, true"})
  void outageDuringTheStartOfAServerWithAFastClockDoesNotChangeTheDelay(
      int outageMillis, boolean allowsReads) {
    String address = script.cluster.drawProcess().getAddress();
    var outageEndMillis = new AtomicLong();
    script.cluster.setStoreRequestFilter(
        (caller, request) -> {
          if (!caller.getAddress().equals(address)) {
            return true;
          }
          if (request.names().stream().anyMatch(name -> name.startsWith("processes/"))) {
            outageEndMillis.compareAndSet(0, script.scheduler.getMillis() + outageMillis);
          }
          return script.scheduler.getMillis() >= outageEndMillis.get()
              || (allowsReads && !request.isWrite());
        });

    restartServer(address, HOUR_MILLIS);

    assertDeliveredOnTime();
    assertThat(readClusterTimeMillis(address)).isPositive();
  }

  @Test
  void serverWithASlightlyFastClockDoesNotAdvanceTheClusterTime() {
    List<String> addresses = script.cluster.getScenario().getAddresses();
    long leadMillis = measureClusterLeadMillis(addresses.getFirst());

    restartServer(addresses.getLast(), leadMillis + 800);
    script.scheduler.runForMillis(5_000);

    assertThat(measureClusterLeadMillis(addresses.getFirst())).isLessThan(leadMillis + 100);
  }

  @Test
  void timeWithoutAnyServerCounts() {
    script.cluster.killAllServers();
    script.scheduler.runForMillis(DELAY_MILLIS / 2);
    script.cluster.startAllServers();

    assertDeliveredOnTime();
  }

  private void restartServer(String address, long wallOffsetMillis) {
    script.cluster.getProcess(address).kill();
    script.cluster.setWallOffsetMillis(address, wallOffsetMillis);
    script.cluster.startServer(address);
  }

  private long readClusterTimeMillis(String address) {
    script.cluster.restrictClientsTo(address);
    return script
        .clients
        .createCall(GetClusterTimeRequest.newBuilder())
        .awaitSuccess()
        .getGetClusterTime()
        .getTimeMs();
  }

  private long measureClusterLeadMillis(String address) {
    return readClusterTimeMillis(address)
        - Cluster.WALL_ORIGIN_MILLIS
        - script.scheduler.getMillis();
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
