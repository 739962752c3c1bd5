package dev.wayline.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.core.runtime.NumberFloors;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import picocli.CommandLine;

/** Runs the operator's commands on a bucket, in the test's process. */
public final class StoreCommands {
  private StoreCommands() {}

  /** Returns the command's output. */
  public static String runCommand(
      int expectedExitCode, Object command, StoreAccess store, String... flags) {
    List<String> arguments = Lists.newArrayList(flags);
    arguments.add("--store=" + store.url());
    arguments.add("--store-endpoint=" + store.endpoints().getFirst());
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(command)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }

  /**
   * Asserts the generation that a command has printed: that of the date, plus {@code increment}.
   */
  public static void assertGeneration(String output, int increment) {
    long nowMillis = System.currentTimeMillis();
    // The test can have begun before midnight.
    assertThat(LongStream.of(nowMillis - Duration.ofMinutes(30).toMillis(), nowMillis))
        .as(output)
        .map(millis -> Math.max(1, NumberFloors.computeMinGeneration(millis)) + increment)
        .anyMatch(generation -> output.matches("(?s).*generation " + generation + "\\b.*"));
  }
}
