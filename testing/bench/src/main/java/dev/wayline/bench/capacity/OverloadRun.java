package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes leases or deliveries until the servers refuse them, and kills one server and then all but
 * one. Everything that was granted must still be valid, as must some short leases that are renewed
 * all the time.
 */
record OverloadRun(
    LocalCluster cluster,
    BlockingClient client,
    CapacityReport report,
    Duration window,
    int maxCount) {
  private static final int RENEWED_LEASE_COUNT = 32;
  private static final int LEASE_THREAD_COUNT = 2000;
  private static final int CALLS_PER_THREAD = 4;

  /** What one call was granted, and the calls that use and end it. */
  private record Granted(int itemCount, Runnable use, BooleanSupplier tryRelease) {}

  void exceedLeaseMemory() throws IOException {
    exceedMemory(
        LEASE_THREAD_COUNT,
        index -> {
          String key = "job/" + index;
          return client
              .runUnlessOverloaded(BlockingClient.newAcquire(key, Limits.MAX_TTL_MILLIS))
              .map(response -> response.getAcquire().getToken())
              .map(token -> new Granted(1, () -> {}, () -> client.tryReleaseLease(key, token)));
        });
  }

  void exceedDeliveryMemory() throws IOException {
    CheckedQueue queue = new CheckedQueue(client, "deliveries");
    queue.enqueueRange(0, maxCount, _ -> NewMessage.newBuilder(), _ -> {});
    exceedMemory(
        CheckedQueue.THREAD_COUNT,
        _ ->
            client
                .runUnlessOverloaded(queue.newDequeue(CheckedQueue.BATCH_SIZE, 0))
                .map(response -> response.getDequeue().getMessagesList())
                .map(messages -> createGranted(queue, messages)));
  }

  /** The use acknowledges a few messages, which gives each of the others a row of its own. */
  private static Granted createGranted(CheckedQueue queue, List<Delivery> messages) {
    Map<Boolean, List<Delivery>> parts =
        messages.stream()
            .collect(Collectors.partitioningBy(message -> message.getMessageId().endsWith("00")));
    return new Granted(
        messages.size(),
        () -> queue.ackMessages(requireNonNull(parts.get(true))),
        () -> queue.tryAckMessages(requireNonNull(parts.get(false))));
  }

  private void exceedMemory(int threadCount, IntFunction<Optional<Granted>> request)
      throws IOException {
    try (BackgroundLoad renewals = new BackgroundLoad()) {
      for (int index = 0; index < RENEWED_LEASE_COUNT; index++) {
        String key = "renewed-" + index;
        long token = client.acquireLease(key, Limits.DEFAULT_TTL_MILLIS);
        renewals.startThread(Duration.ofMillis(200), List.of(() -> client.renewLease(key, token)));
      }
      LiveMemory.measureServers(cluster, client, report, "empty");
      List<Granted> grants = requestUntilRefused(threadCount, request);
      Consumer<Function<Granted, Runnable>> runForAll =
          getCall ->
              BlockingClient.runConcurrently(
                  0, grants.size(), threadCount, index -> getCall.apply(grants.get(index)).run());
      report.addFigure(
          "full_renew_p99_ms",
          renewals.measureP99Millis(window, () -> runForAll.accept(Granted::use)));
      LiveMemory.measureServers(cluster, client, report, "full");

      report.addFigure(
          "failover_renew_p99_ms", renewals.measureP99Millis(window, () -> cluster.killServer(0)));
      IntStream.range(1, cluster.getServerCount() - 1).forEach(cluster::killServer);
      report.measureDuration("survivor_release", () -> releaseGrants(grants, threadCount));
      cluster.startServers();
      report.measureDuration(
          "next_lease",
          () -> client.releaseLease("next", client.acquireLease("next", Limits.MAX_TTL_MILLIS)));
      LiveMemory.measureServers(cluster, client, report, "final");
    }
  }

  /** The holders are independent, so one whose root waits for memory must not delay the others. */
  private static void releaseGrants(List<Granted> grants, int threadCount) {
    Queue<Granted> remaining = new ConcurrentLinkedQueue<>(grants);
    Stopwatch stopwatch = Stopwatch.createStarted();
    BlockingClient.runConcurrently(
        0,
        threadCount,
        threadCount,
        _ -> {
          for (Granted granted = remaining.poll(); granted != null; granted = remaining.poll()) {
            checkState(
                stopwatch.elapsed().toMillis() < Limits.DEDUPLICATION_WINDOW_MILLIS,
                "the survivor has not ended all grants after %s",
                stopwatch);
            if (!granted.tryRelease.getAsBoolean()) {
              remaining.add(granted);
            }
          }
        });
  }

  /** Ends after a round of which more than three quarters were refused, so all servers are full. */
  private List<Granted> requestUntilRefused(
      int threadCount, IntFunction<Optional<Granted>> request) {
    Queue<Granted> grants = new ConcurrentLinkedQueue<>();
    LongAdder itemCount = new LongAdder();
    LongAdder refusedCount = new LongAdder();
    int roundSize = threadCount * CALLS_PER_THREAD;
    for (int start = 0; refusedCount.sumThenReset() <= roundSize * 3L / 4; start += roundSize) {
      checkState(
          itemCount.sum() < maxCount, "the servers granted all %s items; raise --count", itemCount);
      BlockingClient.runConcurrently(
          start,
          start + roundSize,
          threadCount,
          index ->
              request
                  .apply(index)
                  .ifPresentOrElse(
                      granted -> {
                        itemCount.add(granted.itemCount);
                        grants.add(granted);
                      },
                      refusedCount::increment));
    }
    report.addFigure("granted_count", itemCount.sum());
    return grants.stream().filter(granted -> granted.itemCount > 0).toList();
  }
}
