package dev.wayline.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wayline.server.InitCommand;
import dev.wayline.server.ServerCommand;
import dev.wayline.simulator.SimulatorCommand;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Arrays;
import picocli.CommandLine;

/**
 * The entry point of a {@link LocalCluster}'s processes. Standard input carries {@link
 * ServerFaults} commands. It closes when the parent dies, even by SIGKILL, and the process halts.
 */
final class ChildMain {
  static final String SERVER = "server";
  static final String STORE = "store-simulator";

  /** Makes a server's JVM run {@code wayline init} first, which saves starting another. */
  static final String INITIALIZE_VARIABLE = "LOCAL_CLUSTER_INITIALIZE";

  private ChildMain() {}

  public static void main(String[] arguments) {
    ServerFaults faults = new ServerFaults();
    Thread.ofPlatform().daemon().name("parent-pipe").start(() -> readCommands(faults));
    Object command =
        arguments[0].equals(SERVER) ? new ServerCommand(faults) : new SimulatorCommand();
    String[] flags = Arrays.copyOfRange(arguments, 1, arguments.length);
    if (Boolean.parseBoolean(System.getenv(INITIALIZE_VARIABLE))) {
      // The server reports whatever makes this fail.
      var _ =
          new CommandLine(new InitCommand(/* probesStore= */ false))
              .setOverwrittenOptionsAllowed(true)
              .setUnmatchedArgumentsAllowed(true)
              .execute(flags);
    }
    // An extra flag overrides the cluster's own.
    CommandLine commandLine = new CommandLine(command).setOverwrittenOptionsAllowed(true);
    // The usage text would push the error out of the part of the log that the parent quotes.
    commandLine.setParameterExceptionHandler(
        (error, _) -> {
          System.err.println(error.getMessage());
          return CommandLine.ExitCode.USAGE;
        });
    System.exit(commandLine.execute(flags));
  }

  private static void readCommands(ServerFaults faults) {
    try {
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .forEach(faults::applyCommand);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
