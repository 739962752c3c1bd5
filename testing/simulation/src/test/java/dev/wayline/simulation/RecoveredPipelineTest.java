package dev.wayline.simulation;

import static dev.wayline.simulation.OperatorScript.ALERTS;
import static dev.wayline.simulation.OperatorScript.REPORTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ResumeQueueRequest;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.StoredRows;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups, follow-ups and checkpoints after {@code recover} and {@code restore}. */
final class RecoveredPipelineTest {
  private static final String GROUP = "night";
  private static final String EXTRACT = "extract";
  private static final String LOAD = "load";
  private static final String CATALOG_NAME = ObjectNames.getRootName(RootId.CATALOG);

  @ParameterizedTest
  @CsvSource({"OBJECTS, 0", "OBJECTS, 4", "PACKED, 0"})
  void groupFromBeforeARecoveryFailsAfterARestore(Layout layout, int shardCount) {
    OperatorScript operator = startGroup(layout);

    StoppedBucket recovered = operator.recoverBucket(operator.stopServers());
    operator.startServers(operator.moveBucket(recovered, shardCount));

    assertThat(operator.drainQueue(EXTRACT)).containsExactly("key");
    assertThat(operator.getStatus(GROUP).getState()).isEqualTo("failed");
    assertThat(operator.drainQueue(REPORTS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void groupFromAfterARecoveryFinishesAfterARestore(int shardCount) {
    OperatorScript operator = new OperatorScript(new ScriptedCluster(Layout.OBJECTS));
    operator.startServers(operator.recoverBucket(operator.stopServers()));
    createClosedGroup(operator);

    operator.startServers(operator.moveBucket(operator.stopServers(), shardCount));

    assertThat(operator.drainQueue(EXTRACT)).containsExactly("key");
    assertThat(operator.drainQueue(REPORTS)).containsExactly(GROUP);
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void groupFailsAfterTheLossOfAFollowUp(Layout layout) {
    OperatorScript operator = startGroup(layout);
    operator.completeTask(EXTRACT, LOAD);
    operator.script.scheduler.runForMillis(5_000);
    // Only its next commit removes the relayed follow-up from the source's outbox.
    operator.enqueueTask(EXTRACT, "other", "");
    StoppedBucket stopped = operator.stopServers();
    assertThat(stopped.bucket.objects.remove(operator.getPartitionName(LOAD, 0))).isNotNull();

    operator.startServers(operator.recoverBucket(stopped));

    GroupStatus status = operator.getStatus(GROUP);
    assertThat(status.getState()).isEqualTo("failed");
    assertThat(status.getPendingCount()).isZero();
    assertThat(status.getRemovedCount()).isOne();
    assertThat(operator.drainQueue(ALERTS)).containsExactly(GROUP);
  }

  @Test
  void groupFailsAfterTheLossOfAFollowUpsObject() {
    OperatorScript operator = startGroup(Layout.OBJECTS);
    assertThat(operator.drainQueue(LOAD)).isEmpty();
    String destination = operator.getPartitionName(LOAD, 0);
    operator.script.cluster.setStoreRequestFilter(
        (_, request) -> !request.names().contains(destination));
    int bodyBytes = 200_000;
    operator.sendCall(
        CompleteRequest.newBuilder()
            .setQueue(EXTRACT)
            .setReceipt(operator.dequeueMessages(EXTRACT, 1).getFirst().getReceipt())
            .addFollowUps(OperatorScript.createFollowUp(LOAD, "x".repeat(bodyBytes))));
    operator.script.scheduler.runForMillis(3_000);
    // A conversion stores the payload apart from the rows, whose loss makes a root unusable.
    StoppedBucket stopped = operator.moveBucket(operator.stopServers(), 8);
    operator.script.cluster.setStoreRequestFilter((_, _) -> true);
    assertThat(stopped.bucket.objects.values().removeIf(body -> body.size() >= bodyBytes)).isTrue();
    FaultInjector.expectCorruptionReports(operator.script.scheduler);

    operator.startServers(operator.recoverBucket(stopped));

    assertThat(operator.getStatus(GROUP).getState()).isEqualTo("failed");
  }

  /** Its alert would otherwise run beside that follow-up. */
  @Test
  void recoveredGroupWaitsForAFollowUpInTransit() {
    OperatorScript operator = startGroup(Layout.OBJECTS);
    operator.startServers(operator.recoverBucket(operator.stopServers()));
    assertThat(operator.drainQueue(LOAD)).isEmpty();
    String destination = operator.getPartitionName(LOAD, 0);
    operator.script.cluster.setStoreRequestFilter(
        (_, request) -> !request.names().contains(destination));

    operator.completeTask(EXTRACT, LOAD);
    operator.script.scheduler.runForMillis(30_000);

    assertThat(operator.drainQueue(ALERTS)).isEmpty();
    operator.script.cluster.setStoreRequestFilter((_, _) -> true);
    operator.script.scheduler.runForMillis(60_000);
    assertThat(operator.drainQueue(LOAD)).containsExactly("key");
    assertThat(operator.drainQueue(ALERTS)).containsExactly(GROUP);
  }

  @Test
  void followUpsArriveAfterTheLossOfTheFormat() {
    OperatorScript operator = new OperatorScript(new ScriptedCluster(Layout.OBJECTS));
    operator.startServers(operator.moveBucket(operator.moveBucket(operator.stopServers(), 0), 0));
    operator.enqueueTask(EXTRACT, "first", "");
    operator.completeTask(EXTRACT, LOAD);
    assertThat(operator.drainQueue(LOAD)).containsExactly("first");
    StoppedBucket stopped = operator.stopServers();
    Format lost = stopped.getFormat();
    stopped.bucket.objects.remove(operator.getPartitionName(EXTRACT, 0));
    OperatorScript.replaceFormat(stopped, lost);

    StoppedBucket recovered = operator.recoverBucket(stopped);
    operator.startServers(recovered);
    operator.enqueueTask(EXTRACT, "second", "");
    operator.completeTask(EXTRACT, LOAD);

    assertThat(operator.drainQueue(LOAD)).containsExactly("second");
    assertThat(recovered.getFormat().getGeneration()).isGreaterThan(lost.getGeneration());
  }

  @Test
  void secondRecoveryFailsGroupsAfterTheLossOfTheFormatAndTheAlarm() {
    OperatorScript operator = new OperatorScript(new ScriptedCluster(Layout.OBJECTS));
    operator.startServers(operator.recoverBucket(operator.stopServers()));
    createClosedGroup(operator);
    StoppedBucket stopped = operator.stopServers();
    stopped.bucket.objects.remove(ObjectNames.ALARM);
    OperatorScript.replaceFormat(stopped, stopped.getFormat());

    operator.startServers(operator.recoverBucket(stopped));

    assertThat(operator.drainQueue(EXTRACT)).containsExactly("key");
    assertThat(operator.getStatus(GROUP).getState()).isEqualTo("failed");
  }

  @Test
  void followUpCreatesItsQueueAfterTheLossOfTheCatalog() {
    OperatorScript operator = startGroup(Layout.PACKED);
    StoppedBucket stopped = operator.stopServers();
    stopped.bucket.objects.remove(CATALOG_NAME);

    operator.startServers(operator.recoverBucket(stopped));
    operator.drainQueue(EXTRACT);
    operator.script.scheduler.runForMillis(10_000);

    var get = GetQueueRequest.newBuilder().setQueue(ALERTS);
    assertThat(operator.sendCall(get).getGetQueue().getPartitionCount()).isOne();
    assertThat(operator.drainQueue(ALERTS)).containsExactly(GROUP);
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void queueWhoseLimitIsLostIsPausedUntilItsResumption(Layout layout) {
    OperatorScript operator = startGroup(layout);
    operator.sendCall(PutLimitRequest.newBuilder().setLimit("database").setMaxConcurrent(1));
    var configure = ConfigureQueueRequest.newBuilder().setQueue(EXTRACT);
    configure.getSettingsBuilder().getLimitsBuilder().addNames("database");
    operator.sendCall(configure);
    StoppedBucket stopped = operator.stopServers();
    stopped.bucket.objects.remove(CATALOG_NAME);

    operator.startServers(operator.recoverBucket(stopped));

    assertThat(operator.drainQueue(EXTRACT)).isEmpty();
    var get = GetQueueRequest.newBuilder().setQueue(EXTRACT);
    assertThat(operator.sendCall(get).getGetQueue().getPauseReason()).contains("database");
    operator.sendCall(ResumeQueueRequest.newBuilder().setQueue(EXTRACT));
    assertThat(operator.drainQueue(EXTRACT)).containsExactly("key");
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void queueThatRelease05StoredWithoutPartitionsWorks(Layout layout) throws CorruptObjectException {
    OperatorScript operator = startGroup(layout);
    StoppedBucket stopped = operator.stopServers();
    QueueEntry queue =
        QueueEntry.newBuilder().setName(LOAD).setVersion(1).setPartitionIndexLimit(1).build();
    RootVersion catalog =
        Envelope.decodeObject(
            stopped.bucket.objects.get(CATALOG_NAME), Envelope.Kind.ROOT, RootVersion.parser());
    var rows = CatalogMachine.listRows(stopped.getFormat(), queue);
    stopped.bucket.objects.put(
        CATALOG_NAME,
        RootCodec.encodeRoot(
            catalog.toBuilder()
                .setPaged(StoredRows.replaceRows(catalog.getPaged(), List.of(), rows))));

    operator.startServers(stopped);
    operator.completeTask(EXTRACT, LOAD);
    operator.enqueueTask(LOAD, "other", "");

    assertThat(operator.drainQueue(LOAD)).containsExactlyInAnyOrder("key", "other");
    configurePartitions(operator, LOAD, 3);
    operator.enqueueTask(LOAD, "third", "");
    assertThat(operator.drainQueue(LOAD)).containsExactly("third");
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, 4", "PACKED, 0", "PACKED, 2"})
  void taskKeepsItsProgressInAnotherLayout(Layout layout, int shardCount) {
    OperatorScript operator = startGroup(layout);
    Delivery task = operator.dequeueMessages(EXTRACT, 1).getFirst();
    operator.sendCall(
        PutStateRequest.newBuilder()
            .setKey("key")
            .setToken(task.getToken())
            .setData(ByteString.copyFromUtf8("half")));
    operator.sendCall(NackRequest.newBuilder().setQueue(EXTRACT).addReceipts(task.getReceipt()));

    operator.startServers(operator.moveBucket(operator.stopServers(), shardCount));

    assertThat(operator.dequeueMessages(EXTRACT, 1).getFirst().getState().getIsProgress()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"PACKED, 2", "PACKED, 0", "OBJECTS, 2"})
  void groupCountsTheMessagesOfRetiredPartitionsAfterARestore(Layout layout, int shardCount) {
    OperatorScript operator = new OperatorScript(new ScriptedCluster(layout));
    operator.createGroup(GROUP);
    configurePartitions(operator, EXTRACT, 8);
    for (int index = 0; index < 8; index++) {
      operator.sendCall(
          EnqueueRequest.newBuilder()
              .setQueue(EXTRACT)
              .setPartition(index)
              .addMessages(NewMessage.newBuilder().setGroup(GROUP)));
    }
    assertThat(operator.drainQueue(EXTRACT)).hasSize(8);
    configurePartitions(operator, EXTRACT, 1);
    operator.script.scheduler.runForMillis(60_000);
    operator.enqueueTask(EXTRACT, "key", GROUP);

    operator.startServers(operator.moveBucket(operator.stopServers(), shardCount));
    operator.closeGroup(GROUP);

    assertThat(operator.getStatus(GROUP).getPendingCount()).isOne();
    assertThat(operator.drainQueue(EXTRACT)).containsExactly("key");
    assertThat(operator.getStatus(GROUP).getDoneCount()).isEqualTo(9);
    assertThat(operator.drainQueue(REPORTS)).containsExactly(GROUP);
  }

  private static OperatorScript startGroup(Layout layout) {
    OperatorScript operator = new OperatorScript(new ScriptedCluster(layout));
    createClosedGroup(operator);
    return operator;
  }

  private static void createClosedGroup(OperatorScript operator) {
    operator.createGroup(GROUP);
    operator.enqueueTask(EXTRACT, "key", GROUP);
    operator.closeGroup(GROUP);
  }

  private static void configurePartitions(OperatorScript operator, String queue, int count) {
    operator.sendCall(
        ConfigureQueueRequest.newBuilder()
            .setQueue(queue)
            .setSettings(QueueSettings.newBuilder().setPartitions(count)));
  }
}
