package dev.wayline.core.routing;

import dev.wayline.core.objectstore.RootId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Assigns each root to one of a server's loops, for good. Shared roots are too few for a hash to
 * spread them evenly, so those of each queue, and the shards, are assigned in turn. Thread-safe.
 */
public final class LoopSelector<T> {
  private final List<T> loops;
  private final Map<RootId, T> assignments = new ConcurrentHashMap<>();
  private final Map<RootId, AtomicInteger> nextIndexByGroup = new ConcurrentHashMap<>();
  private final AtomicInteger groupCount = new AtomicInteger();

  /** Creates a selector; {@code loops} must be complete before its first use. */
  public LoopSelector(List<T> loops) {
    this.loops = loops;
  }

  T selectLoop(RootId root) {
    if (root.isSingleKey()) {
      return loops.get(Math.floorMod(root.low(), loops.size()));
    }
    T assigned = assignments.get(root);
    return assigned != null ? assigned : assignments.computeIfAbsent(root, this::assignLoop);
  }

  private T assignLoop(RootId root) {
    AtomicInteger nextIndex =
        nextIndexByGroup.computeIfAbsent(
            root.withIndex(0), _ -> new AtomicInteger(groupCount.incrementAndGet()));
    return loops.get(nextIndex.getAndIncrement() % loops.size());
  }
}
