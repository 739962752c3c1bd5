package dev.wayline.core.objectstore;

/**
 * Paces one loop's reads of whole objects by its cache misses. Without it, the first lookups after
 * a takeover read whole shards, and wait behind them. See journal/decisions/shard-takeover.md.
 */
final class ReadAheadBudget {
  /** Reading this many bytes takes about the CPU time of one request. */
  private static final long BYTES_PER_MISS = 32 << 10;

  /** Leaves the first misses of a takeover, when CPU time is scarcest, without read-ahead. */
  private static final long RESERVE_BYTES = 256 * BYTES_PER_MISS;

  /** The credit of ten misses a second, whose requests cost too little to be worth saving. */
  private static final long DECAY_BYTES_PER_MILLI = BYTES_PER_MISS / 100;

  private long creditBytes;
  private long lastMissMillis;

  ReadAheadBudget(long nowMillis) {
    lastMissMillis = nowMillis;
  }

  /** Records a miss, and returns whether its object of {@code objectBytes} may be read whole. */
  boolean tryAcquireObject(int objectBytes, long nowMillis) {
    long decayBytes = (nowMillis - lastMissMillis) * DECAY_BYTES_PER_MILLI;
    lastMissMillis = nowMillis;
    creditBytes = Math.max(0, creditBytes - decayBytes) + BYTES_PER_MISS;
    if (creditBytes < RESERVE_BYTES + objectBytes) {
      return false;
    }
    creditBytes = Math.min(creditBytes - objectBytes, 2 * RESERVE_BYTES);
    return true;
  }
}
