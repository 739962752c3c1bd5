package dev.wayline.bench.measure;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wayline.bench.workload.Fault;
import dev.wayline.bench.workload.Workload;
import dev.wayline.bench.workload.WorkloadReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrialReportTest {
  private static final long SECOND = MICROS_PER_SECOND;

  // The fault lasts from second 20 to 25 of the run, and settles at second 40.
  private final Window window =
      new Window(10, 40, List.of(new Fault(10, Fault.Kind.PAUSE_SERVER, 5)));
  private final IntervalCounters counters = new IntervalCounters();
  private final Measurements measurements = new Measurements(window, counters);

  @TempDir Path directory;

  @Test
  void computesRatesAndCost() throws Exception {
    JsonNode report = createReport(500);
    assertThat(report.get("cycles_per_second").asDouble()).isEqualTo(100);
    assertThat(report.get("store_requests_per_cycle").asDouble()).isEqualTo(3.1);
    assertThat(report.get("usd_per_million_cycles").asDouble()).isEqualTo(10.9);
    assertThat(report.at("/rate_steps/0/usd_per_hour").asDouble()).isEqualTo(3.924);
    assertThat(report.get("steal_fraction").asDouble()).isEqualTo(0.03);
    assertThat(report.get("server_cpu_ms_per_cycle").isNull()).isTrue();
    assertThat(report.get("meets_limits").asBoolean()).isTrue();
  }

  @Test
  void failsTheLimitsWhenTheBacklogGrows() throws Exception {
    JsonNode report = createReport(490);
    assertThat(report.get("backlog_trend_per_second").asDouble()).isEqualTo(10);
    assertThat(report.get("meets_limits").asBoolean()).isFalse();
  }

  @Test
  void countsMissesAndLeavesFaultsOutOfCalmFigures() throws Exception {
    measurements.recordWait(SECOND, 9 * SECOND, Snapshot.MAX_MICROS);
    measurements.recordWait(11 * SECOND, 12 * SECOND, 1000);
    measurements.recordWait(39 * SECOND, 41 * SECOND, Snapshot.MAX_MICROS);
    measurements.recordWait(40 * SECOND, 41 * SECOND, 2000);
    JsonNode report = createReport(500);
    assertThat(report.get("wait_p50_ms").asDouble()).isEqualTo(2);
    assertThat(report.get("wait_p99_ms").asDouble()).isEqualTo(3_600_000);
    assertThat(report.get("meets_limits").asBoolean()).isFalse();
    assertThat(report.at("/calm/wait_p99_ms").asDouble()).isEqualTo(2);
    assertThat(report.at("/calm/seconds").asInt()).isEqualTo(20);
  }

  @Test
  void measuresRecoveryFromCallsThatBlockWithoutFailing() throws Exception {
    long recoveredMicros = 22_500_000;
    for (long micros = 10 * SECOND; micros < 50 * SECOND; micros += 1000) {
      boolean isBlocked = micros % 3000 == 0 && micros >= 20 * SECOND && micros < recoveredMicros;
      measurements.recordCall(
          "enqueue", micros, isBlocked ? recoveredMicros : micros + 100, false, false);
    }
    JsonNode fault = createReport(500).at("/faults/0");
    assertThat(fault.get("recovery_ms").asDouble()).isEqualTo(2500);
    assertThat(fault.get("recovery_after_end_ms").asText()).isEqualTo("0");
  }

  @Test
  void measuresRecoveryOnOneServersShareOfTheCalls() throws Exception {
    for (long micros = 20 * SECOND; micros < 30 * SECOND; micros += 500) {
      boolean hasFailed = micros % 100_000 == 0 && micros < 23 * SECOND;
      measurements.recordCall("enqueue", micros, micros + 100, false, hasFailed);
    }
    assertThat(createReport(500).at("/faults/0/recovery_ms").asDouble()).isEqualTo(3000);
  }

  @Test
  void countsAStallThatBeginsLongAfterAFaultsEnd() throws Exception {
    for (long micros = 10 * SECOND; micros < 50 * SECOND; micros += 1000) {
      boolean hasFailed = micros >= 33 * SECOND && micros < 34_500_000;
      measurements.recordCall("enqueue", micros, micros + 100, false, hasFailed);
    }
    JsonNode fault = createReport(500).at("/faults/0");
    assertThat(fault.get("recovery_after_end_ms").asDouble()).isZero();
    assertThat(fault.get("unhealthy_after_end_ms").asDouble()).isEqualTo(1500);
  }

  @Test
  void reportsTheWorstRateAndLeasesLostAfterTheSettlingTime() throws Exception {
    JsonNode report =
        createReport(
            500,
            second -> {
              counters.addCount(Counter.CYCLES, second == 30 || second == 34 ? -50 : 0);
              counters.addCount(Counter.LOST_LEASES, second == 15 || second == 45 ? 1 : 0);
            });
    assertThat(report.get("worst_5s_cycles_per_second").asDouble()).isEqualTo(80);
    assertThat(report.get("lost_leases").asDouble()).isEqualTo(2);
    assertThat(report.at("/faults/0/lost_leases").asDouble()).isEqualTo(1);
  }

  @Test
  void slowServersDoNotCountAgainstTheGenerator() throws Exception {
    measurements.recordWait(11 * SECOND, 41 * SECOND, 30 * SECOND);
    measurements.recordLoopDelay(11 * SECOND, 11 * SECOND + 1000);
    JsonNode report =
        createReport(
            100,
            _ -> {
              counters.addCount(Counter.ACK_CALLS, 10);
              counters.addCount(Counter.ACK_CALL_MICROS, 10 * 5 * SECOND);
            });
    assertThat(report.get("meets_limits").asBoolean()).isFalse();
    assertThat(report.get("server_latency_mean_ms").asDouble()).isEqualTo(140);
    assertThat(report.get("client_extra_latency_mean_ms").asDouble()).isEqualTo(4860);
    assertThat(report.get("generator_limited").asBoolean()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, 0.075, false", "5, 0.125, true"})
  void judgesTheGeneratorThatWasPausedLongest(int pausedSeconds, double fraction, boolean isLimited)
      throws Exception {
    measurements.recordPause(0, 11 * SECOND, 13 * SECOND);
    measurements.recordPause(1, (50 - pausedSeconds) * SECOND, 60 * SECOND);
    JsonNode report = createReport(500);
    assertThat(report.get("generator_paused_fraction").asDouble()).isEqualTo(fraction);
    assertThat(report.get("generator_limited").asBoolean()).isEqualTo(isLimited);
  }

  @ParameterizedTest
  @CsvSource({
    "10, 50, 20, false",
    "10, 50, 40, true",
    "12, 13, 200, false",
    "12, 13, 400, true",
    // A burst of handshakes during the fault, and saturation throughout it.
    "21, 22, 400, false",
    "21, 38, 400, true"
  })
  void judgesTheEventLoopsDelay(int fromSecond, int toSecond, int delayMillis, boolean isLimited)
      throws Exception {
    for (long micros = 10 * SECOND; micros < 50 * SECOND; micros += 10_000) {
      boolean isDelayed = micros >= fromSecond * SECOND && micros < toSecond * SECOND;
      measurements.recordLoopDelay(micros, micros + (isDelayed ? delayMillis * 1000L : 0));
    }
    assertThat(createReport(500).get("generator_limited").asBoolean()).isEqualTo(isLimited);
  }

  private JsonNode createReport(int acknowledgedPerSecond) throws Exception {
    return createReport(acknowledgedPerSecond, _ -> {});
  }

  private JsonNode createReport(int acknowledgedPerSecond, IntConsumer addCounts) throws Exception {
    try (var timeline =
        new Timeline(directory.resolve("timeline.csv"), new PrintWriter(new StringWriter()))) {
      for (int second = 0; second < 50; second++) {
        counters.addCount(Counter.CYCLES, 100);
        counters.addCount(Counter.MESSAGES_ENQUEUED, 500);
        counters.addCount(Counter.MESSAGES_ACKNOWLEDGED, acknowledgedPerSecond);
        Usage usage = new Usage(new HashMap<>(), Map.of());
        usage.setTotal(Usage.STORE_WRITES, 200L * second);
        usage.setTotal(Usage.STORE_READS, 100L * second);
        usage.setTotal(Usage.STORE_LISTS, 10L * second);
        usage.setTotal(Usage.STORE_DELETES, 0);
        usage.setTotal(Usage.SERVER_ACK_CALLS, 10L * second);
        usage.setTotal(Usage.SERVER_ACK_CALL_MS, 1400L * second);
        MachineCpu.parseTicks(
            "cpu  %d 0 0 %d 0 0 0 %d 7 0".formatted(60 * second, 37 * second, 3 * second), usage);
        addCounts.accept(second);
        timeline.addRow(counters.takeSnapshot(), usage);
      }
      Snapshot snapshot = Snapshot.mergeFrames(List.of(measurements.takeSnapshot().encodeFrame()));
      Workload workload = WorkloadReader.readWorkload(Path.of("../../workloads/smoke.json"));
      return new TrialReport(
              workload, window, snapshot, timeline.awaitRows(10, 50), /* serverCount= */ 3)
          .toJson();
    }
  }
}
