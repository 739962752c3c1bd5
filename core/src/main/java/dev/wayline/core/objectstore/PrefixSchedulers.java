package dev.wayline.core.objectstore;

import com.google.common.collect.Iterables;
import dev.wayline.core.port.Loop;
import java.util.HashMap;
import java.util.Map;

/** The schedulers of one loop's reads or writes: a shared one, and one for each isolated prefix. */
final class PrefixSchedulers {
  private final Loop loop;
  private final PrefixMonitor monitor;
  private final RequestScheduler shared;
  private final Map<Integer, RequestScheduler> isolatedByPrefix = new HashMap<>();

  PrefixSchedulers(Loop loop) {
    this.loop = loop;
    this.monitor = new PrefixMonitor(loop);
    this.shared = new RequestScheduler(loop, monitor, /* isShared= */ true);
  }

  RequestScheduler getShared() {
    return shared;
  }

  boolean hasCongestion() {
    return shared.isCongested()
        || Iterables.any(isolatedByPrefix.values(), RequestScheduler::isCongested);
  }

  RequestScheduler selectScheduler(String name) {
    int prefixIndex = PrefixMonitor.getPrefixIndex(name);
    return monitor.isIsolated(prefixIndex)
        ? isolatedByPrefix.computeIfAbsent(
            prefixIndex, _ -> new RequestScheduler(loop, monitor, /* isShared= */ false))
        : shared;
  }
}
