package dev.wayline.core.objectstore;

import dev.wayline.core.port.Loop;
import java.util.Arrays;

/**
 * Tells a limit of single prefixes from one of the whole bucket, which S3 does not report. A
 * throttled prefix is <em>isolated</em> while at least as many others in use are not throttled.
 */
final class PrefixMonitor {
  /** Spans several cycles of a {@link CongestionController}, which avoids most throttling. */
  private static final long MEMORY_MILLIS = 30_000;

  private static final int HISTORY_MASK = 0xffff;

  private final Loop loop;
  private final long[] usedUntilMillis = new long[ObjectNames.PREFIX_COUNT];
  private final long[] throttledUntilMillis = new long[ObjectNames.PREFIX_COUNT];

  /** One bit for each recent result, set if it was throttled. */
  private final int[] histories = new int[ObjectNames.PREFIX_COUNT];

  PrefixMonitor(Loop loop) {
    this.loop = loop;
  }

  static int getPrefixIndex(String name) {
    return ObjectNames.getEndpointIndex(name.charAt(0), ObjectNames.PREFIX_COUNT);
  }

  void recordResult(int prefixIndex, boolean isThrottled) {
    long untilMillis = loop.getMonotonicMillis() + MEMORY_MILLIS;
    usedUntilMillis[prefixIndex] = untilMillis;
    // Single 503 responses occur at any rate.
    if (isThrottled && (histories[prefixIndex] & HISTORY_MASK) != 0) {
      throttledUntilMillis[prefixIndex] = untilMillis;
    }
    histories[prefixIndex] = (histories[prefixIndex] << 1) | (isThrottled ? 1 : 0);
  }

  boolean isIsolated(int prefixIndex) {
    if (throttledUntilMillis[prefixIndex] == 0) {
      return false;
    }
    long nowMillis = loop.getMonotonicMillis();
    return nowMillis < throttledUntilMillis[prefixIndex]
        && 2 * countLater(throttledUntilMillis, nowMillis)
            <= countLater(usedUntilMillis, nowMillis);
  }

  private static long countLater(long[] timesMillis, long nowMillis) {
    return Arrays.stream(timesMillis).filter(millis -> millis > nowMillis).count();
  }
}
