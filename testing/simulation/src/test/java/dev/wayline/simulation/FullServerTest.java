package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.RevokeRequest;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Three servers whose memory for leases and deliveries is small enough to fill. */
@ParameterizedClass
@EnumSource(Layout.class)
final class FullServerTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int BATCH_SIZE = 20;

  private final ScriptedCluster script;

  FullServerTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.cluster.getBucket().disableChecks();
    restartServers(BUDGET_BYTES);
  }

  @Test
  void holdersOfLargeCheckpointsOutliveAServer() {
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < 90; index++) {
      keys.add("key" + index);
    }
    script.acquireKeys(keys);
    ByteString checkpoint = script.clients.createPayload(64_000);
    for (String key : keys) {
      applyRequest(PutStateRequest.newBuilder().setKey(key).setToken(1).setData(checkpoint));
    }

    script.cluster.getProcesses().getFirst().kill();

    for (String key : keys) {
      applyRequest(RenewRequest.newBuilder().setKey(key).setToken(1));
    }
    script.scheduler.runForMillis(10_000);
    assertThat(script.sumRootBytes()).isLessThan(2L * BUDGET_BYTES);
    assertOtherTenantIsServed();
    assertThat(applyRequest(GetStateRequest.newBuilder().setKey("key0")).getGetState().getData())
        .isEqualTo(checkpoint);
    applyRequest(RevokeRequest.newBuilder().setKey(keys.removeLast()).setToken(1));
    keys.forEach(key -> script.createRelease(key, 1).awaitSuccess());
  }

  @Test
  void lastSurvivorOfFullServersEndsTheirDeliveries() {
    // Each queue is small, so that together they take all of the memory.
    int queueCount = 350;
    for (int index = 0; index < queueCount; index++) {
      enqueueMessages("queue" + index, BATCH_SIZE);
    }
    Map<String, List<Delivery>> deliveriesByQueue = new LinkedHashMap<>();
    for (int index = 0; index < queueCount; index++) {
      Response response = sendOnce(newDequeue("queue" + index).setMaxMessages(BATCH_SIZE));
      if (response.hasDequeue()) {
        deliveriesByQueue.put("queue" + index, response.getDequeue().getMessagesList());
      }
    }
    assertThat(deliveriesByQueue).hasSizeBetween(50, queueCount - 50);

    script.cluster.getProcesses().subList(1, 3).forEach(ServerProcess::kill);

    deliveriesByQueue.forEach(
        (queue, deliveries) ->
            script
                .clients
                .createCall(
                    ExtendRequest.newBuilder()
                        .setQueue(queue)
                        .setVisibilityMs(LONG_TTL_MILLIS)
                        .addReceipts(deliveries.getFirst().getReceipt()))
                .withDeliveries(deliveries.subList(0, 1))
                .awaitSuccess());
    assertThat(script.sumRootBytes()).isGreaterThan(2L * BUDGET_BYTES);
    applyRequest(PurgeQueueRequest.newBuilder().setQueue("queue" + (queueCount - 1)));
    deliveriesByQueue.forEach(
        (queue, deliveries) -> script.createAck(queue, deliveries).awaitSuccess());
    script.scheduler.runForMillis(10_000);
    assertOtherTenantIsServed();
  }

  @Test
  void consumerThatNeverAcknowledgesIsRefusedAlone() {
    enqueueMessages("unacknowledged", 3000);
    script.scheduler.runForMillis(10_000);

    for (int index = 0; index < 300; index++) {
      sendOnce(newDequeue("unacknowledged").setMaxMessages(10));
    }

    assertThat(script.listFailures()).containsExactly("DEQUEUE OVERLOADED");
    assertOtherTenantIsServed();
  }

  @Test
  void ownerThatNeverReleasesIsRefusedAlone() {
    for (int index = 0; index < 6000; index++) {
      script
          .clients
          .createCall(newAcquire("leaked" + index).setOwner("leaking"))
          .withRetries(false)
          .start(_ -> {});
      script.scheduler.runForMillis(2);
    }

    assertThat(script.listFailures()).containsExactly("ACQUIRE OVERLOADED");
    assertOtherTenantIsServed();
  }

  @Test
  void idleServerWhoseEmptyRootsExceedTheBudgetAcceptsWork() {
    restartServers(2000);

    script.enqueueMessage("key");
    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE));

    assertThat(deliveries).hasSize(1);
    script.createAck(QUEUE, deliveries).awaitSuccess();
    applyRequest(newAcquire("key"));
  }

  /** Uses enough keys and queues to reach every server. */
  private void assertOtherTenantIsServed() {
    long refusalCount = script.cluster.sumCounter(Counter.MEMORY_REFUSALS);
    for (int index = 0; index < 12; index++) {
      String name = "other" + index;
      applyRequest(newAcquire(name).setOwner("other"));
      enqueueMessages(name, BATCH_SIZE);
      assertThat(script.dequeueMessages(newDequeue(name).setMaxMessages(5))).hasSize(5);
    }
    assertThat(script.cluster.sumCounter(Counter.MEMORY_REFUSALS)).isEqualTo(refusalCount);
  }

  private void restartServers(int budgetBytes) {
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(budgetBytes));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(30_000);
  }

  private void enqueueMessages(String queue, int count) {
    script
        .createEnqueue(queue, Stream.generate(() -> script.createMessage("")).limit(count).toList())
        .awaitSuccess();
  }

  private static AcquireRequest.Builder newAcquire(String key) {
    return AcquireRequest.newBuilder().setKey(key).setTtlMs(LONG_TTL_MILLIS);
  }

  private Response applyRequest(Message.Builder request) {
    return script.clients.createCall(request).awaitSuccess();
  }

  private Response sendOnce(Message.Builder request) {
    return script.clients.createCall(request).withRetries(false).awaitResponse();
  }
}
