package dev.wayline.simulation;

import static dev.wayline.simulation.GroupScript.ALERTS;
import static dev.wayline.simulation.GroupScript.REPORTS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.port.Layout;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's follow-ups mean that its work was done. */
@ParameterizedClass
@EnumSource(Layout.class)
final class GroupFailureTest {
  private static final String GROUP = "night";

  private final GroupScript groups;

  GroupFailureTest(Layout layout) {
    groups = new GroupScript(new ScriptedCluster(layout));
    groups.sendCall(groups.newGroup(GROUP));
  }

  @ParameterizedTest
  @ValueSource(strings = {"purge", "delete message", "delete queue"})
  void groupWithARemovedMessageFailsAfterItsOtherTasks(String removal) {
    List<String> ids = groups.enqueueTasks(GROUP, "", "").getEnqueue().getMessageIdsList();
    Delivery running = groups.dequeueTask();
    groups.sendCall(
        switch (removal) {
          case "purge" -> PurgeQueueRequest.newBuilder().setQueue(QUEUE);
          case "delete queue" -> DeleteQueueRequest.newBuilder().setQueue(QUEUE);
          default -> DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addMessageIds(ids.get(1));
        });
    String reason = "Messages of the group were purged or deleted from the queue \"queue\"";
    assertThat(groups.getStatus(GROUP))
        .returns("open", GroupStatus::getState)
        .returns(reason, GroupStatus::getReason);

    assertThat(groups.enqueueTasks(GROUP, "").hasEnqueue()).isTrue();
    groups.closeGroup(GROUP);
    groups.completeTask(running);
    assertThat(groups.drainQueue(ALERTS)).isEmpty();
    groups.completeTask(groups.dequeueTask());

    assertOnlyAlert("failure", "failed", reason);
    assertThat(groups.enqueueTasks(GROUP, "").getFailure().getCode())
        .isEqualTo(FailureCode.GROUP_CLOSED);
    assertThat(groups.cancelGroup(GROUP))
        .returns("failed", GroupStatus::getState)
        .returns(2L, GroupStatus::getDoneCount)
        .returns(1L, GroupStatus::getRemovedCount);
    assertThat(groups.drainQueue(ALERTS)).isEmpty();
  }

