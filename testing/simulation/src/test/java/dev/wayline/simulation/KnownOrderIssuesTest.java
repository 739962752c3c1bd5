package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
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

/** Open bugs of ordered queues, of priorities and of the order of waiters. */
final class KnownOrderIssuesTest {
  private static final String KEY = "key";

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void queueThatGetsItsOrderWithABacklogKeepsPriorities() {
    enqueueMessage("a", "normal");
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    ByteString highBody = enqueueMessage("b", "high");

    ByteString firstBody = dequeueMessage().getBody();

    expectFailure(() -> assertThat(firstBody).isEqualTo(highBody));
  }

  @Test
  void queueAtItsLimitOfKeyLocksDeliversAPlainMessage() {
    // This budget allows 125 locks, which only the order of feature level 2 needs.
    var oldScript =
        new ScriptedCluster(
            Layout.OBJECTS,
            cluster -> {
              cluster.setScenario(cluster.getScenario().withStateBytes(1_000_000));
              cluster.useRelease03();
            });
    oldScript.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    DequeueRequest.Builder dequeue = newDequeue(QUEUE).setWaitMs(200);
    for (int index = 0; index < 125; index++) {
      NewMessage task = oldScript.createMessage(KEY + index);
      oldScript
          .createEnqueue(QUEUE, List.of(task.toBuilder().setDelayMs(86_400_000).build()))
          .awaitSuccess();
      assertThat(oldScript.dequeueMessages(dequeue)).isEmpty();
    }
    oldScript.enqueueMessage("");

    Response response = oldScript.clients.createCall(dequeue).withRetries(false).awaitResponse();

    assertThat(response.hasFailure() || response.getDequeue().getMessagesCount() > 0)
        .as("the reply is not empty")
        .isTrue();
    expectFailure(() -> assertThat(response.getDequeue().getMessagesList()).hasSize(1));
  }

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
    expectFailure(() -> assertThat(response.getDequeue().getMessagesList()).hasSize(1));
  }

  @Test
  void waitersWithChosenIdsKeepTheirOrderAcrossAFailover() {
    int waiterCount = 8;
    List<Integer> grantedIndexes = new ArrayList<>();
    script.acquireKeys(List.of(KEY));
    for (int index = 0; index < waiterCount; index++) {
      startWaiter(index, grantedIndexes);
      script.scheduler.runForMillis(300);
    }
    restartServers();

    script.createRelease(KEY, 1).awaitSuccess();

    script.measureMillisUntil(() -> grantedIndexes.size() == waiterCount);
    expectFailure(() -> assertThat(grantedIndexes).isSorted());
  }

  private void startWaiter(int index, List<Integer> grantedIndexes) {
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setWaitMs(1_300);
    script
        .clients
        .createCall(acquire.setWaiterId("waiter" + index))
        .start(
            response -> {
              if (response.hasAcquire()) {
                grantedIndexes.add(index);
                script.createRelease(KEY, response.getAcquire().getToken()).start(_ -> {});
              } else {
                startWaiter(index, grantedIndexes);
              }
            });
  }

  private ByteString enqueueMessage(String key, String priority) {
    NewMessage message = script.createMessage(key).toBuilder().setPriority(priority).build();
    script.createEnqueue(QUEUE, List.of(message)).awaitSuccess();
    return message.getBody();
  }

  private Delivery dequeueMessage() {
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  private void restartServers() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);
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
