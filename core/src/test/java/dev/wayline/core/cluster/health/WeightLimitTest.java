package dev.wayline.core.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.Health;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WeightLimitTest {
  private static final Health SATURATED = createHealth(1000, 100);

  private final WeightLimit limit = new WeightLimit();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "both peers have capacity,   60,   0, 4",
    "one peer is saturated too,  60, 900, 8",
    "the peers lack CPU time,    90,   0, 8"
  })
  void saturatedServerGivesUpRootsOnlyIfThatHelps(
      String description, int peerCpuPercent, int secondDelayMillis, int expectedWeight) {
    runTicks(
        SATURATED,
        createHealth(0, peerCpuPercent),
        createHealth(secondDelayMillis, peerCpuPercent));

    assertThat(limit.getMaxWeight()).as(description).isEqualTo(expectedWeight);
  }

  @Test
  void shareReturnsOnlyWithSpareCpuTime() {
    Health peer = createHealth(0, 70);
    runTicks(SATURATED, peer, peer);
    runTicks(createHealth(0, 70), peer, peer);
    assertThat(limit.getMaxWeight()).isEqualTo(4);

    runTicks(createHealth(0, 30), peer, peer);

    assertThat(limit.getMaxWeight()).isEqualTo(8);
  }

  private void runTicks(Health own, Health... peers) {
    for (int tick = 0; tick < 100; tick++) {
      limit.countTick(own, List.of(peers));
    }
  }

  private static Health createHealth(int admissionDelayMillis, int cpuPercent) {
    return Health.newBuilder()
        .setAdmissionDelayMs(admissionDelayMillis)
        .setCpuPercent(cpuPercent)
        .build();
  }
}
