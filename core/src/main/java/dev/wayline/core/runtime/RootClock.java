package dev.wayline.core.runtime;

import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.RootVersion;

/**
 * A root's logical clock. It continues from the loaded version by a lower bound of the time since
 * that was built, so it never runs faster than real time.
 */
final class RootClock {
  private final Storage storage;

  /** The logical clock minus monotonic time. */
  private final long offsetMillis;

  RootClock(Storage storage, RootVersion version) {
    this.storage = storage;
    Loop loop = storage.loop();
    long elapsedMillis =
        storage
            .processClocks()
            .getMinElapsedMillis(loop, version.getProcessId(), version.getProcessClockMs());
    offsetMillis = version.getClockMs() + elapsedMillis - loop.getMonotonicMillis();
    storage.clusterClock().advanceTo(loop, version.getClusterTimeMs());
  }

  long getMillis() {
    return storage.loop().getMonotonicMillis() + offsetMillis;
  }

  long toMonotonicMillis(long clockMillis) {
    return clockMillis - offsetMillis;
  }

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
