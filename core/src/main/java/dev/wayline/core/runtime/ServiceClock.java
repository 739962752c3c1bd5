package dev.wayline.core.runtime;

import dev.wayline.core.port.Loop;

/**
 * One loop's monotonic time, stopped during each {@link Outage}. The loop's {@link RootClock}s run
 * on it. It can only fall behind monotonic time, so it makes nothing expire early. That needs one
 * instance for each loop: a stop or a restart that another thread published late would move it.
 */
final class ServiceClock {
  private static final long TICK_MILLIS = 500;

  /** A loop that was blocked for this long may have renewals in its sockets. */
  private static final long STALL_MILLIS = 1500;

  private final Loop loop;
  private Outage outage = Outage.NONE;
  private long pauseStartMillis;
  private long endedPauseMillis;
  private long graceEndMillis = Long.MIN_VALUE;
  private long tickMillis;

  ServiceClock(Loop loop) {
    this.loop = loop;
    this.tickMillis = loop.getMonotonicMillis();
    loop.execute(this::runTick);
  }

  void setOutage(Outage newOutage) {
    long nowMillis = loop.getMonotonicMillis();
    endedPauseMillis = getPausedMillis(nowMillis);
    pauseStartMillis = nowMillis;
    outage = newOutage;
    graceEndMillis = Math.max(graceEndMillis, outage.graceEndMillis());
  }

  Outage getOutage() {
    return outage;
  }

  /** Returns the total time for which this clock has stood still up to the present time. */
  long getPausedMillis(long nowMillis) {
    return endedPauseMillis + (outage.isOngoing() ? nowMillis - pauseStartMillis : 0);
  }

  /** Returns the monotonic time before which no lease from before the last outage may expire. */
  long getGraceEndMillis(long nowMillis) {
    // After a stall, a call or an expiry timer can run before the late tick.
    if (outage.isOngoing() || isStalled(nowMillis)) {
      return nowMillis + Outage.GRACE_MILLIS;
    }
    return graceEndMillis;
  }

  private boolean isStalled(long nowMillis) {
    return nowMillis - tickMillis > TICK_MILLIS + STALL_MILLIS;
  }

  private void runTick() {
    loop.schedule(TICK_MILLIS, this::runTick);
    long nowMillis = loop.getMonotonicMillis();
    if (isStalled(nowMillis)) {
      graceEndMillis = nowMillis + Outage.GRACE_MILLIS;
    }
    tickMillis = nowMillis;
  }
}
