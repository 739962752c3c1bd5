package dev.wayline.core.runtime;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;

/**
 * The highest sequence number that this loop has seen of each root, in a direct-mapped cache. It
 * outlives a root's eviction, so that the next load recognizes a stale read or a rollback.
 */
final class KnownVersions {
  private final long[] rootHashes;
  private final long[] sequences;

  KnownVersions(int capacity) {
    rootHashes = new long[capacity];
    sequences = new long[capacity];
  }

  void recordSequence(RootId root, long sequence) {
    int index = getIndex(root);
    sequences[index] = Math.max(sequence, getSequence(root));
    rootHashes[index] = root.getStableHash() ^ root.low();
  }

  long getSequence(RootId root) {
    int index = getIndex(root);
    return rootHashes[index] == (root.getStableHash() ^ root.low()) ? sequences[index] : 0;
  }

  private int getIndex(RootId root) {
    return Math.floorMod(Digests.mixBits(root.getStableHash()), sequences.length);
  }
}
