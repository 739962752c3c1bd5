package dev.wayline.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.Limits;
import dev.wayline.bench.load.Api;
import dev.wayline.bench.load.ConnectionPlan;
import dev.wayline.bench.load.Generator;
import dev.wayline.bench.load.Protocol;
import dev.wayline.bench.measure.Overload;
import dev.wayline.bench.workload.Workload;
import dev.wayline.bench.workload.WorkloadReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say what load to generate. All generators of a run must have the same ones. */
final class RunOptions {
  private static final int MAX_JOB_KEY_BYTES = 32;
  private static final int MAX_OVERLOAD_FACTOR = 100;

  @Option(
      names = "--workload",
      required = true,
      paramLabel = "FILE",
      description = "A file of the schema in workloads/README.md.")
  Path workloadFile = Path.of("");

  @Option(names = "--api", description = "tasks (default) or steps.")
  Api api = Api.TASKS;

  @Option(
      names = "--protocol",
      description = "grpc (default), or http, which takes a socket for each open call.")
  Protocol protocol = Protocol.GRPC;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies rates, workers, connections, consumers, keys and backlog.")
  double scale = 1;

  @Option(
      names = "--rate-factor",
      paramLabel = "X",
      description =
          "Multiplies rates, and adds workers and consumers, as one trial of --find-max does.")
  double rateFactor = 1;

  @Option(
      names = "--enqueue-batch",
      paramLabel = "N",
      description = "Tasks in each enqueue call. Default: ${DEFAULT-VALUE}.")
  int enqueueBatchSize = 1;

  @Option(
      names = "--task-batch",
      paramLabel = "N",
      description =
          "Tasks that a worker takes in one dequeue, and runs at the same time. Default: ${DEFAULT-VALUE}.")
  int taskBatchSize = 1;

  @Option(names = "--group", description = "Puts all tasks in one group, and times its follow-up.")
  boolean usesGroup;

  @Option(names = "--seed", paramLabel = "N", description = "Overrides the file's seed.")
  @Nullable Long seed;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Overrides warmup_seconds.")
  @Nullable Integer warmupSeconds;

  @Option(
      names = "--ramp",
      paramLabel = "SECONDS",
      description =
          "Raises the rate from 0 during this part of the warm-up, to measure warm servers.")
  int rampSeconds;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Overrides duration_seconds.")
  @Nullable Integer durationSeconds;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Overrides the scaled number of connections.")
  int connectionCount;

  @Option(
      names = "--find-max",
      description = "Searches for the highest rate that meets the limits.")
  boolean findsMaximum;

  @Option(
      names = "--expected-factor",
      paramLabel = "X",
      description = "Shortens --find-max, which then starts at X times the workload's rate.")
  double expectedRateFactor;

  @Option(
      names = "--overload",
      paramLabel = "X",
      split = ",",
      description =
          "Then offers each of these multiples of the highest rate, or without --find-max of the workload's rate.")
  List<Double> overloadFactors = new ArrayList<>();

  @Option(
      names = "--overload-duration",
      paramLabel = "SECONDS",
      description = "Of each overload. Its second half is measured. Default: ${DEFAULT-VALUE}.")
  int overloadSeconds = 40;

  @Option(
      names = "--trial-timeout",
      paramLabel = "SECONDS",
      description =
          "Fails --find-max, with thread dumps, when a trial outlasts its schedule by this long. Default: ${DEFAULT-VALUE}.")
  int trialTimeoutSeconds = 600;

