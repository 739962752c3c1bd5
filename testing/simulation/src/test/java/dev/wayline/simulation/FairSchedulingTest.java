package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing deliverable starves, whichever way it competes for a key or a consumer. */
@ParameterizedClass
@EnumSource(Layout.class)
final class FairSchedulingTest {
  private static final String KEY = "key";

  private final ScriptedCluster script;

  FairSchedulingTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2000, 0", "0, 130000", "2000, 130000"})
  void plainPollFindsReadyMessageInAnyOfEightPartitions(int waitMillis, int idleMillis) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(8));
    for (int round = 0; round < 30; round++) {
      ByteString body = script.enqueueMessage(round % 2 == 0 ? "" : KEY + round);
      script.scheduler.runForMillis(round < 6 ? idleMillis : 0);
      List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(waitMillis));
      assertThat(deliveries)
          .as("round %d", round)
          .extracting(Delivery::getBody)
          .containsExactly(body);
      script.createAck(QUEUE, deliveries).awaitSuccess();
    }
  }

  @Test
  void waitingPlainPollGetsNewMessageOfAnyOfEightPartitions(TestReporter reporter) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(8));
    List<ByteString> bodies = script.startConsumer();
    long maxDelayMillis = 0;
    for (int round = 0; round < 30; round++) {
      script.scheduler.runForMillis(300L * round);
      ByteString body = script.enqueueMessage("");
      maxDelayMillis =
          Math.max(maxDelayMillis, script.measureMillisUntil(() -> bodies.contains(body)));
    }
    reporter.publishEntry("max_delay_ms", Long.toString(maxDelayMillis));
    assertThat(maxDelayMillis).isLessThan(1_000);
  }

  @Test
  void busyConsumerVisitsPartitionWithoutConsumers(TestReporter reporter) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(8));
    NewMessage message = script.createMessage("");
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    script
        .clients
        .createCall(enqueue.clone().setPartition(0).addMessages(script.createMessage("")))
        .awaitSuccess();
    List<ByteString> bodies = new ArrayList<>();
    script.startConsumer(
        newDequeue(QUEUE).setPartition(0),
        deliveries -> {
          bodies.add(deliveries.getFirst().getBody());
          return script.createNack(deliveries.getFirst(), 0);
        });
    script.scheduler.runForMillis(30_000);

    script.clients.createCall(enqueue.setPartition(5).addMessages(message)).start(_ -> {});
    assertPromptDelivery(bodies, message, reporter);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freeTaskOvertakesTasksOfManyHeldKeys(boolean isConsumerFirst, TestReporter reporter) {
    List<String> keys = IntStream.range(0, 2_000).mapToObj(index -> KEY + index).toList();
    script.acquireKeys(keys);
    List<ByteString> bodies = isConsumerFirst ? script.startConsumer() : null;
    Lists.partition(keys, 1_000).forEach(script::enqueueMessages);
    bodies = bodies == null ? script.startConsumer() : bodies;

    assertPromptDelivery(bodies, startFreeTask(), reporter);

    script.createRelease(keys.get(1_234), 1).awaitSuccess();
    script.scheduler.runForMillis(3_000);
    assertThat(bodies).hasSize(2);
    assertThat(script.getStatistics().getBlockedCount()).isEqualTo(1_999);
  }

  @Test
  void dequeueThatCannotTryEveryHeldKeyInTimeIsRefused() {
    List<String> keys = IntStream.range(0, 4_000).mapToObj(index -> KEY + index).toList();
    script.acquireKeys(keys);
    Lists.partition(keys, 1_000).forEach(script::enqueueMessages);

    assertRefusalThenEmptyDequeue();
  }

  /** Only deliveries free the memory of blocked keys, so refusing them all would never end. */
  @Test
  void blockedKeysDrainAlthoughTheyExceedTheMemoryBudget() {
    List<String> keys = IntStream.range(0, 1_000).mapToObj(index -> KEY + index).toList();
    script.acquireKeys(keys);
    List<ByteString> expectedBodies = script.enqueueMessages(keys);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(3_000))).isEmpty();
    keys.forEach(key -> script.createRelease(key, 1).start(_ -> {}));
    script.measureMillisUntil(script.clients::isIdle);
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(2_000_000));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);

    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runUntil(() -> bodies.size() == keys.size(), 600_000);

    assertThat(bodies).hasSameSizeAs(expectedBodies);
  }

  @Test
  void dequeueThatCannotSetEveryTaskAsideInTimeIsRefused() {
    script.cluster.getBucket().disableChecks();
    List<String> keys =
        IntStream.range(0, 1_000).mapToObj(index -> "k".repeat(900) + index % 2).toList();
    script.acquireKeys(keys.subList(0, 2));
    for (int batch = 0; batch < 40; batch++) {
      script.enqueueMessages(keys);
    }

    assertRefusalThenEmptyDequeue();
  }

  /** With two keys, no batch has a common key, so every task is blocked by itself. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void freeTaskOvertakesManyTasksOfFewHeldKeys(int keyCount, TestReporter reporter) {
    script.cluster.getBucket().disableChecks();
    List<String> keys =
        IntStream.range(0, 1_000).mapToObj(index -> KEY + index % keyCount).toList();
    script.acquireKeys(keys.subList(0, keyCount));
    List<ByteString> bodies = script.startConsumer();
    int taskCount = Integer.getInteger("blockedTaskCount", 50_000);
    for (int count = 0; count < taskCount; count += keys.size()) {
      script.enqueueMessages(keys);
    }

    assertPromptDelivery(bodies, startFreeTask(), reporter);
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "failing, ''", "'', other", "failing, other", "same, same"})
  void alwaysNackedMessageTakesTurnsWithOthers(
      String failingKey, String otherKey, TestReporter reporter) {
    ByteString failingBody = script.enqueueMessage(failingKey);
    List<ByteString> expectedBodies = script.enqueueMessages(Collections.nCopies(10, otherKey));
    List<ByteString> bodies = new ArrayList<>();
    script.startConsumer(
        newDequeue(QUEUE),
        deliveries -> {
          bodies.add(deliveries.getFirst().getBody());
          return bodies.getLast().equals(failingBody)
              ? script.createNack(deliveries.getFirst(), 0)
              : script.createAck(QUEUE, deliveries);
        });

    script.measureMillisUntil(() -> bodies.containsAll(expectedBodies));

    int retryCount = Collections.frequency(bodies, failingBody);
    reporter.publishEntry("retry_count", Integer.toString(retryCount));
    assertThat(retryCount).isLessThanOrEqualTo(11);
    script.measureMillisUntil(() -> Collections.frequency(bodies, failingBody) > retryCount);
  }

  @Test
  void alwaysNackedTaskTakesTurnsWithTheBlockedTasksOfItsKey() {
    List<ByteString> expectedBodies = script.enqueueMessages(Collections.nCopies(11, KEY));
    List<ByteString> bodies = new ArrayList<>();
    for (int consumer = 0; consumer < 3; consumer++) {
      script.startConsumer(
          newDequeue(QUEUE),
          deliveries -> {
            bodies.add(deliveries.getFirst().getBody());
            return script.createNack(deliveries.getFirst(), 0);
          });
    }

    script.measureMillisUntil(() -> bodies.size() >= 33);

    assertThat(bodies.subList(11, 33)).containsAll(expectedBodies);
  }

  @Test
  void tasksAndLeaseWaitersAlternateOnAKey() {
    script.acquireKeys(List.of(KEY));
    List<ByteString> tasks = script.enqueueMessages(Collections.nCopies(3, KEY));
    List<String> holders = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      String name = "waiter" + index;
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey(KEY).setWaitMs(60_000))
          .start(
              response -> {
                holders.add(name);
                finishAfterWork(script.createRelease(KEY, response.getAcquire().getToken()));
              });
      script
          .clients
          .createCall(newDequeue(QUEUE))
          .start(
              response -> {
                List<Delivery> deliveries = response.getDequeue().getMessagesList();
                holders.add("task" + tasks.indexOf(deliveries.getFirst().getBody()));
                finishAfterWork(script.createAck(QUEUE, deliveries));
              });
      script.scheduler.runForMillis(500);
    }

    script.createRelease(KEY, 1).awaitSuccess();

    assertThat(script.measureMillisUntil(() -> holders.size() == 6)).isLessThan(7_000);
    assertThat(holders).containsExactly("task0", "waiter0", "task1", "waiter1", "task2", "waiter2");
  }

  @Test
  void silentWaitersBlockAKeyForOneLeaseOnly(TestReporter reporter) {
    script.acquireKeys(List.of(KEY));
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setTtlMs(10_000).setWaitMs(60_000);
    for (int index = 0; index < 20; index++) {
      script.clients.createCall(acquire.setWaiterId("silent" + index)).start(_ -> {});
    }
    script.scheduler.runForMillis(500);
    script.createRelease(KEY, 1).start(_ -> {});
    long startMillis = script.scheduler.getMillis();

    for (int count = 0;
        !script.clients.createCall(acquire.setWaiterId("live")).awaitResponse().hasAcquire();
        count++) {
      assertThat(count).isLessThan(2);
    }

    long delayMillis = script.scheduler.getMillis() - startMillis;
    reporter.publishEntry("delay_ms", Long.toString(delayMillis));
    assertThat(delayMillis).isBetween(9_900L, 11_000L);
  }

  private void assertRefusalThenEmptyDequeue() {
    ClientCall dequeue = script.clients.createCall(newDequeue(QUEUE).setWaitMs(0));
    Response response = dequeue.withTimeoutMillis(500).withRetries(false).awaitResponse();
    assertThat(response.getFailure().getMessage()).contains("may have messages");
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
    assertThat(script.listFailures()).containsExactly("DEQUEUE UNAVAILABLE");
  }

  private void finishAfterWork(ClientCall call) {
    script.scheduler.scheduleMillis(1_000, () -> call.start(_ -> {}));
  }

  private NewMessage startFreeTask() {
    NewMessage task = script.createMessage("free");
    script.createEnqueue(QUEUE, List.of(task)).start(_ -> {});
    return task;
  }

  private void assertPromptDelivery(
      List<ByteString> bodies, NewMessage message, TestReporter reporter) {
    long delayMillis = script.measureMillisUntil(() -> bodies.contains(message.getBody()));
    reporter.publishEntry("delay_ms", Long.toString(delayMillis));
    assertThat(delayMillis).isLessThan(3_000);
    assertThat(script.listFailures()).isEmpty();
  }
}
