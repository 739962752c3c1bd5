package dev.wayline.core.clock;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/**
 * The rule that delays expiry. A stall is any time in which a renewal could not be confirmed. A
 * deadline that had not passed when a stall began waits until the stall's grace period has ended.
 *
 * <p>The grace period grows with the stall, so there is no threshold below which a stall is
 * ignored: even a normal commit is one. Times are monotonic. See journal/decisions/expiry-rule.md.
 */
public final class GracePeriods {
  /** The time that holders need to reconnect and renew after a long stall. */
  public static final long MAX_GRACE_MILLIS = 3000;

  /** The start of a stall that this process has not seen begin. It delays every deadline. */
  public static final long UNKNOWN_START = Long.MIN_VALUE;

  /** A stall of this length gets {@link #MAX_GRACE_MILLIS}. */
  static final long LONG_STALL_MILLIS = 1000;

  /** Rounding ends up to this bounds the list, however many commits end in a second. */
  private static final long END_STEP_MILLIS = 20;

  private final List<Period> periods = new ArrayList<>(0);
  private long latestEndMillis = Long.MIN_VALUE;

  private record Period(long startMillis, long endMillis) {}

  /**
   * Returns the end of the grace period of a stall from {@code startMillis} to {@code endMillis}.
   * It is as long as a short stall, and three times as long as one of a second, in which clients
   * back off.
   */
  public static long computeGraceEndMillis(long startMillis, long endMillis) {
    long stallMillis = Math.clamp(endMillis - startMillis, 0, LONG_STALL_MILLIS);
    return endMillis + stallMillis + 2 * stallMillis * stallMillis / LONG_STALL_MILLIS;
  }

  /** Delays the deadlines after {@code startMillis} until {@code graceEndMillis}. */
  public void addPeriod(long startMillis, long graceEndMillis, long nowMillis) {
    if (graceEndMillis <= nowMillis) {
      return;
    }
    long endMillis =
        END_STEP_MILLIS * LongMath.divide(graceEndMillis, END_STEP_MILLIS, RoundingMode.CEILING);
    if (periods.isEmpty()
        || startMillis < periods.getLast().startMillis
        || endMillis > periods.getLast().endMillis) {
      periods.removeIf(period -> period.endMillis <= nowMillis);
      periods.add(new Period(startMillis, endMillis));
      latestEndMillis = Math.max(latestEndMillis, endMillis);
    }
  }

  public long getLatestEndMillis() {
    return latestEndMillis;
  }

  /** Returns the latest deadline that no grace period delays at {@code timeMillis}. */
  public long getHorizonMillis(long timeMillis) {
    long horizonMillis = Long.MAX_VALUE;
    for (Period period : periods) {
      if (period.endMillis > timeMillis) {
        horizonMillis = Math.min(horizonMillis, period.startMillis);
      }
    }
    return horizonMillis;
  }
}
