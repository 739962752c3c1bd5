package dev.wayline.core.runtime;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;

/**
 * Remembers when this loop built the last version of each root, in a fixed space. A key is cached
 * for seconds at a time; without this its logical clock would stand still between those times, and
 * its request records would not age.
 */
final class ClockMemory {
  private final long[] commitIds;
  private final long[] buildMillis;

  ClockMemory(int capacity) {
    commitIds = new long[capacity];
    buildMillis = new long[capacity];
  }

  void recordCommit(RootId root, long commitId, long monotonicMillis) {
    int index = getIndex(root);
    commitIds[index] = commitId;
    buildMillis[index] = monotonicMillis;
  }

  long getOrDefault(RootId root, long commitId, long defaultMillis) {
    int index = getIndex(root);
    return commitId != 0 && commitIds[index] == commitId ? buildMillis[index] : defaultMillis;
  }

  private int getIndex(RootId root) {
    return Math.floorMod(Digests.mixBits(root.getStableHash()), commitIds.length);
  }
}
