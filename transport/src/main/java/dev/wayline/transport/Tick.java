package dev.wayline.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The instants at which a process's busy loops read their input. They are the same for all loops,
 * so a call that passes several waits only once. Every call waits for the store anyway, so the
 * interval is a fraction of a write's latency. See journal/decisions/phased-loops.md.
 */
public final class Tick {
  static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private static final int TICKS_PER_STORE_WRITE = 10;
  private static final long MAX_INTERVAL_MILLIS = 6;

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
   * millisecond for two ticks, so that the transfer is not limited to one socket buffer a tick.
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
    return delayMillis <= MAX_EXACT_DELAY_MILLIS || !isActive(nowNanos) || getIntervalNanos() == MIN_INTERVAL_NANOS
        ? delayNanos
        : findNextInstant(nowNanos + delayNanos, getIntervalNanos()) - nowNanos;
  }

  static long findNextInstant(long nanos, long intervalNanos) {
    return nanos - Math.floorMod(nanos, intervalNanos) + intervalNanos;
  }

  void activateUntil(long endNanos) {
    activeEndNanos = endNanos;
  }

  /** Returns whether any loop is busy. Otherwise input is read at once. */
  boolean isActive(long nowNanos) {
    return nowNanos - activeEndNanos < 0;
  }

  /** Whole milliseconds, so that small changes of the latency do not move the instants. */
  long getIntervalNanos() {
    long millis = MICROSECONDS.toMillis(storeLatencyMicros.getAsLong()) / TICKS_PER_STORE_WRITE;
    return MILLISECONDS.toNanos(millis < 2 ? 1 : Trial.getSetting(0));
  }

  private final List<PhasedIoHandler> loops = new CopyOnWriteArrayList<>();
  private final AtomicLong batchEndNanos = new AtomicLong(System.nanoTime());
  private volatile long commitIntervalNanos;
  private volatile long commitIntervalEndNanos = System.nanoTime();

  public static void markAsClient(Channel channel) {
    if (channel.unsafe() instanceof IoHandle handle) {
      PhasedIoHandler.markAsClient(handle);
    }
  }

  public boolean tryRunAfterBatch(long intervalMillis, Runnable task) {
    long nowNanos = System.nanoTime();
    long intervalNanos = MILLISECONDS.toNanos(intervalMillis);
    if (intervalNanos >= commitIntervalNanos || nowNanos - commitIntervalEndNanos > -500_000_000) {
      commitIntervalNanos = intervalNanos;
      commitIntervalEndNanos = nowNanos + 1_000_000_000;
    }
    return Trial.getSetting(2) == 1 && PhasedIoHandler.tryRunAfterBatch(task);
  }

  void addLoop(PhasedIoHandler loop) {
    loops.add(loop);
  }

  boolean haveAllRead(long endNanos) {
    for (PhasedIoHandler loop : loops) {
      if (!loop.hasRead(endNanos)) {
        return false;
      }
    }
    return true;
  }

  void notifyIfAllRead(long endNanos) {
    if (haveAllRead(endNanos)) {
      loops.forEach(PhasedIoHandler::notifyBatchRead);
    }
  }

  long getBatchIntervalNanos() {
    long tickNanos = getIntervalNanos();
    int setting = Trial.getSetting(1);
    long nanos =
        setting != 1
            ? MILLISECONDS.toNanos(setting)
            : System.nanoTime() - commitIntervalEndNanos < 0
                ? Math.min(commitIntervalNanos, 50_000_000)
                : 0;
    return Math.max(1, (nanos + tickNanos / 2) / tickNanos) * tickNanos;
  }

  long findBatchEnd(long nowNanos) {
    long endNanos = batchEndNanos.get();
    if (nowNanos - endNanos >= 0) {
      long tickNanos = getIntervalNanos();
      batchEndNanos.compareAndSet(
          endNanos, findNextInstant(nowNanos + getBatchIntervalNanos() - tickNanos, tickNanos));
    }
    return batchEndNanos.get();
  }
}
