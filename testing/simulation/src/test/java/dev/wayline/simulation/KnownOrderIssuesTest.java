package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs of ordered queues, of priorities and of the order of waiters. */
final class KnownOrderIssuesTest {
  private static final String KEY = "key";

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void orderedQueueDeliversTheHighestPriorityOfDifferentKeysFirst() {
    enableOrder();
    enqueueMessage("a", "low");
    ByteString highBody = enqueueMessage("b", "high");

    ByteString firstBody = dequeueMessage().getBody();

    expectFailure(() -> assertThat(firstBody).isEqualTo(highBody));
  }

  @Test
  void orderedQueueCountsADelayedTaskAsDelayed() {
    enableOrder();
    script.createEnqueue(QUEUE, List.of(createDelayedTask(KEY))).awaitSuccess();

    GetQueueResponse statistics = script.getStatistics();

    expectFailure(() -> assertThat(statistics.getDelayedCount()).isOne());
  }

  @Test
  void orderedQueueDeliversAReadyTaskBehindManyDelayedKeys() {
    // This budget allows 131 locks.
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(1 << 20));
    restartServers();
    enableOrder();
    List<NewMessage> tasks =
        IntStream.range(0, 300).mapToObj(index -> createDelayedTask("delayed" + index)).toList();
    script.createEnqueue(QUEUE, tasks).awaitSuccess();
    script.enqueueMessage(KEY);

    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE));

    expectFailure(() -> assertThat(deliveries).hasSize(1));
  }

  @Test
  void orderedQueueDeliversOtherKeysBehindADamagedTask() {
    enableOrder();
    ByteString body = script.clients.createPayload(500_000);
    script
        .createEnqueue(QUEUE, List.of(NewMessage.newBuilder().setKey("a").setBody(body).build()))
        .awaitSuccess();
    script.enqueueMessage("b");
    script.scheduler.runForMillis(5_000);
    ObjectSummary largestObject =
        Collections.max(
            script.cluster.getStore().listObjects(""),
            Comparator.comparingLong(ObjectSummary::size));
    FaultInjector.expectCorruptionReports(script.scheduler);
    script.cluster.getStore().corruptObject(largestObject.name(), body.size() / 2);
    restartServers();

    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(60_000);

    assertThat(bodies).doesNotContain(body);
    expectFailure(() -> assertThat(bodies).hasSize(1));
  }

  @Test
  void tasksThatWaitForOneKeyAreDeliveredByPriority() {
    script.acquireKeys(List.of(KEY));
    List<ByteString> bodies = new ArrayList<>();
    for (String priority : List.of("low", "high")) {
      bodies.add(enqueueMessage(KEY, priority));
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(1_000))).isEmpty();
    }
    script.createRelease(KEY, 1).awaitSuccess();

    Delivery task = dequeueMessage();

    expectFailure(() -> assertThat(task.getBody()).isEqualTo(bodies.getLast()));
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

  private void enableOrder() {
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
  }

  private NewMessage createDelayedTask(String key) {
    return script.createMessage(key).toBuilder().setDelayMs(3_600_000).build();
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
}
