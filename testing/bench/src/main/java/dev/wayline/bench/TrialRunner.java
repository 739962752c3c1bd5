package dev.wayline.bench;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.group.RunClock;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.load.ConnectionPool;
import dev.wayline.bench.load.Generator;
import dev.wayline.bench.load.Trial;
import dev.wayline.bench.measure.Figures;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.measure.Overload;
import dev.wayline.bench.measure.Snapshot;
import dev.wayline.bench.measure.Timeline;
import dev.wayline.bench.measure.TrialReport;
import dev.wayline.bench.measure.Window;
import dev.wayline.bench.target.Target;
import dev.wayline.bench.workload.Fault;
import dev.wayline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs trials on a started cluster, in step with the other generators. Only the coordinator has a
 * timeline and gets reports; elsewhere both are null.
 */
final class TrialRunner {
  /** The time in which the logical clients start, before the warm-up. */
  private static final int START_DELAY_SECONDS = 2;

  /** Every generator must know a window's end before it draws the arrivals of that second. */
  private static final int END_NOTICE_SECONDS = 3;

  private static final int PROBE_WARMUP_SECONDS = 10;
  private static final int PROBE_SECONDS = 8;
  private static final int FULL_TRIAL_WARMUP_SECONDS = 20;

  private final Generator generator;
  private final Generator.Environment environment;
  private final GeneratorGroup group;
  private final RunClock clock;
  private final ConnectionPool connections;
  private final Target target;
  private final @Nullable Timeline timeline;
  private final long coldStartMicros;
  private final int serverCount;
  private final List<String> generatorProblems = new ArrayList<>();

  /**
   * The last full trial of a search, or the only trial. Only the coordinator has a {@code report}.
   */
  record Maximum(Workload workload, @Nullable TrialReport report) {}

  TrialRunner(
      Generator generator,
      Generator.Environment environment,
      ConnectionPool connections,
      Target target,
      @Nullable Timeline timeline,
      long coldStartMicros) {
    this.generator = generator;
    this.environment = environment;
    this.connections = connections;
    this.target = target;
    this.timeline = timeline;
    this.coldStartMicros = coldStartMicros;
    serverCount = target.getEndpoints().size();
    group = environment.group();
    clock = environment.clock();
  }

  /** Describes how the generators affected the results that this runner has returned. */
  List<String> getGeneratorProblems() {
    return generatorProblems;
  }

  @Nullable TrialReport runSingleTrial(Workload workload, int rampSeconds) {
    TrialReport trial = runTrial(workload, rampSeconds, UnaryOperator.identity(), _ -> {});
    addGeneratorProblems("the trial", trial);
    return trial;
  }

  /** Runs a {@link RateSearch}, and adds each step to {@code summaries}. */
  Maximum findMaximum(
      Workload workload, RateSearch search, TrialWatchdog watchdog, ArrayNode summaries) {
    long seed = workload.seed();
    TrialReport lastFailure = null;
    for (RateSearch.Step step = search.getFirstStep(); ; ) {
      boolean isFull = step.kind() == RateSearch.Kind.FULL;
      Workload scaled = scaleLoad(scheduleStep(workload, step.kind(), seed++), step.factor());
      watchdog.watchTrial(scaled);
      // A step from idle to nearly the capacity would leave a backlog for the measured time.
      TrialReport trial =
          runTrial(
              scaled,
              /* rampSeconds= */ scaled.warmupSeconds() / 2,
              UnaryOperator.identity(),
              _ -> {});
      if (trial != null) {
        ObjectNode summary = summaries.addObject();
        summary.put("kind", step.kind().name().toLowerCase(Locale.ROOT));
        Figures.putFigure(summary, "rate_factor", step.factor());
        summary.setAll(trial.toSummaryJson());
        environment.log().println("Trial: " + summary);
      }
      boolean hasPassed =
          trial != null
              && (isFull ? trial.meetsLimits() : trial.meetsProbeLimits())
              && trial.listGeneratorProblems().isEmpty();
      if (!hasPassed && step.kind() != RateSearch.Kind.COLD_PROBE) {
        lastFailure = trial;
      }
      RateSearch.Step next =
          search.chooseNextStep(step, group.broadcastValue(hasPassed ? 1 : 0) == 1);
      if (next == null) {
        // The last failure is the result's upper bound, so it must be the servers' failure.
        addGeneratorProblems("the search's last failed trial", lastFailure);
        addGeneratorProblems("the search's last trial", trial);
        return new Maximum(scaled, trial);
      }
      step = next;
    }
  }

