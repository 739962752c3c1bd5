package dev.wayline.core.runtime;

import dev.wayline.core.port.Loop;

/**
 * Trades latency for larger batches while a loop is short of CPU time. On a fast store, a root is
 * otherwise rewritten for every few calls. See journal/decisions/batch-pacing.md.
 *
 * <p>The interval rises while the loop's timers lag. It falls only once the server has CPU time to
 * spare, because the lag ends long before that, and would return at once.
 */
final class CommitPacer {
  /** Below a write on S3 Standard, where longer intervals gained nothing. */
  static final int MAX_INTERVAL_MILLIS = 50;

  private static final int STEP_MILLIS = 10;
  private static final int PROBE_DELAY_MILLIS = 10;
  private static final int PERIOD_MILLIS = 250;

  /** A timer on a loop with spare time is up to 1 ms late. */
  private static final int MIN_LAG_MILLIS = 3;

  private static final double MIN_BUSY_CPU_FRACTION = 0.5;

  private final Loop loop;
  private final long minIntervalMillis;
  private long intervalMillis;
  private long periodStartMillis;
  private long periodStartCpuMillis;
  private int probeCount;
  private int lateProbeCount;
  private boolean isServerBusy;
  private boolean isProbing;

  /** {@code minIntervalMillis} is what the store's prices ask for at any load. */
  CommitPacer(Loop loop, long minIntervalMillis) {
    this.minIntervalMillis = minIntervalMillis;
    this.loop = loop;
  }

  /** Returns the least time between the starts of two commits of a shared root. */
  long computeIntervalMillis() {
    if (!isProbing) {
      long nowMillis = loop.getMonotonicMillis();
      if (nowMillis - periodStartMillis >= PERIOD_MILLIS) {
        endPeriod(nowMillis);
      }
      if (isServerBusy) {
        startProbe(nowMillis + PROBE_DELAY_MILLIS);
      }
    }
    return Math.max(minIntervalMillis, intervalMillis);
  }

  private void startProbe(long dueMillis) {
    isProbing = true;
    loop.schedule(
        PROBE_DELAY_MILLIS,
        () -> {
          isProbing = false;
          probeCount++;
          lateProbeCount += loop.getMonotonicMillis() - dueMillis >= MIN_LAG_MILLIS ? 1 : 0;
        });
  }

  private void endPeriod(long nowMillis) {
    long cpuMillis = loop.getCpuMillisPerCore();
    double cpuFraction =
        (double) (cpuMillis - periodStartCpuMillis) / (nowMillis - periodStartMillis);
    isServerBusy = cpuFraction >= MIN_BUSY_CPU_FRACTION;
    if (!isServerBusy) {
      intervalMillis = (long) (intervalMillis * cpuFraction / MIN_BUSY_CPU_FRACTION);
    } else if (lateProbeCount > probeCount / 4) {
      intervalMillis = Math.min(MAX_INTERVAL_MILLIS, intervalMillis + STEP_MILLIS);
    }
    periodStartMillis = nowMillis;
    periodStartCpuMillis = cpuMillis;
    probeCount = 0;
    lateProbeCount = 0;
  }
}
