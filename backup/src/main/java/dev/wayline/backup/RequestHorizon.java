package dev.wayline.backup;

import dev.wayline.core.proto.RecordLog;
import dev.wayline.core.proto.RootVersion;

/**
 * Replaces the request records of some roots. A record does not say which row it concerns, so every
 * request that may have had one becomes unknown. Thread-safe.
 */
final class RequestHorizon {
  private long horizonMillis;
  private long clusterTimeMillis;

  synchronized void addRoot(RootVersion origin) {
    horizonMillis = Math.max(horizonMillis, origin.getRequestHorizonMs());
    for (RecordLog log : origin.getRecordLogsList()) {
      horizonMillis = Math.max(horizonMillis, log.getMaxRequestTimeMs());
    }
    clusterTimeMillis = Math.max(clusterTimeMillis, origin.getClusterTimeMs());
  }

  synchronized long getMillis() {
    return horizonMillis;
  }

  synchronized void stampVersion(RootVersion.Builder version) {
    version.setRequestHorizonMs(horizonMillis).setClusterTimeMs(clusterTimeMillis);
  }
}
