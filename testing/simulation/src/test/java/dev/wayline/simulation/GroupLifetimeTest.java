package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.RootRef;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.StoreRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that outlast their retention or a recovery. */
final class GroupLifetimeTest {
  private static final String GROUP = "night";

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private final GroupScript groups = new GroupScript(script);
  private final CreateGroupRequest.Builder creation = groups.newPlainGroup(GROUP);

  @Test
  void cancelledGroupGetsNoDeliveryFromAGroupThatFinishesAfterTheRetention()
      throws CorruptObjectException {
    sendCall(CreateGroupRequest.newBuilder().setGroup(GROUP));
    var stage = CreateGroupRequest.newBuilder().setGroup("stage");
    stage
        .addFollowUpsBuilder()
        .setQueue("reports")
        .setGroup(GROUP)
        .setBody(script.clients.createPayload(100));
    sendCall(stage);
    enqueueMessage("stage");
    sendCall(CloseGroupRequest.newBuilder().setGroup("stage"));
    sendCall(CancelGroupRequest.newBuilder().setGroup(GROUP));
    script.scheduler.runForMillis(2_000);
    script.rewriteRoots(
        root -> root.setClockMs(root.getClockMs() + Limits.GROUP_RETENTION_MILLIS + 7_200_000));
    sendCall(GetGroupRequest.newBuilder().setGroup(GROUP));
    script.scheduler.runForMillis(10_000);

    script.createAck(QUEUE, script.dequeueMessages(newDequeue(QUEUE))).awaitSuccess();
    List<Delivery> reports = script.dequeueMessages(newDequeue("reports"));

    assertThat(sendCall(GetGroupRequest.newBuilder().setGroup("stage")).getGetGroup().getState())
        .isEqualTo("finished");
    assertThat(reports).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupThatIsCreatedAgainAfterARecoveryWaitsForItsMessages(boolean isGroupRootLost) {
    sendCall(CreateGroupRequest.newBuilder().setGroup(GROUP));
    enqueueMessage(GROUP);
    script.createAck(QUEUE, script.dequeueMessages(newDequeue(QUEUE))).awaitSuccess();
    enqueueMessage(GROUP);
    recoverBucket(isGroupRootLost);

    sendCall(CreateGroupRequest.newBuilder().setGroup(GROUP));
    enqueueMessage(GROUP);
    sendCall(CloseGroupRequest.newBuilder().setGroup(GROUP));
    script.scheduler.runForMillis(5_000);

    GroupStatus status = sendCall(GetGroupRequest.newBuilder().setGroup(GROUP)).getGetGroup();
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(2);
    assertThat(status.getState()).isEqualTo("closed");
    assertThat(status.getPendingCount()).isEqualTo(2);
    assertThat(status.getDoneCount()).isEqualTo(isGroupRootLost ? 0 : 1);
    script.startConsumer();
    script.scheduler.runForMillis(5_000);
    assertThat(sendCall(GetGroupRequest.newBuilder().setGroup(GROUP)).getGetGroup().getState())
        .isEqualTo("failed");
  }

  @ParameterizedTest
  @CsvSource({"night, 0", "night, 2", "'', 0", "'', 2"})
  void groupFailsIfARollbackHasLostOneOfItsMessages(String firstGroup, int laterCount) {
    sendCall(CreateGroupRequest.newBuilder().setGroup(GROUP));
    enqueueMessage(firstGroup);
    script.createAck(QUEUE, script.dequeueMessages(newDequeue(QUEUE))).awaitSuccess();
    script.scheduler.runForMillis(2_000);
    String partitionName =
        script.cluster.getBucket().listRootNames().stream()
            .filter(name -> ObjectNames.parseRootName(name).kind() == RootRef.Kind.QUEUE)
            .collect(MoreCollectors.onlyElement());
    byte[] oldRoot = script.cluster.getStore().readObject(partitionName);
    enqueueMessage(GROUP);
    script.scheduler.runForMillis(2_000);
    script.cluster.killAllServers();
    script.scheduler.runForMillis(5_000);
    script.cluster.getBucket().disableChecks();
    script
        .cluster
        .getStore()
        .restoreObject(
            new ObjectSummary(partitionName, oldRoot.length, "old", 0), Body.of(oldRoot), 0);
    RecoveryRun recovery = new RecoveryRun(script.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    recovery.restartServers();

    for (int count = 0; count < laterCount; count++) {
      enqueueMessage(GROUP);
    }
    sendCall(CloseGroupRequest.newBuilder().setGroup(GROUP));
    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(10_000);

    GroupStatus status = sendCall(GetGroupRequest.newBuilder().setGroup(GROUP)).getGetGroup();
    assertThat(bodies).hasSize(laterCount);
    assertThat(status.getState()).isEqualTo("failed");
    assertThat(status.getReason()).contains("rollback");
  }

  @Test
  void lostGroupThatIsCreatedAgainWithOnlyDuplicatesWaitsForTheirOriginals() {
    groups.sendCall(creation.clone());
    groups.enqueueTasks(GROUP, "a");
    recoverBucket(true);

    repeatRun();

    assertThat(groups.getStatus(GROUP))
        .returns("closed", GroupStatus::getState)
        .returns(1L, GroupStatus::getPendingCount);
    groups.completeTask(groups.dequeueTask());
    assertFailure();
  }

  @Test
  void lostGroupThatIsCreatedAgainFailsWithMessagesInOtherQueues() {
    groups.sendCall(creation.clone());
    groups.enqueueTasks(GROUP, "a");
    groups.completeTask(groups.dequeueTask(), groups.newFollowUp("children"));
    recoverBucket(true);

    repeatRun();

    assertFailure();
    assertThat(groups.drainQueue("children")).hasSize(1);
  }

  @Test
  void lostGroupThatIsCreatedAgainFailsWithoutAnEnqueue() {
    groups.sendCall(creation.clone());
    groups.enqueueTasks(GROUP, "");
    recoverBucket(true);
    // The queue is lost with the catalog. This adds it again, as the CLI's recovery does.
    groups.enqueueTasks("", "");
    script.scheduler.runForMillis(2_000);

    groups.sendCall(creation.clone());
    groups.closeGroup(GROUP);

    assertFailure();
  }

  /** The only trace of the lost group is in a partition that no server has loaded. */
  @Test
  void lostGroupThatIsCreatedAgainFailsBeforeItsMemberIsLoaded() {
    groups.sendCall(creation.clone());
    groups.enqueueTasks(GROUP, "");
    recoverBucket(true);

    groups.sendCall(creation.clone());
    groups.closeGroup(GROUP);
    script.scheduler.runForMillis(2_000);

    String state = groups.getStatus(GROUP).getState();
    groups.enqueueTasks("", "");
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(2);
    KnownIssue.expectFailure(() -> assertThat(state).isNotEqualTo("finished"));
  }

  @Test
  void lostGroupThatHadFailedDoesNotFinishWithItsDuplicates() {
    groups.sendCall(creation.clone());
    groups.enqueueTasks(GROUP, "a");
    groups.sendCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    groups.closeGroup(GROUP);
    recoverBucket(true);

    repeatRun();

    assertFailure();
  }

  @Test
  void groupThatHadFinishedAtARecoveryAcceptsARepeatOfItsRun() {
    groups.sendCall(creation.clone());
    groups.enqueueTasks(GROUP, "a");
    groups.closeGroup(GROUP);
    groups.completeTask(groups.dequeueTask());
    recoverBucket(false);

    repeatRun();

    assertThat(groups.getStatus(GROUP).getState()).isEqualTo("finished");
    assertThat(groups.drainQueue(GroupScript.REPORTS)).hasSize(1);
  }

  @Test
  void groupFromAfterARecoveryFinishesWithItsOwnDuplicates() {
    recoverBucket(false);
    groups.sendCall(creation.clone());
    groups.enqueueTasks(GROUP, "a");

    repeatRun();

    groups.completeTask(groups.dequeueTask());
    assertThat(groups.drainQueue(GroupScript.REPORTS)).hasSize(1);
  }

  private void assertFailure() {
    assertThat(groups.getStatus(GROUP))
        .returns("failed", GroupStatus::getState)
        .matches(status -> status.getReason().contains("rollback"));
    assertThat(groups.drainQueue(GroupScript.REPORTS)).isEmpty();
  }

  private void repeatRun() {
    groups.sendCall(creation.clone());
    assertThat(groups.enqueueTasks(GROUP, "a").getEnqueue().getDuplicateIndexesList()).hasSize(1);
    groups.closeGroup(GROUP);
  }

  private void recoverBucket(boolean isGroupRootLost) {
    script.scheduler.runForMillis(2_000);
    script.cluster.killAllServers();
    script.scheduler.runForMillis(5_000);
    if (isGroupRootLost) {
      String groupRootName =
          ObjectNames.getRootName(GroupIds.getGroupRoot(script.cluster.getFormat(), GROUP));
      script.cluster.getBucket().disableChecks();
      script
          .cluster
          .getStore()
          .submitRequest(
              "operator",
              new StoreRequest.Delete(List.of(groupRootName)),
              script.scheduler,
              _ -> {});
    }
    RecoveryRun recovery = new RecoveryRun(script.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    recovery.restartServers();
  }

  private void enqueueMessage(String group) {
    NewMessage message = script.createMessage("").toBuilder().setGroup(group).build();
    script.createEnqueue(QUEUE, List.of(message)).awaitSuccess();
  }

  private Response sendCall(Message.Builder request) {
    return script.clients.createCall(request).awaitSuccess();
  }
}
