package dev.wayline.core.frontend;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * One loop's work that waits for memory, first in, first out. It polls, because the memory is
 * released on other loops or by the passing of time.
 */
final class AdmissionQueue {
  private static final long POLL_INTERVAL_MILLIS = 2;

  private final Loop loop;
  private final SequencedSet<BooleanSupplier> waiters = new LinkedHashSet<>();
  private boolean isPollScheduled;

  AdmissionQueue(Loop loop) {
    this.loop = loop;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Runs {@code tryStart} in its turn, again and again until it returns true. */
  Cancellable submitWork(BooleanSupplier tryStart) {
    if (waiters.isEmpty() && tryStart.getAsBoolean()) {
      return Cancellable.NONE;
    }
    waiters.add(tryStart);
    schedulePoll();
    return () -> waiters.remove(tryStart);
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(POLL_INTERVAL_MILLIS, this::startWaiters);
    }
  }

  private void startWaiters() {
    isPollScheduled = false;
    while (!waiters.isEmpty()) {
      schedulePoll();
      BooleanSupplier first = waiters.removeFirst();
      if (!first.getAsBoolean()) {
        waiters.addFirst(first);
        return;
      }
    }
  }
}
