package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Estimates the round-trip time of one connection. A call's latency includes the store, so it only
 * decides when to send a probe; a connection with fast calls needs none. Confined to the event
 * loop.
 */
final class LinkMonitor {
  private static final long SLOW_ATTEMPT_NANOS = MILLISECONDS.toNanos(100);
  private static final long MIN_EXCESS_NANOS = MILLISECONDS.toNanos(50);
  private static final int SLOW_ATTEMPTS_BEFORE_PROBE = 8;
  private static final int TICKS_PER_PROBE = 4;

  /** Whether a forward through another server is faster than this connection. */
  boolean isSlow;

  private int consecutiveSlowCount;
  private int ticksSinceProbe;
  private long lastSampleNanos;
  private long roundTripNanos;

  void recordAttempt(long sentNanos) {
    boolean wasSlow = System.nanoTime() - sentNanos > SLOW_ATTEMPT_NANOS;
    consecutiveSlowCount = wasSlow ? consecutiveSlowCount + 1 : 0;
  }

  /** The lower of two samples counts, so that one pause of either process moves no calls. */
  void recordProbe(Reply reply) {
    long sampleNanos = System.nanoTime() - reply.sentNanos();
    roundTripNanos = Math.min(lastSampleNanos, sampleNanos);
    lastSampleNanos = sampleNanos;
  }

  /** Returns 0 until two probes have been answered. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Compares this link with the client's fastest. Returns whether to send a probe now. */
  boolean runTick(long minRoundTripNanos) {
    long limitNanos = 2 * minRoundTripNanos + MIN_EXCESS_NANOS;
    isSlow = roundTripNanos > limitNanos;
    boolean isInDoubt =
        lastSampleNanos > limitNanos || consecutiveSlowCount >= SLOW_ATTEMPTS_BEFORE_PROBE;
    if (++ticksSinceProbe < TICKS_PER_PROBE || !isInDoubt) {
      return false;
    }
    ticksSinceProbe = 0;
    consecutiveSlowCount = 0;
    return true;
  }
}
