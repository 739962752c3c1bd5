package dev.wayline.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import java.util.*;
import java.util.concurrent.Executor;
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
  private static final double BUSY_CPU_FRACTION = 0.25;

  private static final double IDLE_CPU_FRACTION = 0.15;

  private final IoHandler delegate;
  private final Tick tick;
  private final Set<PhasedIoHandler> receivers = new HashSet<>();
  private volatile @Nullable Thread thread;
  private volatile boolean isParked;
  private volatile boolean isTicking;
  private final Executor executor;
  private final Map<IoHandle, DeferrableSocket> sockets = new IdentityHashMap<>();
  private final List<Runnable> batchTasks = new ArrayList<>();
  private volatile long readBatchEndNanos;
  private volatile boolean isAwaitingLoops;
  private long pollNanos;
  private long batchPollNanos;
  private long deferredSilenceNanos;
  private boolean isPollRequested;
  private boolean isBusy;
  private long nextPollNanos = System.nanoTime();
  private long transferEndNanos = nextPollNanos;
  private long sampleNanos = nextPollNanos;
  private long sampleCpuNanos;

  PhasedIoHandler(IoHandler delegate, Executor executor, Tick tick) {
    this.executor = executor;
    this.delegate = delegate;
    this.tick = tick;
  }

  /** As {@link Tick#requestPoll}. */
  static void requestPoll() {
    PhasedIoHandler current = CURRENT.get();
    if (current != null) {
      current.nextPollNanos = System.nanoTime();
      current.isPollRequested = true;
    }
  }

  static void markAsClient(IoHandle handle) {
    PhasedIoHandler current = CURRENT.get();
    DeferrableSocket socket = current == null ? null : current.sockets.get(handle);
    if (socket != null) {
      socket.markAsClient();
    }
  }

  static boolean tryRunAfterBatch(Runnable task) {
    PhasedIoHandler current = CURRENT.get();
    return current != null && current.isTicking && current.batchTasks.add(task);
  }

  boolean defersInput(long lastEventNanos) {
    return deferredSilenceNanos > 0 && pollNanos - lastEventNanos > deferredSilenceNanos;
  }

  long getPollNanos() {
    return pollNanos;
  }

  void removeSocket(IoHandle handle) {
    sockets.remove(handle);
  }

  boolean hasRead(long batchEndNanos) {
    return !isTicking || readBatchEndNanos - batchEndNanos >= 0;
  }

  void notifyBatchRead() {
    if (isAwaitingLoops) {
      unpark();
    }
  }

  private void finishBatch(IoHandlerContext context) {
    if (!isTicking
        || (isAwaitingLoops
            && ((context.canBlock() && tick.haveAllRead(readBatchEndNanos))
                || System.nanoTime() - batchPollNanos > tick.getBatchIntervalNanos() / 2))) {
      isAwaitingLoops = false;
      batchTasks.forEach(executor::execute);
      batchTasks.clear();
    }
  }

  /** As {@link Tick#reportTransfer}. */
  static void reportTransfer() {
    PhasedIoHandler current = CURRENT.get();
    if (current != null) {
      long nowNanos = System.nanoTime();
      current.transferEndNanos = nowNanos + 2 * current.tick.getIntervalNanos();
      current.nextPollNanos =
          nowNanos + Math.min(current.nextPollNanos - nowNanos, Tick.MIN_INTERVAL_NANOS);
    }
  }

  @Override
  public int run(IoHandlerContext context) {
    receivers.forEach(PhasedIoHandler::unpark);
    receivers.clear();
    finishBatch(context);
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
    pollNanos = nowNanos;
    long batchEndNanos = tick.findBatchEnd(nowNanos);
    boolean startsBatch = batchEndNanos != readBatchEndNanos;
    deferredSilenceNanos =
        !isTicking || startsBatch || isPollRequested ? 0 : tick.getBatchIntervalNanos();
    isPollRequested = false;
    int eventCount = delegate.run(isTicking ? NON_BLOCKING : context);
    if (startsBatch) {
      readBatchEndNanos = batchEndNanos;
      if (isTicking) {
        batchPollNanos = isAwaitingLoops ? batchPollNanos : nowNanos;
        isAwaitingLoops = !batchTasks.isEmpty();
        tick.notifyIfAllRead(batchEndNanos);
      }
    }
    return eventCount;
  }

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

        @Override
        public void reportActiveIoTime(long activeNanos) {}

        @Override
        public boolean shouldReportActiveIoTime() {
          return false;
        }
      };

  /** Returns false if tasks or timers must run first. */
  private boolean waitForPoll(IoHandlerContext context) {
    // Before the check, so that a task that it misses finds the flag.
    isParked = true;
    if (context.canBlock() && !(isAwaitingLoops && tick.haveAllRead(readBatchEndNanos))) {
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
      isBusy =
          cpuNanos - sampleCpuNanos
              > (isBusy ? IDLE_CPU_FRACTION : BUSY_CPU_FRACTION) * elapsedNanos;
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
    tick.addLoop(this);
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
    if (handle instanceof EpollIoHandle epollHandle) {
      DeferrableSocket socket = new DeferrableSocket(epollHandle, this);
      sockets.put(handle, socket);
      return delegate.register(socket);
    }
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
    } else if (Trial.getSetting(3) != 2 || !thread.getName().contains("control")) {
      sender.receivers.add(this);
    }
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
