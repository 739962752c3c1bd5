package dev.wayline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionPlanTest {
  private static final int SERVER_COUNT = 3;

  @ParameterizedTest
  @CsvSource({
    "GRPC, 3000, 1000, 1",
    "GRPC, 30000, 30000, 5",
    "HTTP, 30000, 30000, 5",
    "HTTP, 0, 24, 5"
  })
  void leavesRoomForEveryClientToFailOver(
      Protocol protocol, int connectionCount, int expectedClientCount, int expectedProcessCount) {
    var plan = new ConnectionPlan(protocol, connectionCount, 30_000, 1600);
    assertThat(plan.countClients(SERVER_COUNT)).isEqualTo(expectedClientCount);
    assertThat(plan.countProcesses(SERVER_COUNT, 19_000)).isEqualTo(expectedProcessCount);
  }
}
