package dev.wayline.core.async;

import dev.wayline.core.port.Loop;

/**
 * Trades latency for larger batches while a loop is short of CPU time, which the lag of its timers
 * shows. On a fast store, a root is otherwise rewritten for every few calls. See
 * journal/batch-pacing.md.
 */
public final class BatchPacer {
  private static final int PROBE_INTERVAL_MILLIS = 10;
  private static final int MAX_INTERVAL_MILLIS = 100;

  /** A loop with time to spare has up to this lag, from the timers' and the polls' granularity. */
  private static final double TOLERATED_LAG_MILLIS = 1.5;

  private static final int INTERVAL_PER_LAG = 40;

  // With these, one collector pause stays within the tolerated lag.
  private static final int MAX_SAMPLE_MILLIS = 16;
  private static final int AVERAGED_SAMPLE_COUNT = 64;

  private final Loop loop;
  private double meanLagMillis;
  private boolean isProbing;

  public BatchPacer(Loop loop) {
    this.loop = loop;
  }

  /** Returns the least time between the starts of two commits of a root. */
  public long computeIntervalMillis() {
    if (!isProbing) {
      startProbe();
    }
    return Math.clamp(
        (long) (INTERVAL_PER_LAG * (meanLagMillis - TOLERATED_LAG_MILLIS)), 0, MAX_INTERVAL_MILLIS);
  }

  private void startProbe() {
    isProbing = true;
    long dueMillis = loop.getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
    loop.schedule(
        PROBE_INTERVAL_MILLIS,
        () -> {
          isProbing = false;
          long lagMillis = Math.min(loop.getMonotonicMillis() - dueMillis, MAX_SAMPLE_MILLIS);
          meanLagMillis += (lagMillis - meanLagMillis) / AVERAGED_SAMPLE_COUNT;
        });
  }
}
