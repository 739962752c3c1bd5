package dev.wayline.bench.measure;

import com.google.common.primitives.Longs;

/** The last holder of each job key that this generator owns. Thread-safe. */
public final class KeyTable {
  private final int generatorCount;

  /** 0 for a key that was never acquired. */
  private long[] heldUntilMicros = {};

  public KeyTable(int generatorCount) {
    this.generatorCount = generatorCount;
  }

  /** Records when the holder's lease expires, or when it sent its release. */
  public synchronized void setHeldUntil(int keyIndex, long micros) {
    int index = keyIndex / generatorCount;
    heldUntilMicros = Longs.ensureCapacity(heldUntilMicros, index + 1, index / 2);
    heldUntilMicros[index] = micros;
  }

  public boolean wasAcquired(int keyIndex) {
    return getHeldUntil(keyIndex) != 0;
  }

  /** Returns the part of an interval that follows the end of the key's previous holder. */
  long computeUnblockedMicros(int keyIndex, long fromMicros, long toMicros) {
    return Math.max(0, toMicros - Math.max(fromMicros, getHeldUntil(keyIndex)));
  }

  private synchronized long getHeldUntil(int keyIndex) {
    int index = keyIndex / generatorCount;
    return index < heldUntilMicros.length ? heldUntilMicros[index] : 0;
  }
}
