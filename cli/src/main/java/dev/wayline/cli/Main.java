package dev.wayline.cli;

import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of the {@code wayline} command. */
@Command(
    name = "wayline",
    mixinStandardHelpOptions = true,
    description = "Leases, versioned state and work queues on an object store.")
public final class Main {
  private static final Map<String, String> COMMAND_CLASSES =
      Map.of(
          "server", "dev.wayline.server.ServerCommand",
          "store-simulator", "dev.wayline.simulator.SimulatorCommand",
          "dev", "dev.wayline.cluster.DevCommand",
          "bench", "dev.wayline.bench.BenchCommand",
          "doctor", "dev.wayline.store.DoctorCommand");

  private Main() {}

  public static void main(String[] arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    COMMAND_CLASSES.forEach(
        (name, className) -> {
          Class<?> type = Class.forName(Main.class.getModule(), className);
          if (type != null) {
            commandLine.addSubcommand(name, type);
          }
        });
    System.exit(commandLine.execute(arguments));
  }
}
