package dev.wayline.cluster;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.function.LongPredicate;

/** Faults that stop and continue a process repeatedly. Each blocks for its duration. */
final class DutyCycles {
  private static final Duration TICK = Duration.ofMillis(5);
  private static final int FLAP_STOPPED_MILLIS = 1000;
  private static final int FLAP_PERIOD_MILLIS = 1330;
  private static final int HALF_SPEED_SLICE_MILLIS = 10;

  /** The most unused quota that a process keeps, as under a container's CPU limit. */
  private static final int QUOTA_PERIOD_MILLIS = 100;

  private DutyCycles() {}

  static void flapProcess(ChildProcess process, Duration duration) {
    runCycles(process, duration, millis -> millis % FLAP_PERIOD_MILLIS < FLAP_STOPPED_MILLIS);
  }

  static void halveSpeed(ChildProcess process, Duration duration) {
    runCycles(process, duration, millis -> millis / HALF_SPEED_SLICE_MILLIS % 2 == 0);
  }

  static void limitCpu(ChildProcess process, double coreCount, Duration duration) {
    runCycles(
        process,
        duration,
        new LongPredicate() {
          private double quotaOriginMillis = (double) process.getCpuTime().toMillis();

          @Override
          public boolean test(long elapsedMillis) {
            double unusedMillis =
                quotaOriginMillis + coreCount * elapsedMillis - process.getCpuTime().toMillis();
            quotaOriginMillis -= Math.max(0, unusedMillis - coreCount * QUOTA_PERIOD_MILLIS);
            return unusedMillis < 0;
          }
        });
  }

  /** {@code isStoppedAt} takes the milliseconds since the start. */
  private static void runCycles(
      ChildProcess process, Duration duration, LongPredicate isStoppedAt) {
    try (SignalShell signals = new SignalShell(process.getUsage().pid())) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      boolean isStopped = false;
      while (stopwatch.elapsed().compareTo(duration) < 0) {
        if (isStoppedAt.test(stopwatch.elapsed().toMillis()) != isStopped) {
          isStopped = !isStopped;
          signals.setStopped(isStopped);
        }
        sleepUninterruptibly(TICK);
      }
    }
  }
}
