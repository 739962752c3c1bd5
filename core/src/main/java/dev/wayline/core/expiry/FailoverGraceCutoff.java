package dev.wayline.core.expiry;

import dev.wayline.core.proto.RootVersion;

/**
 * The latest deadline of a root that a change of owner does not delay, on the root's clock. Without
 * it, owners that change every few seconds would delay an expiry for ever.
 *
 * <p>It trails the newest version by {@link #MIN_LAG_MILLIS}, in which holders could renew. A long
 * gap between two versions may have been a stall, so only a part of it counts.
 */
public final class FailoverGraceCutoff {
  private static final long MAX_STEP_MILLIS = GracePeriods.MAX_GRACE_MILLIS;
  private static final long MIN_LAG_MILLIS = 3 * GracePeriods.MAX_GRACE_MILLIS;

  private long versionMillis;
  private long horizonMillis;

  public FailoverGraceCutoff(RootVersion loaded) {
    versionMillis = loaded.getClockMs();
    horizonMillis = versionMillis - MIN_LAG_MILLIS - loaded.getFailoverGraceCutoffLagMs();
  }

  public long getMillis() {
    return horizonMillis;
  }

  /** Advances to the next {@code version}, whose earliest deadline is {@code deadlineMillis}. */
  public void stampVersion(RootVersion.Builder version, long deadlineMillis) {
    long stepMillis = Math.min(version.getClockMs() - versionMillis, MAX_STEP_MILLIS);
    versionMillis = version.getClockMs();
    horizonMillis =
        Math.min(
            versionMillis - MIN_LAG_MILLIS,
            Math.max(horizonMillis + stepMillis, deadlineMillis - MIN_LAG_MILLIS));
    version.setFailoverGraceCutoffLagMs(versionMillis - MIN_LAG_MILLIS - horizonMillis);
  }
}
