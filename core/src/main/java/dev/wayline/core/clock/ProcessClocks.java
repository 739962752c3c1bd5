package dev.wayline.core.clock;

import dev.wayline.api.Limits;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.ClockReadings;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Readings of server processes' monotonic clocks. They bound from below how long ago another
 * process built a root's version, so that a lease's time keeps counting across a change of owner.
 *
 * <p>Like a root's logical time, an elapsed time is a sum of disjoint intervals, each measured by
 * some server. It never exceeds what the fastest server's clock would show, which is what clients
 * allow for, however often a reading was relayed or delayed. Thread-safe.
 */
public final class ProcessClocks {
  static final int MAX_READING_COUNT = 1024;

  /** The highest ratio of two clocks' rates. */
  private static final double MAX_RATE_RATIO = 1 / (1 - Limits.CLOCK_DRIFT_MARGIN / 2);

  /** Covers the truncation of two clocks to milliseconds. */
  private static final long TRUNCATION_MILLIS = 2;

  private final long localProcessId;
  private final Map<Long, Reading> readings = new ConcurrentHashMap<>();

  /** A process's clock had reached {@code remoteMillis} by this one's {@code localMillis}. */
  private record Reading(long remoteMillis, long localMillis) {
    /**
     * Prefers the newer reading, unless it was delayed by more than the clocks can have drifted.
     */
    Reading selectTighter(Reading other) {
      return (other.remoteMillis - remoteMillis) * MAX_RATE_RATIO > other.localMillis - localMillis
          ? other
          : this;
    }
  }

  public ProcessClocks(long localProcessId) {
    this.localProcessId = localProcessId;
  }

  public long getLocalProcessId() {
    return localProcessId;
  }

  /** Adds a reading. A full table drops the process that has been silent for the longest time. */
  public void recordReading(long processId, long remoteMillis, long localMillis) {
    if (processId == localProcessId) {
      return;
    }
    readings.merge(processId, new Reading(remoteMillis, localMillis), Reading::selectTighter);
    if (readings.size() > MAX_READING_COUNT) {
      Comparator<Reading> byTime = Comparator.comparingLong(Reading::localMillis);
      readings.remove(
          Collections.min(readings.entrySet(), Map.Entry.comparingByValue(byTime)).getKey());
    }
  }

  /** Returns a reading of this process and then all others, for {@link #importReadings}. */
  public ClockReadings exportReadings(Loop loop) {
    long nowMillis = loop.getMonotonicMillis();
    ClockReadings.Builder exported = ClockReadings.newBuilder();
    exported.addReadingsBuilder().setProcessId(localProcessId).setMonotonicMs(nowMillis);
    readings.forEach(
        (processId, reading) ->
            exported
                .addReadingsBuilder()
                .setProcessId(processId)
                .setMonotonicMs(reading.remoteMillis)
                .setMinAgeMs(nowMillis - reading.localMillis - 1));
    return exported.build();
  }

  public void importReadings(Loop loop, ClockReadings imported) {
    importReadings(loop.getMonotonicMillis(), imported);
  }

  public void importReadings(long nowMillis, ClockReadings imported) {
    for (ClockReadings.Reading reading : imported.getReadingsList()) {
      recordReading(
          reading.getProcessId(), reading.getMonotonicMs(), nowMillis - reading.getMinAgeMs());
    }
  }

  /** Returns a lower bound of the time since a process's clock showed {@code remoteMillis}. */
  public long getMinElapsedMillis(Loop loop, long processId, long remoteMillis) {
    return getMinElapsedMillis(loop.getMonotonicMillis(), processId, remoteMillis);
  }

  public long getMinElapsedMillis(long nowMillis, long processId, long remoteMillis) {
    if (processId == localProcessId) {
      return nowMillis - remoteMillis;
    }
    Reading reading = readings.get(processId);
    if (reading == null) {
      return 0;
    }
    long gapMillis = remoteMillis - reading.remoteMillis;
    // A gap after the reading is subtracted, so it needs an upper bound.
    long maxGapMillis = gapMillis > 0 ? (long) Math.ceil(gapMillis * MAX_RATE_RATIO) : gapMillis;
    return Math.max(0, nowMillis - reading.localMillis - maxGapMillis - TRUNCATION_MILLIS);
  }

  /**
   * Returns a time that another process's clock will have reached when this one's reaches the
   * future time {@code localMillis}, or 0 if the process is unknown.
   */
  public long getMinRemoteMillis(long processId, long localMillis) {
    Reading reading = readings.get(processId);
    if (reading == null) {
      return 0;
    }
    long minGapMillis = (long) ((localMillis - reading.localMillis) / MAX_RATE_RATIO);
    return reading.remoteMillis + minGapMillis - TRUNCATION_MILLIS;
  }
}
