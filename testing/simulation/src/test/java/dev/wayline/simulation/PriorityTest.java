package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A higher priority goes first, and a lower one is never starved. */
@ParameterizedClass
@EnumSource(Layout.class)
final class PriorityTest {
  private final ScriptedCluster script;

  /** The priorities of the deliveries, in order. */
  private final List<String> delivered = new ArrayList<>();

  PriorityTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void highestGoesFirstAfterADelayARetryARedriveAndARestart(int delayMillis) {
    Stream.of("low", "normal", "high")
        .forEach(priority -> enqueueMessages(0, priority, 1, delayMillis));
    for (int attempt = 1; attempt <= 3; attempt++) {
      script.cluster.killAllServers();
      script.cluster.startAllServers();
      script.scheduler.runForMillis(10_000);
      List<Delivery> deliveries =
          Stream.generate(() -> script.dequeueMessages(newDequeue(QUEUE)).getFirst())
              .limit(3)
              .toList();

      assertThat(deliveries)
          .as("attempt %d", attempt)
          .map(PriorityTest::getPriority)
          .containsExactly("high", "normal", "low");
      deliveries
          .reversed()
          .forEach(delivery -> script.createNack(delivery, delayMillis).awaitSuccess());
      script.clients.createCall(RedriveQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    }
  }

  @Test
  void lowerPriorityKeepsItsCreditsAcrossARestart() {
    enqueueMessages(0, "normal", 1, 0);
    enqueueMessages(0, "high", 100, 0);
    script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(16));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    startConsumers(1, 0, false);
    script.measureMillisUntil(() -> delivered.size() >= 3);

    assertThat(delivered).contains("normal");
  }

