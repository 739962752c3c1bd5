package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follow-ups to an ordered queue in a shard, which are relayed apart from all others. */
final class RelayChannelTest {
  private static final String KEY = "key";

  @Test
  void followUpsToAnOrderedQueueDoNotBlockThoseToAnotherQueue() {
    var packed = new ScriptedCluster(Layout.PACKED);
    packed.cluster.getBucket().disableChecks();
    packed.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    String sourceQueue = findQueueName(packed.cluster, /* sharesShard= */ false);
    String otherQueue = findQueueName(packed.cluster, /* sharesShard= */ true);
    int taskCount = 11;
    List<NewMessage> tasks =
        IntStream.range(0, taskCount).mapToObj(index -> packed.createMessage(KEY + index)).toList();
    packed.createEnqueue(sourceQueue, tasks).awaitSuccess();
    for (int index = 1; index < taskCount; index++) {
      Delivery task = packed.dequeueMessages(newDequeue(sourceQueue)).getFirst();
      var complete =
          CompleteRequest.newBuilder().setQueue(sourceQueue).setReceipt(task.getReceipt());
      for (int keyIndex = 0; keyIndex < Limits.MAX_BATCH_COUNT; keyIndex++) {
        complete.addFollowUpsBuilder().setQueue(QUEUE).setKey(index + "-" + keyIndex);
      }
      assertThat(packed.sendUnrecorded(Request.newBuilder().setComplete(complete)).hasComplete())
          .isTrue();
    }
    Delivery lastTask = packed.dequeueMessages(newDequeue(sourceQueue)).getFirst();
    var complete =
        CompleteRequest.newBuilder().setQueue(sourceQueue).setReceipt(lastTask.getReceipt());
    complete.addFollowUpsBuilder().setQueue(otherQueue);
    assertThat(packed.sendUnrecorded(Request.newBuilder().setComplete(complete)).hasComplete())
        .isTrue();

    Response response =
        packed.sendUnrecorded(
            Request.newBuilder().setDequeue(newDequeue(otherQueue).setWaitMs(2_000)));

    assertThat(response.hasDequeue()).isTrue();
    assertThat(response.getDequeue().getMessagesList()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void restoreDoesNotRepeatAFollowUpThatItsSourceStillStores(int shardCount) {
    var script = new ScriptedCluster(Layout.PACKED);
    script.cluster.getBucket().disableChecks();
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    String sourceQueue = findQueueName(script.cluster, /* sharesShard= */ false);
    script.createEnqueue(sourceQueue, List.of(script.createMessage(KEY))).awaitSuccess();
    Delivery task = script.dequeueMessages(newDequeue(sourceQueue)).getFirst();
    List<Delivery> deliveries = new ArrayList<>();
    script.startUnrecorded(
        Request.newBuilder().setDequeue(newDequeue(QUEUE).setWaitMs(10_000)),
        response -> deliveries.addAll(response.getDequeue().getMessagesList()));
    var complete = CompleteRequest.newBuilder().setQueue(sourceQueue).setReceipt(task.getReceipt());
    complete.addFollowUpsBuilder().setQueue(QUEUE);
    script.startUnrecorded(Request.newBuilder().setComplete(complete), _ -> {});
    // The delivery shares the commit that accepts the relay, so the source has yet to commit.
    script.measureMillisUntil(() -> !deliveries.isEmpty());
    StoppedBucket stopped = StoppedBucket.stopServers(script);

    stopped.backUp();
    stopped.startServers(script, stopped.restore(shardCount));

    script.scheduler.runForMillis(30_000);
    var getQueue = GetQueueRequest.newBuilder().setQueue(QUEUE);
    var counts = script.sendUnrecorded(Request.newBuilder().setGetQueue(getQueue)).getGetQueue();
    assertThat(counts.getReadyCount() + counts.getInFlightCount()).isOne();
  }

  /** Returns a queue that is in the shard of {@code QUEUE} if {@code sharesShard}, or else not. */
  private static String findQueueName(Cluster cluster, boolean sharesShard) {
    return IntStream.range(0, 10_000)
        .mapToObj(index -> QUEUE + index)
        .filter(name -> getRoot(cluster, name).equals(getRoot(cluster, QUEUE)) == sharesShard)
        .findFirst()
        .orElseThrow();
  }

  private static RootId getRoot(Cluster cluster, String queue) {
    return QueueRoutes.of(cluster.getFormat(), QueueEntry.newBuilder().setName(queue).build())
        .getRoot(0);
  }
}
