package dev.wayline.core.objectstore;

import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.StoreGuard.Barrier;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore.Failed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the store requests of one loop share. */
final class RequestContext {
  private static final Logger logger = LoggerFactory.getLogger(RequestContext.class);
  private static final long LOG_INTERVAL_MILLIS = 10_000;

  final Loop loop;
  final Counters counters;
  final StoreGuard guard;
  private final Map<Verdict, List<Runnable>> tasksByVerdict = new HashMap<>();
  private long nextLogMillis = Long.MIN_VALUE;

  private record Verdict(Barrier barrier, long checkNumber, boolean isCommit) {}

  RequestContext(Loop loop, Counters counters, StoreGuard guard) {
    this.loop = loop;
    this.counters = counters;
    this.guard = guard;
  }

  /** The requests that await one check share its messages to and from the barrier's loop. */
  void awaitVerdict(Barrier barrier, long checkNumber, boolean isCommit, Runnable task) {
    Verdict verdict = new Verdict(barrier, checkNumber, isCommit);
    List<Runnable> tasks = tasksByVerdict.computeIfAbsent(verdict, _ -> new ArrayList<>());
    tasks.add(task);
    if (tasks.size() > 1) {
      return;
    }
    Runnable onVerdict =
        () -> {
          tasksByVerdict.remove(verdict);
          tasks.forEach(loop::execute);
        };
    if (isCommit) {
      barrier.awaitWriteVerdict(checkNumber, loop, onVerdict);
    } else {
      barrier.awaitVerdict(checkNumber, loop, onVerdict);
    }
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
