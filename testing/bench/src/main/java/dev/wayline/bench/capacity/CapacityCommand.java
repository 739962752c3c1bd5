package dev.wayline.bench.capacity;

import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * {@code wayline bench-capacity}: checks that a server's memory does not follow the stored data.
 */
@Command(
    name = "bench-capacity",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Gives a local cluster more data than its memory holds, restarts it, checks the data, and prints figures whose last line is JSON. Exits with 1 after a wrong answer or a crash.")
public final class CapacityCommand implements Callable<Integer> {
  private static final int DUE_BODY_BYTES = 300;

  enum DataKind {
    DELAYED,
    DUE,
    DEAD,
    BLOCKED,
    KEYS,
    QUEUES,
    LEASES,
    DELIVERIES,
    LIST_READY,
    LIST_DELAYED,
    LIST_BLOCKED,
    LIST_DEAD;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(
      names = "--data",
      description =
          "Stored data: delayed (messages with distinct delays), due (the same with 300 bytes, all drained), dead (letters), blocked (tasks of one held key), keys, or queues (deleted). Resident data, which is added until it is refused: leases or deliveries. Listings and single messages: list_ready, list_delayed, list_blocked or list_dead.")
  DataKind dataKind = DataKind.DELAYED;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The number of items. Resident data must be refused before it.")
  int itemCount = 10_000_000;

  @Option(names = "--layout", description = "objects or packed.")
  Layout layout = Layout.OBJECTS;

  @Option(names = "--servers", paramLabel = "N", description = "At least 2.")
  int serverCount = 3;

  @Option(names = "--server-heap-mib", paramLabel = "N", description = "For each server.")
  int serverHeapMebibytes = 1024;

  @Option(names = "--profile", description = "The simulator's latency profile.")
  String profile = "s3-standard";

  @Option(
      names = "--window-seconds",
      paramLabel = "N",
      description =
          "The length of each latency measurement, and of the idle time before each memory measurement.")
  int windowSeconds = 12;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "For the logs and the heap histograms.")
  Path outputDirectory = Path.of(".wayline", "capacity");

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    if (itemCount < 100 || serverCount < 2 || windowSeconds < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--count is %d, --servers %d and --window-seconds %d; they must be at least 100, 2 and 1"
              .formatted(itemCount, serverCount, windowSeconds));
    }
    CapacityReport report = new CapacityReport(spec.commandLine().getOut());
    try (LocalCluster cluster =
            LocalCluster.newBuilder()
                .setServerCount(serverCount)
                .setLayout(layout)
                .setProfile(Profile.parse(profile))
                .setServerHeapMebibytes(serverHeapMebibytes)
                .addServerJvmFlags("-XX:ActiveProcessorCount=2", LiveMemory.JVM_FLAG)
                .addStoreJvmFlags("-XX:ActiveProcessorCount=4")
                .setLogDirectory(outputDirectory)
                .start();
        BlockingClient client = new BlockingClient(cluster)) {
      Duration window = Duration.ofSeconds(windowSeconds);
      StoredDataRun stored = new StoredDataRun(cluster, client, report, window, itemCount);
      OverloadRun overload = new OverloadRun(cluster, client, report, window, itemCount);
      ListingRun listing = new ListingRun(cluster, client, report, window, itemCount);
      switch (dataKind) {
        case DELAYED ->
            stored.runPhases(
                new DelayedMessages(
                    client, cluster, itemCount, CheckedQueue.SMALL_BODY_BYTES, itemCount / 100));
        case DUE ->
            stored.runPhases(
                new DelayedMessages(client, cluster, itemCount, DUE_BODY_BYTES, itemCount));
        case DEAD -> stored.runPhases(new DeadLetters(client, itemCount));
        case BLOCKED -> stored.runPhases(new TasksOfHeldKey(client, itemCount));
        case KEYS -> stored.runPhases(new IdleKeys(client, itemCount, layout));
        case QUEUES -> stored.runPhases(new DeletedQueues(client, itemCount));
        case LEASES -> overload.exceedLeaseMemory();
        case DELIVERIES -> overload.exceedDeliveryMemory();
        case LIST_READY -> listing.measureReadyTasks();
        case LIST_DELAYED ->
            listing.measureMessages(
                new DelayedMessages(client, cluster, itemCount, CheckedQueue.SMALL_BODY_BYTES, 0),
                "delayed");
        case LIST_BLOCKED ->
            listing.measureMessages(new TasksOfHeldKey(client, itemCount), "blocked");
        case LIST_DEAD -> listing.measureMessages(new DeadLetters(client, itemCount), "dead");
      }
      report.addFigure("overloaded_attempts", client.getOverloadedCount());
    }
    report.printJson();
    return CommandLine.ExitCode.OK;
  }
}
