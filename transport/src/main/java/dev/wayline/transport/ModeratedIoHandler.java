package dev.wayline.transport;

import dev.wayline.api.Experiments;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;

/**
 * Interrupt moderation for an event loop: a busy loop polls at most once a millisecond. It is then
 * not waiting in the kernel when data arrives, so senders need not wake it, and each of its system
 * calls carries more. A loop with little load, or with queued tasks, never sleeps.
 */
final class ModeratedIoHandler implements IoHandler {
  private static final long POLL_INTERVAL_NANOS = 1_000_000;
  private static final long SAMPLE_INTERVAL_NANOS = 200_000_000;
  private static final double BUSY_CPU_FRACTION = 0.25;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final IoHandler delegate;
  private long lastPollNanos = System.nanoTime();
  private long sampleNanos = lastPollNanos;
  private long sampleCpuNanos;
  private boolean isBusy;

  ModeratedIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  private static final ThreadLocal<ModeratedIoHandler> CURRENT = new ThreadLocal<>();
  private final java.util.List<ModeratedIoHandler> pendingWakes = new java.util.ArrayList<>();
  private volatile boolean isParked;
  private Thread thread;
  private boolean isControl;
  private long nextTickNanos;
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  @Override
  public int run(IoHandlerContext context) {
    for (var other : pendingWakes) {
      if (other.isParked) {
        LockSupport.unpark(other.thread);
      }
    }
    pendingWakes.clear();
    long tick = Experiments.get('T') * 1000;
    if (tick > 0 && (!isControl || Experiments.get('C') > 0)) {
      long now = System.nanoTime();
      if (now < nextTickNanos) {
        isParked = true;
        if (context.canBlock()) {
          long wait = nextTickNanos - now;
          if (Experiments.get('R') < 2 || isControl) {
            long deadline = context.deadlineNanos();
            long delay = deadline == -1 ? wait : context.delayNanos(io.netty.util.concurrent.Ticker.systemTicker().nanoTime());
            wait = Math.min(wait, delay);
          }
          LockSupport.parkNanos(wait);
        }
        isParked = false;
        now = System.nanoTime();
        if (now < nextTickNanos && Experiments.get('P') == 0 && !isControl) {
          return 0;
        }
      }
      if (now >= nextTickNanos) {
        nextTickNanos = (now / tick + 1) * tick;
      }
      return delegate.run(NON_BLOCKING);
    }
    if (isBusy && context.canBlock()) {
      LockSupport.parkNanos(lastPollNanos + POLL_INTERVAL_NANOS - System.nanoTime());
    }
    lastPollNanos = System.nanoTime();
    long elapsedNanos = lastPollNanos - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      long cpuNanos = threads.getCurrentThreadCpuTime();
      isBusy = cpuNanos - sampleCpuNanos > BUSY_CPU_FRACTION * elapsedNanos;
      sampleCpuNanos = cpuNanos;
      sampleNanos = lastPollNanos;
    }
    return delegate.run(context);
  }

  @Override
  public void initialize() {
    thread = Thread.currentThread();
    isControl = thread.getName().contains("control");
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
    delegate.wakeup();
    if (Thread.currentThread() == thread || Experiments.get('T') == 0) {
      return;
    }
    ModeratedIoHandler sender = CURRENT.get();
    long mode = isControl ? 1 : Experiments.get('W');
    if (mode == 0 || (sender != null && sender.isControl && Experiments.get('H') == 1)) {
      return;
    }
    if (sender == null || mode == 2) {
      if (isParked) {
        LockSupport.unpark(thread);
      }
    } else if (!sender.pendingWakes.contains(this)) {
      sender.pendingWakes.add(this);
    }
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
