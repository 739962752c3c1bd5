package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RecordLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that change the catalog and several partitions, and are refused or interrupted. */
@ParameterizedClass
@EnumSource(Layout.class)
final class QueueAdministrationTest {
  private static final int PARTITION_COUNT = 4;
  private static final String REQUEST_ID = "nightly";

  private ScriptedCluster script;

  QueueAdministrationTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void callsThatShareTheIdOfAnEnqueueAreEachAppliedWhole() {
    script.configureQueue(
        QueueSettings.newBuilder().setPartitions(PARTITION_COUNT).setMaxAttempts(1));
    List<String> ids = new ArrayList<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      ids.add(
          script
              .clients
              .createCall(newEnqueue().setPartition(index))
              .awaitSuccess()
              .getEnqueue()
              .getMessageIds(0));
      Delivery delivery = script.dequeueMessages(newDequeue(QUEUE).setPartition(index)).getFirst();
      script.createNack(delivery, 0).awaitSuccess();
    }
    assertThat(
            script
                .sendUnrecorded(
                    Request.newBuilder().setEnqueue(newEnqueue().setRequestId(REQUEST_ID)))
                .hasEnqueue())
        .isTrue();
    var redrive = RedriveQueueRequest.newBuilder().setQueue(QUEUE).setRequestId(REQUEST_ID);

    Request.Builder redriveAll = Request.newBuilder().setRedriveQueue(redrive);
    Request.Builder redriveSome =
        Request.newBuilder().setRedriveQueue(redrive.addAllMessageIds(ids.subList(1, ids.size())));
    Request.Builder deleteMessages = Request.newBuilder();
    deleteMessages
        .getDeleteMessagesBuilder()
        .setQueue(QUEUE)
        .setRequestId(REQUEST_ID)
        .addAllMessageIds(ids.subList(1, ids.size()));
    Request.Builder purge = Request.newBuilder();
    purge.getPurgeQueueBuilder().setQueue(QUEUE).setRequestId(REQUEST_ID);
    Request.Builder deleteQueue = Request.newBuilder();
    deleteQueue.getDeleteQueueBuilder().setQueue(QUEUE).setRequestId(REQUEST_ID);

