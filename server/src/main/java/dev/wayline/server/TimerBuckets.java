package dev.wayline.server;

import dev.wayline.core.port.Cancellable;
import dev.wayline.transport.UncaughtExceptions;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One loop's timers. Nearly all are cancelled, which costs a heap operation and an exception in
 * Netty, so timers with about the same deadline share one Netty timer and a linked list. A timer is
 * late by at most 1 ms or 0.4% of its delay, and never by more than 64 ms.
 */
final class TimerBuckets {
  private static final long MAX_GRANULARITY_MILLIS = 64;

  private final ScheduledExecutorService loop;
  private final LongUnaryOperator toDelayNanos;
  private final LongSupplier monotonicMillis;
  private final LongObjectMap<Timer> buckets = new LongObjectHashMap<>();

  /** A node of a circular list. A bucket's head has no task. */
  private static final class Timer implements Cancellable {
    @Nullable Runnable task;
    Timer previous = this;
    Timer next = this;

    @Override
    public void cancel() {
      task = null;
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  /** {@code toDelayNanos} converts a bucket's delay from milliseconds, and may lengthen it. */
  TimerBuckets(
      ScheduledExecutorService loop, LongSupplier monotonicMillis, LongUnaryOperator toDelayNanos) {
    this.toDelayNanos = toDelayNanos;
    this.loop = loop;
    this.monotonicMillis = monotonicMillis;
  }

  Cancellable scheduleTask(long delayMillis, Runnable task) {
    long nowMillis = monotonicMillis.getAsLong();
    long granularity = Math.clamp(Long.highestOneBit(delayMillis >> 8), 1, MAX_GRANULARITY_MILLIS);
    long deadlineMillis = Math.ceilDiv(nowMillis + delayMillis, granularity) * granularity;
    // The map probes linearly, and deadlines are consecutive or multiples of a power of two.
    long key = deadlineMillis * 0x9e3779b97f4a7c15L;
    Timer head = buckets.get(key);
    if (head == null) {
      head = new Timer();
      buckets.put(key, head);
      var _ =
          loop.schedule(
              () -> runBucket(key),
              toDelayNanos.applyAsLong(deadlineMillis - nowMillis),
              TimeUnit.NANOSECONDS);
    }
    Timer timer = new Timer();
    timer.task = task;
    timer.previous = head.previous;
    timer.next = head;
    head.previous.next = timer;
    head.previous = timer;
    return timer;
  }

  private void runBucket(long key) {
    Timer head = buckets.remove(key);
    for (Runnable task = head.next.task; task != null; task = head.next.task) {
      head.next.cancel();
      UncaughtExceptions.runTask(task);
    }
  }
}
