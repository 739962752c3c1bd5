package dev.wayline.core.async;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;

/** Exponential backoff with jitter. */
public final class Backoff {
  private static final long BASE_MILLIS = 10;
  private static final int MAX_DOUBLING_COUNT = 7;

  private Backoff() {}

  /** Runs {@code retry} after about 20 ms for the first failure, and at most about 2 s. */
  public static Cancellable scheduleRetry(Loop loop, int failureCount, Runnable retry) {
    long meanMillis = BASE_MILLIS << Math.min(failureCount, MAX_DOUBLING_COUNT);
    return loop.schedule(meanMillis / 2 + loop.getRandom().nextLong(meanMillis), retry);
  }
}
