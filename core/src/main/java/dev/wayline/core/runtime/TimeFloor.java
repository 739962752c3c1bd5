package dev.wayline.core.runtime;

import dev.wayline.core.clock.ClockChecks;
import dev.wayline.core.proto.FloorReading;
import dev.wayline.core.proto.RootVersion;

/**
 * The time from which one load of a root takes the floor of its new numbers. A floor that a fast
 * clock has set keeps rising after that clock is corrected. Otherwise every history that starts
 * from that version would count on from the same token. See journal/decisions/time-floor.md.
 */
final class TimeFloor {
  private final ClockChecks.Reading clocks;
  private final long millis;

  TimeFloor(RootVersion version, ClockChecks.Reading clocks) {
    this.clocks = clocks;
    long estimatedMillis = ClockChecks.estimateWallMillis(clocks);
    long continuedMillis = version.hasTimeFloor() ? continueFloor(version.getTimeFloor()) : 0;
    millis =
        Math.clamp(continuedMillis, estimatedMillis, estimatedMillis + ClockChecks.MAX_SKEW_MILLIS);
  }

  long getMillis() {
    return millis;
  }

  /** Stores the floor only if one of the clocks is behind it. Needs feature level 4. */
  void stampVersion(RootVersion.Builder version) {
    long earlierMillis = Math.min(clocks.wallMillis(), clocks.getStoreOrClusterMillis());
    if (millis - earlierMillis > 2 * ClockChecks.STORE_ERROR_MILLIS) {
      version
          .getTimeFloorBuilder()
          .setFloorMs(millis)
          .setWallMs(clocks.wallMillis())
          .setStoreMs(clocks.getStoreOrClusterMillis());
    }
  }

  /** At half the rate of the time, so that the time catches up. */
  private long continueFloor(FloorReading saved) {
    long wallElapsedMillis = clocks.wallMillis() - saved.getWallMs();
    long storeElapsedMillis = clocks.getStoreOrClusterMillis() - saved.getStoreMs();
    long leastMillis = Math.min(wallElapsedMillis, storeElapsedMillis);
    boolean hasGoneBack = leastMillis < -ClockChecks.STORE_ERROR_MILLIS;
    long elapsedMillis =
        hasGoneBack ? Math.max(wallElapsedMillis, storeElapsedMillis) : leastMillis;
    return saved.getFloorMs() + Math.max(0, elapsedMillis) / 2;
  }
}
