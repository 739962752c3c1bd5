package dev.wayline.simulation;

import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The cluster and the load of a {@link JobCycleModel}. The defaults are the peak's. */
final class ModelOptions {
  private static final CoreLimits LIMITS = CoreLimits.forHeap(5L << 30);

  @Option(names = "--layout")
  Layout layout = Layout.OBJECTS;

  @Option(names = "--profile", description = "Of the store, as in a workload.")
  String profile = "s3-standard";

  @Option(names = "--servers")
  int serverCount = 3;

  @Option(names = "--cores", description = "Of each server.")
  int coreCount = 4;

  @Option(names = "--slowdown", description = "Multiplies CPU costs; with 0, CPU time is free.")
  double slowdown = 1;

  @Option(names = "--first-server-slowdown", description = "Multiplies one server's CPU costs.")
  double firstServerSlowdown = 1;

  @Option(names = "--slowdown-second", description = "When the first server's slowdown begins.")
  int slowdownSecond;

  @Option(
      names = "--slowdown-spread",
      description = "Server i of n costs 1 + X * i / n times as much.")
  double slowdownSpread;

  @Option(names = "--pause-interval", description = "Pauses the next server after each N ms.")
  int pauseIntervalMillis;

  @Option(names = "--pause", description = "The longest such pause in ms. The shortest is half.")
  int pauseMillis = 2500;

  @Option(names = "--lost-servers", description = "The first N are lost with their machines.")
  int lostServerCount;

  @Option(names = "--loss-second")
  int lossSecond = 30;

  @Option(names = "--return-second", description = "When the lost servers start again.")
  int returnSecond = 45;

  @Option(names = "--shards")
  int shardCount = 64;

  @Option(names = "--doubling-second", description = "When the shard count begins to double.")
  int doublingSecond;

  @Option(names = "--partition-work", description = "The load for which a queue gets a partition.")
  int partitionWorkPerSecond = LIMITS.partitionWorkPerSecond();

  @Option(names = "--rate", description = "The cycles a second that size the clients and keys.")
  int cyclesPerSecond = 8000;

  @Option(names = "--rate-factor", description = "Tasks arrive at this multiple of --rate.")
  double rateFactor = 1;

  @Option(names = "--workers", description = "For each cycle a second.")
  double workersPerCycle = 3.75;

  @Option(names = "--consumers", description = "Of follow-ups, for each cycle a second.")
  double consumersPerCycle = 0.1875;

  @Option(names = "--enqueue-batch", description = "Above 1, each call is a new client's first.")
  int enqueueBatchSize = 1;

  @Option(
      names = "--producers",
      description = "Clients with windows. With 0, nothing paces enqueues.")
  int producerCount;

  @Option(
      names = "--min-window",
      description = "Of each producer. The Java library of 0.4.0 has 64.")
  int minWindowSize = 1;

  @Option(names = "--small", description = "The checkpoints of peak-small.json.")
  boolean hasSmallCheckpoints;

  @Option(names = "--fan-out", description = "Each batch arrives as one completion's follow-ups.")
  boolean isFanOut;

  @Option(names = "--initial-tasks", description = "Stored before a restart and the first worker.")
  int initialTaskCount;

  @CommandLine.Mixin ModelPipeline pipeline = new ModelPipeline();

  @Option(names = "--seconds")
  int durationSeconds = 30;

  @Option(names = "--interval", description = "The seconds of each line of figures.")
  int intervalSeconds = 5;

  @Option(names = "--seed")
  long seed = 1;

  CoreLimits getLimits() {
    return new CoreLimits(
        LIMITS.stateBytes(),
        LIMITS.blockBytes(),
        LIMITS.segmentBytes(),
        partitionWorkPerSecond,
        LIMITS.shrinkDelayMillis());
  }

  static ModelOptions parseArguments(String... arguments) {
    ModelOptions options = new ModelOptions();
    new CommandLine(options)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true)
        .parseArgs(arguments);
    return options;
  }
}
