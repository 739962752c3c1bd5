package dev.wayline.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * The instants at which a process's busy loops read their input. They are the same for all loops,
 * so a call that passes several waits only once. Every call waits for the store anyway, so the
 * interval is a fraction of a write's latency. See journal/decisions/phased-loops.md.
 */
public final class Tick {
  static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private static final int TICKS_PER_STORE_WRITE = 6;
  private static final long MAX_INTERVAL_MILLIS = 10;

  /** Whoever pays for a faster store wants its latency. S3 Express takes 10 to 20 ms. */
  private static final long MIN_STORE_LATENCY_MILLIS = 30;

  private static final int FLUSHES_PER_STORE_WRITE = 20;
  private static final long MAX_FLUSH_DELAY_MICROS = 5000;

  /** The core measures a loop's lag and divides its time with timers up to this delay. */
  private static final long MAX_EXACT_DELAY_MILLIS = 20;

  private final long maxIntervalMillis;
  private volatile LongSupplier storeLatencyMicros = () -> 0;
  private volatile long activeEndNanos = System.nanoTime();

  public Tick() {
    this(MAX_INTERVAL_MILLIS);
  }

  Tick(long maxIntervalMillis) {
    this.maxIntervalMillis = maxIntervalMillis;
  }

  /** Makes the calling loop read its sockets before it runs any timer that is set after this. */
  public static void requestPoll() {
    PhasedIoHandler.requestPoll();
  }

  /**
   * Reports that a transfer of the calling loop waits for its socket. The loop then polls every
   * millisecond for one tick, so that the transfer is not limited to one socket buffer a tick.
   */
  public static void reportTransfer() {
    PhasedIoHandler.reportTransfer();
  }

  /** {@code latencyMicros} is called on every loop, and returns 0 if the latency is unknown. */
  public void followStoreLatency(LongSupplier latencyMicros) {
    storeLatencyMicros = latencyMicros;
  }

  /** Lengthens a timer's delay to the next tick, if the loops would have to wake for it. */
  public long alignDelayNanos(long delayMillis) {
    long delayNanos = MILLISECONDS.toNanos(delayMillis);
    long nowNanos = System.nanoTime();
    return delayMillis <= MAX_EXACT_DELAY_MILLIS || !isActive(nowNanos)
        ? delayNanos
        : findNextInstant(nowNanos + delayNanos, getIntervalNanos()) - nowNanos;
  }

  /**
   * Returns how long frames for peers may collect. With ticks they leave midway between two, when
   * the loops have finished their work, and a peer's next poll finds them.
   */
  public long computeFlushDelayNanos() {
    long nowNanos = System.nanoTime();
    if (!isActive(nowNanos)) {
      return MICROSECONDS.toNanos(
          Math.min(
              storeLatencyMicros.getAsLong() / FLUSHES_PER_STORE_WRITE, MAX_FLUSH_DELAY_MICROS));
    }
    long intervalNanos = getIntervalNanos();
    long offsetNanos = nowNanos + intervalNanos / 2;
    return findNextInstant(offsetNanos, intervalNanos) - offsetNanos;
  }

  static long findNextInstant(long nanos, long intervalNanos) {
    return nanos - Math.floorMod(nanos, intervalNanos) + intervalNanos;
  }

  void activateUntil(long endNanos) {
    activeEndNanos = endNanos;
  }

  /** Returns whether any loop is busy and the store is slow. All loops then follow the tick. */
  boolean isActive(long nowNanos) {
    return nowNanos - activeEndNanos < 0 && getIntervalNanos() > MIN_INTERVAL_NANOS;
  }

  /** Whole milliseconds, so that small changes of the latency do not move the instants. */
  long getIntervalNanos() {
    long latencyMillis = MICROSECONDS.toMillis(storeLatencyMicros.getAsLong());
    return latencyMillis < MIN_STORE_LATENCY_MILLIS
        ? MIN_INTERVAL_NANOS
        : MILLISECONDS.toNanos(Math.min(latencyMillis / TICKS_PER_STORE_WRITE, maxIntervalMillis));
  }
}
