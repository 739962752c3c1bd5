package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.GetRoutingTableRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The Java client finds the same owners as real servers. */
class OwnerRoutingTest {
  private static final int KEY_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @ParameterizedTest
  @EnumSource
  void callsOnKeysAndReceiptsAreNotForwarded(Layout layout) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.newBuilder().setServerCount(3).setLayout(layout).start();
        WaylineClient client = createRoutingClient(cluster)) {
      WorkQueue queue = client.getQueue("jobs");
      List<Delivery> tasks = new ArrayList<>();
      for (int index = 0; index < KEY_COUNT; index++) {
        queue.enqueueTask("key-" + index, ByteString.EMPTY).getOrThrow();
        tasks.add(
            queue.dequeue(1, Duration.ofHours(1), TIMEOUT).getOrThrow().getFirst().getDelivery());
      }

      // The connections and the table take some ticks to arrive.
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      long forwardCount;
      do {
        forwardCount = -countForwards(client);
        for (Delivery task : tasks) {
          client.getLease(task.getKey()).getOrThrow();
          ExtendRequest.Builder extension =
              ExtendRequest.newBuilder().setQueue("jobs").addReceipts(task.getReceipt());
          client.call(Request.newBuilder().setExtend(extension).build()).getOrThrow();
        }
        forwardCount += countForwards(client);
      } while (forwardCount > 0 && System.nanoTime() - deadlineNanos < 0);

      assertThat(forwardCount).isZero();
    }
  }

  /** One call is open at a time, so the client has no table. Most queues have another owner. */
  @ParameterizedTest
  @EnumSource
  void busyConsumerFollowsTheOwnerHints(Layout layout) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.newBuilder().setServerCount(3).setLayout(layout).start();
        WaylineClient client =
            new WaylineClient(ClientOptions.newBuilder(cluster.getEndpoints()).build())) {
      int hintCount = 0;
      for (int index = 0; hintCount < 30 && index < 1000; index++) {
        WorkQueue queue = client.getQueue("events-" + index);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        boolean isForwarded;
        do {
          queue.enqueueMessage(ByteString.EMPTY).getOrThrow();
          var dequeue = DequeueRequest.newBuilder().setQueue(queue.getName()).setPartition(0);
          isForwarded =
              client
                  .call(Request.newBuilder().setDequeue(dequeue).build())
                  .getOrThrow()
                  .getDequeue()
                  .hasOwnerHint();
          hintCount += isForwarded ? 1 : 0;
        } while (isForwarded && System.nanoTime() - deadlineNanos < 0);

        assertThat(isForwarded).isFalse();
      }
      assertThat(hintCount).isGreaterThanOrEqualTo(30);
    }
  }

  @Test
  void singleTasksGoToPartitionsOnTheServersOfTheirKeys() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.newBuilder().setServerCount(2).setLayout(Layout.OBJECTS).start();
        WaylineClient client = createRoutingClient(cluster)) {
      var configure = ConfigureQueueRequest.newBuilder().setQueue("jobs");
      configure.getSettingsBuilder().setPartitions(32);
      client.call(Request.newBuilder().setConfigureQueue(configure).build()).getOrThrow();

      // The table takes some ticks to arrive, and changes while the servers' shares rise.
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      int remoteCount;
      do {
        remoteCount = enqueueAndCountRemoteTasks(client);
      } while (remoteCount > 0 && System.nanoTime() - deadlineNanos < 0);

      assertThat(remoteCount).isZero();
    }
  }

  private static int enqueueAndCountRemoteTasks(WaylineClient client) throws InterruptedException {
    Request tableRequest =
        Request.newBuilder()
            .setGetRoutingTable(GetRoutingTableRequest.getDefaultInstance())
            .build();
    List<Integer> slotOwners =
        client.call(tableRequest).getOrThrow().getGetRoutingTable().getSlotOwnersList();
    int remoteCount = slotOwners.contains(1) ? 0 : KEY_COUNT;
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "key-" + index;
      var enqueue = EnqueueRequest.newBuilder().setQueue("jobs");
      enqueue.addMessagesBuilder().setKey(key);
      String messageId =
          client
              .call(Request.newBuilder().setEnqueue(enqueue).build())
              .getOrThrow()
              .getEnqueue()
              .getMessageIds(0);
      int partitionIndex = Integer.parseInt(messageId.substring(0, messageId.indexOf('-')));
      int partitionSlot =
          Math.floorMod((Digests.hashText("jobs").high() >> 1) + partitionIndex, slotOwners.size());
      int keySlot = Math.floorMod(Digests.hashText(key).high() >> 1, slotOwners.size());
      remoteCount += slotOwners.get(partitionSlot).equals(slotOwners.get(keySlot)) ? 0 : 1;
    }
    return remoteCount;
  }

  private static WaylineClient createRoutingClient(LocalCluster cluster) {
    return new WaylineClient(
        ClientOptions.newBuilder(cluster.getEndpoints()).connectToAllEndpoints().build());
  }

  private static long countForwards(WaylineClient client) throws InterruptedException {
    return client.getClusterStatus().getOrThrow().getServersList().stream()
        .mapToLong(server -> server.getCountersOrThrow("forwards"))
        .sum();
  }
}
