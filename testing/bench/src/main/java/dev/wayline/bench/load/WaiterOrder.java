package dev.wayline.bench.load;

import java.util.LinkedHashMap;
import java.util.Map;

/** The order in which clients began to wait for one key, to detect grants that are not FIFO. */
final class WaiterOrder {
  /** Requests that are sent closer together than this may reach the key's owner in either order. */
  static final long TOLERANCE_MICROS = 500_000;

  private final LinkedHashMap<String, Long> startMicrosByWaiterId = new LinkedHashMap<>();

  synchronized void addWaiter(String waiterId, long startMicros) {
    startMicrosByWaiterId.put(waiterId, startMicros);
  }

  synchronized void removeWaiter(String waiterId) {
    startMicrosByWaiterId.remove(waiterId);
  }

  /** Returns whether a grant to a request sent at {@code startMicros} overtakes a waiter. */
  synchronized boolean hasEarlierWaiter(long startMicros) {
    Map.Entry<String, Long> oldest = startMicrosByWaiterId.firstEntry();
    return oldest != null && oldest.getValue() < startMicros - TOLERANCE_MICROS;
  }
}
