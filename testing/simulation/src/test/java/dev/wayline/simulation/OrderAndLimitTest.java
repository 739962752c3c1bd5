package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The queue settings {@code ordered_by_key} and {@code max_in_flight}. */
@ParameterizedClass
@EnumSource(Layout.class)
final class OrderAndLimitTest {

  private final ScriptedCluster script;

  OrderAndLimitTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void largeFollowUpsKeepTheirOrderThroughARetiredPartition() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(3));
    script.createEnqueue("source", List.of(script.createMessage("source"))).awaitSuccess();
    Delivery task = script.dequeueMessages(newDequeue("source")).getFirst();
    var complete = CompleteRequest.newBuilder().setQueue("source").setReceipt(task.getReceipt());
    for (int count = 0; count < 14; count++) {
      complete
          .addFollowUpsBuilder()
          .setQueue(QUEUE)
          .setKey("key")
          .setBody(script.clients.createPayload(512 << 10));
    }
    // The source routes the follow-ups at once, but relays them only after its next commit.
    String sourceRoot =
        ObjectNames.getRootName(
            QueueRoutes.of(
                    script.cluster.getFormat(), QueueEntry.newBuilder().setName("source").build())
                .getRoot(0));
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(sourceRoot));
    script.clients.createCall(complete).withDeliveries(List.of(task)).start(_ -> {});
    script.scheduler.runForMillis(1_000);
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.measureMillisUntil(() -> script.cluster.sumCounter(Counter.MOVED_MESSAGES) > 0);
    script.scheduler.runForMillis(50);

    // A task that stayed in the retired partition could be delivered before the moved ones.
    assertThat(script.cluster.sumCounter(Counter.MOVED_MESSAGES)).isEqualTo(14);
    complete.getFollowUpsList().forEach(followUp -> consumeExpected(followUp.getBody()));
  }

  @Test
  void retryAndDeadLetterKeepOnlyTheirOwnKeyWaitingAcrossARestart() {
    script.configureQueue(
        QueueSettings.newBuilder().setOrderedByKey(true).setMaxAttempts(2).setPartitions(8));
    List<ByteString> bodies = script.enqueueMessages(List.of("a", "a", "a", "b"));
    script.createNack(dequeueExpected(bodies.get(0)), 15_000).awaitSuccess();
    script.cluster.killAllServers();
    script.cluster.startAllServers();

    consumeExpected(bodies.get(3));
    script.createNack(dequeueExpected(bodies.get(0)), 0).awaitSuccess();
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).isEmpty();
    GetQueueResponse status = script.getStatistics();
    assertThat(List.of(status.getDeadCount(), status.getBlockedCount())).containsExactly(1L, 2L);

    script.clients.createCall(RedriveQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    consumeExpected(bodies.get(0));
    script.createNack(dequeueExpected(bodies.get(1)), 0).awaitSuccess();
    Delivery last = dequeueExpected(bodies.get(1));
    script.createNack(last, 0).awaitSuccess();
    script.scheduler.runForMillis(1_000);
    script
        .clients
        .createCall(
            DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addMessageIds(last.getMessageId()))
        .awaitSuccess();
    consumeExpected(bodies.get(2));
  }

  @Test
  void neitherDelayNorPriorityChangesTheOrderOfAKey() {
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    long startMillis = script.scheduler.getMillis();
    List<NewMessage> tasks =
        List.of(
            script.createMessage("a").toBuilder().setDelayMs(5_000).setPriority("low").build(),
            script.createMessage("a").toBuilder().setPriority("high").build(),
            script.createMessage("b"));
    script.createEnqueue(QUEUE, tasks).awaitSuccess();

    consumeExpected(tasks.get(2).getBody());
    consumeExpected(tasks.get(0).getBody());
    assertThat(script.scheduler.getMillis() - startMillis).isBetween(5_000L, 7_000L);
    consumeExpected(tasks.get(1).getBody());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedTaskIsDeliveredAfterTheOrderIsTurnedOff(boolean hasStoredLock) {
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    NewMessage task = script.createMessage("a").toBuilder().setDelayMs(5_000).build();
    script.createEnqueue(QUEUE, List.of(task)).awaitSuccess();
    if (hasStoredLock) {
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
    }
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(false));

    consumeExpected(task.getBody());
  }

  @ParameterizedTest
  @CsvSource({"1, key", "6, key", "1, ''", "6, ''"})
  void limitIsReachedAndNotExceededWhileRetiredPartitionsDrain(
      int partitionCount, String keyPrefix) {
    int messageCount = 60;
    int limit = 4;
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    for (int index = 0; index < messageCount; index++) {
      script.enqueueMessage(keyPrefix.isEmpty() ? "" : keyPrefix + index);
    }
    List<Delivery> inFlight =
        new ArrayList<>(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(2)));
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(limit));

    int highestCount = 0;
    for (int doneCount = 0; doneCount < messageCount; ) {
      inFlight.addAll(
          script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(10).setWaitMs(1_000)));
      inFlight.addAll(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(10).setWaitMs(0)));
      highestCount = Math.max(highestCount, inFlight.size());
      if (!inFlight.isEmpty()) {
        script.createAck(QUEUE, List.of(inFlight.removeFirst())).awaitSuccess();
        doneCount++;
      }
      assertThat(script.scheduler.getMillis()).isLessThan(200_000);
    }
    assertThat(highestCount).isEqualTo(limit);
    assertThat(script.getStatistics().getPartitionCount()).isOne();
  }

  @Test
  void quotaFromBeforeARecoveryDoesNotStopDeliveries() throws CorruptObjectException {
    int lostCommitCount = 1000;
    script.configureQueue(QueueSettings.newBuilder().setPartitions(2));
    NewMessage message = script.createMessage("");
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(1).addMessages(message);
    script.clients.createCall(enqueue).awaitSuccess();
    script.rewriteRoots(root -> root.setSequence(root.getSequence() + lostCommitCount));
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    script.scheduler.runForMillis(2_000);

    // As after a rollback of partition 0, its term falls below that of partition 1's quota.
    script.rewriteRoots(root -> root.setSequence(root.getSequence() % lostCommitCount));
    script.cluster.killAllServers();
    RecoveryRun recovery = new RecoveryRun(script.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    recovery.restartServers();
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(2));

    dequeueExpected(message.getBody());
  }

  @Test
  void taskWithAnUnavailableKeyDoesNotUseTheWholeLimit() {
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    List<ByteString> bodies = script.enqueueMessages(List.of("unavailable", "available"));
    String rootName =
        ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), "unavailable"));
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(rootName));

    List<ByteString> deliveredBodies = script.startConsumer();
    script.scheduler.runForMillis(60_000);

    assertThat(deliveredBodies).containsExactly(bodies.getLast());
  }

  @Test
  void tasksWithUnavailableKeysLeaveTheLimitToOthers() {
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    List<String> keys = List.of("unavailable0", "unavailable1", "unavailable2");
    script.enqueueMessages(keys);
    ByteString availableBody = script.enqueueMessage("available");
    List<String> rootNames =
        keys.stream()
            .map(key -> ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), key)))
            .toList();
    script.cluster.setStoreRequestFilter(
        (_, request) -> Collections.disjoint(request.names(), rootNames));

    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(120_000);

    assertThat(bodies).containsExactly(availableBody);
  }

  private Delivery dequeueExpected(ByteString expectedBody) {
    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE));
    assertThat(deliveries).extracting(Delivery::getBody).containsExactly(expectedBody);
    return deliveries.getFirst();
  }

  private void consumeExpected(ByteString expectedBody) {
    script.createAck(QUEUE, List.of(dequeueExpected(expectedBody))).awaitSuccess();
  }
}
