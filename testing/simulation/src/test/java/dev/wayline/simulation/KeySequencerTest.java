package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Ordered queues from feature level 3, where only each key's first task is in the ordinary
 * subqueues.
 */
@ParameterizedClass
@EnumSource(Layout.class)
final class KeySequencerTest {
  private static final String KEY = "key";

  private final Layout layout;
  private ScriptedCluster script;

  KeySequencerTest(Layout layout) {
    this.layout = layout;
    script = new ScriptedCluster(layout);
  }

  @Test
  void orderedQueueDeliversTheHighestPriorityOfDifferentKeysFirst() {
    enableOrder();
    enqueueMessage("a", "low");
    ByteString highBody = enqueueMessage("b", "high");

    ByteString firstBody = dequeueMessage().getBody();

    assertThat(firstBody).isEqualTo(highBody);
  }

  @Test
  void orderedQueueCountsADelayedTaskAsDelayed() {
    enableOrder();
    script.createEnqueue(QUEUE, List.of(createDelayedTask(KEY))).awaitSuccess();

    GetQueueResponse statistics = script.getStatistics();

    assertThat(statistics.getDelayedCount()).isOne();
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

    assertThat(deliveries).hasSize(1);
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
    assertThat(bodies).hasSize(1);
  }

  @Test
  void listingsShowThePriorityAndTheStateOfEachTask() {
    enableOrder();
    enqueueMessage(KEY, "low");
    enqueueMessage(KEY, "high");
    script.createEnqueue(QUEUE, List.of(createDelayedTask("delayed"))).awaitSuccess();

    assertThat(listMessages("ready")).extracting(ListedMessage::getPriority).containsExactly("low");
    assertThat(listMessages("blocked"))
        .extracting(ListedMessage::getPriority)
        .containsExactly("high");
    assertThat(listMessages("delayed"))
        .extracting(ListedMessage::getKey)
        .containsExactly("delayed");
  }

  @Test
  void taskFollowsManyDeletedSuccessors() {
    enableOrder();
    List<ByteString> bodies = script.enqueueMessages(Collections.nCopies(300, KEY));
    restartServers();
    List<String> ids = listMessages("blocked").stream().map(ListedMessage::getMessageId).toList();
    assertThat(ids).hasSize(299);
    deleteMessages(ids.subList(0, 298));
    deleteMessages(List.of(listMessages("ready").getFirst().getMessageId()));

    assertThat(consumeAll()).containsExactly(bodies.getLast());
  }

  @Test
  void taskInFlightKeepsItsPositionAcrossAPurge() {
    enableOrder();
    script.enqueueMessages(List.of(KEY, KEY));
    Delivery first = dequeueMessage();
    script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    ByteString laterBody = script.enqueueMessage(KEY);
    script.createNack(first, 5_000).awaitSuccess();

    assertThat(consumeAll()).containsExactly(first.getBody(), laterBody);
  }

  @Test
  void turningTheOrderOffReleasesTheSuccessorsOfADelayedTask() {
    enableOrder();
    script.createEnqueue(QUEUE, List.of(createDelayedTask(KEY))).awaitSuccess();
    List<ByteString> bodies = script.enqueueMessages(Collections.nCopies(20, KEY));
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(false));

