package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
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

/** Disturbs a generator, which therefore runs in a process of its own. */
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
    assertThat(report.get("violations").asLong()).isZero();
  }

  @Test
  void overdueTrialEndsTheSearchWithThreadDumps() throws Exception {
    Process process = startBench("--duration=1", "--find-max", "--trial-timeout=0");

    assertThat(process.waitFor()).as(readLog()).isEqualTo(4);
    assertThat(readLog()).contains("A trial has not ended 0 s after its schedule");
    assertThat(outputDirectory.resolve("generator-0-threads.txt")).content().contains("bench-main");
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
