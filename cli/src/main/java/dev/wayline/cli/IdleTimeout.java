package dev.wayline.cli;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The {@code --wait} of {@code work}, which its consumers share. It expires when all of them have
 * been idle for the timeout, so that none ends while another still has a delivery. Thread-safe.
 */
final class IdleTimeout {
  /** Keeps a short timeout from making an idle consumer spin while another one is busy. */
  private static final Duration MIN_WAIT_WHILE_BUSY = Duration.ofMillis(500);

  private final Duration timeout;
  private int consumerCount;
  private int busyCount;
  private int expiredCount;
  private long idleSinceNanos = System.nanoTime();
  private boolean hasExpired;

  IdleTimeout(Duration timeout, int consumerCount) {
    this.timeout = timeout;
    this.consumerCount = consumerCount;
  }

  /** Returns how long the next poll may wait. */
  synchronized Duration computePollWait() {
    return busyCount > 0
        ? Comparators.max(timeout, MIN_WAIT_WHILE_BUSY)
        : Comparators.max(timeout.minusNanos(System.nanoTime() - idleSinceNanos), Duration.ZERO);
  }

  /** Returns whether any consumer has a delivery. */
  synchronized boolean isBusy() {
    return busyCount > 0;
  }

  synchronized void recordBusy() {
    busyCount++;
    notifyAll();
  }

  synchronized void recordIdle() {
    busyCount--;
    idleSinceNanos = System.nanoTime();
  }

  synchronized void removeConsumer() {
    consumerCount--;
    notifyAll();
  }

  /**
   * Returns whether to poll again after an empty poll. At the end of the timeout, it first waits
   * for the open polls of the other consumers, because one of them may still deliver.
   */
  synchronized boolean shouldPollAgain(long pollStartNanos) throws InterruptedException {
    expiredCount++;
    try {
      // A poll from before the end of the last delivery may have missed its follow-ups.
      while (!hasExpired && pollStartNanos - idleSinceNanos >= 0 && computePollWait().isZero()) {
        if (expiredCount == consumerCount) {
          hasExpired = true;
          notifyAll();
        } else {
          wait();
        }
      }
      return !hasExpired;
    } finally {
      expiredCount--;
    }
  }
}
