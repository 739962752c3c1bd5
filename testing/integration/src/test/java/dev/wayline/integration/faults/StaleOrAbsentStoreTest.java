package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createDequeue;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetLease;
import static dev.wayline.integration.support.Requests.createGetQueue;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.createRenew;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.Faults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StaleOrAbsentStoreTest extends ClusterFixture {
  private static final int READ_LAG_MILLIS = 30_000;
  private static final int TIMEOUT_MILLIS = 1_000;

  /** The timeout, and slack for a busy machine that still leaves it below the default of 10 s. */
  private static final Duration MAX_CALL_DURATION = Duration.ofSeconds(9);

  enum Outage {
    SERVICE_UNAVAILABLE,
    NO_REPLY,
    CONNECTION_REFUSED
  }

  /** A request, and the only final answer that is right after {@link #writeNewState}. */
  private record Probe(Request request, Predicate<Response> isCorrect) {
    Probe {
      request = setRequestIdIfAbsent(request);
    }
  }

  private List<Probe> probes = List.of();

  private static List<Probe> createProbes(long oldToken, long newToken) {
    return List.of(
        new Probe(createGetState("key"), StaleOrAbsentStoreTest::hasNewState),
        new Probe(createGetState("new-key"), StaleOrAbsentStoreTest::hasNewState),
        new Probe(createGetLease("key"), response -> response.getGetLease().getToken() == newToken),
        expectRefusal(createPutState("key", oldToken, "fenced"), FailureCode.FENCED),
        expectRefusal(createRenew("key", oldToken), FailureCode.FENCED),
        expectRefusal(createAcquire("new-key"), FailureCode.LEASE_HELD),
        new Probe(
            createGetQueue("queue"),
            response -> response.getGetQueue().getReadyCount() == 0 && response.hasGetQueue()),
        new Probe(
            createDequeue("queue", 1, LONG_TTL_MILLIS, 0),
            response -> response.hasDequeue() && response.getDequeue().getMessagesCount() == 0));
  }

  @ParameterizedTest
  @EnumSource
  void newServersNeverAnswerFromReadsThatAreThirtySecondsStale(Layout layout)
      throws InterruptedException {
    startCluster(createOptions(layout).setFaults(Faults.NONE.withHistory(READ_LAG_MILLIS)));
    writeOldState();
    Thread.sleep(READ_LAG_MILLIS);
    writeNewState();
    cluster.killServers();
    cluster.getStore().setFaults(Faults.NONE.withFixedReadLag(READ_LAG_MILLIS));
    for (int index = 0; index < SERVER_COUNT; index++) {
      cluster.spawnServer(index);
    }

    waitUntilProbesAreAnswered();

    assertThat(cluster.getStore().getCounters().staleReads()).isPositive();
    assertThat(client.drainQueue("new-queue")).containsExactly("new");
  }

  @ParameterizedTest
  @CsvSource({
    "OBJECTS, SERVICE_UNAVAILABLE", "OBJECTS, NO_REPLY", "OBJECTS, CONNECTION_REFUSED",
    "PACKED, SERVICE_UNAVAILABLE", "PACKED, NO_REPLY", "PACKED, CONNECTION_REFUSED"
  })
  void warmAndNewServersRefuseWhileTheStoreIsDown(
      Layout layout, Outage outage, @TempDir Path directory) {
    startCluster(createOptions(layout).setDataDirectory(directory));
    writeOldState();
    writeNewState();
    switch (outage) {
      case SERVICE_UNAVAILABLE -> cluster.getStore().setFaults(Faults.NONE.withOutage(true));
      case NO_REPLY -> cluster.getStore().setFaults(Faults.NONE.withUnresponsive(true));
      case CONNECTION_REFUSED -> cluster.killStore();
    }
    cluster.killServer(0);
    cluster.spawnServer(0);

    for (Stopwatch stopwatch = Stopwatch.createStarted(); stopwatch.elapsed().toSeconds() < 15; ) {
      assertThat(countAnsweredProbes()).isZero();
    }
    assertThat(cluster.isServerReady(0)).isFalse();
    if (outage == Outage.CONNECTION_REFUSED) {
      cluster.startStore();
    }
    cluster.getStore().setFaults(Faults.NONE);

    waitUntilProbesAreAnswered();
    assertThat(client.drainQueue("new-queue")).containsExactly("new");
  }

  private void writeOldState() {
    client.runRequest(createPutState("key", client.acquireToken("key"), "old"));
    client.runRequest(createEnqueue("queue", "old"));
  }

  private void writeNewState() {
    long oldToken = client.readToken("key");
    client.runRequest(createRelease("key", oldToken));
    long newToken = client.acquireToken("key");
    probes = createProbes(oldToken, newToken);
    client.runRequest(createPutState("key", newToken, "new"));
    client.runRequest(createPutState("new-key", client.acquireToken("new-key"), "new"));
    client.runRequest(createAck("queue", client.receiveMessage("queue", LONG_TTL_MILLIS)));
    client.runRequest(createEnqueue("new-queue", "new"));
  }

  private void waitUntilProbesAreAnswered() {
    Waits.pollUntil(this::countAnsweredProbes, count -> count == SERVER_COUNT * probes.size());
  }

  /** Sends every probe to every server. Each must end in time, with the right answer or none. */
  private int countAnsweredProbes() {
    AtomicInteger answerCount = new AtomicInteger();
    Waits.runConcurrently(
        SERVER_COUNT * probes.size(),
        index -> {
          Probe probe = probes.get(index / SERVER_COUNT);
          Request request = probe.request().toBuilder().setTimeoutMs(TIMEOUT_MILLIS).build();
          Stopwatch stopwatch = Stopwatch.createStarted();
          Response response = client.selectServer(index % SERVER_COUNT).sendAttempt(request);
          assertThat(stopwatch.elapsed()).as("%s", request).isLessThan(MAX_CALL_DURATION);
          if (!TestClient.isRetryable(response)) {
            assertThat(response).as("%s", request).matches(probe.isCorrect());
            answerCount.incrementAndGet();
          }
        });
    return answerCount.get();
  }

  private static Probe expectRefusal(Request request, FailureCode code) {
    return new Probe(request, response -> response.getFailure().getCode() == code);
  }

  private static boolean hasNewState(Response response) {
    return response.getGetState().getData().toStringUtf8().equals("new");
  }
}