  @Test
  void groupFinishesWithoutItsSkippedMessages() {
    var skip = DeleteMessagesRequest.newBuilder().setQueue(QUEUE).setSkip(true);
    skip.addAllMessageIds(groups.enqueueTasks(GROUP, "", "").getEnqueue().getMessageIdsList());
    // A plain message in flight is the one kind that a deletion finds among the deliveries.
    var plain = groups.script.createMessage("").toBuilder().setGroup(GROUP).setPriority("high");
    groups.script.createEnqueue(QUEUE, List.of(plain.build())).awaitSuccess();
    skip.addMessageIds(groups.dequeueTask().getMessageId());
    groups.closeGroup(GROUP);

    groups.sendCall(skip);

    assertThat(groups.drainQueue(REPORTS)).hasSize(1);
    assertThat(groups.drainQueue(ALERTS)).isEmpty();
    assertThat(groups.getStatus(GROUP))
        .isEqualTo(
            GroupStatus.newBuilder()
                .setGroup(GROUP)
                .setState("finished")
                .setSkippedCount(3)
                .build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfTheFirstStageFailsEveryLaterOne(boolean isCancel) {
    createStage("transform", GROUP);
    createStage("extract", "transform");
    groups.enqueueTasks("extract", "");
    List.of(GROUP, "transform", "extract").forEach(groups::closeGroup);

    if (isCancel) {
      groups.cancelGroup("extract");
    } else {
      groups.sendCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    }

    assertOnlyAlert(
        "failure", "failed", "The group waited for the group \"transform\", which failed");
    assertThat(groups.getStatus("transform").getReason())
        .endsWith("\"extract\", which " + (isCancel ? "was cancelled" : "failed"));
    assertThat(groups.drainQueue(QUEUE)).isEmpty();
  }

  @Test
  void cancelFollowUpsWaitForRunningTasksButNotForAnEarlierStage() {
    createStage("extract", GROUP);
    groups.enqueueTasks(GROUP, "", "");
    Delivery running = groups.dequeueTask();
    groups.cancelGroup(GROUP);
    assertThat(groups.drainQueue(ALERTS)).isEmpty();

    groups.completeTask(running, groups.newFollowUp(QUEUE));
    assertOnlyAlert("cancel", "cancelled", "The group was cancelled");

    groups.script.cluster.killAllServers();
    groups.script.cluster.startAllServers();
    groups.cancelGroup(GROUP);
    groups.closeGroup("extract");
    assertThat(groups.drainQueue(ALERTS)).isEmpty();
    assertThat(groups.drainQueue(QUEUE)).isEmpty();
  }

  @Test
  void abandonedGroupSendsItsCancelFollowUps() throws CorruptObjectException {
    groups.script.rewriteRoots(
        root -> root.setClockMs(root.getClockMs() + Limits.GROUP_RETENTION_MILLIS + 7_200_000));

    assertOnlyAlert("cancel", "cancelled", "The group was open, empty and unchanged for 14 days");
  }

  @Test
  void followUpJoinsItsTasksGroupUnlessItOptsOutOrNamesAnother() {
    groups.sendCall(CreateGroupRequest.newBuilder().setGroup("other"));
    groups.enqueueTasks(GROUP, "");
    groups.closeGroup(GROUP);

    groups.completeTask(
        groups.dequeueTask(),
        groups.newFollowUp("next").setNoGroup(true),
        groups.newFollowUp(QUEUE).setPriority("low").putAttributes("name", "value"),
        groups.newFollowUp("next"),
        groups.newFollowUp("next").setGroup("other"),
        groups.newFollowUp("next").setNoGroup(true),
        groups.newFollowUp("next").setGroup(GROUP));

    assertThat(groups.getStatus(GROUP).getPendingCount()).isEqualTo(3);
    assertThat(groups.drainQueue("next"))
        .extracting(Delivery::getGroup)
        .containsExactly("", GROUP, "other", "", GROUP);
    assertThat(groups.drainQueue(REPORTS)).isEmpty();
    assertThat(groups.drainQueue(QUEUE))
        .extracting(Delivery::getAttributesMap)
        .containsExactly(Map.of("name", "value"));
    assertThat(groups.drainQueue(REPORTS)).hasSize(1);
  }

  @Test
  void duplicateIsReportedInItsOwnGroupAndRefusedInAnother() {
    EnqueueResponse first = groups.enqueueTasks(GROUP, "a", "b", "a").getEnqueue();
    assertThat(first.getDuplicateIndexesList()).containsExactly(2);
    groups.enqueueTasks("", "plain");
    groups.cancelGroup(GROUP);
    groups.sendCall(groups.newGroup("rerun"));

    assertThat(groups.enqueueTasks(GROUP, "b", "a").getEnqueue().getDuplicateIndexesList())
        .containsExactly(0, 1);
    assertThat(groups.enqueueTasks("", "a").getEnqueue().getDuplicateIndexesList())
        .containsExactly(0);
    assertInvalid(
        groups.enqueueTasks("rerun", "new", "b").getFailure(),
        "unique_id \"b\", which belongs to a message of the group \"night\"");
    assertInvalid(groups.enqueueTasks("rerun", "plain").getFailure(), "without a group");
    var task = groups.script.createMessage("").toBuilder().setUniqueId("twice");
    assertInvalid(
        groups
            .script
            .createEnqueue(
                QUEUE,
                List.of(
                    task.build(),
                    task.setGroup("rerun").setBody(groups.script.clients.createPayload(9)).build()))
            .awaitResponse()
            .getFailure(),
        "without a group");

    // The refused requests have stored neither a message nor an ID.
    assertThat(groups.enqueueTasks("rerun", "new", "twice").getEnqueue().getDuplicateIndexesList())
        .isEmpty();
    assertThat(groups.getStatus("rerun").getPendingCount()).isEqualTo(2);
  }

  @Test
  void invalidFollowUpsAreRefused() {
    var creation = groups.newGroup("invalid");
    assertInvalid(
        sendCreation(
            creation
                .clone()
                .addFollowUps(groups.newFollowUp(QUEUE).setGroup(GROUP).setNoGroup(true))),
        "both group and no_group");
    assertInvalid(
        sendCreation(
            creation.clone().addFailureFollowUps(groups.newFollowUp(QUEUE).setGroup(GROUP))),
        "only follow_ups can join a group");
    assertInvalid(
        sendCreation(
            creation
                .clone()
                .addCancelFollowUps(groups.newFollowUp(QUEUE).putAttributes("wayline.reason", ""))),
        "wayline.reason");
    assertInvalid(sendCreation(groups.newPlainGroup(GROUP)), "exists with other follow_ups");

    var large = groups.newFollowUp(QUEUE).setBody(ByteString.copyFrom(new byte[1 << 20])).build();
    assertThat(
            List.of(
                creation
                    .clone()
                    .addAllCancelFollowUps(Collections.nCopies(100, creation.getFollowUps(0))),
                creation
                    .clone()
                    .addAllFollowUps(Collections.nCopies(5, large))
                    .addAllFailureFollowUps(Collections.nCopies(5, large))))
        .extracting(request -> sendCreation(request).getCode())
        .containsOnly(FailureCode.TOO_LARGE);
  }

  private Failure sendCreation(CreateGroupRequest.Builder creation) {
    return groups.script.sendUnrecorded(Request.newBuilder().setCreateGroup(creation)).getFailure();
  }

  private void createStage(String group, String nextGroup) {
    groups.sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup(group)
            .addFollowUps(groups.newFollowUp(QUEUE).setGroup(nextGroup)));
  }

  private void assertOnlyAlert(String list, String state, String reason) {
    assertThat(groups.drainQueue(ALERTS))
        .extracting(Delivery::getAttributesMap)
        .containsExactly(
            Map.of(
                "list",
                list,
                "wayline.group",
                GROUP,
                "wayline.state",
                state,
                "wayline.reason",
                reason));
    assertThat(groups.drainQueue(REPORTS)).isEmpty();
    assertThat(groups.getStatus(GROUP))
        .returns(state, GroupStatus::getState)
        .returns(reason, GroupStatus::getReason);
  }

  private static void assertInvalid(Failure failure, String expectedText) {
    assertThat(failure.getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
    assertThat(failure.getMessage()).contains(expectedText);
  }
}
