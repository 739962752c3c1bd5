package dev.wayline.simulator.model;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the possibly stale version that a read returns. */
final class VersionSelector {
  private final RandomGenerator random;

  /** The time at which each cached 404 was first returned, oldest first. */
  private final SequencedMap<String, Long> notFoundCache = new LinkedHashMap<>();

  VersionSelector(RandomGenerator random) {
    this.random = random;
  }

  /** Returns null or a deletion for a read that answers 404. */
  @Nullable Version selectVersion(
      String name, @Nullable Version newest, Faults faults, long nowMicros) {
    long expiryMicros = nowMicros - 1000 * faults.notFoundCacheMillis;
    while (!notFoundCache.isEmpty() && notFoundCache.firstEntry().getValue() <= expiryMicros) {
      notFoundCache.pollFirstEntry();
    }
    if (notFoundCache.containsKey(name) || random.nextDouble() < faults.readNotFoundFraction) {
      return null;
    }
    Version selected = newest == null ? null : applyLag(newest, faults, nowMicros);
    if (faults.notFoundCacheMillis > 0 && isAbsent(selected) && isAbsent(newest)) {
      notFoundCache.put(name, nowMicros);
    }
    return selected;
  }

  private @Nullable Version applyLag(Version newest, Faults faults, long nowMicros) {
    long lagMicros = 0;
    if (random.nextDouble() < faults.staleReadFraction) {
      if (faults.unboundedReadLag) {
        return drawAnyVersion(newest);
      }
      lagMicros = random.nextLong(1000 * faults.minReadLagMillis, 1000 * faults.readLagMillis + 1);
    }
    return newest.findVisible(nowMicros - lagMicros, 1000 * faults.deleteLagMillis);
  }

  /** Draws uniformly from the history and the absence before it, by reservoir sampling. */
  private @Nullable Version drawAnyVersion(Version newest) {
    Version selected = null;
    int candidateCount = 1;
    for (Version version = newest; version != null; version = version.older) {
      if (random.nextInt(++candidateCount) == 0) {
        selected = version;
      }
    }
    return selected;
  }

  private static boolean isAbsent(@Nullable Version version) {
    return version == null || version.body == null;
  }
}
