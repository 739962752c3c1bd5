package dev.wayline.store;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the latency of each kind of request that a server sends. */
final class StoreMeasurement {
  /** Each worker runs every operation at least once. */
  static final int WORKER_COUNT = 4;

  private static final int OBJECTS_PER_WORKER = 16;
  private static final int SMALL_BODY_BYTES = 1 << 10;
  private static final int LARGE_BODY_BYTES = 4 << 20;

  /** The latencies of one operation's successful requests; null if there were none. */
  record Summary(
      String operation,
      int successCount,
      int failureCount,
      @Nullable Double medianMs,
      @Nullable Double maxMs,
      @Nullable String lastFailure) {}

  private final FutureStore store;
  private final ScratchObjects objects;
  private final Recorder creates = new Recorder("create 1 KiB", Written.class);
  private final Recorder updates = new Recorder("compare-and-swap 1 KiB", Written.class);
  private final Recorder reads = new Recorder("read 1 KiB", Found.class);
  private final Recorder missingReads = new Recorder("read a missing object", NotFound.class);
  private final Recorder largeCreates = new Recorder("plain write 4 MiB", Written.class);
  private final Recorder largeReads = new Recorder("read 4 MiB", Found.class);
  private final Recorder listings = new Recorder("list", Page.class);
  private final Recorder deletes = new Recorder("delete", Deleted.class);

  StoreMeasurement(FutureStore store, ScratchObjects objects) {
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
            creates, updates, reads, missingReads, largeCreates, largeReads, listings, deletes)
        .map(Recorder::getSummary)
        .toList();
  }

  private void runWorker(int workerIndex) {
    String largeName = objects.createName(workerIndex);
    ByteString largeBody = createRandomBody(LARGE_BODY_BYTES);
    // As a server writes chunks and items. A bucket policy may allow only conditional writes.
    largeCreates.timeRequest(() -> store.put(largeName, largeBody, new Unconditional()));
    for (int i = 0; i < OBJECTS_PER_WORKER; i++) {
      measureSmallObject(objects.createName(i));
    }
    largeReads.timeRequest(() -> store.get(largeName, null));
    missingReads.timeRequest(
        () -> store.get(ScratchObjects.getPrefix(workerIndex) + "missing", null));
    listings.timeRequest(() -> store.list(ScratchObjects.getPrefix(workerIndex), null));
    deletes.timeRequest(() -> store.delete(List.of(largeName)));
  }

  private void measureSmallObject(String name) {
    if (creates.timeRequest(
            () -> store.put(name, createRandomBody(SMALL_BODY_BYTES), new IfAbsent()))
        instanceof Written(String tag)) {
      updates.timeRequest(
          () -> store.put(name, createRandomBody(SMALL_BODY_BYTES), new IfMatch(tag)));
      reads.timeRequest(() -> store.get(name, null));
    }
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
        failureCount++;
        lastFailure = failed.reason();
      }
    }

    synchronized Summary getSummary() {
      List<Double> sorted = latenciesMillis.stream().sorted().toList();
      return new Summary(
          operation,
          sorted.size(),
          failureCount,
          sorted.isEmpty() ? null : sorted.get(sorted.size() / 2),
          sorted.isEmpty() ? null : sorted.getLast(),
          lastFailure);
    }
  }
}
