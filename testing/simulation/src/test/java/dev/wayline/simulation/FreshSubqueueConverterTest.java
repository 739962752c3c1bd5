package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordered queues with a backlog from before their setting, or from before feature level 3. */
@ParameterizedClass
@EnumSource(Layout.class)
final class FreshSubqueueConverterTest {
  private static final String KEY = "key";

  private final Layout layout;
  private ScriptedCluster script;

  FreshSubqueueConverterTest(Layout layout) {
    this.layout = layout;
    // Only this level lets a queue with messages get the setting.
    script = new ScriptedCluster(layout, Cluster::useRelease04);
  }

  @Test
  void queueThatGetsItsOrderWithABacklogKeepsPrioritiesAndDelays() {
    script.enqueueMessage("a");
    enableOrder();
    NewMessage high = script.createMessage("b").toBuilder().setPriority("high").build();
    script.createEnqueue(QUEUE, List.of(high, createDelayedTask("c"))).awaitSuccess();

    assertThat(script.getStatistics().getDelayedCount()).isOne();
    assertThat(script.dequeueMessages(newDequeue(QUEUE)).getFirst().getBody())
        .isEqualTo(high.getBody());
  }

  @Test
  void plainMessagesBehindATaskInTheirBatchKeepTheirDelay() {
    var _ = startStalledConversion();
    List<NewMessage> batch = new ArrayList<>(List.of(createDelayedTask("other")));
    while (batch.size() < 1000) {
      batch.add(createDelayedTask(""));
    }
    script.createEnqueue(QUEUE, batch).awaitSuccess();

    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(60_000);

    assertThat(script.getStatistics().getDelayedCount()).isEqualTo(batch.size());
  }

  @Test
  void damagedMessageInTheRetrySubqueueWithholdsNoConvertedTask() {
    assumeTrue(layout == Layout.OBJECTS, "in a shard, the stalled object has every row");
    NewMessage plain =
        NewMessage.newBuilder().setBody(script.clients.createPayload(400_000)).build();
    script.createEnqueue(QUEUE, List.of(plain)).awaitSuccess();
    script.scheduler.runForMillis(5_000);
    FaultInjector.expectCorruptionReports(script.scheduler);
    script.cluster.getStore().corruptObject(findLargestObject().name(), 50_000);
    restartServers();
    Request.Builder dequeue = Request.newBuilder().setDequeue(newDequeue(QUEUE).setWaitMs(1_000));
    assertThat(script.sendUnrecorded(dequeue).hasFailure()).isTrue();
    ByteString converted = script.enqueueMessage("converted");

    var _ = startStalledConversion();

    assertThat(Stream.generate(() -> script.sendUnrecorded(dequeue)).limit(5))
        .flatMap(response -> response.getDequeue().getMessagesList())
        .map(Delivery::getBody)
        .containsExactly(converted);
  }

  @Test
  void damagedTaskFromBeforeTheSettingDoesNotStopTheConversion() {
    enqueueDamagedTask();
    ByteString unordered = script.enqueueMessage("other");
    enableOrder();
    List<ByteString> ordered = script.enqueueMessages(List.of(KEY, KEY, KEY));
    restartServers();

    assertThat(consumeIntactTasks()).hasSize(4).contains(unordered).containsSubsequence(ordered);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(2);
  }

  @Test
  void damagedTaskThatWasOrderedBeforeTheUpgradeIsNotOvertaken() {
    script =
        new OldBucket("large-ordered-run", layout)
            .openBucket(
                old -> {
                  Cluster cluster = old.cluster;
                  cluster.getStore().corruptObject(findLargestObject(cluster).name(), 50_000);
                  cluster.getStore().corruptObject(findLargestObject(cluster).name(), 60_000);
                  FaultInjector.expectCorruptionReports(old.scheduler);
                });
    var configure = ConfigureQueueRequest.newBuilder().setQueue(QUEUE);
    configure.getSettingsBuilder().setOrderedByKey(true).setMaxAttempts(7);
    assertThat(sendUnrecorded(script, configure).hasConfigureQueue()).isTrue();

    List<String> bodies = OldBucket.drainQueue(script, QUEUE);

    assertThat(bodies).doesNotContain("successor");
    KnownIssue.expectFailure(() -> assertThat(bodies).contains("unrelated"));
  }

