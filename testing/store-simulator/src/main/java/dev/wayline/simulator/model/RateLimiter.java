package dev.wayline.simulator.model;

/** A token bucket for each partition's reads and writes, holding one second of requests. */
final class RateLimiter {
  private static final long BURST_MICROS = 1_000_000;

  private final Profile.RateLimits limits;
  private final String prefix;
  // For each partition, the time at which its bucket is full again.
  private final long[] readRefillMicros;
  private final long[] writeRefillMicros;

  RateLimiter(Profile.RateLimits limits, String prefix) {
    this.limits = limits;
    this.prefix = prefix;
    this.readRefillMicros = new long[limits.partitionCount()];
    this.writeRefillMicros = new long[limits.partitionCount()];
  }

  /** Takes one token for each name of {@code request}. A bulk delete may overdraw a bucket. */
  boolean tryAcquire(StoreRequest request, long nowMicros) {
    int rate = request.isWrite() ? limits.writesPerSecond() : limits.readsPerSecond();
    if (rate == 0) {
      return true;
    }
    long[] refillMicros = request.isWrite() ? writeRefillMicros : readRefillMicros;
    var names = request.names();
    for (String name : names) {
      if (refillMicros[getPartition(name)] - nowMicros >= BURST_MICROS) {
        return false;
      }
    }
    for (String name : names) {
      int partition = getPartition(name);
      refillMicros[partition] =
          Math.max(refillMicros[partition], nowMicros) + Math.ceilDiv(1_000_000, rate);
    }
    return true;
  }

  private int getPartition(String name) {
    if (name.length() <= prefix.length() || !name.startsWith(prefix)) {
      return 0;
    }
    return Math.max(0, Character.digit(name.charAt(prefix.length()), 16)) % limits.partitionCount();
  }
}
