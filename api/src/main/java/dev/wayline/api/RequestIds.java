package dev.wayline.api;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * Generated request IDs: {@code wl1-}, 16 hexadecimal digits of cluster time, a hyphen and random
 * text. The time lets a server recognize a request whose record it may have dropped.
 */
public final class RequestIds {
  /** A server refuses an ID whose time is further ahead of the cluster time. */
  public static final int MAX_LEAD_MILLIS = 70_000;

  /** A client reads the cluster time again before it extrapolates further than this. */
  public static final int MAX_EXTRAPOLATION_MILLIS = 60_000;

  private static final String PREFIX = "wl1-";
  private static final int TIME_END = PREFIX.length() + 16;

  private RequestIds() {}

  public static String generateId(long clusterTimeMillis, RandomGenerator random) {
    HexFormat hex = HexFormat.of();
    return PREFIX
        + hex.toHexDigits(clusterTimeMillis)
        + '-'
        + hex.toHexDigits(random.nextLong())
        + hex.toHexDigits(random.nextLong());
  }

  /** Returns the cluster time in a generated ID, or 0 for any other ID. */
  public static long parseTimeMillis(String requestId) {
    if (!requestId.startsWith(PREFIX) || !requestId.startsWith("-", TIME_END)) {
      return 0;
    }
    try {
      return Math.max(0, HexFormat.fromHexDigitsToLong(requestId, PREFIX.length(), TIME_END));
    } catch (IllegalArgumentException e) {
      return 0;
    }
  }
}
