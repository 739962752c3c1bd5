package dev.wayline.transport;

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

  @Override
  public int run(IoHandlerContext context) {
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
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
