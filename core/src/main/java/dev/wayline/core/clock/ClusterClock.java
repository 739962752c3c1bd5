package dev.wayline.core.clock;

import dev.wayline.core.port.Loop;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time of generated request IDs and of message delays. It advances with this server's monotonic
 * time, and jumps to any higher value that a peer or a root reports, so servers agree on it and it
 * ignores the steps of their wall clocks. Safety never depends on it. Thread-safe.
 */
public final class ClusterClock {
  private static final long UNSET = Long.MIN_VALUE;

  private static final long MAX_WALL_LEAD_MILLIS = 1000;

  private final AtomicLong offsetMillis = new AtomicLong(UNSET);

  /** Returns false until the server has joined the cluster, or heard from one that has. */
  public boolean isSet() {
    return offsetMillis.get() != UNSET;
  }

  /** Returns 0 unless the clock {@link #isSet}. */
  public long getTimeMillis(Loop loop) {
    return isSet() ? loop.getMonotonicMillis() + offsetMillis.get() : 0;
  }

  /**
   * Runs when the server joins. Without a peer, only a wall clock tells for how long no server ran.
   *
   * @param roundTripMillis how long a peer's heartbeat may have waited; only within this lead can
   *     the wall clock be more accurate
   */
  public void adoptWallTime(Loop loop, long wallMillis, long roundTripMillis) {
    if (!isSet()
        || wallMillis - getTimeMillis(loop) <= Math.min(roundTripMillis, MAX_WALL_LEAD_MILLIS)) {
      advanceTo(loop, Math.max(1, wallMillis));
    }
  }

  /** Ignores a {@code timeMillis} of 0 or less, which comes from an unset clock or a new root. */
  public void advanceTo(Loop loop, long timeMillis) {
    long observedOffsetMillis = timeMillis - loop.getMonotonicMillis();
    if (timeMillis > 0 && observedOffsetMillis > offsetMillis.get()) {
      offsetMillis.accumulateAndGet(observedOffsetMillis, Math::max);
    }
  }
}
