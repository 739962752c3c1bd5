package dev.wayline.client;

import dev.wayline.api.Limits;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Converts durations to the protocol's milliseconds. */
final class Durations {
  private Durations() {}

  static int toTtlMillis(String name, Duration ttl) {
    return toMillis(name, ttl, Limits.MIN_TTL_MILLIS, Limits.MAX_TTL_MILLIS);
  }

  static int toDelayMillis(String name, Duration delay) {
    return toMillis(name, delay, 0, Limits.MAX_DELAY_MILLIS);
  }

  /** Returns the {@code wait_ms} of the next call of a wait that began at {@code startNanos}. */
  static int computeWaitMillis(Duration wait, long startNanos) {
    if (wait.isNegative()) {
      throw new IllegalArgumentException("wait is " + wait + "; it must not be negative");
    }
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    long remainingMillis = TimeUnit.MILLISECONDS.convert(wait) - elapsedMillis;
    return (int) Math.max(0, Math.min(remainingMillis, Limits.MAX_WAIT_MILLIS));
  }

  private static int toMillis(String name, Duration duration, int minMillis, int maxMillis) {
    long millis = TimeUnit.MILLISECONDS.convert(duration);
    if (millis < minMillis || millis > maxMillis) {
      throw new IllegalArgumentException(
          "%s is %d ms; it must be between %d and %d ms"
              .formatted(name, millis, minMillis, maxMillis));
    }
    return (int) millis;
  }
}
