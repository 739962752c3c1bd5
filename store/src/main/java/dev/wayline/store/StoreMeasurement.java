package dev.wayline.store;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.transport.FutureStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the latency of each kind of request that a server sends, on one endpoint. */
final class StoreMeasurement {
  /** Each worker runs every operation at least once. */
  static final int WORKER_COUNT = 4;

  private static final int OBJECTS_PER_WORKER = 16;
  private static final int SMALL_BODY_BYTES = 1 << 10;
  private static final int LARGE_BODY_BYTES = 4 << 20;
  private static final int RANGE_OFFSET = 1 << 20;
  private static final Duration REREAD_DELAY = Duration.ofMillis(250);

  /**
   * The latencies of one operation's successful requests; null if there were none.
   *
   * @param endpointIndex null if the store has only one endpoint
   */
  record Summary(
      @Nullable Integer endpointIndex,
      String operation,
      int successCount,
      int failureCount,
      @Nullable Double medianMs,
      @Nullable Double maxMs,
      @Nullable String lastFailure) {}

  /** A read may return any written version. A null {@code tag} is unknown or unused. */
  private record Version(ByteString body, @Nullable String tag) {}

  private final FutureStore store;
  private final ScratchObjects objects;
  private final int endpointIndex;
  private final Duration notFoundTimeout;
  private final long startNanos = System.nanoTime();
  private final Recorder creates = new Recorder("create 1 KiB", Written.class);
  private final Recorder updates = new Recorder("compare-and-swap 1 KiB", Written.class);
  private final Recorder reads = new Recorder("read 1 KiB", Found.class);
  private final Recorder missingReads = new Recorder("read a missing object", NotFound.class);
  private final Recorder largeCreates = new Recorder("plain write 4 MiB", Written.class);
  private final Recorder largeReads = new Recorder("read 4 MiB", Found.class);
  private final Recorder rangeReads = new Recorder("read a range of 1 KiB", Found.class);
  private final Recorder listings = new Recorder("list", Page.class);
  private final Recorder deletes = new Recorder("delete", Deleted.class);

  /** A written object that is still missing after {@code notFoundTimeout} is a failed read. */
  StoreMeasurement(
      FutureStore store, ScratchObjects objects, int endpointIndex, Duration notFoundTimeout) {
    this.endpointIndex = endpointIndex;
    this.notFoundTimeout = notFoundTimeout;
    this.store = store;
    this.objects = objects;
  }

  List<Summary> measureOperations() {
    try (ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < WORKER_COUNT; i++) {
        int workerIndex = i;
        workers.execute(() -> runWorker(workerIndex));
      }
    }
    return Stream.of(
            creates,
            updates,
            reads,
            missingReads,
            largeCreates,
            largeReads,
            rangeReads,
            listings,
            deletes)
        .map(recorder -> recorder.getSummary(store.getEndpointCount() == 1 ? null : endpointIndex))
        .toList();
  }

  private void runWorker(int workerIndex) {
    int shardIndex = objects.selectShard(endpointIndex, workerIndex);
    String largeName = objects.createName(shardIndex);
    ByteString largeBody = createRandomBody(LARGE_BODY_BYTES);
    // As a server writes chunks and items. A bucket policy may allow only conditional writes.
    PutResult largeWrite =
        largeCreates.timeRequest(() -> store.put(largeName, largeBody, new Unconditional()));
    for (int i = 0; i < OBJECTS_PER_WORKER; i++) {
      measureSmallObject(objects.createName(objects.selectShard(endpointIndex, i)));
    }
    if (largeWrite instanceof Written) {
      measureRead(largeReads, largeName, null, List.of(new Version(largeBody, null)));
      ByteString part = largeBody.substring(RANGE_OFFSET, RANGE_OFFSET + SMALL_BODY_BYTES);
      Range range = new Range(RANGE_OFFSET, part.size());
      measureRead(rangeReads, largeName, range, List.of(new Version(part, null)));
    }
    missingReads.timeRequest(
        () -> store.get(ScratchObjects.getPrefix(shardIndex) + "missing", null));
    listings.timeRequest(() -> store.list(ScratchObjects.getPrefix(shardIndex), null));
    deletes.timeRequest(() -> store.delete(List.of(largeName)));
  }

  private void measureSmallObject(String name) {
    ByteString firstBody = createRandomBody(SMALL_BODY_BYTES);
    ByteString secondBody = createRandomBody(SMALL_BODY_BYTES);
    if (creates.timeRequest(() -> store.put(name, firstBody, new IfAbsent()))
        instanceof Written(String tag)) {
      PutResult update = updates.timeRequest(() -> store.put(name, secondBody, new IfMatch(tag)));
      String secondTag = update instanceof Written written ? written.tag() : null;
      measureRead(
          reads,
          name,
          null,
          List.of(new Version(firstBody, tag), new Version(secondBody, secondTag)));
    }
  }

  /** A 404 may be stale, so the read is repeated unless another one has succeeded. */
  private void measureRead(
      Recorder recorder, String name, @Nullable Range range, List<Version> versions) {
    Supplier<CompletableFuture<GetResult>> read =
        () -> store.get(name, range).thenApply(result -> verifyRead(result, versions));
    while (recorder.timeRequest(read) instanceof NotFound && !recorder.hasSuccess()) {
      if (System.nanoTime() - startNanos > notFoundTimeout.toNanos()) {
        recorder.recordFailure(
            "HTTP 404 for a written object after " + notFoundTimeout.toSeconds() + " s");
        return;
      }
      Uninterruptibles.sleepUninterruptibly(REREAD_DELAY);
    }
  }

  private static GetResult verifyRead(GetResult result, List<Version> versions) {
    if (!(result instanceof Found found)) {
      return result;
    }
    for (Version version : versions) {
      if (version.body().equals(found.body())) {
        return version.tag() == null || version.tag().equals(found.tag())
            ? result
            : new Failed(false, "the ETag differs from that of the write");
      }
    }
    return new Failed(false, "the body differs from every written version");
  }

  private static ByteString createRandomBody(int size) {
    byte[] bytes = new byte[size];
    ThreadLocalRandom.current().nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static final class Recorder {
    private final String operation;
    private final Class<?> expectedType;
    private final List<Double> latenciesMillis = new ArrayList<>();
    private int failureCount;
    private @Nullable String lastFailure;

    Recorder(String operation, Class<?> expectedType) {
      this.operation = operation;
      this.expectedType = expectedType;
    }

    <T> T timeRequest(Supplier<CompletableFuture<T>> request) {
      long startNanos = System.nanoTime();
      T result = request.get().join();
      recordResult(result, Math.round((System.nanoTime() - startNanos) / 1e4) / 100.0);
      return result;
    }

    /** Ignores a stale 404, which is no failure and has no body to time. */
    private synchronized void recordResult(Object result, double latencyMillis) {
      if (expectedType.isInstance(result)) {
        latenciesMillis.add(latencyMillis);
      } else if (result instanceof Failed failed) {
        recordFailure(failed.reason());
      }
    }

    synchronized void recordFailure(String reason) {
      failureCount++;
      lastFailure = reason;
    }

    synchronized boolean hasSuccess() {
      return !latenciesMillis.isEmpty();
    }

    synchronized Summary getSummary(@Nullable Integer endpointIndex) {
      List<Double> sorted = latenciesMillis.stream().sorted().toList();
      return new Summary(
          endpointIndex,
          operation,
          sorted.size(),
          failureCount,
          sorted.isEmpty() ? null : sorted.get(sorted.size() / 2),
          sorted.isEmpty() ? null : sorted.getLast(),
          lastFailure);
    }
  }
}
