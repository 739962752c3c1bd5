package dev.wayline.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients with unlimited calls, on a server that has a fixed rate and latency. */
final class ConcurrencyLimitTest {
  private static final int CONGESTION_MILLIS = 150;

  private final ConcurrencyLimit limit = new ConcurrencyLimit();

  private record Result(double callsPerSecond, double maxLatencyMillis) {}

  @ParameterizedTest
  @CsvSource({"1, 1000, 200", "1, 100000, 200", "1, 20000, 2", "300, 2000, 200"})
  void usesTheServersRateWithAShortQueue(int clientCount, int callsPerSecond, int latencyMillis) {
    Result result = runRoundTrips(clientCount, callsPerSecond, latencyMillis);

    assertThat(result.callsPerSecond).isGreaterThan(0.8 * callsPerSecond);
    assertThat(result.maxLatencyMillis).isLessThan(latencyMillis + 400);
  }

  @Test
  void recoversItsRateAfterTheStoreHasSlowedDown() {
    assertThat(runRoundTrips(1, 5000, 100).callsPerSecond).isGreaterThan(4000);
    assertThat(runRoundTrips(1, 5000, 800).callsPerSecond).isGreaterThan(4000);
  }

  @Test
  void oneCongestedCallLimitsAClientWithFewCalls() {
    limit.recordCongestion(/* concurrency= */ 3);

    assertThat(limit.getLimit()).isEqualTo(3);
  }

  /** Measures the last 50 of 80 round trips. All clients have the same limit. */
  private Result runRoundTrips(int clientCount, int callsPerSecond, int unloadedMillis) {
    long callCount = 0;
    double totalMillis = 0;
    double maxLatencyMillis = 0;
    for (int round = 0; round < 80; round++) {
      int concurrency = limit.getLimit();
      double latencyMillis =
          Math.max(unloadedMillis, 1000.0 * clientCount * concurrency / callsPerSecond);
      for (int index = 0; index < concurrency; index++) {
        if (latencyMillis > unloadedMillis + CONGESTION_MILLIS) {
          limit.recordCongestion(concurrency);
        } else {
          limit.recordSuccess(/* isLimiting= */ true);
        }
      }
      if (round >= 30) {
        callCount += (long) clientCount * concurrency;
        totalMillis += latencyMillis;
        maxLatencyMillis = Math.max(maxLatencyMillis, latencyMillis);
      }
    }
    return new Result(1000 * callCount / totalMillis, maxLatencyMillis);
  }
}
