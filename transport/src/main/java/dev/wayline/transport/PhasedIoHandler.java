package dev.wayline.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes the loops of a busy process work in phases. At each {@link Tick} a loop reads all its
 * input, runs its tasks, and then wakes the loops for which it has queued tasks. So only input
 * waits for a tick. Tasks and timers do not, and the loop's measured lag stays that of its work.
 */
final class PhasedIoHandler implements IoHandler {
  private static final ThreadLocal<PhasedIoHandler> CURRENT = new ThreadLocal<>();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long SAMPLE_INTERVAL_NANOS = 200_000_000;

  /** Ticks lower the CPU time, so they end at a lower fraction than they start at. */
  private static final double START_CPU_FRACTION = 0.15;

  private static final double END_CPU_FRACTION = 0.08;

  /** The shortest tick saves little until a loop is this busy. */
  private static final double FAST_STORE_CPU_FRACTION = 0.25;

  private final IoHandler delegate;
  private final Tick tick;
  private final Set<PhasedIoHandler> receivers = new HashSet<>();
  private volatile @Nullable Thread thread;
  private volatile boolean isParked;
  private boolean isTicking;
  private boolean isBusy;
  private long nextPollNanos = System.nanoTime();
  private long transferEndNanos = nextPollNanos;
  private long sampleNanos = nextPollNanos;
  private long sampleCpuNanos;

  PhasedIoHandler(IoHandler delegate, Tick tick) {
    this.delegate = delegate;
    this.tick = tick;
  }

  /** As {@link Tick#requestPoll}. */
  static void requestPoll() {
    PhasedIoHandler current = CURRENT.get();
    if (current != null) {
      current.nextPollNanos = System.nanoTime();
    }
  }

  /** Makes the calling loop's next poll follow within the shortest tick. */
  static void requestEarlyPoll() {
    PhasedIoHandler current = CURRENT.get();
    if (current != null) {
      long nowNanos = System.nanoTime();
      current.nextPollNanos =
          nowNanos + Math.min(current.nextPollNanos - nowNanos, Tick.MIN_INTERVAL_NANOS);
    }
  }

  /** As {@link Tick#reportTransfer}. */
  static void reportTransfer() {
    PhasedIoHandler current = CURRENT.get();
    if (current != null) {
      current.transferEndNanos = System.nanoTime() + current.tick.getIntervalNanos();
      requestEarlyPoll();
    }
  }

  @Override
  public int run(IoHandlerContext context) {
    receivers.forEach(PhasedIoHandler::unpark);
    receivers.clear();
    if (isTicking && !waitForPoll(context)) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    sampleLoad(nowNanos);
    long intervalNanos =
        nowNanos - transferEndNanos < 0 ? Tick.MIN_INTERVAL_NANOS : tick.getIntervalNanos();
    // With a fast store, only a loop that is busy itself delays its input.
    isTicking = isBusy || (intervalNanos > Tick.MIN_INTERVAL_NANOS && tick.isActive(nowNanos));
    nextPollNanos = Tick.findNextInstant(nowNanos, intervalNanos);
    return delegate.run(context);
  }

  /** Returns false if tasks or timers must run first. */
  private boolean waitForPoll(IoHandlerContext context) {
    // Before the check, so that a task that it misses finds the flag.
    isParked = true;
    if (context.canBlock()) {
      long timerDelayNanos = context.delayNanos(System.nanoTime());
      LockSupport.parkNanos(Math.min(timerDelayNanos, nextPollNanos - System.nanoTime()));
    }
    isParked = false;
    return System.nanoTime() - nextPollNanos >= 0;
  }

  private void unpark() {
    if (isParked) {
      LockSupport.unpark(thread);
    }
  }

  private void sampleLoad(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      long cpuNanos = THREADS.getCurrentThreadCpuTime();
      double minFraction =
          tick.getIntervalNanos() == Tick.MIN_INTERVAL_NANOS
              ? FAST_STORE_CPU_FRACTION
              : isBusy ? END_CPU_FRACTION : START_CPU_FRACTION;
      isBusy = cpuNanos - sampleCpuNanos > minFraction * elapsedNanos;
      if (isBusy) {
        tick.activateUntil(nowNanos + 2 * SAMPLE_INTERVAL_NANOS);
      }
      sampleCpuNanos = cpuNanos;
      sampleNanos = nowNanos;
    }
  }

  @Override
  public void initialize() {
    thread = Thread.currentThread();
    CURRENT.set(this);
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    if (Thread.currentThread().equals(thread)) {
      return;
    }
    delegate.wakeup();
    PhasedIoHandler sender = CURRENT.get();
    if (sender == null || !sender.isTicking) {
      unpark();
    } else {
      sender.receivers.add(this);
    }
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
