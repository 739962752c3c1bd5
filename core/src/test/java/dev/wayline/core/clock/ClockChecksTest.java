package dev.wayline.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClockChecksTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long MINUTE_MILLIS = 60_000;

  /** Each value is an error in minutes. After a rollback, the cluster time follows a slow clock. */
  @ParameterizedTest
  @CsvSource({
    "-10, -10, 0",
    "-10, 0, -10",
    "0, 9000, 0",
    "0, 0, 9000",
    "-60, -9000, 0",
    "-60, 0, -9000"
  })
  void wrongClockDoesNotDecideTheTime(int clusterError, int wallError, int storeError) {
    var now =
        new ClockChecks.Reading(
            NOW_MILLIS + clusterError * MINUTE_MILLIS,
            NOW_MILLIS + wallError * MINUTE_MILLIS,
            NOW_MILLIS + storeError * MINUTE_MILLIS);

    assertThat(ClockChecks.estimateWallMillis(now)).isEqualTo(NOW_MILLIS);
  }
}
