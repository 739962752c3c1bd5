package dev.wayline.bench.measure;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.group.RunClock;
import dev.wayline.bench.group.Topic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends this generator's counts to the coordinator each second, which adds a row for them. */
public final class TimelineSampler {
  private final GeneratorGroup group;
  private final RunClock clock;
  private final IntervalCounters counters;
  private final LongSupplier violationCount;
  private volatile boolean isStopped;

  /** What only the coordinator has. */
  public record Destination(Timeline timeline, Supplier<Usage> usage) {}

  public TimelineSampler(
      GeneratorGroup group,
      RunClock clock,
      IntervalCounters counters,
      LongSupplier violationCount) {
    this.group = group;
    this.clock = clock;
    this.counters = counters;
    this.violationCount = violationCount;
  }

  /** Returns after {@link #stopSampling}. */
  public void runSampling(@Nullable Destination destination) {
    for (int second = 1; !isStopped; second++) {
      clock.sleepUntil(second * MICROS_PER_SECOND);
      Snapshot snapshot = counters.takeSnapshot();
      Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
      snapshot.series().put(Timeline.GENERATOR_CPU_MS, new long[] {cpuTime.toMillis()});
      snapshot.series().put(Timeline.VIOLATIONS, new long[] {violationCount.getAsLong()});
      group.sendFrame(0, Topic.TIMELINE, snapshot.encodeFrame());
      if (destination != null) {
        Usage usage = destination.usage.get();
        try {
          MachineCpu.sampleTicks(usage);
          destination.timeline.addRow(
              Snapshot.mergeFrames(group.receiveFromAll(Topic.TIMELINE)), usage);
        } catch (IOException e) {
          throw new UncheckedIOException("Cannot write the timeline: " + e.getMessage(), e);
        }
      }
    }
  }

  /** The coordinator must stop first, because it waits for the frames of all others. */
  public void stopSampling() {
    isStopped = true;
  }
}
