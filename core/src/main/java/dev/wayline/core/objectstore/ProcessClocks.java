package dev.wayline.core.objectstore;

import dev.wayline.api.Limits;
import dev.wayline.core.port.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Readings of server processes' monotonic clocks. They bound from below how long ago another
 * process built a root's version, so that a lease's time keeps counting across a change of owner.
 * Thread-safe.
 */
public final class ProcessClocks {
  private final long localProcessId;
  private final Map<Long, Reading> readings = new ConcurrentHashMap<>();

  /** A process's clock had reached {@code remoteMillis} by this one's {@code localMillis}. */
  private record Reading(long remoteMillis, long localMillis) {}

  public ProcessClocks(long localProcessId) {
    this.localProcessId = localProcessId;
  }

  public long getLocalProcessId() {
    return localProcessId;
  }

  public void recordReading(long processId, long remoteMillis, long localMillis) {
    readings.put(processId, new Reading(remoteMillis, localMillis));
  }

  /** Returns a lower bound of the time since a process's clock showed {@code remoteMillis}. */
  public long getMinElapsedMillis(Loop loop, long processId, long remoteMillis) {
    if (processId == localProcessId) {
      return loop.getMonotonicMillis() - remoteMillis;
    }
    Reading reading = readings.get(processId);
    if (reading == null) {
      return 0;
    }
    long gapMillis = remoteMillis - reading.remoteMillis;
    // The time from the reading until remoteMillis passed at the other clock's rate. The constant
    // covers the truncation of both clocks.
    long errorMillis = (long) (Math.max(0, gapMillis) * Limits.CLOCK_DRIFT_MARGIN) + 2;
    return Math.max(0, loop.getMonotonicMillis() - reading.localMillis - gapMillis - errorMillis);
  }
}
