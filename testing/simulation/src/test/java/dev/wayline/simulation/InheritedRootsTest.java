package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One server takes over about twice the leases or deliveries that it can hold. */
@ParameterizedClass
@EnumSource(Layout.class)
final class InheritedRootsTest {
  private static final int BUDGET_BYTES = 256 << 10;

  /** The load limit for that budget, and the request records that are added after a load. */
  private static final int MAX_ROOT_BYTES = 3840 << 10;

  private static final int QUEUE_COUNT = 100;
  private static final int BATCH_SIZE = 100;

  private final ScriptedCluster script;
  private final Layout layout;
  private final List<Response> responses = new ArrayList<>();

  InheritedRootsTest(Layout layout) {
    this.layout = layout;
    script = new ScriptedCluster(layout);
    script.cluster.getBucket().disableChecks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliveriesAreAcknowledgedWithinTheLimit(boolean areTasks) {
    Map<String, List<Delivery>> deliveriesByQueue =
        receiveMessages(
            areTasks ? QUEUE_COUNT / 3 : QUEUE_COUNT, index -> areTasks ? "key" + index : "");
    leaveOneSmallServer();

    deliveriesByQueue.forEach(
        (queue, deliveries) -> {
          script.createAck(queue, deliveries).start(responses::add);
          script.scheduler.runForMillis(50);
        });
    runWithinLimitUntil(() -> responses.size() == deliveriesByQueue.size());

    assertThat(responses.stream().filter(Response::hasFailure).findFirst()).isEmpty();
    assertThat(responses)
        .flatMap(response -> response.getAck().getResultsList())
        .allMatch(result -> result.getOk());
    script.clients.checkFinalHistory();
  }

  @Test
  void leasesAreRenewedWithinTheLimit() {
    List<String> keys =
        IntStream.range(0, layout == Layout.PACKED ? 8000 : 2000)
            .mapToObj(index -> "key" + index)
            .toList();
    script.acquireKeys(keys);
    leaveOneSmallServer();

    for (String key : keys) {
      createRenewal(key).start(responses::add);
      script.scheduler.runForMillis(2);
    }
    runWithinLimitUntil(() -> responses.size() == keys.size());

    assertThat(responses.stream().filter(Response::hasFailure).findFirst()).isEmpty();
  }

  /** No delivery ends here, so the roots get their memory only by taking turns. */
  @Test
  void leaseDoesNotExpireWhileItsRootWaitsForMemory() {
    receiveMessages(QUEUE_COUNT, _ -> "");
    for (int index = 0; index < 30; index++) {
      String key = "renewed" + index;
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(15_000))
          .awaitSuccess();
      renewRepeatedly(key);
    }
    leaveOneSmallServer();

    runWithinLimitFor(100_000);

    assertThat(script.cluster.sumCounter(Counter.DEFERRED_ROOTS)).isPositive();
    assertThat(responses)
        .extracting(response -> response.getFailure().getCode())
        .doesNotContain(FailureCode.FENCED);
  }

  private Map<String, List<Delivery>> receiveMessages(int queueCount, IntFunction<String> getKey) {
    Map<String, List<Delivery>> deliveriesByQueue = new LinkedHashMap<>();
    for (int index = 0; index < queueCount; index++) {
      String queue = "queue" + index;
      script
          .createEnqueue(
              queue,
              IntStream.range(index * BATCH_SIZE, (index + 1) * BATCH_SIZE)
                  .mapToObj(getKey)
                  .map(script::createMessage)
                  .toList())
          .awaitSuccess();
      List<Delivery> deliveries =
          script.dequeueMessages(newDequeue(queue).setMaxMessages(BATCH_SIZE));
      assertThat(deliveries).hasSize(BATCH_SIZE);
      deliveriesByQueue.put(queue, deliveries);
    }
    return deliveriesByQueue;
  }

  private void leaveOneSmallServer() {
    assertThat(script.sumRootBytes()).isGreaterThan(MAX_ROOT_BYTES * 3L / 2);
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(BUDGET_BYTES));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(5_000);
    script.cluster.getProcesses().subList(1, 3).forEach(ServerProcess::kill);
    runWithinLimitFor(10_000);
  }

  private void runWithinLimitFor(long durationMillis) {
    long endMillis = script.scheduler.getMillis() + durationMillis;
    runWithinLimitUntil(() -> script.scheduler.getMillis() > endMillis);
  }

  private void runWithinLimitUntil(BooleanSupplier condition) {
    do {
      script.scheduler.runForMillis(500);
      assertThat(script.sumRootBytes()).isLessThan(MAX_ROOT_BYTES);
    } while (!condition.getAsBoolean());
  }

  private void renewRepeatedly(String key) {
    createRenewal(key).withRetries(false).start(responses::add);
    script.scheduler.scheduleMillis(250, () -> renewRepeatedly(key));
  }

  private ClientCall createRenewal(String key) {
    return script.clients.createCall(RenewRequest.newBuilder().setKey(key).setToken(1));
  }
}
