package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Below feature level 3, the keys of an ordered queue's delayed tasks stay in memory. */
final class KeyLockMemoryTest {
  private static final long BUDGET_BYTES = 16 << 20;

  @ParameterizedTest
  @EnumSource
  void locksOfSeveralQueuesLeaveMemoryForOtherWork(Layout layout) {
    Simulation simulation =
        Simulations.createSimulation(
            layout,
            /* serverCount= */ 1,
            cluster -> {
              cluster.setScenario(cluster.getScenario().withStateBytes(BUDGET_BYTES));
              cluster.useRelease03();
            });
    simulation.cluster.getBucket().disableChecks();
    Clients clients = simulation.clients;

    assertThat(lockLongKeys(clients, "first")).isEqualTo(2000);
    Response status = clients.createCall(GetClusterStatusRequest.newBuilder()).awaitSuccess();
    // A heap histogram has 4.8 KB for each such lock.
    assertThat(status.getGetClusterStatus().getServers(0).getMemoryBytesOrThrow("roots"))
        .isGreaterThan(2000 * 4000);

    // A waiting consumer keeps the first queue in memory.
    clients
        .createCall(DequeueRequest.newBuilder().setQueue("first").setWaitMs(60_000))
        .start(_ -> {});
    assertThat(lockLongKeys(clients, "second")).isBetween(32L, 1000L);
  }

  /** Offers 2,000 delayed tasks with distinct keys, and returns the number of their locks. */
  private static long lockLongKeys(Clients clients, String queue) {
    var settings = QueueSettings.newBuilder().setOrderedByKey(true);
    clients
        .createCall(ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings))
        .awaitSuccess();
    for (int batch = 0; batch < 20; batch++) {
      EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(queue);
      for (int index = 0; index < 100; index++) {
        enqueue
            .addMessagesBuilder()
            .setKey(batch + "k".repeat(1000) + index)
            .setBody(clients.createPayload(8))
            .setDelayMs(86_400_000);
      }
      clients.createCall(enqueue).awaitSuccess();
      clients.createCall(DequeueRequest.newBuilder().setQueue(queue).setWaitMs(200)).awaitSuccess();
    }
    var getQueue = GetQueueRequest.newBuilder().setQueue(queue);
    return clients.createCall(getQueue).awaitSuccess().getGetQueue().getDelayedCount();
  }
}