  @Option(names = "--task-queues", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int taskQueueCount = 1;

  @Option(
      names = "--task-partitions",
      paramLabel = "N",
      description = "Configures this many, over all task queues. Default: no setting.")
  int taskPartitionCount;

  @Option(
      names = "--queue-partitions",
      paramLabel = "N",
      description = "Configures this many for each follow-up queue. Default: no setting.")
  int followUpPartitionCount;

  @Option(
      names = "--audit-fraction",
      paramLabel = "X",
      description = "The fraction of the used keys that the audit reads. Default: all.")
  double auditFraction = 1;

  @Option(
      names = "--max-clock-drift-ms",
      paramLabel = "N",
      description =
          "How far the generators' monotonic clocks may drift apart during the run. Default: ${DEFAULT-VALUE}.")
  int maxClockDriftMillis = 20;

  Workload readWorkload() {
    checkArgument(scale > 0 && Double.isFinite(scale), "--scale is %s; it must be positive", scale);
    checkArgument(
        auditFraction <= 1, "--audit-fraction is %s; it must be at most 1", auditFraction);
    checkArgument(findsMaximum || expectedRateFactor == 0, "--expected-factor needs --find-max");
    checkArgument(
        overloadSeconds >= 2, "--overload-duration is %s; it must be at least 2", overloadSeconds);
    for (Double factor : overloadFactors) {
      checkArgument(
          factor >= 1 && factor <= MAX_OVERLOAD_FACTOR,
          "--overload has %s; each factor must be from 1 to %s",
          factor,
          MAX_OVERLOAD_FACTOR);
    }
    checkArgument(
        expectedRateFactor <= RateSearch.MAX_FACTOR,
        "--expected-factor is %s; it must be at most %s",
        expectedRateFactor,
        RateSearch.MAX_FACTOR);
    checkArgument(
        rateFactor > 0 && Double.isFinite(rateFactor),
        "--rate-factor is %s; it must be positive",
        rateFactor);
    checkArgument(
        taskQueueCount >= 1, "--task-queues is %s; it must be at least 1", taskQueueCount);
    checkArgument(
        taskBatchSize >= 1 && taskBatchSize <= Limits.MAX_BATCH_COUNT,
        "--task-batch is %s; it must be from 1 to %s",
        taskBatchSize,
        Limits.MAX_BATCH_COUNT);
    checkArgument(
        !usesGroup || (api == Api.TASKS && !findsMaximum && overloadFactors.isEmpty()),
        "--group needs --api tasks, and excludes --find-max and --overload");
    Workload file = WorkloadReader.readWorkload(workloadFile);
    checkArgument(
        !findsMaximum || file.getPeakCyclesPerSecond() + file.queues().enqueuesPerSecond() > 0,
        "--find-max needs a positive rate in %s",
        workloadFile);
    int maxBatchSize =
        Math.min(
            Limits.MAX_BATCH_COUNT,
            Limits.MAX_BATCH_BYTES
                / (file.queues().messageBytes().getMaximum() + MAX_JOB_KEY_BYTES));
    checkArgument(
        enqueueBatchSize >= 1 && enqueueBatchSize <= maxBatchSize,
        "--enqueue-batch is %s; with this message_bytes it must be from 1 to %s",
        enqueueBatchSize,
        maxBatchSize);
    Workload workload =
        file.withSchedule(
                Objects.requireNonNullElse(seed, file.seed()),
                Objects.requireNonNullElse(warmupSeconds, file.warmupSeconds()),
                Objects.requireNonNullElse(durationSeconds, file.durationSeconds()))
            .withScale(scale, scale, scale);
    checkArgument(
        rampSeconds <= workload.warmupSeconds(),
        "--ramp is %s; it must be at most the warm-up of %s s",
        rampSeconds,
        workload.warmupSeconds());
    checkArgument(rampSeconds == 0 || !findsMaximum, "--find-max has its own ramps; omit --ramp");
    return rateFactor == 1 ? workload : TrialRunner.scaleLoad(workload, rateFactor);
  }

  List<Overload> listOverloads() {
    return overloadFactors.stream().map(factor -> new Overload(factor, overloadSeconds)).toList();
  }

  Generator.CallSettings getCallSettings() {
    return new Generator.CallSettings(api, enqueueBatchSize, taskBatchSize);
  }

  /** Returns the plan for all generators together. */
  ConnectionPlan planConnections(Workload workload) {
    int otherClientCount =
        workload.queues().consumers()
            + workload.hotLeases().stream().mapToInt(Workload.HotLease::contenders).sum();
    return new ConnectionPlan(
        protocol,
        connectionCount > 0 || protocol == Protocol.HTTP ? connectionCount : workload.connections(),
        workload.workers(),
        otherClientCount);
  }
}
