package dev.wayline.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.cluster.ClusterOptions.StoreAccess;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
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
}
