package dev.wayline.integration.scenarios;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.createRenew;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static dev.wayline.integration.support.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.ExchangeClient;
import dev.wayline.client.Lease;
import dev.wayline.client.Outcome;
import dev.wayline.client.Reply;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.WriteRule;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** State and store failures that other systems have had. A, B and C are clients. */
@Execution(ExecutionMode.CONCURRENT)
final class StoreScenariosTest {
  private static final int LARGE_STATE_BYTES = 50_000_000;

  private static final Duration LONG_TTL = Duration.ofMillis(LONG_TTL_MILLIS);
  private static final Duration WAIT = Duration.ofMinutes(1);
  private static final int CLEANUP_INTERVAL_MILLIS = 2_000;

  private record Read(long startNanos, long endNanos, State state) {}

  @ForEachLayout
  void retryAfterLostStoreResponseReturnsOriginalResult(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 2)) {
      for (boolean hasInterveningUpdate : List.of(false, true)) {
        checkLostResponses(scenario, hasInterveningUpdate);
      }
    }
  }

  @ForEachLayout
  void cleanupKeepsCheckpointWhosePointerSwapLandsLate(Layout layout) throws Exception {
    try (Scenario scenario = startWithCleanup(layout, 3)) {
      ByteString value = createRandomBytes(LARGE_STATE_BYTES, 1);
      long token = scenario.acquireToken(0, "key", LONG_TTL_MILLIS);
      String oldSha256 =
          scenario.applyRequest(0, createPutState("key", token, "old")).getPutState().getSha256();
      String newSha256 = Hashing.sha256().hashBytes(value.asReadOnlyByteBuffer()).toString();
      WriteRule rule = WriteRule.of(WriteRule.Action.HOLD_REQUEST, Scenario.ROOT_PATTERN);
      CountDownLatch ruleInstalled = new CountDownLatch(1);
      StateSource source =
          createSource(
              value,
              () -> {
                scenario.store.addWriteRule(rule);
                ruleInstalled.countDown();
              });
      PutStateRequest header =
          PutStateRequest.newBuilder().setKey("key").setToken(token).setSha256(newSha256).build();
      Future<Reply> upload =
          scenario.startThread(
              () -> scenario.getClient(0).getExchangeClient().putState(header, source));
      ruleInstalled.await();
      scenario.waitUntilIntercepted(rule);

      List<Read> reads = new CopyOnWriteArrayList<>();
      AtomicBoolean isReading = new AtomicBoolean(true);
      Future<?> readers =
          scenario.startThreads(
              3,
              server -> {
                while (isReading.get()) {
                  tryRead(scenario, server).ifPresent(reads::add);
                  Thread.sleep(1_000);
                }
                reads.add(tryRead(scenario, server).orElseThrow());
              });
      Thread.sleep(20_000);
      scenario.store.removeWriteRule(rule);
      Outcome<Response> outcome = upload.get().toOutcome();
      Thread.sleep(3 * CLEANUP_INTERVAL_MILLIS);
      isReading.set(false);
      readers.get();
      // Servers with empty caches prove that the chunks are still in the store.
      scenario.cluster.killServers();
      scenario.cluster.startServers();
      Read lastRead = tryRead(scenario, 0).orElseThrow();
      reads.add(lastRead);

      assertThat(outcome).isNotInstanceOf(Outcome.Refused.class);
      assertThat(lastRead.state().getVersion())
          .isBetween(outcome instanceof Outcome.Applied ? 2L : 1L, 2L);
      for (Read read : reads) {
        long version = read.state().getVersion();
        assertThat(read.state().getSha256()).isEqualTo(version == 1 ? oldSha256 : newSha256);
        assertThat(reads)
            .noneMatch(
                later ->
                    later.startNanos() > read.endNanos() && later.state().getVersion() < version);
      }
    }
  }

  @ForEachLayout
  void frozenServerStaysFencedAfterCleanup(Layout layout) throws Exception {
    try (Scenario scenario = startWithCleanup(layout, 2)) {
      // Server 0 owns about half of the keys. Only its writes stall.
      int keyCount = 20;
      long[] tokensA = new long[keyCount];
      scenario
          .startThreads(
              keyCount, index -> tokensA[index] = scenario.acquireToken(0, "key" + index, 5_000))
          .get();
      WriteRule rule =
          WriteRule.of(WriteRule.Action.HOLD_REQUEST, Scenario.ROOT_PATTERN)
              .withCaller(scenario.cluster.getAccessKeyId(0));
      scenario.store.addWriteRule(rule);
      ExchangeClient clientA =
          scenario
              .createClient(
                  ClientOptions.newBuilder(scenario.cluster.getEndpoint(0))
                      .setCallTimeout(ClientOptions.MAX_CALL_TIMEOUT))
              .getExchangeClient();
      List<CompletableFuture<Reply>> writesA =
          IntStream.range(0, keyCount)
              .mapToObj(index -> clientA.send(createPutState("key" + index, tokensA[index], "A")))
              .toList();
      scenario.waitUntilIntercepted(rule);
      scenario.cluster.pauseServer(0);

      List<ByteString> values =
          LongStream.range(0, 3).mapToObj(seed -> createRandomBytes(1_500_000, seed)).toList();
      Map<Integer, Long> tokensB = new ConcurrentHashMap<>();
      scenario
          .startThreads(
              keyCount,
              index -> {
                try (Lease leaseB =
                    scenario
                        .getClient(1)
                        .acquireLease("key" + index, LONG_TTL, WAIT)
                        .getOrThrow()) {
                  if (leaseB.getCheckpoint().getGrantedState().isEmpty()) {
                    tokensB.put(index, leaseB.getToken());
                    for (ByteString value : values) {
                      leaseB.getCheckpoint().putState(StateSource.of(value)).getOrThrow();
                    }
                  }
                }
              })
          .get();
      assertThat(tokensB).isNotEmpty();
      waitUntil(
          "the deletion of the replaced versions",
          () ->
              scenario.store.listObjects("").stream()
                      .filter(object -> object.size() > 1_000_000)
                      .count()
                  == tokensB.size());
      scenario.store.removeWriteRule(rule);
      scenario.cluster.resumeServer(0);

      for (Map.Entry<Integer, Long> entry : tokensB.entrySet()) {
        String key = "key" + entry.getKey();
        assertThat(writesA.get(entry.getKey()).get().response().getFailure().getCode())
            .isIn(FailureCode.FENCED, FailureCode.OUTCOME_UNKNOWN);
        assertState(scenario.getClient(0).getState(key).getOrThrow(), 3, values.getLast());
        assertThat(scenario.acquireToken(0, key, 5_000)).isGreaterThan(entry.getValue());
      }
    }
  }

  @ForEachLayout
  void unreadableKeyIsNotTreatedAsAbsent(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 2)) {
      checkUnreadableKey(scenario, "read-errors", Faults.NONE.withReadErrors(1));
      checkUnreadableKey(scenario, "false-not-found", Faults.NONE.withReadsNotFound(1));
    }
  }

  @ForEachLayout
  void nextHolderNeverReadsOldCheckpoint(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 2)) {
      scenario.store.setFaults(Faults.NONE.withFixedReadLag(5_000));
      int keyCount = 8;
      for (int version = 1; version <= 3; version++) {
        int expectedVersion = version;
        List<ByteString> values =
            IntStream.range(0, keyCount)
                .mapToObj(
                    index ->
                        createRandomBytes(index == 0 ? LARGE_STATE_BYTES : 200, expectedVersion))
                .toList();
        for (int index = 0; index < keyCount; index++) {
          Lease leaseA =
              scenario.getClient(0).acquireLease("key" + index, LONG_TTL, WAIT).getOrThrow();
          leaseA.releaseWithState(StateSource.of(values.get(index))).getOrThrow();
        }
        if (version == 3) {
          // Removes the cache that would otherwise hide the lag.
          scenario.cluster.killServer(0);
        }

        WaylineClient clientB = scenario.getClient(1);
        Future<?> readers =
            scenario.startThreads(
                keyCount,
                index ->
                    assertState(
                        clientB.getState("key" + index).getOrThrow(),
                        expectedVersion,
                        values.get(index)));
        scenario
            .startThreads(
                keyCount,
                index -> {
                  try (Lease leaseB =
                      clientB.acquireLease("key" + index, LONG_TTL, WAIT).getOrThrow()) {
                    assertState(
                        leaseB.getCheckpoint().getState().getOrThrow().orElseThrow(),
                        expectedVersion,
                        values.get(index));
                  }
                })
            .get();
        readers.get();
      }
      assertThat(scenario.store.getCounters().staleReads()).isPositive();
    }
  }

  private static void checkLostResponses(Scenario scenario, boolean hasInterveningUpdate)
      throws Exception {
    String name = "intervening-" + hasInterveningUpdate;
    WaylineClient client = scenario.getClient(1);
    Callable<?> takeOverKey =
        () -> {
          if (hasInterveningUpdate) {
            releaseIfHeld(client, name);
            client
                .tryAcquireLease(name, LONG_TTL)
                .getOrThrow()
                .releaseWithState(StateSource.ofUtf8("B"))
                .getOrThrow();
          }
          return null;
        };
    int interveningCount = hasInterveningUpdate ? 1 : 0;

    long token = scenario.acquireToken(0, name, LONG_TTL_MILLIS);
    assertThat(retryLostResponse(scenario, createRenew(name, token), takeOverKey).hasRenew())
        .isTrue();

    long lastToken = releaseIfHeld(client, name);
    Response grant =
        retryLostResponse(scenario, createAcquire(name, LONG_TTL_MILLIS, 0), takeOverKey);
    assertThat(grant.getAcquire().getToken()).isEqualTo(lastToken + 1);
    assertThat(grant.getAcquire().getValidForMs() == 0).isEqualTo(hasInterveningUpdate);
    assertThat(releaseIfHeld(client, name)).isEqualTo(lastToken + 1 + interveningCount);

    token = scenario.acquireToken(0, name, LONG_TTL_MILLIS);
    Response write = retryLostResponse(scenario, createPutState(name, token, "A"), takeOverKey);
    assertThat(write.getPutState().getVersion()).isEqualTo(2 * interveningCount + 1);
    assertState(
        client.getState(name).getOrThrow(),
        3 * interveningCount + 1,
        ByteString.copyFromUtf8(hasInterveningUpdate ? "B" : "A"));

    Request enqueue = createEnqueue(name, List.of(ByteString.copyFromUtf8("message")));
    scenario.applyRequest(0, enqueue);
    retryLostResponse(
        scenario, enqueue, () -> hasInterveningUpdate ? scenario.applyRequest(1, enqueue) : null);
    assertThat(client.getQueue(name).getStatus().getOrThrow().getReadyCount())
        .isEqualTo(2 + interveningCount);
  }

  /** Sends {@code request} while the store drops its responses, then again through server 1. */
  private static Response retryLostResponse(
      Scenario scenario, Request request, Callable<?> beforeRetry) throws Exception {
    WriteRule rule = WriteRule.of(WriteRule.Action.DROP_REPLY, Scenario.ROOT_PATTERN);
    scenario.store.addWriteRule(rule);
    CompletableFuture<Reply> first = new CompletableFuture<>();
    scenario.getClient(0).getExchangeClient().send(request, Duration.ofSeconds(2), first::complete);
    scenario.waitUntilIntercepted(rule);
    assertThat(first.get().toOutcome()).isInstanceOf(Outcome.Unknown.class);
    scenario.store.removeWriteRule(rule);
    beforeRetry.call();
    return scenario.applyRequest(1, setRequestIdIfAbsent(request, first.get().requestId()));
  }

  /** Returns the key's newest token. */
  private static long releaseIfHeld(WaylineClient client, String key) throws InterruptedException {
    GetLeaseResponse lease = client.getLease(key).getOrThrow();
    if (lease.getHeld()) {
      client.call(createRelease(key, lease.getToken())).getOrThrow();
    }
    return lease.getToken();
  }

  private static void checkUnreadableKey(Scenario scenario, String key, Faults faults)
      throws Exception {
    // A key that started again would accept this first token.
    long firstToken = scenario.acquireToken(0, key, 100);
    long tokenA = scenario.acquireToken(0, key, LONG_TTL_MILLIS);
    for (int version = 1; version <= 7; version++) {
      scenario.applyRequest(0, createPutState(key, tokenA, "A"));
    }
    // Server 0 starts just before the fault, and server 1 during it.
    scenario.cluster.killServers();
    scenario.cluster.startServer(0);
    scenario.store.setFaults(faults);
    scenario.cluster.spawnServer(1);

    Request.Builder createState = createPutState(key, firstToken, "B").toBuilder();
    createState.getPutStateBuilder().setExpectedVersion(0);
    Request readState =
        Request.newBuilder().setGetState(GetStateRequest.newBuilder().setKey(key)).build();
    Request writeState = createState.build();
    scenario
        .startThreads(
            2,
            server -> {
              ClientOptions.Builder options =
                  ClientOptions.newBuilder(scenario.cluster.getEndpoint(server));
              ExchangeClient clientB =
                  scenario
                      .createClient(options.setCallTimeout(Duration.ofSeconds(8)))
                      .getExchangeClient();
              Future<Reply> acquisition = clientB.send(createAcquire(key, 1_000, 0));
              Future<Reply> read = clientB.send(readState);
              Future<Reply> write = clientB.send(writeState);
              assertRetryableOr(
                  acquisition.get(),
                  response -> response.getFailure().getCode() == FailureCode.LEASE_HELD);
              assertRetryableOr(read.get(), response -> response.getGetState().getVersion() == 7);
              assertRetryableOr(
                  write.get(), response -> response.getFailure().getCode() == FailureCode.FENCED);
            })
        .get();

    scenario.store.setFaults(Faults.NONE);
    assertThat(
            scenario.applyRequest(0, createPutState(key, tokenA, "A")).getPutState().getVersion())
        .isEqualTo(8);
    scenario.applyRequest(0, createRelease(key, tokenA));
    assertThat(scenario.acquireToken(0, key, 1_000)).isGreaterThan(tokenA);
  }

  private static Scenario startWithCleanup(Layout layout, int serverCount) {
    return Scenario.start(
        Scenario.createOptions(layout, serverCount)
            .addServerFlags("--cleanup-interval-ms=" + CLEANUP_INTERVAL_MILLIS));
  }

  /** Runs {@code onFirstEnd} once, when an upload has read the last byte of {@code value}. */
  private static StateSource createSource(ByteString value, Runnable onFirstEnd) {
    Runnable once = new FutureTask<>(onFirstEnd, null);
    InputStream end =
        new InputStream() {
          @Override
          public int read() {
            once.run();
            return -1;
          }

          @Override
          public int read(byte[] buffer, int offset, int length) {
            return read();
          }
        };
    return () -> new SequenceInputStream(value.newInput(), end);
  }

  /** The client verifies the data against the digest that it returns. */
  private static Optional<Read> tryRead(Scenario scenario, int serverIndex)
      throws IOException, InterruptedException {
    Reply reply =
        scenario
            .getClient(serverIndex)
            .getExchangeClient()
            .getState("key", OutputStream::nullOutputStream);
    assertRetryableOr(reply, Response::hasGetState);
    return Optional.of(reply.response())
        .filter(Response::hasGetState)
        .map(response -> new Read(reply.sentNanos(), System.nanoTime(), response.getGetState()));
  }

  private static void assertRetryableOr(Reply reply, Predicate<Response> isCorrect) {
    assertThat(reply.response())
        .matches(isCorrect.or(response -> Failures.isRetryable(response.getFailure().getCode())));
  }

  private static void assertState(State state, int expectedVersion, ByteString expectedData) {
    assertThat(state.getVersion()).isEqualTo(expectedVersion);
    assertThat(state.getData().equals(expectedData))
        .as("the data is that of version %d", expectedVersion)
        .isTrue();
  }
}
