package dev.wayline.simulator.model;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Runs tasks in virtual time, on the calling thread. */
public final class VirtualScheduler implements Scheduler {
  private record Timer(long dueMicros, long sequence, Runnable task) {}

  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMicros).thenComparingLong(Timer::sequence));
  private long nowMicros;
  private long timerCount;

  @Override
  public long getMicros() {
    return nowMicros;
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    timers.add(new Timer(nowMicros + delayMicros, timerCount++, task));
  }

  public void runAllTasks() {
    while (!timers.isEmpty()) {
      Timer timer = timers.remove();
      nowMicros = Math.max(nowMicros, timer.dueMicros());
      timer.task().run();
    }
  }

  public void advanceMillis(long millis) {
    nowMicros += 1000 * millis;
  }
}
