package dev.wayline.core.cluster.health;

import static dev.wayline.core.cluster.placement.Owner.FULL_WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.Health;
import dev.wayline.core.proto.Heartbeat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WeightControllerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "peers have capacity,        25, 2000, 40, 0, 0",
    "peers lack CPU time,        25, 2000, 80, 0, 8",
    "it has more commands,       25, 6000, 40, 0, 8",
    "all servers are busy,       95, 2000, 60, 0, 8",
    "two peers are moving roots, 25, 2000, 40, 2, 8"
  })
  void laggingServerGivesUpItsRootsOnlyIfThatHelps(
      String description,
      int cpuPercent,
      int commandCount,
      int peerCpuPercent,
      int movingCount,
      int expectedWeight) {
    Health peerHealth =
        Health.newBuilder().setCpuPercent(peerCpuPercent).setCommandsPerTick(2000).build();
    List<Heartbeat> peers =
        IntStream.range(0, 11)
            .mapToObj(
                index ->
                    Heartbeat.newBuilder()
                        .setWeight(index < movingCount ? 1 : FULL_WEIGHT)
                        .setUptimeMs(60_000)
                        .setHealth(peerHealth)
                        .build())
            .toList();
    Health lagging =
        Health.newBuilder()
            .setLoopLagMs(500)
            .setCpuPercent(cpuPercent)
            .setCommandsPerTick(commandCount)
            .build();
    WeightController controller = new WeightController();

    for (int tick = 0; tick < 210; tick++) {
      controller.countTick(tick < 200 ? peerHealth : lagging, peers);
    }

    assertThat(controller.getWeight()).as(description).isEqualTo(expectedWeight);
  }
}
