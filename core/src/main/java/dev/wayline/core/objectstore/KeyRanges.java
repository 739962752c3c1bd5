package dev.wayline.core.objectstore;

import dev.wayline.core.proto.KeyRange;

/** Computes with {@link KeyRange}s. A key's hash is the first 64 bits of its digest. */
public final class KeyRanges {
  public static final KeyRange ALL = createRange(0, 1);

  private KeyRanges() {}

  public static KeyRange createRange(int shardIndex, int modulus) {
    return KeyRange.newBuilder().setShardIndex(shardIndex).setModulus(modulus).build();
  }

  public static boolean containsHash(KeyRange range, long hash) {
    return range.getModulus() > 0
        && Math.floorMod(hash, range.getModulus()) == range.getShardIndex();
  }

  public static boolean containsKey(KeyRange range, String key) {
    return containsHash(range, Digests.hashText(key).high());
  }

  public static boolean containsRange(KeyRange range, KeyRange part) {
    return range.getModulus() <= part.getModulus() && containsHash(range, part.getShardIndex());
  }

  /** Returns the range that consists of {@code upperHalf} and the keys of its parent shard. */
  public static KeyRange getParentRange(KeyRange upperHalf) {
    int modulus = upperHalf.getModulus() / 2;
    return createRange(upperHalf.getShardIndex() - modulus, modulus);
  }
}
