package dev.wayline.core.expiry;

import com.google.common.collect.ImmutableList;

/**
 * The grace periods of recent stalls. A stall is any time in which a renewal could not be
 * confirmed. A deadline that had not passed when a stall began waits for the end of its period.
 *
 * <p>The grace period grows with the stall, so there is no threshold below which a stall is
 * ignored: even a normal commit is one. Immutable. See journal/decisions/expiry-rule.md.
 */
public final class GracePeriods {
  /** The time that holders need to reconnect and renew after a long stall. */
  public static final long MAX_GRACE_MILLIS = 3000;

  /** The start of a stall that this process has not seen begin. It delays every deadline. */
  static final long UNKNOWN_START = Long.MIN_VALUE;

  /** A stall of this length gets {@link #MAX_GRACE_MILLIS}. */
  static final long LONG_STALL_MILLIS = 1000;

  static final GracePeriods EMPTY = new GracePeriods(ImmutableList.of(), Long.MIN_VALUE);

  /** Rounding ends up to this bounds the list, however many commits end in a second. */
  private static final long END_STEP_MILLIS = 20;

  private final ImmutableList<Period> periods;
  private final long latestEndMillis;

  private record Period(long startMillis, long endMillis) {}

  private GracePeriods(ImmutableList<Period> periods, long latestEndMillis) {
    this.periods = periods;
    this.latestEndMillis = latestEndMillis;
  }

  /**
   * Returns the end of the grace period of a stall from {@code startMillis} to {@code endMillis}.
   * It is as long as a short stall, and three times as long as one of a second, in which clients
   * back off.
   */
  static long computeGraceEndMillis(long startMillis, long endMillis) {
    long stallMillis = Math.clamp(endMillis - startMillis, 0, LONG_STALL_MILLIS);
    return endMillis + stallMillis + 2 * stallMillis * stallMillis / LONG_STALL_MILLIS;
  }

  /**
   * Returns these periods and one that delays the deadlines after {@code startMillis} until {@code
   * graceEndMillis}. It may omit those that end by {@code obsoleteMillis}.
   */
  GracePeriods withPeriod(long startMillis, long graceEndMillis, long obsoleteMillis) {
    long endMillis = END_STEP_MILLIS * Math.ceilDiv(graceEndMillis, END_STEP_MILLIS);
    if (!periods.isEmpty()
        && startMillis >= periods.getLast().startMillis
        && endMillis <= periods.getLast().endMillis) {
      return this;
    }
    ImmutableList.Builder<Period> retained = ImmutableList.builder();
    for (Period period : periods) {
      if (period.endMillis > obsoleteMillis) {
        retained.add(period);
      }
    }
    retained.add(new Period(startMillis, endMillis));
    return new GracePeriods(retained.build(), Math.max(latestEndMillis, endMillis));
  }

  long getLatestEndMillis() {
    return latestEndMillis;
  }

  /**
   * Returns until when {@code deadlineMillis} is delayed, or {@link Long#MIN_VALUE}. A stall with
   * an {@link #UNKNOWN_START} is taken to begin at {@code assumedStartMillis}.
   */
  long findEndMillis(long deadlineMillis, long assumedStartMillis) {
    long endMillis = Long.MIN_VALUE;
    for (Period period : periods) {
      if (resolveStartMillis(period.startMillis, assumedStartMillis) < deadlineMillis) {
        endMillis = Math.max(endMillis, period.endMillis);
      }
    }
    return endMillis;
  }

  static long resolveStartMillis(long startMillis, long assumedStartMillis) {
    return startMillis == UNKNOWN_START ? assumedStartMillis : startMillis;
  }

  /** Returns the latest deadline that no period delays at {@code timeMillis}. */
  long getHorizonMillis(long timeMillis) {
    long horizonMillis = Long.MAX_VALUE;
    for (Period period : periods) {
      if (period.endMillis > timeMillis) {
        horizonMillis = Math.min(horizonMillis, period.startMillis);
      }
    }
    return horizonMillis;
  }
}