  @Test
  void tasksOfAnIntactKeyDoNotWaitForEachReadOfADamagedRun() {
    enqueueDamagedTask();
    enableOrder();
    List<ByteString> expectedBodies = script.enqueueMessages(Collections.nCopies(40, "intact"));

    List<ByteString> bodies = new ArrayList<>();
    int failureCount = 0;
    while (bodies.size() < expectedBodies.size() && failureCount < expectedBodies.size() / 2) {
      Response response =
          script.clients.createCall(newDequeue(QUEUE)).withRetries(false).awaitResponse();
      failureCount += response.hasFailure() ? 1 : 0;
      for (Delivery task : response.getDequeue().getMessagesList()) {
        bodies.add(task.getBody());
        script.createAck(QUEUE, List.of(task)).awaitSuccess();
      }
    }
    assertThat(bodies).as("after %s failed dequeues", failureCount).isEqualTo(expectedBodies);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(2);
  }

  @Test
  void dequeueIsNotEmptyWhileAConvertedRunIsBehindADamagedOne() {
    enqueueDamagedTask();
    List<ByteString> expectedBodies = script.enqueueMessages(List.of("", ""));
    enableOrder();

    List<ByteString> bodies = new ArrayList<>();
    for (int index = 0; index < 20 && bodies.size() < expectedBodies.size(); index++) {
      var dequeue = newDequeue(QUEUE).setWaitMs(0);
      Response response = script.clients.createCall(dequeue).withRetries(false).awaitResponse();
      if (!response.hasFailure()) {
        assertThat(response.getDequeue().getMessagesList()).hasSize(1);
        bodies.add(response.getDequeue().getMessages(0).getBody());
      }
    }

    assertThat(bodies).isEqualTo(expectedBodies);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedTaskFromBeforeTheSettingDoesNotStopTheConversionInAnotherLayout(
      boolean hasPartitionStoredSetting) {
    NewMessage task =
        NewMessage.newBuilder().setKey(KEY).setBody(script.clients.createPayload(400_000)).build();
    script.createEnqueue(QUEUE, List.of(task, script.createMessage("second"))).awaitSuccess();
    script.scheduler.runForMillis(5_000);
    String runName = findLargestObject().name();
    restartServers();
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            !request.names().contains(runName)
                && (hasPartitionStoredSetting
                    || !request.toString().matches(".*/(queue|shard)/.*")));
    var configure = ConfigureQueueRequest.newBuilder().setQueue(QUEUE);
    configure.getSettingsBuilder().setOrderedByKey(true);
    assertThat(sendUnrecorded(script, configure).hasConfigureQueue())
        .isEqualTo(hasPartitionStoredSetting);
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    stopped.backUp();
    script.cluster.replaceBucket(
        stopped.restore(layout == Layout.OBJECTS ? 4 : 0), stopped.restored.objects);
    damageLargestObject();

    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    sendUnrecorded(script, enqueue.addMessages(script.createMessage("other")));

    var dequeue = newDequeue(QUEUE).setWaitMs(1_000);
    assertThat(Stream.generate(() -> sendUnrecorded(script, dequeue)).limit(10))
        .flatMap(response -> response.getDequeue().getMessagesList())
        .map(Delivery::getKey)
        .containsExactly("other");
  }

  /** Enqueues a task of {@code KEY} in a run with two keys, and damages it beyond repair. */
  private void enqueueDamagedTask() {
    NewMessage task =
        NewMessage.newBuilder().setKey(KEY).setBody(script.clients.createPayload(400_000)).build();
    script.createEnqueue(QUEUE, List.of(task, script.createMessage("second"))).awaitSuccess();
    script.scheduler.runForMillis(5_000);
    damageLargestObject();
  }

  private void damageLargestObject() {
    FaultInjector.expectCorruptionReports(script.scheduler);
    String name = findLargestObject().name();
    script.cluster.getStore().corruptObject(name, 50_000);
    script.cluster.getStore().corruptObject(name, 60_000);
    restartServers();
  }

