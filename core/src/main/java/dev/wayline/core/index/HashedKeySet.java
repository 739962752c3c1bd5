package dev.wayline.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/** A set of the 64-bit hashes of keys, with open addressing. A collision only keeps a key. */
final class HashedKeySet {
  private long[] slots = new long[0];
  private int count;

  /** Returns a hash that is never 0, and is part of the protocol between servers. */
  static long hashKey(String key) {
    return Hashing.farmHashFingerprint64().hashString(key, UTF_8).asLong() | Long.MIN_VALUE;
  }

  long getMemoryBytes() {
    return (long) slots.length * Long.BYTES;
  }

  /** Returns whether the next {@link #addHash} doubles the memory. */
  boolean isFull() {
    return count >= slots.length / 4 * 3;
  }

  boolean containsHash(long hash) {
    return count > 0 && slots[findSlot(hash)] != 0;
  }

  void addHash(long hash) {
    if (isFull()) {
      long[] previous = slots;
      slots = new long[Math.max(16, 2 * previous.length)];
      for (long element : previous) {
        if (element != 0) {
          slots[findSlot(element)] = element;
        }
      }
    }
    int index = findSlot(hash);
    count += slots[index] == 0 ? 1 : 0;
    slots[index] = hash;
  }

  private int findSlot(long hash) {
    int mask = slots.length - 1;
    int index = (int) hash & mask;
    while (slots[index] != 0 && slots[index] != hash) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
