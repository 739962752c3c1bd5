package dev.wayline.core.group;

import dev.wayline.core.objectstore.Digests;

/**
 * A set of queue names as a Bloom filter of 64 bits, so its size is fixed however many stages a
 * pipeline has. The union of two sets is their bitwise OR. Masks are stored.
 */
public final class QueueMasks {
  private static final int HASH_COUNT = 4;
  private static final int INDEX_BITS = 6;

  private QueueMasks() {}

  public static long createMask(String queue) {
    long hash = Digests.hashText(queue).low();
    long mask = 0;
    for (int index = 0; index < HASH_COUNT; index++) {
      mask |= 1L << ((hash >>> (index * INDEX_BITS)) & (Long.SIZE - 1));
    }
    return mask;
  }

  public static boolean mayContain(long mask, String queue) {
    return (createMask(queue) & ~mask) == 0;
  }
}
