package dev.wayline.core.runtime;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Reloads the held keys that one loop has evicted for lack of memory, each at its deadline. Without
 * a commit at that time, an idle server would miss an outage, and give the holder no grace period.
 */
final class EvictedDeadlines {
  /** Further keys rely on the commits of other roots to reveal an outage. */
  private static final int MAX_TIMER_COUNT = 2048;

  private final Loop loop;
  private final ObjLongConsumer<RootId> reloadRoot;
  private final Map<RootId, Cancellable> timers = new HashMap<>();

  /** {@code reloadRoot} receives a root and the monotonic time of its eviction. */
  EvictedDeadlines(Loop loop, ObjLongConsumer<RootId> reloadRoot) {
    this.loop = loop;
    this.reloadRoot = reloadRoot;
  }

  void scheduleReload(RootId id, long deadlineMillis) {
    if (timers.size() >= MAX_TIMER_COUNT) {
      return;
    }
    long evictionMillis = loop.getMonotonicMillis();
    Runnable reload =
        () -> {
          timers.remove(id);
          reloadRoot.accept(id, evictionMillis);
        };
    timers.put(id, loop.schedule(deadlineMillis - evictionMillis, reload));
  }

  void cancelReload(RootId id) {
    Cancellable timer = timers.remove(id);
    if (timer != null) {
      timer.cancel();
    }
  }

  void cancelReloads(Predicate<RootId> isForeign) {
    timers.keySet().stream().filter(isForeign).toList().forEach(this::cancelReload);
  }
}
