package dev.wayline.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.store.ProbeResult.Unreachable;
import dev.wayline.store.ProbeResult.Unsafe;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a store's conditional writes are atomic. It judges from write results alone, because
 * a correct store's reads and listings may be stale.
 *
 * <p>More {@link ProbeTrial}s run in parallel than the result needs, so that it takes four write
 * latencies and does not wait for the slowest requests.
 */
public final class StoreProbe {
  private static final Logger logger = LoggerFactory.getLogger(StoreProbe.class);

  /** One for each first character of a name, to spread the trials over the endpoints. */
  private static final int WORKER_COUNT = 16;

  private static final long HEDGE_DELAY_MILLIS = 500;
  private static final long MIN_BACKOFF_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 1000;

  private final FutureStore store;
  private final ScratchObjects objects;
  private final CompletableFuture<ProbeResult> result = new CompletableFuture<>();
  private final ProbeEvidence evidence = new ProbeEvidence(result);
  private final Thread thread = Thread.ofVirtual().name("store-probe").unstarted(this::runProbe);

  private StoreProbe(FutureStore store) {
    this.store = store;
    this.objects = new ScratchObjects(store);
  }

  /** Starts a probe of {@code store}, whose event loop is {@code loop}. */
  public static StoreProbe start(ObjectStore store, Executor loop) {
    return start(new FutureStore(store, loop));
  }

  static StoreProbe start(FutureStore store) {
    StoreProbe probe = new StoreProbe(store);
    probe.thread.start();
    return probe;
  }

  /**
   * Blocks until the result is known; do not call it on an event loop. Cleanup continues in the
   * background, except for an unsafe store, whose caller is about to exit.
   */
  public ProbeResult awaitResult() throws InterruptedException {
    try {
      if (result.get() instanceof Unsafe) {
        awaitCleanup();
      }
      return result.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the store probe failed", e);
    }
  }

  /** Blocks until the probe's last request, the deletion of its objects, has ended. */
  public void awaitCleanup() throws InterruptedException {
    thread.join();
  }

  private void runProbe() {
    try (ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < WORKER_COUNT; i++) {
        int shardIndex = i;
        workers.execute(() -> repeatTrials(shardIndex));
      }
    }
    try {
      if (result.join() instanceof Unreachable) {
        var _ = objects.deleteObjects(1);
        return;
      }
      objects.addOrphans();
      if (objects.deleteObjects() instanceof Failed failed) {
        logger.warn("Cannot delete the store probe's objects: {}", failed.reason());
      }
    } catch (InterruptedException | RuntimeException e) {
      // The event loop has shut down. A later probe deletes the objects as orphans.
      logger.debug("The store probe's cleanup was aborted", e);
    }
  }

  private void repeatTrials(int shardIndex) {
    try (ExecutorService trials = Executors.newVirtualThreadPerTaskExecutor()) {
      long backoffMillis = MIN_BACKOFF_MILLIS;
      while (!result.isDone() && !runTrial(shardIndex, trials)) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis));
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      }
    } catch (InterruptedException | ExecutionException e) {
      result.completeExceptionally(e);
    }
  }

  /** Returns whether a new trial passed within the hedge delay. A slower one keeps running. */
  private boolean runTrial(int shardIndex, ExecutorService trials)
      throws InterruptedException, ExecutionException {
    ProbeTrial trial = new ProbeTrial(store, objects.createName(shardIndex), evidence);
    try {
      return trials.submit(trial::runChecks).get(HEDGE_DELAY_MILLIS, MILLISECONDS);
    } catch (TimeoutException e) {
      return false;
    }
  }
}
