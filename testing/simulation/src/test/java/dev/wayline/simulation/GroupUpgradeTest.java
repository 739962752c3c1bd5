package dev.wayline.simulation;

import static dev.wayline.simulation.GroupScript.REPORTS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DescribeGroupRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveGroupRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResumeQueueRequest;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.StoredRows;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups and unique IDs that were stored at feature level 3. */
@ParameterizedClass
@EnumSource(Layout.class)
final class GroupUpgradeTest {
  private static final String GROUP = "night";

  private final Layout layout;
  private final ScriptedCluster script;
  private final GroupScript groups;

  GroupUpgradeTest(Layout layout) {
    this.layout = layout;
    script = new ScriptedCluster(layout, Cluster::useRelease04);
    groups = new GroupScript(script);
    groups.sendCall(groups.newPlainGroup(GROUP));
  }

  @Test
  void failureBelowLevel4IsStoredAsACancellation() {
    groups.sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup("extract")
            .addFollowUps(groups.newFollowUp(QUEUE).setGroup(GROUP)));
    groups.enqueueTasks("extract", "");
    List.of(GROUP, "extract").forEach(groups::closeGroup);

    groups.sendCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE));

    assertThat(groups.getStatus(GROUP).getState()).isEqualTo("cancelled");
    assertThat(groups.drainQueue(REPORTS)).isEmpty();
  }

  @Test
  void newFieldsWaitForLevel4() {
    groups.enqueueTasks(GROUP, "");
    Delivery task = groups.dequeueTask();
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    var skip =
        DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addMessageIds("0-1").setSkip(true);

    assertThat(
            List.of(
                Request.newBuilder().setCreateGroup(groups.newGroup("new")),
                Request.newBuilder().setDeleteMessages(skip),
                Request.newBuilder().setListGroups(ListGroupsRequest.newBuilder()),
                Request.newBuilder()
                    .setDescribeGroup(DescribeGroupRequest.newBuilder().setGroup(GROUP)),
                Request.newBuilder()
                    .setRedriveGroup(RedriveGroupRequest.newBuilder().setGroup(GROUP)),
                Request.newBuilder()
                    .setPauseQueue(PauseQueueRequest.newBuilder().setQueue(QUEUE).setReason("x")),
                Request.newBuilder()
                    .setResumeQueue(ResumeQueueRequest.newBuilder().setQueue(QUEUE)),
                Request.newBuilder()
                    .setListMessages(
                        ListMessagesRequest.newBuilder().setQueue(QUEUE).setKey("key")),
                Request.newBuilder()
                    .setComplete(
                        complete.addFollowUps(groups.newFollowUp(QUEUE).setNoGroup(true)))))
        .extracting(request -> script.sendUnrecorded(request).getFailure())
        .allMatch(failure -> failure.getCode() == FailureCode.UNAVAILABLE)
        .allMatch(failure -> failure.getMessage().contains("needs feature level 4"));
  }

  @Test
  void olderGroupIsListedDescribedAndRedriven() {
    groups.enqueueMessages(QUEUE, GROUP, 1);
    groups.createDeadLetters(QUEUE, 1);
    upgradeServers();

    assertThat(
            groups
                .sendCall(ListGroupsRequest.newBuilder().setMinAgeMs(1))
                .getListGroups()
                .getGroupsList())
        .singleElement()
        .returns(false, GroupDescription::hasAgeMs);
    assertThat(groups.describeGroup(GROUP).getAwaitedMessagesList())
        .extracting(ListedMessage::getQueue)
        .containsExactly(QUEUE);
    groups.sendCall(RedriveGroupRequest.newBuilder().setGroup(GROUP));
    assertThat(groups.drainQueue(QUEUE)).hasSize(1);
  }

  @Test
  void olderGroupFailsForAnOlderPurge() {
    groups.enqueueTasks(GROUP, "");
    groups.sendCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    upgradeServers();

    groups.closeGroup(GROUP);

    assertThat(groups.getStatus(GROUP))
        .returns("failed", GroupStatus::getState)
        .matches(status -> status.getReason().contains("were removed"));
    assertThat(groups.drainQueue(REPORTS)).isEmpty();
  }

  @Test
  void olderGroupIsNotInherited() {
    groups.enqueueTasks(GROUP, "");
    groups.closeGroup(GROUP);
    upgradeServers();

    groups.completeTask(groups.dequeueTask(), groups.newFollowUp(QUEUE));

    assertThat(groups.drainQueue(REPORTS)).hasSize(1);
    assertThat(groups.dequeueTask().getGroup()).isEmpty();
  }

  @Test
  void olderUniqueIdIsRefusedInAGroupThatCannotHaveItsMessage() {
    groups.enqueueTasks(GROUP, "a");
    groups.sendCall(groups.newPlainGroup("old rerun"));
    assertRefusal("old rerun");
    upgradeServers();
    groups.sendCall(groups.newPlainGroup("new rerun"));
    groups.enqueueTasks("new rerun", "b");

    assertRefusal("old rerun");
    assertRefusal("new rerun");
    assertThat(groups.enqueueTasks(GROUP, "a").getEnqueue().getDuplicateIndexesList()).hasSize(1);
    List.of(GROUP, "new rerun").forEach(groups::cancelGroup);
    script.scheduler.runForMillis(10_000);
    assertRefusal("new rerun");
    assertRefusal("absent");
    assertThat(groups.enqueueTasks(GROUP, "a").getEnqueue().getDuplicateIndexesList()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ready", "in flight", "dead"})
  void olderUniqueIdIsRefusedInAnOlderGroupWithItsOwnMessages(String state) {
    groups.enqueueTasks(GROUP, "a");
    if (state.equals("dead")) {
      groups.createDeadLetters(QUEUE, 1);
    }
    groups.sendCall(groups.newPlainGroup("other"));
    groups.enqueueTasks("other", "b");
    upgradeServers();
    if (state.equals("in flight")) {
      assertThat(groups.dequeueTask().getGroup()).isEqualTo(GROUP);
    }

    Response response = groups.enqueueTasks("other", "a");

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
    assertThat(groups.enqueueTasks("other", "b").getEnqueue().getDuplicateIndexesList()).hasSize(1);
  }

  /** In {@code objects}, this batch is spread over partitions, and only the first is searched. */
  @Test
  void olderUniqueIdOfAMovedMessageIsRefusedInAnOlderGroupWithItsOwnMessages() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    List<NewMessage> tasks =
        IntStream.range(0, 2_000)
            .mapToObj(
                index ->
                    script.createMessage("key" + index).toBuilder()
                        .setGroup(GROUP)
                        .setUniqueId("id" + index)
                        .build())
            .toList();
    script.createEnqueue(QUEUE, tasks).awaitSuccess();
    groups.sendCall(groups.newPlainGroup("other"));
    groups.enqueueTasks("other", "b");
    upgradeServers();

    List<FailureCode> codes =
        IntStream.range(0, 20)
            .mapToObj(
                index -> groups.enqueueTasks("other", "id" + 100 * index).getFailure().getCode())
            .toList();

    if (layout == Layout.OBJECTS) {
      KnownIssue.expectFailure(() -> assertThat(codes).containsOnly(FailureCode.INVALID_ARGUMENT));
    } else {
      assertThat(codes).containsOnly(FailureCode.INVALID_ARGUMENT);
    }
  }

  /** No row names the group of a message that has left its queue. */
  @Test
  void olderUniqueIdOfARemovedMessageIsRefusedInAnOlderGroupWithItsOwnMessages() {
    groups.enqueueTasks(GROUP, "a");
    groups.sendCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    groups.sendCall(groups.newPlainGroup("other"));
    groups.enqueueTasks("other", "b");
    upgradeServers();

    Response response = groups.enqueueTasks("other", "a");

    KnownIssue.expectFailure(
        () -> assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT));
  }

  @Test
  void groupDoesNotFinishAfterARecoveryBelowLevel4() {
    groups.enqueueTasks(GROUP, "");
    groups.closeGroup(GROUP);
    script.cluster.killAllServers();
    script.scheduler.runForMillis(5_000);
    RecoveryRun recovery = new RecoveryRun(script.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    upgradeServers();

    groups.completeTask(groups.dequeueTask());

    assertThat(groups.getStatus(GROUP))
        .returns("failed", GroupStatus::getState)
        .matches(status -> status.getReason().contains("rollback"));
    assertThat(groups.drainQueue(REPORTS)).isEmpty();
  }

  @Test
  void olderStageFinishesAfterItsEarlierStage() {
    groups.sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup("extract")
            .addFollowUps(groups.newFollowUp(QUEUE).setKey("key").setGroup(GROUP)));
    List.of(GROUP, "extract").forEach(groups::closeGroup);
    upgradeServers();

    groups.completeTask(groups.dequeueTask());

    assertThat(groups.getStatus(GROUP).getState()).isEqualTo("finished");
  }

  @Test
  void stageDoesNotFinishAfterRelease04HasCancelledItsEarlierStage() throws CorruptObjectException {
    groups.sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup("extract")
            .addFollowUps(groups.newFollowUp(QUEUE).setGroup(GROUP)));
    groups.cancelGroup("extract");
    assertThat(groups.getStatus(GROUP).getRemovedCount()).isEqualTo(1);
    script.rewriteRoots(GroupUpgradeTest::clearMessageCounts);
    upgradeServers();

    groups.closeGroup(GROUP);

    assertThat(groups.getStatus(GROUP))
        .returns("failed", GroupStatus::getState)
        .returns(1L, GroupStatus::getRemovedCount);
    assertThat(groups.drainQueue(REPORTS)).isEmpty();
  }

  /** A cancel on 0.4.0 ends the stage's reservation without counting a removed message. */
  private static void clearMessageCounts(RootVersion.Builder version) {
    List<Row> rows = StoredRows.listInlineRows(version.getResident());
    for (int index = 0; index < rows.size(); index++) {
      Entry.Builder entry = rows.get(index).getEntry().toBuilder();
      if (entry.hasMemberCounts()) {
        ByteString row = version.getResident().getRows(index);
        ByteString key = row.substring(0, row.size() - entry.build().getSerializedSize());
        entry.getMemberCountsBuilder().getCountsBuilder().clearAddedCount().clearRemovedCount();
        version.getResidentBuilder().setRows(index, key.concat(entry.build().toByteString()));
      }
    }
  }

  private void assertRefusal(String group) {
    assertThat(groups.enqueueTasks(group, "a").getFailure().getMessage())
        .contains("unique_id \"a\"", "before feature level 4");
  }

  @Test
  void groupThatIsCreatedAsSoonAsEveryServerIsUpgradedIsInherited() {
    restartWithLatestRelease();
    var creation = groups.newPlainGroup("new");
    script.scheduler.runForMillis(3_000);
    for (int attemptCount = 0;
        script.sendUnrecorded(Request.newBuilder().setCreateGroup(creation)).hasFailure();
        attemptCount++) {
      assertThat(attemptCount).isLessThan(90);
      script.scheduler.runForMillis(1_000);
    }
    script.scheduler.runForMillis(90_000);
    groups.enqueueTasks("new", "");

    groups.completeTask(groups.dequeueTask(), groups.newFollowUp(QUEUE));

    assertThat(groups.dequeueTask().getGroup()).isEqualTo("new");
  }

  private void upgradeServers() {
    restartWithLatestRelease();
    script.scheduler.runForMillis(90_000);
  }

  private void restartWithLatestRelease() {
    for (String address : script.cluster.getScenario().getAddresses()) {
      script.cluster.setMaxFeatureLevel(address, FeatureLevel.LATEST);
    }
    script.cluster.killAllServers();
    script.cluster.startAllServers();
  }
}
