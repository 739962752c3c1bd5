package dev.wayline.core.runtime;

import dev.wayline.core.expiry.ServiceClock;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.RootVersion;

/**
 * A root's logical clock. It continues from the loaded version by a lower bound of the time since
 * that was built, and omits outages, so it never runs faster than real time.
 */
final class RootClock {
  private final Storage storage;
  private final ServiceClock serviceClock;

  /** The logical clock minus the service clock. */
  private final long offsetMillis;

  RootClock(Storage storage, ServiceClock serviceClock, RootVersion version) {
    this.storage = storage;
    this.serviceClock = serviceClock;
    Loop loop = storage.loop();
    long ageMillis =
        storage
            .processClocks()
            .getMinElapsedMillis(loop, version.getProcessId(), version.getProcessClockMs());
    long nowMillis = loop.getMonotonicMillis();
    long outageMillis = serviceClock.getOutage().getOverlapMillis(nowMillis - ageMillis, nowMillis);
    long clockMillis = version.getClockMs() + ageMillis - outageMillis;
    offsetMillis = clockMillis - (nowMillis - serviceClock.getPausedMillis(nowMillis));
    storage.clusterClock().advanceTo(loop, version.getClusterTimeMs());
  }

  long getMillis() {
    long nowMillis = storage.loop().getMonotonicMillis();
    return nowMillis - serviceClock.getPausedMillis(nowMillis) + offsetMillis;
  }

  boolean isStopped() {
    return serviceClock.getOutage().isOngoing();
  }

  /** Returns the earliest monotonic time at which this clock can show {@code clockMillis}. */
  long toMonotonicMillis(long clockMillis) {
    long pausedMillis = serviceClock.getPausedMillis(storage.loop().getMonotonicMillis());
    return clockMillis - offsetMillis + pausedMillis;
  }

  /** {@code other} must belong to the same loop. */
  long getLeadMillis(RootClock other) {
    return offsetMillis - other.offsetMillis;
  }

  /** Adds what the next owner needs to continue from the version's {@code clock_ms}. */
  void stampVersion(RootVersion.Builder version) {
    version
        .setClusterTimeMs(storage.clusterClock().getTimeMillis(storage.loop()))
        .setProcessId(storage.processClocks().getLocalProcessId())
        .setProcessClockMs(toMonotonicMillis(version.getClockMs()));
  }
}
