package dev.wayline.core.expiry;

import dev.wayline.core.port.Loop;

/**
 * One loop's monotonic time, stopped during each {@link Outage}. The loop's root clocks run on it.
 * It can only fall behind monotonic time, so it makes nothing expire early. That needs one instance
 * for each loop: a stop or a restart that another thread published late would move it.
 *
 * <p>It reports the outages, and the pauses of its loop, to {@link ServerStalls}.
 */
public final class ServiceClock {
  private static final long TICK_MILLIS = 500;

  private final Loop loop;
  private final ServerStalls stalls;
  private Outage outage = Outage.NONE;
  private long pauseStartMillis;
  private long endedPauseMillis;
  private long tickMillis;

  public ServiceClock(Loop loop, ServerStalls stalls) {
    this.loop = loop;
    this.stalls = stalls;
    this.tickMillis = loop.getMonotonicMillis();
    loop.execute(this::runTick);
  }

  public void setOutage(Outage newOutage) {
    long nowMillis = loop.getMonotonicMillis();
    endedPauseMillis = getPausedMillis(nowMillis);
    pauseStartMillis = nowMillis;
    outage = newOutage;
    stalls.addGracePeriod(GracePeriods.UNKNOWN_START, outage.graceEndMillis(), nowMillis);
  }

  public Outage getOutage() {
    return outage;
  }

  /** Returns the total time for which this clock has stood still up to the present time. */
  public long getPausedMillis(long nowMillis) {
    return endedPauseMillis + (outage.isOngoing() ? nowMillis - pauseStartMillis : 0);
  }

  /** A loop that was blocked may have renewals in its sockets, for the roots of any loop. */
  private void runTick() {
    loop.schedule(TICK_MILLIS, this::runTick);
    long nowMillis = loop.getMonotonicMillis();
    stalls.recordTick(tickMillis, TICK_MILLIS, nowMillis);
    tickMillis = nowMillis;
  }
}
