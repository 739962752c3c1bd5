package dev.wayline.core.key;

import dev.wayline.core.runtime.Root;

/** Slows the clients that poll a held key, so that their calls do not delay its waiters. */
final class RefusalPacer {
  private static final long MAX_DELAY_MILLIS = 2_000;

  private long lastRefusalMillis;

  /** Returns the delay that sends a refusal after the linger, and 1 ms after the previous one. */
  long allocateDelayMillis(long nowMillis) {
    long delayMillis =
        Math.clamp(lastRefusalMillis + 1 - nowMillis, Root.MAX_LINGER_MILLIS, MAX_DELAY_MILLIS);
    lastRefusalMillis = nowMillis + delayMillis;
    return delayMillis;
  }
}