  @ParameterizedTest
  @CsvSource({"1, 2000, true", "1, 2000, false", "8, 2000, true", "8, 100, true", "8, 100, false"})
  void higherPriorityOvertakesTheBacklogsOfOtherPartitions(
      int consumerCount, int workMillis, boolean namesPartitions) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(32));
    IntStream.range(0, 32).forEach(index -> enqueueMessages(index, "low", 100, 0));
    startConsumers(consumerCount, workMillis, namesPartitions);
    script.scheduler.runForMillis(5_000);

    int count = 40 * consumerCount;
    enqueueMessages(20, "high", 2 * count, 0);
    script.scheduler.runForMillis(1_000);
    delivered.clear();
    script.measureMillisUntil(() -> delivered.size() >= count);

    assertThat(Collections.frequency(delivered, "high")).isGreaterThan(count * 4 / 5);
    assertThat(delivered).contains("low");
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 2000})
  void batchOfTasksOvertakesABacklogThatWorkersDrainWithNext(int workMillis) {
    enqueueTasks("low", 8000);
    for (int index = 0; index < 8; index++) {
      drainWithNext(DequeueResponse.getDefaultInstance(), 0, workMillis);
    }
    script.scheduler.runForMillis(10_000);

    enqueueTasks("high", 200);
    delivered.clear();
    script.measureMillisUntil(() -> Collections.frequency(delivered, "high") == 200);

    assertThat(Collections.frequency(delivered, "low")).isLessThan(100);
  }

  @Test
  void backlogOfHighPriorityStarvesNoOtherPartition() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    enqueueMessages(0, "high", 200, 0);
    enqueueMessages(2, "low", 1, 0);
    enqueueMessages(3, "normal", 1, 0);
    startConsumers(1, 500, true);
    script.measureMillisUntil(() -> delivered.size() >= 100);

    assertThat(delivered).contains("low", "normal");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerThatIsIdleBetweenDequeuesGetsTheHighestPriority(boolean namesPartitions) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(8));
    IntStream.range(0, 8).forEach(index -> enqueueMessages(index, "low", 100, 0));
    enqueueMessages(5, "high", 100, 0);
    var dequeue = namesPartitions ? newDequeue(QUEUE).setPartition(0) : newDequeue(QUEUE);

    while (delivered.size() < 20) {
      script.scheduler.runForMillis(3_000);
      DequeueResponse result = script.clients.createCall(dequeue).awaitSuccess().getDequeue();
      if (result.hasHintPartition()) {
        dequeue.setPartition(result.getHintPartition());
      } else {
        delivered.add(getPriority(result.getMessages(0)));
        script.createAck(QUEUE, result.getMessagesList()).awaitSuccess();
      }
    }

    assertThat(Collections.frequency(delivered, "high")).isGreaterThanOrEqualTo(17);
  }

  @Test
  void consumerThatIgnoresTheHintsOfNextStarvesNoPartition() {
    enqueueMessages(0, "normal", 300, 0);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE));
    enqueueMessages(3, "normal", 1, 0);

    for (int count = 0; !deliveries.getFirst().getMessageId().startsWith("3"); count++) {
      assertThat(count).as("deliveries from partition 0").isLessThan(50);
      var ack =
          AckRequest.newBuilder()
              .setQueue(QUEUE)
              .addReceipts(deliveries.getFirst().getReceipt())
              .setNext(NextMessages.getDefaultInstance());
      script.scheduler.runForMillis(300);
      Response response = script.clients.createCall(ack).withDeliveries(deliveries).awaitSuccess();
      deliveries = response.getAck().getNext().getMessagesList();
      if (deliveries.isEmpty()) {
        deliveries = script.dequeueMessages(newDequeue(QUEUE));
      }
    }
  }

  private void startConsumers(int consumerCount, int workMillis, boolean namesPartitions) {
    for (int index = 0; index < consumerCount; index++) {
      consumeMessages(
          namesPartitions ? newDequeue(QUEUE).setPartition(0) : newDequeue(QUEUE), workMillis);
    }
  }

  private void consumeMessages(DequeueRequest.Builder dequeue, int workMillis) {
    script
        .clients
        .createCall(dequeue)
        .start(
            response -> {
              DequeueResponse result = response.getDequeue();
              if (result.getMessagesCount() == 0) {
                consumeMessages(
                    result.hasHintPartition()
                        ? dequeue.setPartition(result.getHintPartition())
                        : dequeue,
                    workMillis);
                return;
              }
              delivered.add(getPriority(result.getMessages(0)));
              ClientCall ack = script.createAck(QUEUE, result.getMessagesList());
              script.scheduler.scheduleMillis(
                  workMillis, () -> ack.start(_ -> consumeMessages(dequeue, workMillis)));
            });
  }

  private void drainWithNext(DequeueResponse result, int partitionIndex, int workMillis) {
    int nextIndex = result.hasHintPartition() ? result.getHintPartition() : partitionIndex;
    if (result.getMessagesCount() == 0) {
      script
          .clients
          .createCall(newDequeue(QUEUE).setPartition(nextIndex))
          .start(response -> drainWithNext(response.getDequeue(), nextIndex, workMillis));
      return;
    }
    Delivery task = result.getMessages(0);
    delivered.add(getPriority(task));
    var complete =
        CompleteRequest.newBuilder()
            .setQueue(QUEUE)
            .setReceipt(task.getReceipt())
            .setNext(NextMessages.getDefaultInstance());
    ClientCall call = script.clients.createCall(complete).withDeliveries(List.of(task));
    script.scheduler.scheduleMillis(
        workMillis,
        () ->
            call.start(
                response ->
                    drainWithNext(response.getComplete().getNext(), nextIndex, workMillis)));
  }

  private void enqueueTasks(String priority, int count) {
    script
        .createEnqueue(
            QUEUE,
            IntStream.range(0, count)
                .mapToObj(index -> createMessage(priority + index, priority).build())
                .toList())
        .awaitSuccess();
  }

  private NewMessage.Builder createMessage(String key, String priority) {
    return script.createMessage(key).toBuilder()
        .setPriority(priority)
        .putAttributes("priority", priority);
  }

  private void enqueueMessages(int partitionIndex, String priority, int count, int delayMillis) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(partitionIndex);
    for (int index = 0; index < count; index++) {
      enqueue.addMessages(createMessage("", priority).setDelayMs(delayMillis));
    }
    script.clients.createCall(enqueue).awaitSuccess();
  }

  private static String getPriority(Delivery delivery) {
    return delivery.getAttributesOrThrow("priority");
  }
}
