package dev.wayline.bench.load;

import java.util.concurrent.atomic.AtomicLongArray;

/** What a generator knows of its job keys. No other generator's workers acquire them. */
final class KeyTable {
  private final int generatorCount;

  /** 0 for a key that was never acquired. */
  private final AtomicLongArray heldUntilMicros;

  KeyTable(int keyCount, int generatorCount) {
    this.generatorCount = generatorCount;
    heldUntilMicros = new AtomicLongArray(Math.ceilDiv(keyCount, generatorCount));
  }

  /** Records when the holder's lease expires, or when it sent its release. */
  void setHeldUntil(int keyIndex, long micros) {
    heldUntilMicros.set(keyIndex / generatorCount, micros);
  }

  /** Returns the part of an interval that follows the end of the key's previous holder. */
  long computeUnblockedMicros(int keyIndex, long fromMicros, long toMicros) {
    return Math.max(
        0, toMicros - Math.max(fromMicros, heldUntilMicros.get(keyIndex / generatorCount)));
  }

  boolean wasAcquired(int keyIndex) {
    return heldUntilMicros.get(keyIndex / generatorCount) != 0;
  }
}
