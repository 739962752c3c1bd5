package dev.wayline.core.runtime;

import dev.wayline.core.memory.LoadLimit;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.table.RequestRecords;

/** Decides when a cached root without calls frees its space, and when it leaves the memory. */
final class EvictionTimer implements Cancellable {
  private static final long IDLE_CHECK_MILLIS = 4000;

  /** Outlasts the usual read lag, so that the next load of the root is not stale. */
  private static final long KEY_EVICTION_MILLIS = 6000;

  /** Lets a shared root drop its request records, and delete their objects, before it leaves. */
  private static final long SHARED_EVICTION_MILLIS = 2 * RequestRecords.RETENTION_MILLIS;

  /**
   * A root yields its memory after this many idle checks, 32 s, during which others waited for it.
   * Most work ends sooner, and the waiting roots then load without interrupting any.
   */
  private static final int MAX_SHORTAGE_CHECK_COUNT = 8;

  private final RootId id;
  private final Loop loop;
  private final LoadLimit loadLimit;
  private final CachedRoot root;
  private Cancellable timer = Cancellable.NONE;
  private long lastReplyMillis;
  private int shortageCheckCount;

  /** The root that the timer watches. */
  interface CachedRoot {
    /** Frees the space that a busy root would free with its next writes. */
    void reclaimSpace();

    /** Returns whether the root holds only a closed partition. */
    boolean isUnused();

    /** Closes the root unless it has calls, deadlines or background work, and says if it did. */
    boolean tryEvict();

    boolean isLoaded();

    /** Unloads the root, which then waits for memory behind the others. */
    void yieldMemory();
  }

  EvictionTimer(RootId id, Loop loop, LoadLimit loadLimit, CachedRoot root) {
    this.id = id;
    this.loop = loop;
    this.loadLimit = loadLimit;
    this.root = root;
    this.lastReplyMillis = loop.getMonotonicMillis();
  }

  void start() {
    timer = loop.schedule(IDLE_CHECK_MILLIS, this::checkIdle);
  }

  void recordReply() {
    lastReplyMillis = loop.getMonotonicMillis();
  }

  boolean isIdle() {
    return getIdleMillis() >= IDLE_CHECK_MILLIS;
  }

  /** Evicts a key's root, or an idle shared root, before its time. */
  void evictEarly() {
    if (id.isSingleKey() || isIdle()) {
      root.tryEvict();
    }
  }

  @Override
  public void cancel() {
    timer.cancel();
  }

  private long getIdleMillis() {
    return loop.getMonotonicMillis() - lastReplyMillis;
  }

  private void checkIdle() {
    boolean blocksOthers =
        id.mayHavePartitions()
            && root.isLoaded()
            && loadLimit.hasShortage(loop.getMonotonicMillis());
    shortageCheckCount = blocksOthers ? shortageCheckCount + 1 : 0;
    if (shortageCheckCount == MAX_SHORTAGE_CHECK_COUNT) {
      shortageCheckCount = 0;
      root.yieldMemory();
    }
    if (isIdle()) {
      root.reclaimSpace();
    }
    boolean isShared = !id.isSingleKey() && !root.isUnused();
    if (getIdleMillis() < (isShared ? SHARED_EVICTION_MILLIS : KEY_EVICTION_MILLIS)
        || !root.tryEvict()) {
      start();
    }
  }
}
