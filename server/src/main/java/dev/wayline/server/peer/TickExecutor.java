package dev.wayline.server.peer;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Runs other threads' tasks on an event loop in batches, at most one batch in each interval. The
 * first task after an idle interval runs at once; later ones do not wake the loop.
 */
final class TickExecutor implements Executor {
  private final EventLoop eventLoop;
  private final LongSupplier delayNanos;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** The number of queued tasks, or -1 while no tick is scheduled. */
  private final AtomicInteger taskCount = new AtomicInteger(-1);

  TickExecutor(EventLoop eventLoop, LongSupplier delayNanos) {
    this.eventLoop = eventLoop;
    this.delayNanos = delayNanos;
  }

  @Override
  public void execute(Runnable task) {
    if (eventLoop.inEventLoop()) {
      task.run();
      return;
    }
    tasks.add(task);
    if (taskCount.getAndIncrement() < 0) {
      taskCount.incrementAndGet();
      eventLoop.execute(this::runTick);
    }
  }

  private void runTick() {
    if (taskCount.compareAndSet(0, -1)) {
      return;
    }
    var _ = eventLoop.schedule(this::runTick, delayNanos.getAsLong(), TimeUnit.NANOSECONDS);
    int remainingCount = taskCount.getAndSet(0);
    try {
      while (remainingCount > 0) {
        remainingCount--;
        tasks.remove().run();
      }
    } finally {
      taskCount.addAndGet(remainingCount);
    }
  }
}
