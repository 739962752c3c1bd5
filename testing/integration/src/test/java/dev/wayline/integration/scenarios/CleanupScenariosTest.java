package dev.wayline.integration.scenarios;

import static dev.wayline.integration.scenarios.Scenario.assertRetryableOr;
import static dev.wayline.integration.scenarios.Scenario.assertState;
import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.ExchangeClient;
import dev.wayline.client.Lease;
import dev.wayline.client.Outcome;
import dev.wayline.client.Reply;
import dev.wayline.client.StateSource;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.WriteRule;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Races of garbage collection with late writes. A, B and C are clients. */
@Execution(ExecutionMode.CONCURRENT)
final class CleanupScenariosTest {
  private static final int LARGE_STATE_BYTES = 50_000_000;

  private static final Duration LONG_TTL = Duration.ofMillis(LONG_TTL_MILLIS);
  private static final Duration WAIT = Duration.ofMinutes(1);
  private static final int CLEANUP_INTERVAL_MILLIS = 2_000;

  private record Read(long startNanos, long endNanos, State state) {}

  @ForEachLayout
  void cleanupKeepsCheckpointWhosePointerSwapLandsLate(Layout layout) throws Exception {
    try (Scenario scenario = startWithCleanup(layout, 3)) {
      ByteString value = createRandomBytes(LARGE_STATE_BYTES, 1);
      long token = scenario.acquireToken(0, "key", LONG_TTL_MILLIS);
      String oldSha256 =
          scenario.applyRequest(0, createPutState("key", token, "old")).getPutState().getSha256();
      String newSha256 = Hashing.sha256().hashBytes(value.asReadOnlyByteBuffer()).toString();
      WriteRule rule = WriteRule.of(WriteRule.Action.HOLD_REQUEST, Scenario.COMMIT_PATTERN);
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
          WriteRule.of(WriteRule.Action.HOLD_REQUEST, Scenario.COMMIT_PATTERN)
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
}
