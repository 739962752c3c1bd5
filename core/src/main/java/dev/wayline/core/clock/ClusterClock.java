package dev.wayline.core.clock;

import dev.wayline.core.port.Loop;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time that generated request IDs carry. It starts at this server's wall time, advances with
 * its monotonic time, and jumps to any higher value that a peer or a root reports, so servers agree
 * on it whatever their wall clocks say. Safety never depends on it. Thread-safe.
 */
public final class ClusterClock {
  private final AtomicLong offsetMillis = new AtomicLong(Long.MIN_VALUE);

  public long getTimeMillis(Loop loop) {
    return loop.getMonotonicMillis() + offsetMillis.get();
  }

  public void advanceTo(Loop loop, long timeMillis) {
    long observedOffsetMillis = timeMillis - loop.getMonotonicMillis();
    if (observedOffsetMillis > offsetMillis.get()) {
      offsetMillis.accumulateAndGet(observedOffsetMillis, Math::max);
    }
  }
}
