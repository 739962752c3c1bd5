package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Profile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A dequeue without a wait searches the partitions while links between servers are slow. */
final class PartitionSearchTest {
  @Test
  void dequeueFindsATaskThatMovesDuringTheSearch() {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);
    script.clients.flagAllFirstAttempts();
    script.configureQueue(QueueSettings.newBuilder().setPartitions(1));
    script.configureQueue(QueueSettings.newBuilder().setPartitions(256));
    int taskCount = 0;

    for (List<String> addresses :
        Collections2.permutations(script.cluster.getScenario().getAddresses())) {
      for (int index = 0; index < 64; index++) {
        // The move arrives after its destination has answered, and before its source is asked.
        script
            .cluster
            .getNetwork()
            .pauseLink(new Network.Link(addresses.get(0), addresses.get(2)), 300);
        script
            .cluster
            .getNetwork()
            .pauseLink(new Network.Link(addresses.get(1), addresses.get(0)), 550);
        // Otherwise the destination's load report would redirect the dequeue.
        var reportLink = new Network.Link(addresses.get(2), addresses.get(1));
        script.scheduler.scheduleMillis(
            300, () -> script.cluster.getNetwork().pauseLink(reportLink, 550));

        List<Delivery> tasks =
            enqueueAndDequeue(script, addresses, QUEUE, index, "key" + ++taskCount);

        assertThat(tasks).hasSize(1);
      }
    }
  }

  @Test
  void pollsEndAsEmptyWhileSomePartitionAlwaysHasAMoveInProgress() {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);
    script.cluster.getBucket().disableChecks();
    script.configureQueue(QueueSettings.newBuilder().setPartitions(256));
    for (int index = 0; index < 400; index++) {
      // Each task moves to its key's shard, where its delay keeps it from the polls.
      var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(index % 8);
      enqueue.addMessagesBuilder().setKey("key" + index).setDelayMs(600_000);
      script.scheduler.scheduleMillis(
          20L * index,
          () -> script.startUnrecorded(Request.newBuilder().setEnqueue(enqueue), _ -> {}));
    }
    script.scheduler.runForMillis(500);

    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      var dequeue = newDequeue(QUEUE).setPartition(index).setWaitMs(1_000);
      script.startUnrecorded(Request.newBuilder().setDequeue(dequeue), responses::add);
    }
    script.measureMillisUntil(() -> responses.size() == 16);

    assertThat(responses)
        .extracting(Response::getFailure)
        .containsOnly(Failure.getDefaultInstance());
  }

  @Test
  void emptyRepliesOfManyPartitionsTakeNoLongerThanThoseOf64() {
    assertThat(measureEmptyDequeuesMillis(256)).isLessThan(measureEmptyDequeuesMillis(64) * 3 / 2);
  }

  private static long measureEmptyDequeuesMillis(int partitionCount) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.cluster.getBucket().disableChecks();
    script.cluster.getStore().setProfile(Profile.INSTANT);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    long startMillis = script.scheduler.getMillis();
    for (int index = 0; index < 8; index++) {
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
    }
    return script.scheduler.getMillis() - startMillis;
  }

  @Test
  void dequeueFindsAMessageInAPartitionThatWasJustAdded() {
    assertThat(countDeliveriesDuringGrowth(new ScriptedCluster(Layout.OBJECTS))).containsOnly(1);
  }

  /** Grows queues while both links to the consumer's server stall, and dequeues once from each. */
  private static List<Integer> countDeliveriesDuringGrowth(ScriptedCluster script) {
    // The growth, the enqueue and the dequeue must all fit into one stall.
    script.cluster.getStore().setProfile(Profile.INSTANT);
    script.clients.flagAllFirstAttempts();
    List<Integer> deliveryCounts = new ArrayList<>();
    for (List<String> addresses :
        Collections2.permutations(script.cluster.getScenario().getAddresses())) {
      for (int index = 0; index < 16; index++) {
        String queue = QUEUE + deliveryCounts.size();
        // Otherwise the consumer's server could read the new entry from the catalog.
        script.cluster.restrictClientsTo(addresses.get(1));
        script.clients.createCall(createConfiguration(queue, 1)).awaitSuccess();
        assertThat(script.dequeueMessages(newDequeue(queue).setWaitMs(0))).isEmpty();
        for (String source : List.of(addresses.get(0), addresses.get(2))) {
          script.cluster.getNetwork().pauseLink(new Network.Link(source, addresses.get(1)), 400);
        }
        script.cluster.restrictClientsTo(addresses.get(0));
        // Partition 0 would have to record a request ID first.
        script.startUnrecorded(
            Request.newBuilder().setConfigureQueue(createConfiguration(queue, 4)), _ -> {});
        script.scheduler.runForMillis(100);

        deliveryCounts.add(enqueueAndDequeue(script, addresses, queue, 1 + index % 3, "").size());
      }
    }
    return deliveryCounts;
  }

  private static ConfigureQueueRequest.Builder createConfiguration(
      String queue, int partitionCount) {
    var settings = QueueSettings.newBuilder().setPartitions(partitionCount);
    return ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings);
  }

  /** Enqueues through the first of {@code addresses}, and dequeues through the second. */
  private static List<Delivery> enqueueAndDequeue(
      ScriptedCluster script,
      List<String> addresses,
      String queue,
      int partitionIndex,
      String key) {
    script.cluster.restrictClientsTo(addresses.get(0));
    var enqueue = EnqueueRequest.newBuilder().setQueue(queue).setPartition(partitionIndex);
    enqueue.addMessages(script.createMessage(key));
    // Partition 0 would have to record a request ID first.
    Response enqueued = script.sendUnrecorded(Request.newBuilder().setEnqueue(enqueue));
    assertThat(enqueued.hasEnqueue()).as("%s", enqueued).isTrue();
    script.cluster.restrictClientsTo(addresses.get(1));
    Response response =
        script.sendUnrecorded(Request.newBuilder().setDequeue(newDequeue(queue).setWaitMs(0)));
    assertThat(response.hasDequeue()).as("%s", response).isTrue();
    script.cluster.restrictClientsTo(addresses.get(0));
    script.scheduler.runForMillis(2_000);
    return response.getDequeue().getMessagesList();
  }
}
