package dev.wayline.backup;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the total cost, in bytes or requests, of the steps that run at a time. */
final class Budget {
  private final int capacity;
  private final Semaphore available;

  Budget(int capacity) {
    this.capacity = capacity;
    this.available = new Semaphore(capacity, true);
  }

  /** A step that costs more than the capacity runs alone. */
  <T> T callStep(long cost, Supplier<T> step) {
    int permitCount = (int) Math.min(cost, capacity);
    try {
      available.acquire(permitCount);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new BackupException("The command was interrupted");
    }
    try {
      return step.get();
    } finally {
      available.release(permitCount);
    }
  }

  void runStep(long cost, Runnable step) {
    var _ =
        callStep(
            cost,
            () -> {
              step.run();
              return true;
            });
  }
}
