package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Request IDs that callers use again, on a key and on a queue of four partitions. */
final class RequestIdTest {
  private static final int PARTITION_COUNT = 4;

  @ParameterizedTest
  @EnumSource
  void enqueueWithAReusedIdConflictsWhateverItsPartition(Layout layout) {
    ScriptedCluster script = createCluster(layout);
    EnqueueRequest.Builder first = newEnqueue("key").setPartitionCount(PARTITION_COUNT);
    Response firstResponse = sendEnqueue(script, first);
    assertThat(firstResponse.getEnqueue().getMessageIdsList()).hasSize(1);

    List<EnqueueRequest.Builder> others = new ArrayList<>(List.of(newEnqueue("other")));
    for (int index = 0; index < 2 * PARTITION_COUNT; index++) {
      others.add(newEnqueue("other" + index).setPartitionCount(PARTITION_COUNT));
      others.add(newEnqueue("other").setPartition(index));
    }
    assertThat(others)
        .map(other -> sendEnqueue(script, other).getFailure().getCode())
        .containsOnly(FailureCode.REQUEST_ID_CONFLICT);
    assertThat(sendEnqueue(script, first)).isEqualTo(firstResponse);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void enqueueWithAReusedGeneratedIdConflictsWhateverPartitionItNames(Layout layout) {
    ScriptedCluster script = createCluster(layout);
    String requestId =
        RequestIds.generateId(Cluster.WALL_ORIGIN_MILLIS, script.scheduler.getRandom());
    EnqueueRequest.Builder first = newEnqueue("key").setRequestId(requestId).setPartition(0);
    Response firstResponse = sendEnqueue(script, first);

    for (int index = 0; index < PARTITION_COUNT; index++) {
      var other = newEnqueue("other").setRequestId(requestId).setPartition(index);
      assertThat(sendEnqueue(script, other).getFailure().getCode())
          .isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    }
    assertThat(sendEnqueue(script, first)).isEqualTo(firstResponse);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void writeWithTheIdOfARefusedConditionConflicts(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of("key"));
    var put = PutStateRequest.newBuilder().setKey("key").setToken(1).setRequestId("write");

    assertThat(List.of(9, 0, 9))
        .map(version -> Request.newBuilder().setPutState(put.setExpectedVersion(version)))
        .map(request -> sendRequest(script, request).getFailure().getCode())
        .containsExactly(
            FailureCode.VERSION_MISMATCH,
            FailureCode.REQUEST_ID_CONFLICT,
            FailureCode.VERSION_MISMATCH);
  }

  @Test
  void enqueueWithAReusedGeneratedIdConflictsWhateverItsPartitionCount() {
    ScriptedCluster script = createCluster(Layout.OBJECTS);
    String requestId =
        RequestIds.generateId(Cluster.WALL_ORIGIN_MILLIS, script.scheduler.getRandom());
    for (int index = 0; index < 4 * PARTITION_COUNT; index++) {
      var enqueue = newEnqueue("key" + index).setRequestId(requestId);
      sendEnqueue(script, enqueue.setPartitionCount(PARTITION_COUNT));
    }
    long readyCount = script.getStatistics().getReadyCount();

    KnownIssue.expectFailure(() -> assertThat(readyCount).isEqualTo(1));
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void enqueueWithTheIdOfAConfigurationConflicts(Layout layout, boolean isNewQueue) {
    ScriptedCluster script = isNewQueue ? new ScriptedCluster(layout) : createCluster(layout);
    Response configured = script.sendUnrecorded(newConfiguration("reused"));
    assertThat(configured.hasFailure()).isFalse();

    Response response = sendEnqueue(script, newEnqueue("").setRequestId("reused"));

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    assertThat(script.sendUnrecorded(newConfiguration("reused"))).isEqualTo(configured);
  }

  @ParameterizedTest
  @EnumSource
  void configurationWithTheIdOfAnEnqueueChangesNothing(Layout layout) {
    ScriptedCluster script = createCluster(layout);
    sendEnqueue(script, newEnqueue("").setRequestId("reused"));

    Response response = script.sendUnrecorded(newConfiguration("reused"));

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    assertThat(script.getStatistics().getSettings().getMaxAttempts()).isZero();
  }

  @Test
  void completionWithTheIdOfAnEnqueueConflicts() {
    ScriptedCluster script = createCluster(Layout.OBJECTS);
    sendEnqueue(script, newEnqueue("key").setPartition(0));
    Response dequeued =
        sendRequest(script, Request.newBuilder().setDequeue(newDequeue(QUEUE).setPartition(0)));
    Request.Builder complete = Request.newBuilder();
    complete
        .getCompleteBuilder()
        .setQueue(QUEUE)
        .setReceipt(dequeued.getDequeue().getMessages(0).getReceipt())
        .setRequestId("enqueue");

    FailureCode code = sendRequest(script, complete).getFailure().getCode();

    KnownIssue.expectFailure(() -> assertThat(code).isEqualTo(FailureCode.REQUEST_ID_CONFLICT));
  }

  @ParameterizedTest
  @EnumSource
  void dequeueWithAReusedIdTakesNothingFromAnotherPartition(Layout layout) {
    assertThat(countDeliveriesWithOneId(createCluster(layout), "dequeue")).isEqualTo(1);
  }

  @Test
  void dequeueWithAReusedGeneratedIdTakesNothingFromAnotherPartition() {
    ScriptedCluster script = createCluster(Layout.OBJECTS);
    long deliveryCount =
        countDeliveriesWithOneId(
            script,
            RequestIds.generateId(Cluster.WALL_ORIGIN_MILLIS, script.scheduler.getRandom()));

    KnownIssue.expectFailure(() -> assertThat(deliveryCount).isEqualTo(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ack", "nack", "extend"})
  void callOnATaskWithTheIdOfAnEnqueueConflicts(String operation) {
    ScriptedCluster script = createCluster(Layout.OBJECTS);
    sendEnqueue(script, newEnqueue("key").setPartition(0));
    Response dequeued =
        sendRequest(script, Request.newBuilder().setDequeue(newDequeue(QUEUE).setPartition(0)));
    String receipt = dequeued.getDequeue().getMessages(0).getReceipt();
    Request.Builder request = Request.newBuilder();
    switch (operation) {
      case "ack" ->
          request.getAckBuilder().setQueue(QUEUE).addReceipts(receipt).setRequestId("enqueue");
      case "nack" ->
          request.getNackBuilder().setQueue(QUEUE).addReceipts(receipt).setRequestId("enqueue");
      default ->
          request
              .getExtendBuilder()
              .setQueue(QUEUE)
              .addReceipts(receipt)
              .setVisibilityMs(10_000)
              .setRequestId("enqueue");
    }

    Response response = sendRequest(script, request);

    List<ReceiptResult> results =
        Stream.of(response.getAck(), response.getNack(), response.getExtend())
            .flatMap(receipts -> receipts.getResultsList().stream())
            .toList();
    KnownIssue.expectFailure(() -> assertThat(results).noneMatch(ReceiptResult::getOk));
  }

  @Test
  void configurationWithTheGeneratedIdOfAnEnqueueConflicts() {
    ScriptedCluster script = createCluster(Layout.OBJECTS);
    String requestId =
        RequestIds.generateId(Cluster.WALL_ORIGIN_MILLIS, script.scheduler.getRandom());
    assertThat(sendEnqueue(script, newEnqueue("").setRequestId(requestId)).hasEnqueue()).isTrue();

    FailureCode code = script.sendUnrecorded(newConfiguration(requestId)).getFailure().getCode();

    KnownIssue.expectFailure(() -> assertThat(code).isEqualTo(FailureCode.REQUEST_ID_CONFLICT));
  }

  private static long countDeliveriesWithOneId(ScriptedCluster script, String requestId) {
    for (int index = 0; index < PARTITION_COUNT; index++) {
      sendEnqueue(script, newEnqueue("").setRequestId("enqueue" + index).setPartition(index));
      listDequeuedIds(script, newDequeue(QUEUE).setRequestId(requestId).setPartition(index));
    }
    return script.getStatistics().getInFlightCount();
  }

  private static Request.Builder newConfiguration(String requestId) {
    Request.Builder configure = Request.newBuilder();
    configure
        .getConfigureQueueBuilder()
        .setQueue(QUEUE)
        .setRequestId(requestId)
        .getSettingsBuilder()
        .setPartitions(PARTITION_COUNT)
        .setMaxAttempts(3);
    return configure;
  }

  @ParameterizedTest
  @EnumSource
  void enqueueWhoseIdStopsBeingAheadDuringItsTaskIsRefusedOrStored(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.enqueueMessage("");
    List<Response> responses = new ArrayList<>();
    for (int readCount = 1; readCount <= 40; readCount++) {
      Response time = script.clients.createCall(GetClusterTimeRequest.newBuilder()).awaitSuccess();
      long idMillis = time.getGetClusterTime().getTimeMs() + RequestIds.MAX_LEAD_MILLIS + 100;
      for (ServerProcess process : script.cluster.getProcesses()) {
        AtomicInteger remainingCount = new AtomicInteger(readCount);
        process.setClockReadListener(
            () -> {
              if (remainingCount.decrementAndGet() == 0) {
                process.pauseForMillis(200);
              }
            });
      }
      String requestId = RequestIds.generateId(idMillis, script.scheduler.getRandom());
      responses.add(sendEnqueue(script, newEnqueue("").setRequestId(requestId)));
      script.scheduler.runForMillis(2_000);
    }

    long acceptedCount = responses.stream().filter(Response::hasEnqueue).count();
    assertThat(acceptedCount).isStrictlyBetween(0L, 40L);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(1 + acceptedCount);
  }

  private static ScriptedCluster createCluster(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
    return script;
  }

  private static EnqueueRequest.Builder newEnqueue(String key) {
    return EnqueueRequest.newBuilder()
        .setQueue(QUEUE)
        .setRequestId("enqueue")
        .addMessages(NewMessage.newBuilder().setKey(key));
  }

  private static Response sendEnqueue(ScriptedCluster script, EnqueueRequest.Builder enqueue) {
    return sendRequest(script, Request.newBuilder().setEnqueue(enqueue));
  }

  private static List<String> listDequeuedIds(
      ScriptedCluster script, DequeueRequest.Builder dequeue) {
    Response response = sendRequest(script, Request.newBuilder().setDequeue(dequeue));
    return Lists.transform(response.getDequeue().getMessagesList(), Delivery::getMessageId);
  }

  /** Bypasses {@link ClientCall}, which gives every request an ID of its own. */
  private static Response sendRequest(ScriptedCluster script, Request.Builder request) {
    List<Response> responses = new ArrayList<>();
    new ClientConnection(
            script.scheduler,
            script.cluster,
            request.build(),
            false,
            false,
            (response, _) -> responses.add(response))
        .sendRequest("client", Network.Traffic.OTHER);
    script.measureMillisUntil(() -> !responses.isEmpty());
    return responses.getFirst();
  }
}
