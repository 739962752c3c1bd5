package dev.wayline.simulator.http;

import dev.wayline.simulator.model.Scheduler;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** Runs a request's steps on its connection's event loop. */
record LoopScheduler(EventExecutor loop) implements Scheduler {
  /** Deadlines are rounded up to a multiple of this, so that many timers share one wake-up. */
  private static final long TICK_MICROS = 500;

  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final long ORIGIN_UNIX_MICROS = 1000 * System.currentTimeMillis();

  /** Returns monotonic time that equaled Unix time when the process started. */
  static long getProcessMicros() {
    return ORIGIN_UNIX_MICROS + (System.nanoTime() - ORIGIN_NANOS) / 1000;
  }

  @Override
  public long getMicros() {
    return getProcessMicros();
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    long nowMicros = getMicros();
    long dueMicros = Math.ceilDiv(nowMicros + delayMicros, TICK_MICROS) * TICK_MICROS;
    var _ = loop.schedule(task, dueMicros - nowMicros, TimeUnit.MICROSECONDS);
  }
}
