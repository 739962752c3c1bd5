package dev.wayline.core.runtime;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Loop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Limits one loop's unused key roots, which each young collection would copy. Most keys are used
 * once, so as in the 2Q policy a key stays long only if it has returned soon after its eviction.
 */
final class KeyRetention {
  private static final int MAX_RETURNED_COUNT = 2048;
  private static final int MIN_NEW_COUNT = 128;
  private static final int MAX_NEW_COUNT = 2048;

  /** The tasks of about 4 s on a saturated loop. */
  private static final int MAX_PRELOADED_COUNT = 4096;

  /** Outlasts the commit of a key's last call, and the transfer of its task's result. */
  private static final long NEW_KEY_MILLIS = 600;

  private final Loop loop;

  /** With the times of their last calls. Both collections have the least recent first. */
  private final SequencedMap<RootCache, Long> newKeys = new LinkedHashMap<>();

  private final SequencedSet<RootCache> returnedKeys = new LinkedHashSet<>();

  /**
   * The keys whose first call has not arrived, the oldest first. On a saturated server it is late,
   * and an earlier eviction would add a second read to each task.
   */
  private final SequencedSet<RootCache> preloadedKeys = new LinkedHashSet<>();

  /** The hashes of keys that were evicted as new ones, in a direct-mapped cache. */
  private final long[] evictedHashes = new long[4 * MAX_RETURNED_COUNT];

  KeyRetention(Loop loop) {
    this.loop = loop;
  }

  /**
   * Records a call, or a preload, which is a load without one. It evicts the keys that have become
   * too old.
   */
  void recordUse(RootCache key) {
    if (!key.isLoaded() && key.getOpenCalls().isEmpty()) {
      recordPreload(key);
      return;
    }
    preloadedKeys.remove(key);
    RootId id = key.getId();
    if (evictedHashes[getIndex(id)] == id.low()) {
      returnedKeys.addLast(key);
      if (returnedKeys.size() > MAX_RETURNED_COUNT) {
        returnedKeys.removeFirst().evictIfUnused();
      }
      return;
    }
    long nowMillis = loop.getMonotonicMillis();
    newKeys.putLast(key, nowMillis);
    while (newKeys.size() > MIN_NEW_COUNT) {
      Map.Entry<RootCache, Long> oldest = newKeys.firstEntry();
      if (newKeys.size() <= MAX_NEW_COUNT && nowMillis - oldest.getValue() < NEW_KEY_MILLIS) {
        break;
      }
      newKeys.remove(oldest.getKey());
      evictNewKey(oldest.getKey());
    }
  }

  void removeKey(RootCache key) {
    newKeys.remove(key);
    returnedKeys.remove(key);
    preloadedKeys.remove(key);
  }

  private void recordPreload(RootCache key) {
    preloadedKeys.addLast(key);
    if (preloadedKeys.size() > MAX_PRELOADED_COUNT) {
      preloadedKeys.removeFirst().evictIfUnused();
    }
  }

  private void evictNewKey(RootCache key) {
    key.evictIfUnused();
    if (key.isClosed()) {
      evictedHashes[getIndex(key.getId())] = key.getId().low();
    }
  }

  private int getIndex(RootId id) {
    return Math.floorMod(id.hashCode(), evictedHashes.length);
  }
}