    assertThat(consumeAll()).containsExactlyInAnyOrderElementsOf(bodies);
  }

  @Test
  void newTasksFollowThoseThatWereStoredBeforeTheUpgrade() {
    script = new OldBucket("ordered-level2", layout).openBucket();
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    NewMessage.Builder task = enqueue.addMessagesBuilder().setKey(KEY).setPriority("high");
    task.setBody(ByteString.copyFromUtf8("third"));
    sendUnrecorded(script, enqueue);
    Delivery first = sendUnrecorded(script, newDequeue(QUEUE)).getDequeue().getMessages(0);
    var nack = NackRequest.newBuilder().setQueue(QUEUE).addReceipts(first.getReceipt());
    sendUnrecorded(script, nack.setDelayMs(20_000));
    assertThat(
            sendUnrecorded(script, newDequeue(QUEUE).setWaitMs(1_000))
                .getDequeue()
                .getMessagesList())
        .isEmpty();
    task.setBody(ByteString.copyFromUtf8("fourth"));
    sendUnrecorded(script, enqueue);
    var listing = ListMessagesRequest.newBuilder().setQueue(QUEUE);
    assertThat(
            sendUnrecorded(script, listing.setState("ready")).getListMessages().getMessagesList())
        .isEmpty();
    assertThat(
            sendUnrecorded(script, listing.setState("blocked")).getListMessages().getMessagesList())
        .extracting(ListedMessage::getPriority)
        .containsExactly("normal", "high", "high");
    script.scheduler.runForMillis(20_000);

    assertThat(OldBucket.drainQueue(script, QUEUE))
        .containsExactly("first", "second", "third", "fourth");
  }

  @Test
  void concurrentBulkEnqueuesStayWithinTheMemoryBudget() {
    long budgetBytes = 16 << 20;
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(budgetBytes));
    script.cluster.getBucket().disableChecks();
    restartServers();
    enableOrder();
    List<Response> responses = new ArrayList<>();
    int enqueueCount = 30;

    for (int index = 0; index < enqueueCount; index++) {
      script.startUnrecorded(createBulkEnqueue(index), responses::add);
    }

    while (responses.size() < enqueueCount) {
      Response status =
          script.sendUnrecorded(
              Request.newBuilder()
                  .setGetClusterStatus(GetClusterStatusRequest.getDefaultInstance()));
      assertThat(status.getGetClusterStatus().getServersList())
          .extracting(server -> server.getMemoryBytesOrDefault("roots", 0))
          .allMatch(byteCount -> byteCount < budgetBytes);
    }
    assertThat(responses)
        .anyMatch(Response::hasEnqueue)
        .allMatch(
            response ->
                response.hasEnqueue() || response.getFailure().getCode() == FailureCode.OVERLOADED);
  }

  @Test
  void stalledFlushRefusesFurtherTasks() {
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(16 << 20));
    script.cluster.getBucket().disableChecks();
    restartServers();
    enableOrder();
    // An item is smaller than this, and the flush of its rows is larger.
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            !(request instanceof StoreRequest.Put put
                && put.name().contains("/data/")
                && put.body().getSize() > 300_000));
    assertThat(script.sendUnrecorded(createBulkEnqueue(0)).hasEnqueue()).isTrue();

    Response enqueue = script.sendUnrecorded(createBulkEnqueue(1));

    assertThat(enqueue.getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(60_000);
    assertThat(script.sendUnrecorded(createBulkEnqueue(1)).hasEnqueue()).isTrue();
  }

  @Test
  void stalledSequencerRefusesFurtherTasksAndListings() {
    script.cluster.getBucket().disableChecks();
    enableOrder();
    assertThat(script.sendUnrecorded(createBulkEnqueue(0)).hasEnqueue()).isTrue();
    script.scheduler.runForMillis(10_000);
    restartServers();
    script.getStatistics();
    // The rows of these keys must be read.
    script.cluster.setStoreRequestFilter(
        (_, request) -> request.isWrite() || !request.names().getFirst().contains("/data/"));
    assertThat(script.sendUnrecorded(createBulkEnqueue(0)).hasEnqueue()).isTrue();
    var list = ListMessagesRequest.newBuilder().setQueue(QUEUE).setState("blocked");

    Response listing = script.sendUnrecorded(Request.newBuilder().setListMessages(list));
    Response enqueue = script.sendUnrecorded(createBulkEnqueue(1));

    assertThat(List.of(listing, enqueue))
        .extracting(response -> response.getFailure().getCode())
        .containsExactly(FailureCode.UNAVAILABLE, FailureCode.OVERLOADED);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(20_000);
    assertThat(listMessages("blocked")).isNotEmpty();
    assertThat(script.sendUnrecorded(createBulkEnqueue(1)).hasEnqueue()).isTrue();
  }

  @Test
  void unsequencedDelayedTasksDoNotCountAsReady() {
    long readyCount = enqueueUnsequencedDelayedTasks().getStatistics().getReadyCount();

    assertThat(readyCount).isZero();
  }

  @Test
  void nextOwnerCountsUnsequencedDelayedTasksAsDelayed() {
    ScriptedCluster smallScript = enqueueUnsequencedDelayedTasks();
    smallScript.cluster.killAllServers();
    smallScript.cluster.startAllServers();

    assertThat(smallScript.getStatistics().getReadyCount()).isZero();
  }

  @Test
  void clusterStatusDoesNotCountUnsequencedDelayedTasksAsReady() {
    ScriptedCluster smallScript = enqueueUnsequencedDelayedTasks();
    var request =
        Request.newBuilder().setGetClusterStatus(GetClusterStatusRequest.getDefaultInstance());

    GetQueueResponse counts =
        smallScript.sendUnrecorded(request).getGetClusterStatus().getServersList().stream()
            .flatMap(server -> server.getQueuesList().stream())
            .findFirst()
            .orElseThrow();

    assertThat(counts.getReadyCount() + counts.getDelayedCount())
        .isEqualTo(smallScript.getStatistics().getDelayedCount());
    assertThat(counts.getReadyCount()).isZero();
  }

  private ScriptedCluster enqueueUnsequencedDelayedTasks() {
    // This budget limits the sequencer to 128 tasks for each store read.
    var smallScript =
        new ScriptedCluster(
            layout, cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(16 << 20)));
    smallScript.cluster.getBucket().disableChecks();
    smallScript.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
      var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
      for (int index = 0; index < Limits.MAX_BATCH_COUNT; index++) {
        enqueue.addMessagesBuilder().setKey(batchIndex + "-" + index).setDelayMs(3_600_000);
      }
      Response response = smallScript.sendUnrecorded(Request.newBuilder().setEnqueue(enqueue));
      // The first batches need too few store reads to delay the sequencer.
      if (batchIndex >= 5 && response.hasEnqueue()) {
        break;
      }
    }
    return smallScript;
  }

  @Test
  void delayedTasksOfConcurrentEnqueuesDoNotCountAsReady() {
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(16 << 20));
    script.cluster.getBucket().disableChecks();
    restartServers();
    enableOrder();
    AtomicInteger acceptedCount = new AtomicInteger();
    for (int index = 0; index < 4; index++) {
      startDelayedEnqueues("producer" + index, acceptedCount);
    }

    while (acceptedCount.get() < 40_000) {
      long minDelayedCount = acceptedCount.get();
      GetQueueResponse counts = script.getStatistics();
      assertThat(counts.getReadyCount()).isZero();
      assertThat(counts.getDelayedCount()).isGreaterThanOrEqualTo(minDelayedCount);
    }
  }

  private void startDelayedEnqueues(String keyPrefix, AtomicInteger acceptedCount) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    for (int index = 0; index < 2000; index++) {
      String key = keyPrefix + "-" + (acceptedCount.get() + index);
      enqueue.addMessagesBuilder().setKey(key).setDelayMs(3_600_000);
    }
    script.startUnrecorded(
        Request.newBuilder().setEnqueue(enqueue),
        response -> {
          acceptedCount.addAndGet(response.hasEnqueue() ? enqueue.getMessagesCount() : 0);
          startDelayedEnqueues(keyPrefix, acceptedCount);
        });
  }

  private static Request.Builder createBulkEnqueue(int batchIndex) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    for (int index = 0; index < Limits.MAX_BATCH_COUNT; index++) {
      enqueue.addMessagesBuilder().setKey(batchIndex + "-" + index);
    }
    return Request.newBuilder().setEnqueue(enqueue);
  }

  private List<ByteString> consumeAll() {
    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(60_000);
    return bodies;
  }

  private List<ListedMessage> listMessages(String state) {
    var list = ListMessagesRequest.newBuilder().setQueue(QUEUE).setState(state).setPageSize(1000);
    return script
        .sendUnrecorded(Request.newBuilder().setListMessages(list))
        .getListMessages()
        .getMessagesList();
  }

  private void deleteMessages(List<String> ids) {
    script
        .clients
        .createCall(DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addAllMessageIds(ids))
        .awaitSuccess();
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
