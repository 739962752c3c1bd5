package dev.wayline.integration.scenarios;

import static dev.wayline.integration.scenarios.Scenario.assertRetryableOr;
import static dev.wayline.integration.scenarios.Scenario.assertState;
import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.createRenew;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static dev.wayline.integration.support.Requests.setSequence;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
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
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** State and store failures that other systems have had. A, B and C are clients. */
@Execution(ExecutionMode.CONCURRENT)
final class StoreScenariosTest {
  private static final int LARGE_STATE_BYTES = 50_000_000;

  private static final Duration LONG_TTL = Duration.ofMillis(LONG_TTL_MILLIS);
  private static final Duration WAIT = Duration.ofMinutes(1);

  @ForEachLayout
  void retryAfterLostStoreResponseReturnsOriginalResult(Layout layout) throws Exception {
    try (Scenario scenario = Scenario.start(layout, 2)) {
      for (boolean hasInterveningUpdate : List.of(false, true)) {
        checkLostResponses(scenario, hasInterveningUpdate);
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
    assertThat(grant.getAcquire().getToken()).isGreaterThan(lastToken);
    assertThat(grant.getAcquire().getValidForMs() == 0).isEqualTo(hasInterveningUpdate);
    assertThat(Long.compare(releaseIfHeld(client, name), grant.getAcquire().getToken()))
        .isEqualTo(interveningCount);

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
    WriteRule rule = WriteRule.of(WriteRule.Action.DROP_REPLY, Scenario.COMMIT_PATTERN);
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
      scenario.applyRequest(0, setSequence(createPutState(key, tokenA, "A"), version));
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
            scenario
                .applyRequest(0, setSequence(createPutState(key, tokenA, "A"), 8))
                .getPutState()
                .getVersion())
        .isEqualTo(8);
    scenario.applyRequest(0, createRelease(key, tokenA));
    assertThat(scenario.acquireToken(0, key, 1_000)).isGreaterThan(tokenA);
  }
}