  /** Runs each of {@code overloads}, and adds it to {@code reports}. */
  void runOverloads(
      Maximum maximum, List<Overload> overloads, TrialWatchdog watchdog, ArrayNode reports) {
    TrialReport highest = maximum.report;
    long seed = maximum.workload.seed();
    for (Overload overload : overloads) {
      Workload workload =
          maximum.workload.withSchedule(
              ++seed, 0, overload.loadSeconds() + Overload.MAX_DRAIN_SECONDS, List.of());
      watchdog.watchTrial(workload);
      TrialReport trial =
          runTrial(
              workload,
              0,
              overload::shapeRate,
              measurements -> endAfterBacklog(overload, measurements, highest));
      if (trial != null && highest != null) {
        ObjectNode report = overload.toJson(trial, highest);
        reports.add(report);
        environment.log().println("Overload: " + report);
      }
      addGeneratorProblems("the overload of factor " + overload.factor(), trial);
    }
  }

  private void endAfterBacklog(
      Overload overload, Measurements measurements, @Nullable TrialReport highest) {
    int startSecond = measurements.getWindow().startSecond();
    int endSecond = startSecond + measurements.getWindow().durationSeconds();
    if (timeline != null && highest != null) {
      int second = startSecond + overload.loadSeconds();
      while (second < endSecond
          && !Overload.isBacklogGone(timeline.awaitRows(startSecond, second), highest)) {
        second++;
      }
    }
    measurements.shortenWindow(
        (int) group.broadcastValue(clock.getSecond() + (long) END_NOTICE_SECONDS));
  }

  private void addGeneratorProblems(String trialName, @Nullable TrialReport trial) {
    if (trial != null) {
      trial
          .listGeneratorProblems()
          .forEach(problem -> generatorProblems.add("in " + trialName + ", " + problem));
    }
  }

  /** {@code chooseEnd} runs during the load, and may shorten the window. */
  private @Nullable TrialReport runTrial(
      Workload workload,
      int rampSeconds,
      UnaryOperator<List<Workload.RateStep>> shapeRate,
      Consumer<Measurements> chooseEnd) {
    group.awaitBarrier();
    int warmupSecond = (int) group.broadcastValue(clock.getSecond() + (long) START_DELAY_SECONDS);
    Window window =
        new Window(
            warmupSecond + workload.warmupSeconds(), workload.durationSeconds(), workload.faults());
    List<Thread> faults = new ArrayList<>();
    if (timeline != null) {
      timeline.setPhase(warmupSecond, "warm-up");
      timeline.setPhase(window.startSecond(), "measure");

      for (Fault fault : workload.faults()) {
        faults.add(scheduleFault(window, fault, faults.size()));
      }
    }
    Measurements measurements = new Measurements(window, environment.counters());
    new Trial(generator, workload, connections, measurements, coldStartMicros)
        .runTrial(
            rampSeconds,
            shapeRate,
            () -> {
              chooseEnd.accept(measurements);
              if (timeline != null) {
                timeline.setPhase(
                    window.startSecond() + measurements.getWindow().durationSeconds(), "drain");
              }
            });
    Supervisor.joinThreads(faults);
    List<byte[]> frames = group.gatherFrames(measurements.takeSnapshot().encodeFrame());
    return timeline == null
        ? null
        : new TrialReport(
            workload,
            measurements.getWindow(),
            Snapshot.mergeFrames(frames),
            timeline.awaitRows(window.startSecond(), clock.getSecond() + 1),
            serverCount);
  }

  private static Workload scheduleStep(Workload workload, RateSearch.Kind kind, long seed) {
    int maxWarmupSeconds =
        switch (kind) {
          case COLD_PROBE -> Integer.MAX_VALUE;
          case PROBE -> PROBE_WARMUP_SECONDS;
          case FULL -> FULL_TRIAL_WARMUP_SECONDS;
        };
    // A short probe would miss the workload's faults and later rates.
    boolean isShort =
        kind != RateSearch.Kind.FULL && workload.faults().isEmpty() && workload.rate().size() == 1;
    return workload.withSchedule(
        seed,
        Math.min(workload.warmupSeconds(), maxWarmupSeconds),
        Math.min(workload.durationSeconds(), isShort ? PROBE_SECONDS : Integer.MAX_VALUE));
  }

  /** Adds enough workers for every cycle to use the whole wait limit, and consumers in step. */
  static Workload scaleLoad(Workload workload, double factor) {
    double cycleSeconds =
        workload.job().workMillis().getMean() / 1000 + Measurements.WAIT_LIMIT_MICROS / 1e6;
    double requiredCount = workload.getPeakCyclesPerSecond() * factor * cycleSeconds;
    double workerFactor = requiredCount / Math.max(1, workload.workers());
    return workload.withScale(factor, Math.max(1, Math.max(factor, workerFactor)), 1);
  }

  private Thread scheduleFault(Window window, Fault fault, int faultIndex) {
    Runnable injection =
        () -> {
          clock.sleepUntil(window.getStartMicros() + fault.atSecond() * MICROS_PER_SECOND);
          environment.log().printf("%4d s %s is due%n", clock.getSecond(), fault.kind());
          target.runFault(fault, faultIndex);
        };
    return environment.supervisor().startPlatformThread("fault", injection);
  }
}
