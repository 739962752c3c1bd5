package dev.wayline.core.key;

import dev.wayline.core.runtime.Root;

/**
 * Slows the clients that poll a held key, so that they neither delay its waiters nor fill the
 * memory with request records.
 */
final class RefusalPacer {
  private static final long MAX_DELAY_MILLIS = 2_000;

  private static final long BURST_COUNT = 1_000;

  private long lastRefusalMillis = -BURST_COUNT;

  /** Returns no delay for a burst of refusals, and then one that spaces them 1 ms apart. */
  long allocateDelayAfterBurst(long nowMillis) {
    lastRefusalMillis =
        Math.clamp(lastRefusalMillis + 1, nowMillis - BURST_COUNT, nowMillis + MAX_DELAY_MILLIS);
    return Math.max(0, lastRefusalMillis - nowMillis);
  }

  /** Returns the delay that sends a refusal after the linger, and 1 ms after the previous one. */
  long allocateDelayMillis(long nowMillis) {
    long delayMillis =
        Math.clamp(lastRefusalMillis + 1 - nowMillis, Root.MAX_LINGER_MILLIS, MAX_DELAY_MILLIS);
    lastRefusalMillis = nowMillis + delayMillis;
    return delayMillis;
  }
}
