package dev.wayline.bench.load;

import dev.wayline.bench.group.RunClock;
import dev.wayline.bench.measure.Measurements;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** Measures the delays that arise inside this generator, until the end of a trial's window. */
final class DelayMonitor {
  private static final long PROBE_INTERVAL_MICROS = 10_000;

  /** A thread that wakes up later than this was paused. Less is the scheduler's usual delay. */
  private static final long MIN_PAUSE_MICROS = 10_000;

  private final Generator generator;
  private final Measurements measurements;
  private final RunClock clock;

  DelayMonitor(Generator generator, Measurements measurements) {
    this.generator = generator;
    this.measurements = measurements;
    clock = generator.clock;
  }

  /** Returns a thread that ends with the window. */
  Thread startMonitoring() {
    long startMicros = measurements.getWindow().getStartMicros();
    generator.loopGroup.forEach(loop -> scheduleProbe(loop, startMicros));
    return generator.supervisor.startPlatformThread(
        "pause-monitor", () -> recordPauses(startMicros));
  }

  /** A late probe also stands for those that were due meanwhile, as their calls would have. */
  private void scheduleProbe(EventExecutor loop, long firstDueMicros) {
    Runnable probe =
        () -> {
          long nowMicros = clock.getMicros();
          long dueMicros = firstDueMicros;
          for (; dueMicros <= nowMicros; dueMicros += PROBE_INTERVAL_MICROS) {
            measurements.recordLoopDelay(dueMicros, nowMicros);
          }
          if (dueMicros < measurements.getWindow().getEndMicros()) {
            scheduleProbe(loop, dueMicros);
          }
        };
    var _ = loop.schedule(probe, firstDueMicros - clock.getMicros(), TimeUnit.MICROSECONDS);
  }

  private void recordPauses(long startMicros) {
    for (long dueMicros = startMicros; dueMicros < measurements.getWindow().getEndMicros(); ) {
      clock.sleepUntil(dueMicros);
      long nowMicros = clock.getMicros();
      if (nowMicros - dueMicros > MIN_PAUSE_MICROS) {
        measurements.recordPause(generator.group.getIndex(), dueMicros, nowMicros);
      }
      dueMicros = nowMicros + PROBE_INTERVAL_MICROS / 2;
    }
  }
}
