package dev.wayline.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client with unlimited calls, on a server that has a fixed rate and latency. */
final class ConcurrencyLimitTest {
  private final ConcurrencyLimit limit = new ConcurrencyLimit();

  private record Result(double callsPerSecond, double maxLatencyMillis) {}

  @ParameterizedTest
  @CsvSource({"1000, 200", "100000, 200", "20000, 2"})
  void usesTheServersRateWithAShortQueue(int callsPerSecond, int latencyMillis) {
    Result result = runRoundTrips(callsPerSecond, latencyMillis);

    assertThat(result.callsPerSecond).isGreaterThan(0.8 * callsPerSecond);
    assertThat(result.maxLatencyMillis).isLessThan(latencyMillis + 400);
  }

  @Test
  void recoversItsRateAfterTheStoreHasSlowedDown() {
    assertThat(runRoundTrips(5000, 100).callsPerSecond).isGreaterThan(4000);

    assertThat(runRoundTrips(5000, 800).callsPerSecond).isGreaterThan(4000);
  }

  /** Measures the last 50 of 80 round trips. */
  private Result runRoundTrips(int callsPerSecond, int unloadedMillis) {
    long callCount = 0;
    double totalMillis = 0;
    double maxLatencyMillis = 0;
    for (int round = 0; round < 80; round++) {
      int concurrency = limit.getLimit();
      double latencyMillis = Math.max(unloadedMillis, 1000.0 * concurrency / callsPerSecond);
      for (int index = 0; index < concurrency; index++) {
        limit.recordLatency(latencyMillis, concurrency, /* isLimiting= */ true);
      }
      if (round >= 30) {
        callCount += concurrency;
        totalMillis += latencyMillis;
        maxLatencyMillis = Math.max(maxLatencyMillis, latencyMillis);
      }
    }
    return new Result(1000 * callCount / totalMillis, maxLatencyMillis);
  }
}
