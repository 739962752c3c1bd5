package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wayline.bench.capacity.CapacityCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs {@code wayline bench-capacity}, which checks every answer, on small heaps. */
@Tag("slow")
class CapacityTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path outputDirectory;

  @ParameterizedTest
  @CsvSource({"dead, packed, 300000", "keys, packed, 60000"})
  void liveMemoryDoesNotFollowStoredData(String data, String layout, int count) throws IOException {
    JsonNode report = runCommand(data, layout, count);

    assertThat(report.get("full_live_bytes").asDouble())
        .as(report::toString)
        .isBetween(0.0, 1.5 * report.get("tenth_live_bytes").asDouble());
  }

  /** At this size, live memory follows the partition count, which follows the machine's speed. */
  @Test
  void moreDelayedMessagesThanTheHeapsHoldSurviveARestart() throws IOException {
    JsonNode report = runCommand("delayed", "objects", 2_000_000);

    assertThat(report.get("full_stored_bytes").asLong())
        .isGreaterThan(report.get("full_live_bytes").asLong());
  }

  @ParameterizedTest
  @CsvSource({"leases, objects, 100000", "deliveries, packed, 400000"})
  void residentDataIsRefusedAndNoGrantIsLost(String data, String layout, int count)
      throws IOException {
    JsonNode report = runCommand(data, layout, count);

    assertThat(report.get("granted_count").asInt()).as(report::toString).isGreaterThan(count / 10);
  }

  private JsonNode runCommand(String data, String layout, int count) throws IOException {
    StringWriter text = new StringWriter();
    CommandLine command = new CommandLine(new CapacityCommand()).setOut(new PrintWriter(text));
    command.setErr(command.getOut());

    int exitStatus =
        command.execute(
            "--data=" + data,
            "--layout=" + layout,
            "--count=" + count,
            "--server-heap-mib=256",
            "--profile=s3-express",
            "--window-seconds=1",
            "--output=" + outputDirectory);

    assertThat(exitStatus).as(text::toString).isZero();
    return new ObjectMapper().readTree(text.toString().lines().toList().getLast());
  }
}
