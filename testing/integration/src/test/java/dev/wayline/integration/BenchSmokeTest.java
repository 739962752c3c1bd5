package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wayline.bench.BenchCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs the small workloads: store faults, crashed and paused workers, and killed servers. */
@Execution(ExecutionMode.CONCURRENT)
class BenchSmokeTest {
  /** A busy test machine may delay the generator, which says nothing about the answers. */
  private static final int EXIT_BEHIND_SCHEDULE = 3;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path outputDirectory;

  @ParameterizedTest
  @CsvSource({
    "smoke, --layout=objects",
    "smoke, --layout=objects --protocol=http --secure",
    "smoke, --layout=objects --api=steps --secure",
    "smoke, --layout=packed --generator-count=2 --enqueue-batch=5 --task-batch=5",
    "smoke, --layout=packed --api=steps",
    "smoke-outage, --layout=packed --protocol=http --connections=200 --enqueue-batch=20",
    "smoke-crash, --layout=objects",
    "smoke-crash, --layout=packed",
    "smoke-crash, --layout=packed --group"
  })
  void keepsEveryPromise(String workload, String flags) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(flags.split(" ", -1)));
    arguments.add("--workload=../../workloads/" + workload + ".json");
    arguments.add("--output=" + outputDirectory);
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text);
    int exitStatus =
        new CommandLine(new BenchCommand())
            .setOut(writer)
            .setErr(writer)
            .execute(arguments.toArray(String[]::new));

    String output = text.toString();
    assertThat(exitStatus).as(output).isIn(0, EXIT_BEHIND_SCHEDULE);
    JsonNode report = new ObjectMapper().readTree(output.lines().toList().getLast());
    assertThat(report.get("violations").asLong()).as(output).isZero();
    assertThat(report.get("crashed_servers").asLong()).as(output).isZero();
    // On a busy machine, every cycle can end after the measured time.
    assertThat(readCycleCounts("measure|drain").sum()).as(output).isPositive();
    double cycleRate = readCycleCounts("measure").average().orElseThrow();
    assertThat(report.get("cycles_per_second").asDouble())
        .as(output)
        .isCloseTo(cycleRate, withinPercentage(1));
    assertThat(report.get("usd_per_million_cycles").asDouble() > 0)
        .as(output)
        .isEqualTo(cycleRate > 0);
    assertThat(report.get("cycle_latency_p50_ms").asDouble()).as(output).isPositive();
    if (workload.equals("smoke-outage")) {
      // Leases lapse in the outage, and their jobs resume after it.
      assertThat(report.get("interrupted_jobs").asLong())
          .as(output)
          .isLessThan(report.get("lost_leases").asLong());
    }
    // The workload offers over 900 tasks. On a busy machine, their enqueues can time out.
    long minTaskCount = Math.max(0, 900 - report.get("failed_calls").asLong());
    if (arguments.contains("--group")) {
      assertThat(report.get("group_done_count").asLong()).as(output).isGreaterThan(minTaskCount);
    }
    // Each has an enqueue, a delivery and an acknowledgement, on about 1,000 keys.
    assertThat(report.get("checked_events").asLong()).as(output).isGreaterThan(3 * minTaskCount);
    assertThat(report.get("audited_keys").asLong()).as(output).isGreaterThan(minTaskCount);
  }

  /** Returns the cycles of each second of the timeline whose phase matches {@code phasePattern}. */
  private IntStream readCycleCounts(String phasePattern) throws IOException {
    List<String> lines = Files.readAllLines(outputDirectory.resolve("timeline.csv"));
    List<String> columns = List.of(lines.getFirst().split(",", -1));
    return lines.stream()
        .map(line -> line.split(",", -1))
        .filter(cells -> cells[columns.indexOf("phase")].matches(phasePattern))
        .mapToInt(cells -> Integer.parseInt(cells[columns.indexOf("cycles")]));
  }
}