  private List<ByteString> consumeIntactTasks() {
    List<ByteString> bodies = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      var dequeue = newDequeue(QUEUE).setWaitMs(1_000);
      Response response = script.clients.createCall(dequeue).withRetries(false).awaitResponse();
      for (Delivery task : response.getDequeue().getMessagesList()) {
        bodies.add(task.getBody());
        script.createAck(QUEUE, List.of(task)).awaitSuccess();
      }
      script.scheduler.runForMillis(500);
    }
    return bodies;
  }

  @Test
  void queueAtItsLimitOfKeyLocksDeliversAfterTheUpgrade() {
    script =
        new OldBucket("lock-limit", layout)
            .openBucket(
                old ->
                    old.cluster.setScenario(old.cluster.getScenario().withStateBytes(1_000_000)));
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    enqueue.addMessagesBuilder().setBody(ByteString.copyFromUtf8("new"));
    sendUnrecorded(script, enqueue);
    script.scheduler.runForMillis(600_000);

    assertThat(OldBucket.drainQueue(script, QUEUE))
        .containsExactlyInAnyOrder("plain", "other", "new", "unordered");
  }

  @Test
  void conversionKeepsTheOrderAcrossNewTasksAndARestart() {
    List<ByteString> bodies = startStalledConversion();
    NewMessage high = script.createMessage(KEY).toBuilder().setPriority("high").build();
    script.createEnqueue(QUEUE, List.of(high)).awaitSuccess();
    bodies.add(high.getBody());
    script.cluster.setStoreRequestFilter((_, _) -> true);

    restartServers();

    assertThat(script.getStatistics().getBlockedCount()).isEqualTo(bodies.size() - 1);
    assertThat(listMessages("blocked").getLast().getPriority()).isEqualTo("high");
    assertThat(consumeAll()).isEqualTo(bodies);
  }

  @Test
  void turningTheOrderOffDuringAConversionKeepsAllTasks() {
    List<ByteString> bodies = startStalledConversion();
    NewMessage low =
        script.createMessage(KEY).toBuilder().setPriority("low").setDelayMs(20_000).build();
    script.createEnqueue(QUEUE, List.of(low)).awaitSuccess();
    bodies.add(low.getBody());

    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(false));

    script.cluster.setStoreRequestFilter((_, _) -> true);
    assertThat(consumeAll()).containsExactlyInAnyOrderElementsOf(bodies);
  }

  @Test
  void listingDuringAConversionHasEveryTask() {
    script.cluster.getBucket().disableChecks();
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    List<String> keys = IntStream.range(0, 5000).mapToObj(index -> KEY + index).toList();
    script.enqueueMessages(keys);

    enableOrder();

    assertThat(listMessages("ready").stream().map(ListedMessage::getKey).distinct().count())
        .isEqualTo(keys.size());
  }

  /** Returns the bodies of the tasks of {@code KEY}, whose run the store does not return. */
  private List<ByteString> startStalledConversion() {
    ByteString body = script.clients.createPayload(500_000);
    script
        .createEnqueue(QUEUE, List.of(NewMessage.newBuilder().setKey(KEY).setBody(body).build()))
        .awaitSuccess();
    List<ByteString> bodies = new ArrayList<>(List.of(body));
    bodies.addAll(script.enqueueMessages(List.of(KEY, KEY)));
    script.scheduler.runForMillis(5_000);
    ObjectSummary largestObject = findLargestObject();
    restartServers();
    script.cluster.setStoreRequestFilter(
        (_, request) -> !request.names().contains(largestObject.name()));
    enableOrder();
    return bodies;
  }

  private ObjectSummary findLargestObject() {
    return findLargestObject(script.cluster);
  }

  private static ObjectSummary findLargestObject(Cluster cluster) {
    return Collections.max(
        cluster.getStore().listObjects(""), Comparator.comparingLong(ObjectSummary::size));
  }

  private List<ListedMessage> listMessages(String state) {
    return MessageOperator.listAllMessages(script.clients, QUEUE, state, 1000);
  }

  private List<ByteString> consumeAll() {
    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(60_000);
    return bodies;
  }

  private void enableOrder() {
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
  }

  private NewMessage createDelayedTask(String key) {
    return script.createMessage(key).toBuilder().setDelayMs(86_400_000).build();
  }

  private void restartServers() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);
  }
}
