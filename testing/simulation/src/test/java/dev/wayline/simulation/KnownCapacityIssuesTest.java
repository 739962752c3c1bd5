package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Cases in which a limit refuses or delays more than it must, or is missing. */
final class KnownCapacityIssuesTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.PACKED);

  KnownCapacityIssuesTest() {
    script.cluster.getBucket().disableChecks();
  }

  @Test
  void overfullSurvivorAcceptsEveryRenewal() {
    List<String> keys = IntStream.range(0, 8000).mapToObj(index -> "key" + index).toList();
    script.acquireKeys(keys);
    leaveOneServer(256 << 10);

    keys.forEach(this::startRenewal);
    script.measureMillisUntil(script.clients::isIdle);

    expectFailure(() -> assertThat(script.listFailures()).doesNotContain("RENEW OVERLOADED"));
  }

  @Test
  void serverWithOnlyRequestRecordsAcceptsAcquisitions() {
    leaveOneServer(256 << 10);
    script.acquireKeys(List.of("key"));
    for (int index = 0; index < 8000; index++) {
      startRenewal("key");
    }
    script.createRelease("key", 1).awaitSuccess();

    for (int index = 0; index < 800; index++) {
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey("new" + index % 10).setTtlMs(400))
          .withRetries(false)
          .start(_ -> {});
      script.scheduler.runForMillis(100);
    }
    script.measureMillisUntil(script.clients::isIdle);

    assertThat(script.listFailures()).doesNotContain("ACQUIRE OVERLOADED");
  }

  @Test
  void rollbackMarkersOfTerminatedServersAreDeleted() {
    for (int index = 0; index < 3; index++) {
      script.cluster.killAllServers();
      script.cluster.startAllServers();
      script.acquireKeys(List.of("key" + index));
      script.scheduler.runForMillis(10_000);
    }
    script.scheduler.runForMillis(3L * script.cluster.getScenario().cleanupIntervalMillis());

    long rollbackMarkerCount =
        script.cluster.getStore().listObjects("").stream()
            .filter(object -> object.name().contains("/witness/"))
            .count();
    expectFailure(() -> assertThat(rollbackMarkerCount).isLessThanOrEqualTo(3));
  }

  /** The IDs exceed the cache, so each 256 of them need a round of store reads. */
  @Test
  void concurrentRepeatsOfManyUniqueIdsSucceed() {
    script.cluster.setScenario(script.cluster.getScenario().withMemory(64 << 20, 64 << 10));
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    for (int start = 0; start < 100_000; start += 1000) {
      assertThat(script.sendUnrecorded(createUniqueEnqueue(start, 1000)).hasEnqueue()).isTrue();
    }
    leaveOneServer(64 << 20);

    List<Integer> finishedStarts = new ArrayList<>();
    for (int start = 0; start < 80_000; start += 10_000) {
      repeatUntilSuccess(start, finishedStarts);
    }
    long startMicros = script.scheduler.getMicros();
    script.scheduler.runUntil(() -> finishedStarts.size() >= 2, 30_000);
    long elapsedMillis = (script.scheduler.getMicros() - startMicros) / 1000;

    assertThat(finishedStarts).hasSizeGreaterThanOrEqualTo(2);
    expectFailure(() -> assertThat(elapsedMillis).isLessThan(Limits.ATTEMPT_TIMEOUT_MILLIS));
  }

  private void repeatUntilSuccess(int start, List<Integer> finishedStarts) {
    script.startUnrecorded(
        createUniqueEnqueue(start, 10_000),
        response -> {
          if (response.hasEnqueue()) {
            finishedStarts.add(start);
          } else {
            repeatUntilSuccess(start, finishedStarts);
          }
        });
  }

  private static Request.Builder createUniqueEnqueue(int start, int count) {
    Request.Builder request = Request.newBuilder();
    var enqueue = request.getEnqueueBuilder().setQueue(ScriptedCluster.QUEUE);
    IntStream.range(start, start + count)
        .forEach(index -> enqueue.addMessagesBuilder().setUniqueId("id" + index));
    return request;
  }

  private void startRenewal(String key) {
    script
        .clients
        .createCall(RenewRequest.newBuilder().setKey(key).setToken(1))
        .withRetries(false)
        .start(_ -> {});
    script.scheduler.runForMillis(2);
  }

  private void leaveOneServer(int budgetBytes) {
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(budgetBytes));
    script.cluster.killAllServers();
    script.cluster.startServer("s0:1");
    script.cluster.restrictClientsTo("s0:1");
    script.scheduler.runForMillis(15_000);
  }
}
