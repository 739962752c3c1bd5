package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** An event loop whose tasks interleave at random with those of all other loops. */
final class VirtualLoop implements Loop {
  private static final int MAX_TASK_DELAY_MICROS = 100;

  private final VirtualScheduler scheduler;
  private final ServerProcess process;
  private final int index;
  private final RandomGenerator random;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long pausedUntilMicros;

  VirtualLoop(VirtualScheduler scheduler, ServerProcess process, int index) {
    this.scheduler = scheduler;
    this.process = process;
    this.index = index;
    this.random = new SplittableRandom(scheduler.getRandom().nextLong());
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      scheduleNextTask();
    }
  }

  void pauseUntil(long endMicros) {
    pausedUntilMicros = Math.max(pausedUntilMicros, endMicros);
  }

  private long getRemainingPauseMicros() {
    return Math.max(0, pausedUntilMicros - scheduler.getMicros());
  }

  private void scheduleNextTask() {
    long delayMicros = scheduler.getRandom().nextInt(MAX_TASK_DELAY_MICROS);
    scheduler.schedule(getRemainingPauseMicros() + delayMicros, this::runNextTask);
  }

  private void runNextTask() {
    if (!process.isAlive()) {
      return;
    }
    if (getRemainingPauseMicros() == 0) {
      // The task stays queued while it runs, so that execute does not schedule a second event.
      process.runTask(this, tasks.element());
      tasks.remove();
    }
    if (!tasks.isEmpty()) {
      scheduleNextTask();
    }
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    verifyCurrentLoop();
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    scheduler.schedule(
        process.toRealMicros(Math.max(0, delayMillis)),
        () -> {
          if (!isCancelled.get()) {
            execute(guardedTask);
          }
        });
    return () -> {
      verifyCurrentLoop();
      isCancelled.set(true);
    };
  }

  @Override
  public long getMonotonicMillis() {
    return process.getMonotonicMillis();
  }

  @Override
  public long getWallMillis() {
    return process.getWallMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Fails on a use from another loop, which would be a data race in a real server. */
  void verifyCurrentLoop() {
    verify(process.isRunning(this), "A resource of loop %s was used outside that loop", this);
  }

  ServerProcess getProcess() {
    return process;
  }

  int getIndex() {
    return index;
  }

  @Override
  public String toString() {
    return process.getAddress() + "/" + index;
  }
}
