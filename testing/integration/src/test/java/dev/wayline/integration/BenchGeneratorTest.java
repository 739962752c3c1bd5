package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.math.Stats;
import dev.wayline.bench.BenchCommand;
import dev.wayline.cluster.ProcessPause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the bench in a process of its own, so that a test can disturb its generator. */
class BenchGeneratorTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path outputDirectory;

  private @Nullable Process bench;

  @AfterEach
  void killBench() {
    if (bench != null) {
      bench.destroyForcibly();
    }
  }

  @Test
  void starvedGeneratorExitsWith3() throws Exception {
    Process process = startBench("--duration=4");
    waitForPhase(process, "warm-up");
    // Each pause is far shorter than the limit on the schedule's lag.
    while (process.isAlive() && !hasReachedPhase("drain")) {
      try (var _ = new ProcessPause(process)) {
        Thread.sleep(200);
      }
      Thread.sleep(200);
    }

    assertThat(process.waitFor()).as(readLog()).isEqualTo(3);
    assertThat(readLog()).contains("GENERATOR LIMITED: in the trial, generator_paused_fraction is");
    JsonNode report = new ObjectMapper().readTree(outputDirectory.resolve("report.json").toFile());
    assertThat(report.get("generator_paused_fraction").asDouble()).isGreaterThan(0.1);
    assertThat(report.get("generator_delay_p90_ms").asDouble()).isGreaterThan(25);
    assertThat(report.get("server_latency_mean_ms").asDouble()).isPositive();
    assertThat(report.get("client_extra_latency_mean_ms").isNumber()).isTrue();
    assertThat(report.at("/completion_mean/write_ms").asDouble()).isPositive();
    assertThat(report.at("/server_times/0/computing").asDouble()).isPositive();
    assertThat(report.at("/latencies/delivery (tasks)/max_ms").asDouble()).isPositive();
    assertThat(report.get("violations").asLong()).isZero();
  }

  @Test
  void overdueTrialEndsTheSearchWithThreadDumps() throws Exception {
    Process process = startBench("--duration=1", "--find-max", "--trial-timeout=0");

    assertThat(process.waitFor()).as(readLog()).isEqualTo(4);
    assertThat(readLog()).contains("A trial has not ended 0 s after its schedule");
    assertThat(outputDirectory.resolve("generator-0-threads.txt")).content().contains("bench-main");
  }

  @Test
  void overloadIsOfferedAndReported() throws Exception {
    Process process = startBench("--duration=4", "--overload=3", "--overload-duration=4");

    // On a busy machine the generator can be limited.
    assertThat(process.waitFor()).as(readLog()).isIn(0, 3);
    JsonNode report = new ObjectMapper().readTree(outputDirectory.resolve("report.json").toFile());
    assertThat(report.get("violations").asLong()).isZero();
    assertThat(report.get("overloads")).hasSize(1);
    JsonNode overload = report.at("/overloads/0");
    assertThat(overload.get("factor").asDouble()).isEqualTo(3);
    assertThat(overload.get("goodput_fraction").asDouble())
        .isCloseTo(
            Math.min(
                computeRatio(overload, report, "cycles_per_second"),
                computeRatio(overload, report, "messages_per_second")),
            withinPercentage(2));
    for (String field : List.of("interrupted_jobs", "failed_calls", "drain_ms")) {
      assertThat(overload.get(field).isNumber()).as(field).isTrue();
    }
    // The schedule is the generator's, whatever the servers' speed.
    List<Integer> offeredCounts = readMeasuredColumn("messages_offered");
    assertThat(
            Stats.meanOf(offeredCounts.subList(4, 8)) / Stats.meanOf(offeredCounts.subList(0, 4)))
        .isBetween(2.0, 4.0);
  }

  private static double computeRatio(JsonNode dividend, JsonNode divisor, String field) {
    return dividend.get(field).asDouble() / divisor.get(field).asDouble();
  }

  private List<Integer> readMeasuredColumn(String column) throws IOException {
    List<String> lines = Files.readAllLines(outputDirectory.resolve("timeline.csv"));
    int index = Splitter.on(',').splitToList(lines.getFirst()).indexOf(column);
    return lines.stream()
        .filter(line -> line.contains(",measure,"))
        .map(line -> (int) Double.parseDouble(Splitter.on(',').splitToList(line).get(index)))
        .toList();
  }

  private Process startBench(String... flags) throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            BenchCommand.class.getName(),
            "--workload=../../workloads/smoke.json",
            "--scale=0.2",
            "--layout=packed",
            "--servers=1",
            "--server-heap-mib=512",
            "--output=" + outputDirectory);
    builder.command().addAll(List.of(flags));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    bench =
        builder
            .redirectErrorStream(true)
            .redirectOutput(outputDirectory.resolve("bench.log").toFile())
            .start();
    return bench;
  }

  private void waitForPhase(Process process, String phase) throws Exception {
    while (!hasReachedPhase(phase)) {
      assertThat(process.waitFor(100, TimeUnit.MILLISECONDS)).as(readLog()).isFalse();
    }
  }

  private boolean hasReachedPhase(String phase) throws IOException {
    Path timeline = outputDirectory.resolve("timeline.csv");
    return Files.exists(timeline) && Files.readString(timeline).contains("," + phase + ",");
  }

  private String readLog() throws IOException {
    return Files.readString(outputDirectory.resolve("bench.log"));
  }
}