    assertThat(script.sendUnrecorded(redriveSome).getRedriveQueue().getMessageCount())
        .isEqualTo(PARTITION_COUNT - 1);
    assertThat(script.sendUnrecorded(redriveAll).getFailure().getCode())
        .isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    assertThat(script.getStatistics().getDeadCount()).isOne();
    assertThat(script.sendUnrecorded(deleteMessages).getDeleteMessages().getMessageCount())
        .isEqualTo(PARTITION_COUNT - 1);
    assertThat(script.sendUnrecorded(purge).getPurgeQueue().getMessageCount()).isEqualTo(2);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      script.sendUnrecorded(Request.newBuilder().setEnqueue(newEnqueue().setPartition(index)));
    }
    assertThat(script.sendUnrecorded(deleteQueue).getDeleteQueue().getMessageCount())
        .isEqualTo(PARTITION_COUNT);
  }

  /** Release 0.1.0 recorded a purge only in the partitions, and a deletion also in the catalog. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfAPurgeThatFormat1HasRecordedSparesLaterPartitions(boolean hasCatalogRecord)
      throws Exception {
    script = new ScriptedCluster(script.cluster.getScenario().layout(), Cluster::useMigratedFormat);
    script.enqueueMessage("");
    ClientCall purge = script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    purge.awaitSuccess();
    // A record ends with its outcome's length and the outcome, which in format 1 has no span.
    ByteString withIndexLimit =
        ByteString.copyFrom(new byte[] {4})
            .concat(
                Outcome.newBuilder()
                    .setPartitionIndexLimit(1)
                    .setOperation(Request.PURGE_QUEUE_FIELD_NUMBER)
                    .build()
                    .toByteString());
    List<ByteString> fingerprints = new ArrayList<>();
    script.rewriteRoots(
        version ->
            version.getRecordLogsList().stream()
                .map(RecordLog::getTail)
                .filter(tail -> tail.endsWith(withIndexLimit))
                .map(tail -> tail.substring(0, tail.size() - withIndexLimit.size()))
                .forEach(start -> fingerprints.add(start.substring(start.size() - Integer.BYTES))));
    List<RecordLog.Builder> changedLogs = new ArrayList<>();
    script.rewriteRoots(
        version -> {
          for (RecordLog.Builder log : version.getRecordLogsBuilderList()) {
            log.clearHasPublicFingerprints();
            // The commands of 0.1.0 were `open_queue: FIND_ANY` in the catalog, and `purge {}`.
            replaceFingerprint(
                log,
                fingerprints.getFirst(),
                log.getTail().endsWith(withIndexLimit) ? "b00403" : "d20300");
            if (log.getTail().endsWith(withIndexLimit)) {
              ByteString start =
                  log.getTail().substring(0, log.getTail().size() - withIndexLimit.size());
              changedLogs.add(
                  log.setTail(
                      hasCatalogRecord
                          ? start.concat(ByteString.copyFrom(new byte[] {0}))
                          : ByteString.EMPTY));
            }
          }
        });
    assertThat(changedLogs).hasSize(1);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(2));
    script.clients.createCall(newEnqueue().setPartition(1)).awaitSuccess();

    assertThat(purge.awaitSuccess().getPurgeQueue().getMessageCount()).isEqualTo(1);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(1);
  }

  private static void replaceFingerprint(
      RecordLog.Builder log, ByteString fingerprint, String hexCommand) {
    byte[] tail = log.getTail().toByteArray();
    int index = Bytes.indexOf(tail, fingerprint.toByteArray());
    if (index >= 0) {
      ByteBuffer.wrap(tail).putInt(index, Digests.computeCrc32c(ByteString.fromHex(hexCommand)));
      log.setTail(ByteString.copyFrom(tail));
    }
  }

  @Test
  void enqueueAfterAnInterruptedDeletionCreatesTheQueueAgain() {
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(5));
    interruptAfterCatalog(
        DeleteQueueRequest.newBuilder().setQueue(QUEUE), QueueSettings.newBuilder());
    assertThat(listQueues()).isEmpty();

    script.enqueueMessage("");

    assertThat(listQueues()).containsExactly(QUEUE);
  }

  @Test
  void messagesThatAnInterruptedDeletionHasLeftAreNotHidden() {
    script.enqueueMessage("");
    interruptAfterCatalog(
        DeleteQueueRequest.newBuilder().setQueue(QUEUE), QueueSettings.newBuilder());
    assertThat(listQueues()).isEmpty();

    assertThat(script.getStatistics().getReadyCount()).isEqualTo(1);
    script.scheduler.runForMillis(60_000);
    assertThat(listQueues()).containsExactly(QUEUE);
  }

  @Test
  void deletedQueueExistsAgainOnlyIfItsTaskInFlightFails() {
    script.enqueueMessage("key");
    Delivery task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    script.clients.createCall(DeleteQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    script.scheduler.runForMillis(60_000);
    Response response =
        script.clients.createCall(GetQueueRequest.newBuilder().setQueue(QUEUE)).awaitResponse();
    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.NOT_FOUND);
    assertThat(listQueues()).isEmpty();

    script.createNack(task, 0).awaitSuccess();
    script.scheduler.runForMillis(60_000);

    assertThat(listQueues()).containsExactly(QUEUE);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(1);
  }

  @Test
  void deletedQueueIsListedOnlyWhileAMessageWaitsInIt() {
    script.enqueueMessage("key");
    Delivery task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    script.clients.createCall(DeleteQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    var list =
        Request.newBuilder().setListMessages(ListMessagesRequest.newBuilder().setQueue(QUEUE));
    assertThat(script.sendUnrecorded(list).getFailure().getCode()).isEqualTo(FailureCode.NOT_FOUND);

    script.createNack(task, 0).awaitSuccess();

    assertThat(script.sendUnrecorded(list).getListMessages().getMessagesCount()).isOne();
  }

  @Test
  void interruptedConfigurationReachesThePartitions() {
    script.enqueueMessages(List.of("", ""));
    QueueSettings.Builder settings = QueueSettings.newBuilder().setMaxInFlight(1);
    interruptAfterCatalog(
        ConfigureQueueRequest.newBuilder().setQueue(QUEUE).setSettings(settings), settings);

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(2))).hasSize(1);
  }

  /** Kills the called server once the store has version 2 of the entry, with {@code settings}. */
  private void interruptAfterCatalog(Message.Builder operation, QueueSettings.Builder settings) {
    List<ServerProcess> servers = script.cluster.getProcesses();
    script.cluster.restrictClientsTo(servers.getLast().getAddress());
    // Each loop of the surviving server caches version 1, so its later calls carry no newer one.
    for (int count = 0; count < 20; count++) {
      script.getStatistics();
    }
    script.scheduler.runForMillis(5_000);
    String expectedEntry =
        QueueEntry.newBuilder()
            .setName(QUEUE)
            .setSettings(settings.setPartitions(1))
            .setVersion(2)
            .build()
            .toByteString()
            .toString(ISO_8859_1);
    String catalogName = ObjectNames.getRootName(RootId.CATALOG);

    script.cluster.restrictClientsTo(servers.getFirst().getAddress());
    script.clients.createCall(operation).withRetries(false).start(_ -> {});
    script.measureMillisUntil(
        () ->
            new String(script.cluster.getStore().readObject(catalogName), ISO_8859_1)
                .contains(expectedEntry));
    servers.getFirst().kill();
    script.cluster.restrictClientsTo(servers.getLast().getAddress());
    script.scheduler.runForMillis(15_000);
  }

  private EnqueueRequest.Builder newEnqueue() {
    return EnqueueRequest.newBuilder().setQueue(QUEUE).addMessages(script.createMessage(""));
  }

  private List<String> listQueues() {
    Response response = script.clients.createCall(ListQueuesRequest.newBuilder()).awaitSuccess();
    return response.getListQueues().getQueuesList().stream()
        .map(QueueDescription::getQueue)
        .toList();
  }
}
