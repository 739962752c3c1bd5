package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.RecordLog;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Request IDs that callers use again, on a key and on a queue of four partitions. */
final class RequestIdTest {
  private static final int PARTITION_COUNT = 4;

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void enqueueWithAReusedIdConflictsOnlyInItsPartition(Layout layout, boolean isGenerated) {
    ScriptedCluster script = createCluster(layout);
    String requestId = createId(script, isGenerated);
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      responses.add(
          sendEnqueue(
              script, newEnqueue("key" + index).setRequestId(requestId).setPartition(index)));
    }

    for (int index = 0; index < PARTITION_COUNT; index++) {
      var other = newEnqueue("other").setRequestId(requestId).setPartition(index);
      var retry = newEnqueue("key" + index).setRequestId(requestId).setPartition(index);
      assertThat(sendEnqueue(script, other).getFailure().getCode())
          .isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
      assertThat(sendEnqueue(script, retry)).isEqualTo(responses.get(index));
    }
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(PARTITION_COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void enqueueThatNamesNoPartitionConflictsWithAnother(Layout layout) {
    ScriptedCluster script = createCluster(layout);
    Response first = sendEnqueue(script, newEnqueue("key"));

    for (int index = 0; index < 2 * PARTITION_COUNT; index++) {
      assertThat(sendEnqueue(script, newEnqueue("other" + index)).getFailure().getCode())
          .isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    }

    assertThat(sendEnqueue(script, newEnqueue("key"))).isEqualTo(first);
    assertThat(script.getStatistics().getReadyCount()).isOne();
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

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void enqueuesThatAreRoutedByTheirKeysAreStoredOrConflict(Layout layout, boolean isGenerated) {
    ScriptedCluster script = createCluster(layout);
    String requestId = createId(script, isGenerated);
    List<FailureCode> codes = new ArrayList<>();
    for (int index = 0; index < 8 * PARTITION_COUNT; index++) {
      var enqueue = newEnqueue("key" + index).setRequestId(requestId);
      codes.add(
          sendEnqueue(script, enqueue.setPartitionCount(PARTITION_COUNT)).getFailure().getCode());
    }

    assertThat(codes)
        .filteredOn(code -> code != FailureCode.REQUEST_ID_CONFLICT)
        .hasSize(PARTITION_COUNT)
        .containsOnly(FailureCode.FAILURE_CODE_UNSPECIFIED);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(PARTITION_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, false, key", "OBJECTS, true, ''", "PACKED, false, ''", "PACKED, true, key"})
  void eachOperationWithOneIdIsAppliedOnce(Layout layout, boolean isGenerated, String key) {
    ScriptedCluster script = new ScriptedCluster(layout);
    String requestId = createId(script, isGenerated);
    Map<Request, Response> responsesByRequest = new LinkedHashMap<>();
    Consumer<Request.Builder> send =
        request -> responsesByRequest.put(request.build(), sendRequest(script, request));
    send.accept(newConfiguration(requestId));
    send.accept(
        Request.newBuilder().setEnqueue(newEnqueue(key).setRequestId(requestId).setPartition(0)));
    var dequeue = newDequeue(QUEUE).setPartition(0).setRequestId(requestId);
    String receipt =
        sendRequest(script, Request.newBuilder().setDequeue(dequeue))
            .getDequeue()
            .getMessages(0)
            .getReceipt();
    var extend =
        ExtendRequest.newBuilder().setQueue(QUEUE).addReceipts(receipt).setRequestId(requestId);
    assertThat(
            sendRequest(script, Request.newBuilder().setExtend(extend))
                .getExtend()
                .getResults(0)
                .getOk())
        .isTrue();
    var nack =
        NackRequest.newBuilder().setQueue(QUEUE).addReceipts(receipt).setRequestId(requestId);
    send.accept(Request.newBuilder().setNack(nack));
    receipt = listReceipts(script).getFirst();
    Request.Builder end = Request.newBuilder();
    if (key.isEmpty()) {
      end.getAckBuilder().setQueue(QUEUE).addReceipts(receipt).setRequestId(requestId);
    } else {
      end.getCompleteBuilder().setQueue(QUEUE).setReceipt(receipt).setRequestId(requestId);
    }
    send.accept(end);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);

    assertThat(responsesByRequest.values()).noneMatch(Response::hasFailure);
    responsesByRequest.forEach(
        (request, response) ->
            assertThat(sendRequest(script, request.toBuilder())).isEqualTo(response));
    GetQueueResponse status = script.getStatistics();
    assertThat(status.getReadyCount() + status.getInFlightCount()).isZero();
    assertThat(status.getSettings().getMaxAttempts()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void dequeueWithAReusedIdTakesOneMessageFromEachPartition(Layout layout, boolean isGenerated) {
    ScriptedCluster script = createCluster(layout);
    String requestId = createId(script, isGenerated);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      var enqueue = newEnqueue("").addMessages(NewMessage.getDefaultInstance()).setPartition(index);
      String messageId = sendEnqueue(script, enqueue).getEnqueue().getMessageIds(0);
      var dequeue = newDequeue(QUEUE).setRequestId(requestId).setPartition(index);
      assertThat(listDequeuedIds(script, dequeue)).containsExactly(messageId);
      assertThat(listDequeuedIds(script, dequeue)).containsExactly(messageId);
    }
    assertThat(script.getStatistics().getInFlightCount()).isEqualTo(PARTITION_COUNT);
  }

  /** Below feature level 4, the record of the enqueue does not name its operation. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void purgeWithTheIdOfAnEnqueueIsAppliedWholeAndOnce(Layout layout, boolean isUpgrading) {
    ScriptedCluster script =
        new ScriptedCluster(layout, isUpgrading ? Cluster::useRelease04 : _ -> {});
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
    for (int index = 0; index < PARTITION_COUNT; index++) {
      sendEnqueue(script, newEnqueue("").setRequestId("enqueue" + index).setPartition(index));
    }
    Request.Builder purge = Request.newBuilder();
    purge.getPurgeQueueBuilder().setQueue(QUEUE).setRequestId("enqueue1");

    Response first = sendRequest(script, purge);
    sendEnqueue(script, newEnqueue("").setRequestId("enqueue1").setPartition(1));
    sendEnqueue(script, newEnqueue("").setRequestId("later").setPartition(1));

    assertThat(first.getPurgeQueue().getMessageCount()).isEqualTo(PARTITION_COUNT);
    assertThat(sendRequest(script, purge)).isEqualTo(first);
    assertThat(script.getStatistics().getReadyCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void deletionWithTheIdOfAnotherDeletesNothing(Layout layout) {
    ScriptedCluster script = createCluster(layout);
    List<FailureCode> codes = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      String id =
          sendEnqueue(script, newEnqueue("").setPartition(index)).getEnqueue().getMessageIds(0);
      Request.Builder deletion = Request.newBuilder();
      deletion
          .getDeleteMessagesBuilder()
          .setQueue(QUEUE)
          .addMessageIds(id)
          .setRequestId("deletion");
      codes.add(sendRequest(script, deletion).getFailure().getCode());
    }

    assertThat(codes)
        .containsExactly(FailureCode.FAILURE_CODE_UNSPECIFIED, FailureCode.REQUEST_ID_CONFLICT);
    assertThat(script.getStatistics().getReadyCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void recordFromBeforeFeatureLevel4StillAnswersItsRetryAndConflicts(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout, Cluster::useRelease04);
    Response first = sendEnqueue(script, newEnqueue("key"));
    for (String address : script.cluster.getScenario().getAddresses()) {
      script.cluster.setMaxFeatureLevel(address, FeatureLevel.LATEST);
    }
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    Request.Builder needsLevel4 = Request.newBuilder();
    needsLevel4.getUpdateQueueSettingsBuilder().setQueue(QUEUE);
    script.scheduler.runForMillis(60_000);
    assertThat(sendRequest(script, needsLevel4).hasFailure()).isFalse();

    assertThat(sendEnqueue(script, newEnqueue("key"))).isEqualTo(first);
    assertThat(sendEnqueue(script, newEnqueue("other")).getFailure().getCode())
        .isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    assertThat(script.getStatistics().getReadyCount()).isOne();
  }

  private static String createId(ScriptedCluster script, boolean isGenerated) {
    return isGenerated
        ? RequestIds.generateId(Cluster.WALL_ORIGIN_MILLIS, script.scheduler.getRandom())
        : "chosen";
  }

  private static List<String> listReceipts(ScriptedCluster script) {
    Response response = sendRequest(script, Request.newBuilder().setDequeue(newDequeue(QUEUE)));
    return Lists.transform(response.getDequeue().getMessagesList(), Delivery::getReceipt);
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

  @Test
  void requestOnALaterPartitionDoesNotNeedTheFirst() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.enqueueMessage("");
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
    String firstName = new OperatorScript(script).getPartitionName(QUEUE, 0);

    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(firstName));

    assertThat(sendEnqueue(script, newEnqueue("").setPartition(2)).hasEnqueue()).isTrue();
  }

  // Format 1 took `partition` modulo the count, so it stored the records of 6 in partition 2.
  @ParameterizedTest
  @ValueSource(ints = {PARTITION_COUNT, 2 * PARTITION_COUNT})
  void retryWithAHighPartitionMeetsItsRecordOfFormat1(int laterCount) throws Exception {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, Cluster::useMigratedFormat);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
    EnqueueResponse enqueued = sendEnqueue(script, newEnqueue("").setPartition(2)).getEnqueue();
    DequeueRequest.Builder dequeue =
        newDequeue(QUEUE).setMaxMessages(1).setVisibilityMs(60_000).setRequestId("dequeue");
    assertThat(listDequeuedIds(script, dequeue.setPartition(2))).hasSize(1);
    Command.Builder oldEnqueue = Command.newBuilder();
    oldEnqueue
        .getEnqueueBuilder()
        .addAllBatches(EnqueuedBatches.encodeMessages(newEnqueue("").getMessagesList()));
    Command.Builder oldDequeue = Command.newBuilder();
    oldDequeue
        .getDequeueBuilder()
        .setMaxMessages(1)
        .setVisibilityMs(60_000)
        .setOwner(dequeue.getOwner());
    script.rewriteRoots(
        version -> {
          for (RecordLog.Builder log : version.getRecordLogsBuilderList()) {
            log.clearHasPublicFingerprints();
            setCommandFingerprint(log, "enqueue", oldEnqueue.build());
            setCommandFingerprint(log, "dequeue", oldDequeue.build());
          }
        });
    script.configureQueue(QueueSettings.newBuilder().setPartitions(laterCount));

    assertThat(sendEnqueue(script, newEnqueue("").setPartition(6)).getEnqueue().getMessageIdsList())
        .isEqualTo(enqueued.getMessageIdsList());
    assertThat(listDequeuedIds(script, dequeue.setPartition(6)))
        .isEqualTo(enqueued.getMessageIdsList());
    assertThat(script.getStatistics().getReadyCount()).isZero();
  }

  /** A record starts with 12 bytes of its ID's digest, and then has the fingerprint. */
  private static void setCommandFingerprint(
      RecordLog.Builder log, String requestId, Command command) {
    String scope = "queue/" + QUEUE;
    long high = Digests.hashText(scope.length() + ":" + scope + requestId).high();
    byte[] tail = log.getTail().toByteArray();
    int offset = Bytes.indexOf(tail, Longs.toByteArray(high));
    if (offset >= 0) {
      ByteBuffer.wrap(tail).putInt(offset + 12, Digests.computeCrc32c(command.toByteString()));
      log.setTail(ByteString.copyFrom(tail));
    }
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
