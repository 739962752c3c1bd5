package dev.wayline.cluster;

import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code wayline dev} command. */
@Command(
    name = "dev",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Starts a durable store and servers on loopback, until SIGINT or SIGTERM.")
public final class DevCommand implements Callable<Integer> {
  private static final int MAX_SERVER_COUNT = 64;
  private static final int MAX_PORT = 65_535;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--servers", paramLabel = "N", description = "The number of servers.")
  private int serverCount = 3;

  @Option(names = "--port", paramLabel = "PORT", description = "Server i listens on PORT + i.")
  private int firstPort = 7400;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Holds the data and the logs.")
  private Path dataDirectory = Path.of(".wayline", "dev");

  @Option(names = "--layout", paramLabel = "LAYOUT", description = "objects or packed.")
  private Layout layout = Layout.OBJECTS;

  @Option(
      names = "--store-profile",
      paramLabel = "PROFILE",
      description = "The store's latency: ${COMPLETION-CANDIDATES}.")
  private Profile profile = Profile.INSTANT;

  @Option(
      names = "--store-faults",
      description = "Turns on stale reads, a 5 s listing lag, slow replies and unknown outcomes.")
  private boolean hasStoreFaults;

  private volatile boolean isShuttingDown;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DevCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    checkRange("--servers", serverCount, MAX_SERVER_COUNT);
    checkRange("--port", firstPort, MAX_PORT + 1 - serverCount);
    PrintWriter errors = spec.commandLine().getErr();
    try (LocalCluster cluster = startCluster()) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownCluster(cluster)));
      errors.println("Data and logs are in " + dataDirectory + ". Ctrl-C stops the cluster.");
      String endpoints = String.join(",", cluster.getEndpoints());
      spec.commandLine().getOut().println("Wayline is ready: WAYLINE_ENDPOINTS=" + endpoints);
      // The cluster outlives a server, so that failover can be tried out, but not the store.
      ProcessHandle.of(cluster.getStoreUsage().getFirst().pid())
          .ifPresent(store -> store.onExit().join());
      // Ctrl-C signals the whole process group, and the store may react before the shutdown hook.
      Thread.sleep(500);
      if (isShuttingDown) {
        return 0;
      }
      errors.println("wayline dev: the store exited; see " + cluster.getLogDirectory());
    } catch (IllegalStateException | UncheckedIOException e) {
      errors.println("wayline dev: " + e.getMessage());
    }
    return 1;
  }

  private LocalCluster startCluster() {
    return LocalCluster.newBuilder()
        .setServerCount(serverCount)
        .setFirstPort(firstPort)
        .setLayout(layout)
        .setProfile(profile)
        .setFaults(hasStoreFaults ? Faults.TYPICAL : Faults.NONE)
        .setDataDirectory(dataDirectory)
        .setLogDirectory(dataDirectory.resolve("logs"))
        .start();
  }

  private void shutDownCluster(LocalCluster cluster) {
    isShuttingDown = true;
    cluster.close();
  }

  private void checkRange(String flag, int value, int max) {
    if (value < 1 || value > max) {
      throw new ParameterException(
          spec.commandLine(), "%s is %d; expected 1 to %d".formatted(flag, value, max));
    }
  }
}
