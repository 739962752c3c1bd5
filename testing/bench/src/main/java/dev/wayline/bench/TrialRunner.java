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
import org.jspecify.annotations.Nullable;

/**
 * Runs trials on a started cluster, in step with the other generators. Only the coordinator has a
 * timeline and gets reports; elsewhere both are null.
 */
final class TrialRunner {
  /** The time in which the logical clients start, before the warm-up. */
  private static final int START_DELAY_SECONDS = 2;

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

  /** Returns the last trial of a {@link RateSearch}, and adds each step to {@code summaries}. */
  @Nullable TrialReport findMaximum(Workload workload, RateSearch search, ArrayNode summaries)
      throws InterruptedException {
    TrialReport trial = null;
    long seed = workload.seed();
    RateSearch.Step step = search.getFirstStep();
    while (step != null) {
      boolean isFull = step.kind() == RateSearch.Kind.FULL;
      Workload scaled = scaleLoad(scheduleStep(workload, step.kind(), seed++), step.factor());
      // A step from idle to nearly the capacity would leave a backlog for the measured time.
      trial = runTrial(scaled, /* rampSeconds= */ scaled.warmupSeconds() / 2);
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
              && trial.isOnSchedule();
      step = search.chooseNextStep(step, group.broadcastValue(hasPassed ? 1 : 0) == 1);
    }
    return trial;
  }

  @Nullable TrialReport runTrial(Workload workload, int rampSeconds) throws InterruptedException {
    group.awaitBarrier();
    int warmupSecond = (int) group.broadcastValue(clock.getSecond() + (long) START_DELAY_SECONDS);
    Window window =
        new Window(
            warmupSecond + workload.warmupSeconds(), workload.durationSeconds(), workload.faults());
    List<Thread> faults = new ArrayList<>();
    if (timeline != null) {
      timeline.setPhase(warmupSecond, "warm-up");
      timeline.setPhase(window.startSecond(), "measure");
      timeline.setPhase(window.startSecond() + window.durationSeconds(), "drain");
      for (Fault fault : workload.faults()) {
        faults.add(scheduleFault(window, fault, faults.size()));
      }
    }
    Measurements measurements = new Measurements(window, environment.counters());
    new Trial(generator, workload, connections, measurements, coldStartMicros)
        .runTrial(rampSeconds);
    Supervisor.joinThreads(faults);
    List<byte[]> frames = group.gatherFrames(measurements.takeSnapshot().encodeFrame());
    return timeline == null
        ? null
        : new TrialReport(
            workload,
            window,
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
