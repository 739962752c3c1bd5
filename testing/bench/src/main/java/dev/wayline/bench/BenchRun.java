package dev.wayline.bench;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.group.RunClock;
import dev.wayline.bench.group.SharedHistory;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.load.BulkPhases;
import dev.wayline.bench.load.ConnectionPool;
import dev.wayline.bench.load.FanIn;
import dev.wayline.bench.load.Generator;
import dev.wayline.bench.load.InitialTasks;
import dev.wayline.bench.load.Topology;
import dev.wayline.bench.measure.IntervalCounters;
import dev.wayline.bench.measure.Timeline;
import dev.wayline.bench.measure.TimelineSampler;
import dev.wayline.bench.measure.TrialReport;
import dev.wayline.bench.target.LocalTarget;
import dev.wayline.bench.target.Target;
import dev.wayline.bench.workload.Workload;
import dev.wayline.checker.proto.Report;
import dev.wayline.checker.proto.Violation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The phases of a run: preload, cold start, trials, restart, audit and check. Every generator runs
 * them in step; only the coordinator controls the target and reports.
 */
final class BenchRun {

  private final RunOptions options;
  private final Workload workload;
  private final Target target;
  private final List<String> endpoints;
  private final GeneratorGroup group;
  private final Supervisor supervisor;
  private final Path outputDirectory;
  private final PrintWriter output;
  private final RunClock clock;
  private final SharedHistory history;
  private final Topology topology;
  private final Generator.Environment environment;
  private final Generator generator;
  private final IntervalCounters counters = new IntervalCounters();
  private final List<String> generatorProblems = new ArrayList<>();
  private final ObjectNode report = JsonNodeFactory.instance.objectNode();

  /** Null except in the coordinator. */
  private @Nullable Timeline timeline;

  BenchRun(
      RunOptions options,
      Workload workload,
      Target target,
      GeneratorGroup group,
      Supervisor supervisor,
      Path outputDirectory,
      PrintWriter output)
      throws IOException {
    this.outputDirectory = outputDirectory;
    this.options = options;
    this.workload = workload;
    this.target = target;
    this.group = group;
    this.supervisor = supervisor;
    this.output = output;
    endpoints = target.getEndpoints();
    clock = RunClock.synchronizeClock(group);
    history =
        new SharedHistory(
            group, clock, options.maxClockDriftMillis * 1000L, supervisor, outputDirectory);
    // A new cluster always gets the same names, so that they hash to the same shards.
    long runId =
        group.broadcastValue(target instanceof LocalTarget ? 0 : Instant.now().toEpochMilli());
    topology =
        Topology.planTopology(
            "bench-" + Long.toString(runId, Character.MAX_RADIX) + "-",
            workload,
            new Topology.Overrides(
                options.taskQueueCount,
                options.taskPartitionCount,
                options.followUpPartitionCount));
    environment =
        new Generator.Environment(
            group, clock, supervisor, history, counters, target.getCredentials(), output);
    generator = new Generator(workload, options.getCallSettings(), topology, environment);
  }

  /** Returns the exit status, which is 0 in every generator but the coordinator. */
  int runPhases() throws IOException, InterruptedException {
    Path timelineFile = outputDirectory.resolve("timeline.csv");
    if (group.isCoordinator()) {
      output.printf(
          "Running %s on %s; the timeline and logs are in %s%n",
          workload.name(), String.join(",", endpoints), outputDirectory);
      workload
          .groupHotLeasesByKey()
          .keySet()
          .forEach(name -> target.watchKey(name, topology.formatHotKey(name)));
      timeline = new Timeline(timelineFile, output);
    }
    TimelineSampler sampler =
        new TimelineSampler(group, clock, counters, history::getViolationCount);
    var destination =
        timeline == null ? null : new TimelineSampler.Destination(timeline, target::sampleUsage);
    Thread samplerThread =
        supervisor.startPlatformThread("timeline", () -> sampler.runSampling(destination));
    TrialReport trial;
    BulkPhases.AuditResult audit;
    try (generator) {
      try (BulkPhases preload = new BulkPhases(generator, endpoints, counters)) {
        preload.runPreload();
      }
      try (FanIn fanIn = options.usesGroup ? generator.startFanIn(endpoints, counters) : null) {
        if (workload.initialTasks() > 0) {
          enqueueInitialTasks();
        }
        trial = runTrials();
        if (fanIn != null) {
          fanIn.addFigures(report);
        }
      }
      audit = runAudit();
    }
    setPhaseFromNow("check");
    long checkStartMicros = clock.getMicros();
    Report checks = history.checkHistory(audit.undrainedQueueCount() == 0);
    report.put("check_ms", (clock.getMicros() - checkStartMicros) / 1000);
    if (timeline != null) {
      sampler.stopSampling();
      samplerThread.join();
      timeline.close();
    }
    group.awaitBarrier();
    sampler.stopSampling();
    samplerThread.join();

    if (trial == null) {
      return 0;
    }
    report.put("timeline_file", timelineFile.toString());
    return printReport(trial, audit, checks);
  }

