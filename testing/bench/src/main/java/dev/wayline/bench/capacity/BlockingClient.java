package dev.wayline.bench.capacity;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.client.Attempt;
import dev.wayline.client.AttemptObserver;
import dev.wayline.client.Call;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.ExchangeClient;
import dev.wayline.client.Outcome;
import dev.wayline.client.Reply;
import dev.wayline.cluster.LocalCluster;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Blocking calls through all servers, for virtual threads. */
final class BlockingClient implements AutoCloseable {
  private static final long REFUSAL_TIMEOUT_MILLIS = 1000;
  private static final long SEND_MILLIS = 100;

  private final List<ExchangeClient> clients;
  private final LongAdder overloadedCount = new LongAdder();

  BlockingClient(LocalCluster cluster) {
    AttemptObserver observer =
        new AttemptObserver() {
          @Override
          public void onReceived(Attempt attempt, Response response) {
            if (isOverloaded(response)) {
              overloadedCount.increment();
            }
          }
        };
    clients =
        cluster.getEndpoints().stream()
            .map(
                endpoint ->
                    ClientOptions.newBuilder(cluster.getEndpoints())
                        .setPreferredEndpoint(endpoint)
                        .setCallTimeout(ClientOptions.MAX_CALL_TIMEOUT)
                        .setAttemptObserver(observer)
                        .build())
            .map(ExchangeClient::new)
            .toList();
  }

  /**
   * Runs {@code task} for each index from {@code start} to before {@code end}, until one throws.
   */
  static void runConcurrently(int start, int end, int threadCount, IntConsumer task) {
    AtomicInteger nextIndex = new AtomicInteger(start);
    Runnable worker =
        () -> {
          try {
            for (int index = nextIndex.getAndIncrement();
                index < end;
                index = nextIndex.getAndIncrement()) {
              task.accept(index);
            }
          } finally {
            nextIndex.set(end);
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(worker, Thread::startVirtualThread))
        .limit(threadCount)
        .toList()
        .forEach(CompletableFuture::join);
  }

  static Request.Builder newAcquire(String key, int ttlMillis) {
    return Request.newBuilder()
        .setAcquire(AcquireRequest.newBuilder().setKey(key).setTtlMs(ttlMillis));
  }

  long getOverloadedCount() {
    return overloadedCount.sum();
  }

  /** Throws unless the request is applied. */
  @CanIgnoreReturnValue
  Response runRequest(Request.Builder request) {
    return selectClient().send(request.build()).join().toOutcome().getOrThrow();
  }

  /** Runs an acquire or a dequeue, and returns nothing if it is refused with OVERLOADED. */
  Optional<Response> runUnlessOverloaded(Request.Builder request) {
    CompletableFuture<Reply> future = new CompletableFuture<>();
    long previousCount = getOverloadedCount();
    boolean isCancelled = false;
    Call call = selectClient().send(request.build(), future::complete);
    while (future
            .copy()
            .completeOnTimeout(null, REFUSAL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .join()
        == null) {
      if (getOverloadedCount() > previousCount) {
        call.cancel();
        isCancelled = true;
      }
    }
    Reply reply = future.join();
    if (isCancelled && reply.toOutcome() instanceof Outcome.Unknown) {
      // The refusal may have been another call's, and has stopped the retry of a slow attempt.
      if (request.hasAcquire()) {
        request.getAcquireBuilder().setRequestId(reply.requestId());
      } else {
        request.getDequeueBuilder().setRequestId(reply.requestId());
      }
      return runUnlessOverloaded(request);
    }
    return isOverloaded(reply.response())
        ? Optional.empty()
        : Optional.of(reply.toOutcome().getOrThrow());
  }

  /**
   * Sends a request without waiting for a retry, and returns nothing after a transient failure. A
   * caller that repeats the request must give it a {@code request_id}.
   */
  Optional<Response> tryRequest(Request.Builder request) {
    CompletableFuture<Reply> future = new CompletableFuture<>();
    Call call = selectClient().send(request.build(), future::complete);
    // A cancellation lets an attempt that has been sent finish.
    CompletableFuture.delayedExecutor(SEND_MILLIS, TimeUnit.MILLISECONDS).execute(call::cancel);
    Reply reply = future.join();
    return Failures.isRetryable(reply.response().getFailure().getCode())
        ? Optional.empty()
        : Optional.of(reply.toOutcome().getOrThrow());
  }

  long acquireLease(String key, int ttlMillis) {
    return runRequest(newAcquire(key, ttlMillis)).getAcquire().getToken();
  }

  /** As {@link #acquireLease}, but waits for as long as request records can fill the memory. */
  long acquireWhenAdmitted(String key, int ttlMillis) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    selectClient().sendResumable(newAcquire(key, ttlMillis).build(), reply::complete);
    return reply.join().toOutcome().getOrThrow().getAcquire().getToken();
  }

  void renewLease(String key, long token) {
    runRequest(
        Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey(key).setToken(token)));
  }

  void releaseLease(String key, long token) {
    runRequest(
        Request.newBuilder().setRelease(ReleaseRequest.newBuilder().setKey(key).setToken(token)));
  }

  boolean tryReleaseLease(String key, long token) {
    var release = ReleaseRequest.newBuilder().setKey(key).setToken(token).setRequestId("release");
    return tryRequest(Request.newBuilder().setRelease(release)).isPresent();
  }

  @Override
  public void close() {
    clients.forEach(ExchangeClient::close);
  }

  private ExchangeClient selectClient() {
    return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
  }

  private static boolean isOverloaded(Response response) {
    return response.getFailure().getCode() == FailureCode.OVERLOADED;
  }
}
