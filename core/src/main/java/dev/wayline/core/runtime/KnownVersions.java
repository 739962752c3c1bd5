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
  private final long[] committedSequences;

  KnownVersions(int capacity) {
    rootHashes = new long[capacity];
    sequences = new long[capacity];
    committedSequences = new long[capacity];
  }

  void recordSequence(RootId root, long sequence) {
    int index = getIndex(root);
    sequences[index] = Math.max(sequence, getSequence(root));
    committedSequences[index] = getCommittedSequence(root);
    rootHashes[index] = root.getStableHash() ^ root.low();
  }

  void recordCommit(RootId root, long sequence) {
    recordSequence(root, sequence);
    committedSequences[getIndex(root)] = sequence;
  }

  long getSequence(RootId root) {
    return containsRoot(root) ? sequences[getIndex(root)] : 0;
  }

  /** Omits what was only read, which may be a version that a recovered bucket has lost. */
  long getCommittedSequence(RootId root) {
    return containsRoot(root) ? committedSequences[getIndex(root)] : 0;
  }

  private boolean containsRoot(RootId root) {
    return rootHashes[getIndex(root)] == (root.getStableHash() ^ root.low());
  }

  private int getIndex(RootId root) {
    return Math.floorMod(Digests.mixBits(root.getStableHash()), sequences.length);
  }
}
