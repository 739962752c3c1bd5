package dev.wayline.core.runtime;

import dev.wayline.core.port.Loop;

/**
 * Limits the rate at which one loop's roots together remove rows in the background, so that their
 * calls keep most of the loop. See journal/measurements/bounded-memory.md.
 */
public final class CleanupRateLimiter {
  private static final int ROWS_PER_MILLISECOND = 20;

  private final Loop loop;
  private long nextFreeMillis = Long.MIN_VALUE;

  CleanupRateLimiter(Loop loop) {
    this.loop = loop;
  }

  /** Counts {@code rowCount} removed rows, and returns the delay of their remover's next step. */
  public long allocateDelayMillis(int rowCount) {
    long nowMillis = loop.getMonotonicMillis();
    nextFreeMillis = Math.max(nextFreeMillis, nowMillis) + rowCount / ROWS_PER_MILLISECOND;
    return nextFreeMillis - nowMillis;
  }
}
