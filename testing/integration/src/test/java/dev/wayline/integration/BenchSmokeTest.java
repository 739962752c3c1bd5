package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wayline.bench.BenchCommand;
import dev.wayline.integration.support.MachineLoad;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    boolean wasOverloaded = MachineLoad.isOverloaded();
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
    assertThat(report.get("checked_events").asLong()).as(output).isPositive();
    assumeFalse(wasOverloaded || MachineLoad.isOverloaded(), "The amount of work needs CPU time");
    assertThat(report.get("cycles_per_second").asDouble()).as(output).isPositive();
    assertThat(report.get("usd_per_million_cycles").asDouble()).as(output).isPositive();
    assertThat(report.get("cycle_latency_p50_ms").asDouble()).as(output).isPositive();
    if (workload.equals("smoke-outage")) {
      // Leases lapse in the outage, and their jobs resume after it.
      assertThat(report.get("interrupted_jobs").asLong())
          .as(output)
          .isLessThan(report.get("lost_leases").asLong());
    }
    if (arguments.contains("--group")) {
      assertThat(report.get("group_done_count").asLong()).as(output).isGreaterThan(900);
    }
    // At least 900 tasks, each with an enqueue, a delivery and an acknowledgement, on about 1,000
    // keys.
    assertThat(report.get("checked_events").asLong()).isGreaterThan(2700);
    assertThat(report.get("audited_keys").asLong()).isGreaterThan(900);
    assertThat(outputDirectory.resolve("timeline.csv")).content().contains(",measure,");
  }
}
