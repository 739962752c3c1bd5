package dev.wayline.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Sets;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.store.ProbeResult.Safe;
import dev.wayline.store.ProbeResult.Unreachable;
import dev.wayline.store.ProbeResult.Unsafe;
import dev.wayline.store.http.BucketSettings;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.s3.S3ObjectStore;
import dev.wayline.transport.FutureStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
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

  /** For each endpoint, since the passes of one prove nothing about another. */
  private static final int WORKER_COUNT = 16;

  private static final int MAX_CHECK_ATTEMPT_COUNT = 20;
  private static final long HEDGE_DELAY_MILLIS = 500;
  private static final long MIN_BACKOFF_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 1000;

  private final FutureStore store;
  private final ScratchObjects objects;
  private final CompletableFuture<ProbeResult> result = new CompletableFuture<>();
  private final List<Safe> safeResults = new ArrayList<>();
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
   * Blocks until the result is known; do not call it on an event loop. The choice of checksums and
   * cleanup continue in the background, except for an unsafe store, whose caller is about to exit.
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
      for (int index = 0; index < store.getEndpointCount(); index++) {
        probeEndpoint(index, workers);
      }
    }
    try {
      if (result.join() instanceof Unreachable) {
        var _ = objects.deleteObjects(1);
        return;
      }
      if (result.join() instanceof Safe) {
        IntStream.range(0, store.getEndpointCount()).forEach(this::selectChecksums);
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

  private void probeEndpoint(int endpointIndex, Executor workers) {
    CompletableFuture<ProbeResult> endpointResult = new CompletableFuture<>();
    workers.execute(
        () -> {
          // Null if it was cancelled.
          ProbeResult outcome = endpointResult.exceptionally(_ -> null).join();
          if (outcome != null) {
            recordResult(
                endpointIndex,
                outcome instanceof Safe safe ? checkDrives(endpointIndex, safe) : outcome);
          }
        });
    // Another endpoint's failure also ends this one's trials.
    var _ = result.whenComplete((_, _) -> endpointResult.cancel(false));
    ProbeEvidence evidence = new ProbeEvidence(endpointResult);
    for (int index = 0; index < WORKER_COUNT; index++) {
      int shardIndex = objects.selectShard(endpointIndex, index);
      workers.execute(() -> repeatTrials(shardIndex, evidence));
    }
  }

  /** No trial shows this defect, which needs an object whose drives disagree. */
  private ProbeResult checkDrives(int endpointIndex, Safe trialResult) {
    boolean isQuorumHidden = false;
    for (int attemptCount = 0; attemptCount < MAX_CHECK_ATTEMPT_COUNT; attemptCount++) {
      String name = objects.createName(objects.selectShard(endpointIndex, attemptCount));
      OptionalInt quorum = StoreQueries.fetchMinioWriteQuorum(store, name).join();
      if (quorum.equals(OptionalInt.of(S3ObjectStore.UNKNOWN_QUORUM))) {
        // A proxy's refusal can be transient, such as HTTP 429.
        isQuorumHidden = true;
      } else if (quorum.isPresent()) {
        return quorum.getAsInt() <= 1
            ? addRisks(endpointIndex, trialResult, /* isMinio= */ quorum.getAsInt() == 1)
            : new Unsafe(
                "the store is MinIO with several drives, which accepts a write with a false"
                    + " condition when a crash has left an object without a read quorum");
      }
    }
    if (isQuorumHidden) {
      return new Unsafe(
          "the store behaves like MinIO, which is safe only with one drive, and does not report"
              + " its drives; let the proxy forward "
              + Endpoint.MINIO_HEALTH_PATH
              + " and the response header x-minio-write-quorum");
    }
    return new Unreachable(
        "the check for MinIO with several drives got no answer from the store; a proxy must"
            + " forward a PUT with If-Match and an empty body, and GET "
            + Endpoint.MINIO_HEALTH_PATH);
  }

  private ProbeResult addRisks(int endpointIndex, Safe trialResult, boolean isMinio) {
    for (int attemptCount = 0; attemptCount < MAX_CHECK_ATTEMPT_COUNT; attemptCount++) {
      String name = objects.createName(objects.selectShard(endpointIndex, attemptCount));
      Optional<BucketSettings> settings = StoreQueries.fetchBucketSettings(store, name).join();
      if (settings.isPresent()) {
        Set<StoreRisk> risks = StoreRisk.findRisks(settings.get());
        if (isMinio) {
          // It does not sync the directory after the rename that publishes an object.
          risks.add(StoreRisk.UNSYNCED);
        }
        return new Safe(trialResult.hasMd5Tags(), risks);
      }
    }
    return new Unreachable("the store accepted no write of the check for versioning");
  }

  /** Runs after the result, so that it delays no start. Uploads carry an MD5 until then. */
  private void selectChecksums(int endpointIndex) {
    for (int attemptCount = 0; attemptCount < MAX_CHECK_ATTEMPT_COUNT; attemptCount++) {
      String name = objects.createName(objects.selectShard(endpointIndex, attemptCount));
      if (StoreQueries.selectChecksums(store, name).join()) {
        return;
      }
    }
  }

  private synchronized void recordResult(int endpointIndex, ProbeResult endpointResult) {
    String suffix =
        store.getEndpointCount() == 1 ? "" : ", on the endpoint at index " + endpointIndex;
    switch (endpointResult) {
      case Unsafe(String reason) -> result.complete(new Unsafe(reason + suffix));
      case Unreachable(String reason) -> result.complete(new Unreachable(reason + suffix));
      case Safe safe -> safeResults.add(safe);
    }
    if (safeResults.size() == store.getEndpointCount()) {
      result.complete(
          new Safe(
              safeResults.stream().allMatch(Safe::hasMd5Tags),
              safeResults.stream()
                  .flatMap(safe -> safe.risks().stream())
                  .collect(Sets.toImmutableEnumSet())));
    }
  }

  private void repeatTrials(int shardIndex, ProbeEvidence evidence) {
    try (ExecutorService trials = Executors.newVirtualThreadPerTaskExecutor()) {
      long backoffMillis = MIN_BACKOFF_MILLIS;
      while (!evidence.isConclusive() && !runTrial(shardIndex, evidence, trials)) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis));
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      }
    } catch (InterruptedException | ExecutionException e) {
      result.completeExceptionally(e);
    }
  }

  /** Returns whether a new trial passed within the hedge delay. A slower one keeps running. */
  private boolean runTrial(int shardIndex, ProbeEvidence evidence, ExecutorService trials)
      throws InterruptedException, ExecutionException {
    ProbeTrial trial = new ProbeTrial(store, objects.createName(shardIndex), evidence);
    try {
      return trials.submit(trial::runChecks).get(HEDGE_DELAY_MILLIS, MILLISECONDS);
    } catch (TimeoutException e) {
      return false;
    }
  }
}
