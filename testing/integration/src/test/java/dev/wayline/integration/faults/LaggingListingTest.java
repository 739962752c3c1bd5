package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createDequeue;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LaggingListingTest extends ClusterFixture {
  private static final String QUEUE = "messages";
  private static final int WORKER_COUNT = 6;
  private static final int MESSAGES_PER_WORKER = 60;
  private static final int VISIBILITY_MILLIS = 20_000;
  private static final int CHECKPOINT_BYTES = 5_000_000;

  @ParameterizedTest
  @EnumSource
  void eachMessageIsDeliveredOnceWithListingsFiveSecondsLate(Layout layout) {
    startSweepingCluster(layout, Faults.NONE.withListLag(5_000));

    assertEachMessageIsDeliveredOnce();

    assertThat(cluster.getStore().getCounters().lists()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void everythingButOrphanCollectionWorksWithoutListings(Layout layout) {
    startSweepingCluster(layout, Faults.NONE.withListingsDisabled(true));
    JobCycle.runCycle(client, "key", 1, CHECKPOINT_BYTES);
    JobCycle.runCycle(client, "key", 2, CHECKPOINT_BYTES);
    // The replaced checkpoint is deleted by name.
    Waits.pollUntil(
        () -> cluster.getStore().getCounters().storedBytes(),
        bytes -> bytes < 1.1 * CHECKPOINT_BYTES);

    assertEachMessageIsDeliveredOnce();

    client.waitForOwningServers(SERVER_COUNT);
    JobCycle.assertCheckpoint(client, "key", 2, CHECKPOINT_BYTES);
    Request listQueues =
        Request.newBuilder().setListQueues(ListQueuesRequest.getDefaultInstance()).build();
    assertThat(client.runRequest(listQueues).getListQueues().getQueuesList())
        .map(QueueDescription::getQueue)
        .containsExactlyInAnyOrder(QUEUE, JobCycle.JOBS, JobCycle.FOLLOW_UPS);
  }

  private void startSweepingCluster(Layout layout, Faults faults) {
    startCluster(
        createOptions(layout)
            .setProfile(Profile.S3_EXPRESS)
            .setFaults(faults)
            .addServerFlags("--cleanup-interval-ms=1000"));
  }

  /** Half of the messages are consumed as they arrive, and the rest through restarted servers. */
  private void assertEachMessageIsDeliveredOnce() {
    Queue<String> enqueuedBodies = new ConcurrentLinkedQueue<>();
    Queue<String> deliveredBodies = new ConcurrentLinkedQueue<>();
    Waits.runConcurrently(
        2 * WORKER_COUNT,
        index -> {
          if (index < WORKER_COUNT) {
            produceMessages("producer-" + index, enqueuedBodies);
          } else {
            consumeMessages(MESSAGES_PER_WORKER / 2, deliveredBodies);
          }
        });
    cluster.killServers();
    cluster.startServers();
    Waits.runConcurrently(
        WORKER_COUNT, _ -> consumeMessages(MESSAGES_PER_WORKER / 2, deliveredBodies));

    assertThat(deliveredBodies).containsExactlyInAnyOrderElementsOf(enqueuedBodies);
    Request lateDequeue = createDequeue(QUEUE, 1, VISIBILITY_MILLIS, VISIBILITY_MILLIS + 2_000);
    assertThat(client.runRequest(lateDequeue).getDequeue().getMessagesList()).isEmpty();
  }

  private void produceMessages(String producer, Queue<String> bodies) {
    for (int i = 0; i < MESSAGES_PER_WORKER; i++) {
      // Long enough for the packed layout to flush segments.
      String body = producer + "-" + i + " ".repeat(1000);
      client.runRequest(createEnqueue(QUEUE, body));
      bodies.add(body.strip());
    }
  }

  private void consumeMessages(int count, Queue<String> bodies) {
    for (int i = 0; i < count; i++) {
      Delivery delivery = client.receiveMessage(QUEUE, VISIBILITY_MILLIS);
      bodies.add(delivery.getBody().toStringUtf8().strip());
      client.runRequest(createAck(QUEUE, delivery));
    }
  }
}
