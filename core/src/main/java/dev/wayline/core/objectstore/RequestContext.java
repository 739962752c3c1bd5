package dev.wayline.core.objectstore;

import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore.Failed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the store requests of one loop share. */
final class RequestContext {
  private static final Logger logger = LoggerFactory.getLogger(RequestContext.class);
  private static final long LOG_INTERVAL_MILLIS = 10_000;

  final Loop loop;
  final Counters counters;
  final StoreGuard guard;
  private long nextLogMillis = Long.MIN_VALUE;

  RequestContext(Loop loop, Counters counters, StoreGuard guard) {
    this.loop = loop;
    this.counters = counters;
    this.guard = guard;
  }

  void recordFailure(Failed failed) {
    if (failed.cause() == Failed.Cause.CONFLICT) {
      return; // A race with another writer, whose outcome the next attempt shows.
    }
    counters.incrementCounter(Counter.STORE_FAILURES);
    if (failed.cause() == Failed.Cause.THROTTLED) {
      counters.incrementCounter(Counter.STORE_THROTTLED_REQUESTS);
    }
    if (loop.getMonotonicMillis() >= nextLogMillis) {
      nextLogMillis = loop.getMonotonicMillis() + LOG_INTERVAL_MILLIS;
      logger.warn("A store request failed: {}", failed.reason());
    }
  }
}
