package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;

/**
 * Estimates the round-trip time of one connection. A call's latency includes the store, so it only
 * decides when to send a probe; a connection with fast calls needs none. Confined to the event
 * loop.
 */
final class LinkMonitor {
  private static final long SLOW_ATTEMPT_NANOS = MILLISECONDS.toNanos(100);
  private static final long MIN_EXCESS_NANOS = MILLISECONDS.toNanos(50);
  private static final int SLOW_ATTEMPTS_BEFORE_PROBE = 8;
  private static final int MIN_TICKS_PER_PROBE = 4;
  private static final int MAX_TICKS_PER_PROBE = 64;

  /** Whether a forward through another server is faster than this connection. */
  boolean isSlow;

  private int consecutiveSlowCount;
  private long ticksSinceProbe;
  private int ticksPerProbe = MIN_TICKS_PER_PROBE;
  private long lastSampleNanos;
  private long roundTripNanos;

  void recordAttempt(long sentNanos) {
    long latencyNanos = System.nanoTime() - sentNanos;
    consecutiveSlowCount = latencyNanos > SLOW_ATTEMPT_NANOS ? consecutiveSlowCount + 1 : 0;
    // An attempt takes at least one round trip, so a fast one corrects a stale sample.
    lastSampleNanos = Math.min(lastSampleNanos, latencyNanos);
    roundTripNanos = Math.min(roundTripNanos, latencyNanos);
  }

  /** The lower of two samples counts, so that one pause of either process moves no calls. */
  void recordProbe(Reply reply) {
    long sampleNanos = System.nanoTime() - reply.sentNanos();
    roundTripNanos = Math.min(lastSampleNanos, sampleNanos);
    lastSampleNanos = sampleNanos;
  }

  /**
   * Compares this link with the slowest other one, so that at most one is avoided: in a general
   * overload, forwards would only add to the load. Returns whether to send a probe now.
   */
  boolean runTick(List<LinkMonitor> links) {
    long otherSampleNanos = 0;
    for (LinkMonitor link : links) {
      otherSampleNanos = Math.max(otherSampleNanos, link.equals(this) ? 0 : link.lastSampleNanos);
    }
    long limitNanos = 2 * otherSampleNanos + MIN_EXCESS_NANOS;
    isSlow = roundTripNanos > limitNanos;
    boolean isInDoubt =
        lastSampleNanos > limitNanos || consecutiveSlowCount >= SLOW_ATTEMPTS_BEFORE_PROBE;
    boolean needsConfirmation = lastSampleNanos > limitNanos && !isSlow;
    if (++ticksSinceProbe < (needsConfirmation ? MIN_TICKS_PER_PROBE : ticksPerProbe)
        || !isInDoubt) {
      return false;
    }
    // In a general overload every call is slow, and frequent probes would add to it.
    boolean followsQuietPeriod = ticksSinceProbe > 2 * MAX_TICKS_PER_PROBE;
    ticksPerProbe =
        followsQuietPeriod ? MIN_TICKS_PER_PROBE : Math.min(2 * ticksPerProbe, MAX_TICKS_PER_PROBE);
    ticksSinceProbe = 0;
    consecutiveSlowCount = 0;
    return true;
  }
}