  /** Returns the time at which the restart began. */
  @CanIgnoreReturnValue
  private long restartServers(Runnable restart) {
    group.awaitBarrier();
    setPhaseFromNow("restart");
    long startMicros = clock.getMicros();
    restart.run();
    group.awaitBarrier();
    return startMicros;
  }

  private void enqueueInitialTasks() {
    restartServers(target::restartForTrials);
    setPhaseFromNow("enqueue");
    long startMicros = clock.getMicros();
    InitialTasks.enqueueTasks(generator, endpoints, counters);
    report.put("initial_tasks_enqueue_ms", (clock.getMicros() - startMicros) / 1000);
  }

  /** Starts the servers cold, and returns the trial to report in the coordinator. */
  private @Nullable TrialReport runTrials() {
    long coldStartMicros = restartServers(target::restartForTrials);
    report.put("cold_start_ms", (clock.getMicros() - coldStartMicros) / 1000);
    try (ConnectionPool connections =
        new ConnectionPool(
            generator, endpoints, options.planConnections(workload).selectShare(group))) {
      var runner =
          new TrialRunner(generator, environment, connections, target, timeline, coldStartMicros);
      try (var watchdog =
          new TrialWatchdog(
              options.trialTimeoutSeconds, outputDirectory, group, target, supervisor)) {
        TrialRunner.Maximum maximum =
            options.findsMaximum
                ? runner.findMaximum(
                    workload,
                    new RateSearch(options.expectedRateFactor),
                    watchdog,
                    report.putArray("search"))
                : new TrialRunner.Maximum(
                    workload, runner.runSingleTrial(workload, options.rampSeconds));
        runner.runOverloads(
            maximum, options.listOverloads(), watchdog, report.putArray("overloads"));
        generatorProblems.addAll(runner.getGeneratorProblems());
        return maximum.report();
      }
    }
  }

  private BulkPhases.AuditResult runAudit() {
    try (BulkPhases phases = new BulkPhases(generator, endpoints, counters)) {
      phases.enqueueAuditMessages();
    }
    restartServers(target::restartForAudit);
    setPhaseFromNow("audit");
    try (BulkPhases phases = new BulkPhases(generator, endpoints, counters)) {
      return phases.runAudit(options.auditFraction);
    }
  }

  private int printReport(TrialReport trial, BulkPhases.AuditResult audit, Report checks)
      throws IOException {
    trial.printLatencies(output);
    for (Violation violation : checks.getViolationsList()) {
      output.printf("VIOLATION %s: %s%n", violation.getCheck(), violation.getDescription());
    }
    generatorProblems.forEach(problem -> output.println("GENERATOR LIMITED: " + problem));
    ObjectNode json = describeRun();
    json.put("violations", checks.getViolationCount());
    json.setAll(trial.toJson());
    json.put("generator_limited", !generatorProblems.isEmpty());
    json.put("checked_events", checks.getEventCount());
    json.put("audited_keys", audit.keyCount());
    json.put("unreadable_keys", audit.unreadableKeyCount());
    json.put("undrained_queues", audit.undrainedQueueCount());
    json.setAll(report);
    Files.writeString(outputDirectory.resolve("report.json"), json.toPrettyString() + "\n");
    output.println(json);
    if (checks.getViolationCount() + audit.unreadableKeyCount() + audit.undrainedQueueCount() > 0) {
      return BenchCommand.EXIT_VIOLATION;
    }
    return generatorProblems.isEmpty() ? 0 : BenchCommand.EXIT_GENERATOR_LIMITED;
  }

  private ObjectNode describeRun() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("workload", workload.name());
    json.put("api", options.api.toString());
    json.put("protocol", options.protocol.toString());
    json.put("enqueue_batch", options.enqueueBatchSize);
    json.put("task_batch", options.taskBatchSize);
    json.put("scale", options.scale);
    json.put("rate_factor", options.rateFactor);
    json.put("ramp_seconds", options.rampSeconds);
    json.put("seed", workload.seed());
    target.describeCluster(json);
    json.put("generators", group.getSize());
    int connectionCount = options.planConnections(workload).connectionCount();
    json.put("connections", connectionCount == 0 ? null : connectionCount);
    json.put("task_queues", topology.taskQueues().size());
    json.put("task_partitions", Topology.countPartitions(topology.taskQueues()));
    json.put("follow_up_partitions", Topology.countPartitions(topology.followUpQueues()));
    return json;
  }

  private void setPhaseFromNow(String phase) {
    if (timeline != null) {
      timeline.setPhase(clock.getSecond(), phase);
    }
  }
}
