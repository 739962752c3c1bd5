package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Profile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@EnumSource(Layout.class)
final class GroupsTest {
  private static final String GROUP = "night";
  private static final String REPORTS = "reports";

  private final ScriptedCluster script;
  private final CreateGroupRequest.Builder creation;
  private final List<Long> reportTimesMillis = new ArrayList<>();

  GroupsTest(Layout layout) {
    script = new ScriptedCluster(layout);
    creation =
        CreateGroupRequest.newBuilder()
            .setGroup(GROUP)
            .addFollowUps(createFollowUp("").setQueue(REPORTS).clearKey());
    sendCall(creation);
  }

  private void startReportConsumer() {
    script.startConsumer(
        newDequeue(REPORTS),
        reports -> {
          reportTimesMillis.add(script.scheduler.getMillis());
          return script.createAck(REPORTS, reports);
        });
  }

  @Test
  void closedGroupGrowsOnlyByItsOwnTasksAndFinishesOnce() {
    assertThat(enqueueTasks(GROUP, 1).hasEnqueue()).isTrue();
    closeGroup(GROUP);
    assertThat(enqueueTasks(GROUP, 1).getFailure().getCode()).isEqualTo(FailureCode.GROUP_CLOSED);
    assertThat(enqueueTasks("absent", 1).getFailure().getCode()).isEqualTo(FailureCode.NOT_FOUND);

    completeTask(dequeueTask(), GROUP, GROUP);
    completeTask(dequeueTask());
    assertStatus("closed", 1, 2, 0, 0);
    Delivery lastTask = dequeueTask();
    enqueueTasks("", 1);
    assertThat(completeTask(dequeueTask(), GROUP).getFailure().getCode())
        .isEqualTo(FailureCode.GROUP_CLOSED);
    completeTask(lastTask);

    assertStatus("finished", 0, 3, 0, 0);
    assertThat(sendCall(creation).getCreateGroup().getState()).isEqualTo("finished");
    assertThat(sendCall(creation.clearFollowUps()).getFailure().getMessage())
        .contains("other follow_ups");
    assertThat(cancelGroup().getFailure().getCode()).isEqualTo(FailureCode.GROUP_CLOSED);
    assertStatus("finished", 0, 3, 0, 0);
  }

  @Test
  void repeatedCreationMayStateOrOmitTheDefaultPriority() {
    List<String> priorities = List.of("", "normal");
    for (String firstPriority : priorities) {
      var creation = CreateGroupRequest.newBuilder().setGroup(GROUP + "-" + firstPriority);
      var followUp = creation.addFollowUpsBuilder().setQueue("reports").setPriority(firstPriority);
      followUp.setBody(script.clients.createPayload(100));
      assertThat(sendCall(creation).hasCreateGroup()).isTrue();

      for (String priority : priorities) {
        followUp.setPriority(priority);
        assertThat(sendCall(creation).getFailure().getMessage()).isEmpty();
      }
      followUp.setPriority("high");
      assertThat(sendCall(creation).getFailure().getMessage()).contains("other follow_ups");
    }
  }

  @Test
  void repeatedCreationCountsEveryEarlierEnqueue() {
    // On this store, several enqueues fit between two reports of a member.
    script.cluster.getStore().setProfile(Profile.INSTANT);
    for (int count = 1; count <= 10; count++) {
      enqueueTasks(GROUP, 1);
      assertThat(sendCall(creation).getCreateGroup().getPendingCount()).isEqualTo(count);
    }
  }

  @Test
  void retryOfACompletionSucceedsAfterAConflictingRequestWithoutItsState() {
    enqueueTasks("", 1);
    var complete =
        CompleteRequest.newBuilder()
            .setQueue(QUEUE)
            .setReceipt(dequeueTask().getReceipt())
            .setRequestId("applied")
            .setState(script.clients.createPayload(16))
            .addFollowUps(createFollowUp(GROUP));
    Response first = script.sendUnrecorded(Request.newBuilder().setComplete(complete));
    Response other =
        script.sendUnrecorded(Request.newBuilder().setComplete(complete.clone().clearState()));

    assertThat(other.getFailure().getCode()).isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    assertThat(script.sendUnrecorded(Request.newBuilder().setComplete(complete))).isEqualTo(first);
  }

  @Test
  void refusedCompletionKeepsNoHoldOnAnotherGroup() {
    enqueueTasks("", 1);
    Delivery task = dequeueTask();
    var complete =
        CompleteRequest.newBuilder()
            .setQueue(QUEUE)
            .setReceipt(task.getReceipt())
            .setRequestId("refused")
            .setStagedState("0".repeat(64))
            .addFollowUps(createFollowUp(GROUP));
    for (int count = 0; count < 2; count++) {
      assertThat(
              script
                  .sendUnrecorded(Request.newBuilder().setComplete(complete))
                  .getFailure()
                  .getCode())
          .isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    closeGroup(GROUP);

    assertStatus("finished", 0, 0, 0, 0);
    assertThat(completeTask(task, GROUP).getFailure().getCode())
        .isEqualTo(FailureCode.GROUP_CLOSED);
  }

  @Test
  void doesNotWaitForACancelledGroupThatCannotEndYet() {
    sendCall(
        CreateGroupRequest.newBuilder().setGroup("transform").addFollowUps(createFollowUp(GROUP)));
    sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup("extract")
            .addFollowUps(createFollowUp("transform")));
    closeGroup(GROUP);

    sendCall(CancelGroupRequest.newBuilder().setGroup("transform"));

    assertStatus("failed", 0, 0, 0, 1);
  }

  @Test
  void waitsForTheFollowUpsOfOtherTasksAndGroups() {
    sendCall(CreateGroupRequest.newBuilder().setGroup("stage").addFollowUps(createFollowUp(GROUP)));
    enqueueTasks("", 1);
    completeTask(dequeueTask(), GROUP);
    closeGroup(GROUP);
    completeTask(dequeueTask());
    assertStatus("closed", 0, 1, 0, 0);

    closeGroup("stage");
    completeTask(dequeueTask());
    assertStatus("finished", 0, 2, 0, 0);
  }

  @Test
  void deadLettersAreCountedUntilTheyAreRedrivenOrRemoved() {
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
    List<String> ids = enqueueTasks(GROUP, 4).getEnqueue().getMessageIdsList();
    closeGroup(GROUP);
    ids.forEach(_ -> script.createNack(dequeueTask(), 0).awaitSuccess());
    assertStatus("closed", 0, 0, 4, 0);

    sendCall(DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addMessageIds(ids.get(0)));
    sendCall(RedriveQueueRequest.newBuilder().setQueue(QUEUE).addMessageIds(ids.get(1)));
    assertStatus("closed", 1, 0, 2, 1);
    sendCall(RedriveQueueRequest.newBuilder().setQueue(QUEUE));
    assertStatus("closed", 3, 0, 0, 1);

    Delivery running = dequeueTask();
    sendCall(DeleteQueueRequest.newBuilder().setQueue(QUEUE));
    assertStatus("closed", 1, 0, 0, 3);
    completeTask(running);
    assertStatus("failed", 0, 1, 0, 3);
  }

  @Test
  void purgeOfADeadLetterKeepsARunningTaskPending() {
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
    enqueueTasks(GROUP, 2);
    script.createNack(dequeueTask(), 0).awaitSuccess();
    dequeueTask();
    assertStatus("open", 1, 0, 1, 0);

    sendCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE));

    assertStatus("open", 1, 0, 0, 1);
  }

  @Test
  void cancelRemovesItsMessagesWithoutAConsumerAndSparesOthers() {
    enqueueTasks(GROUP, 500);
    Delivery running = dequeueTask();
    ByteString otherBody = script.enqueueMessage("other");

    assertThat(cancelGroup().getCancelGroup().getState()).isEqualTo("cancelled");
    assertThat(completeTask(running, GROUP).hasComplete()).isTrue();

    assertStatus("cancelled", 0, 1, 0, 500);
    assertThat(script.getStatistics().getReadyCount()).isOne();
    assertThat(dequeueTask().getBody()).isEqualTo(otherBody);
  }

  @Test
  void closeIsAnsweredOnlyOnceTheMembersHaveCommittedIt() {
    enqueueTasks(GROUP, 1);
    RootId groupRoot = GroupIds.getGroupRoot(script.cluster.getFormat(), GROUP);
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            request.names().stream()
                .map(ObjectNames::parseRootName)
                .allMatch(root -> root == null || root.equals(groupRoot)));
    List<Response> responses = new ArrayList<>();
    script.clients.createCall(CloseGroupRequest.newBuilder().setGroup(GROUP)).start(responses::add);
    script.scheduler.runForMillis(1_000);
    assertThat(responses).isEmpty();

    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.measureMillisUntil(() -> !responses.isEmpty());
    assertThat(enqueueTasks(GROUP, 1).getFailure().getCode()).isEqualTo(FailureCode.GROUP_CLOSED);
  }

  @Test
  void groupsWithLargeFollowUpsFinishOneAtATimeOnEachServer() {
    List<String> groups = IntStream.range(0, 12).mapToObj(index -> "large" + index).toList();
    for (String group : groups) {
      var request = CreateGroupRequest.newBuilder().setGroup(group);
      for (int index = 0; index < 4; index++) {
        request
            .addFollowUpsBuilder()
            .setQueue(QUEUE)
            .setBody(script.clients.createPayload(1 << 20));
      }
      script.clients.createCall(request).awaitSuccess();
    }

    groups.forEach(
        group ->
            script
                .clients
                .createCall(CloseGroupRequest.newBuilder().setGroup(group))
                .start(_ -> {}));
    script.measureMillisUntil(() -> script.cluster.sumCounter(Counter.FINISHED_GROUPS) > 0);
    script.scheduler.runForMillis(90);
    assertThat(script.cluster.sumCounter(Counter.FINISHED_GROUPS)).isLessThanOrEqualTo(3);

    script.scheduler.runForMillis(30_000);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(4L * groups.size());
  }

  @Test
  void followUpsReachMoreQueuesThanTheOutboxRelaysToAtOnce() {
    var request = CreateGroupRequest.newBuilder().setGroup("wide");
    for (int index = 0; index < 700; index++) {
      request.addFollowUps(createFollowUp(GROUP).setQueue("queue" + index));
    }
    script.clients.createCall(request).awaitSuccess();
    closeGroup("wide");
    script.scheduler.runForMillis(10_000);

    // A cancel removes a message only once it is in its queue.
    cancelGroup();
    script.scheduler.runForMillis(10_000);
    assertStatus("cancelled", 0, 0, 0, request.getFollowUpsCount());
  }

  /** Kills or pauses each server, during each step from the last completion to the report. */
  static Stream<Arguments> listFaults() {
    return Lists.<Object>cartesianProduct(
            List.of(false, true), List.of(0, 1, 2), List.of(0, 200, 350))
        .stream()
        .map(values -> Arguments.of(values.toArray()));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void followUpArrivesWithinTwoSecondsOfTheLastCompletionDespiteALostServer(
      boolean isPause, int serverIndex, int delayMillis) {
    enqueueTasks(GROUP, 1);
    closeGroup(GROUP);
    completeTask(dequeueTask());
    long completionMillis = script.scheduler.getMillis();
    script.scheduler.runForMillis(delayMillis);
    ServerProcess server = script.cluster.getProcesses().get(serverIndex);
    if (isPause) {
      server.pauseForMillis(60_000);
    } else {
      server.kill();
    }
    // A consumer whose call reaches the paused server waits in vain, so several start.
    for (int index = 0; index < 8; index++) {
      startReportConsumer();
    }
    script.scheduler.runForMillis(10_000);

    assertThat(reportTimesMillis)
        .singleElement(InstanceOfAssertFactories.LONG)
        .isLessThan(completionMillis + 2_000);
  }

  private Response enqueueTasks(String group, int count) {
    return script
        .createEnqueue(
            QUEUE,
            IntStream.range(0, count)
                .mapToObj(
                    index ->
                        script.createMessage("key" + index).toBuilder().setGroup(group).build())
                .toList())
        .awaitResponse();
  }

  private Delivery dequeueTask() {
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  private Response completeTask(Delivery task, String... followUpGroups) {
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    Arrays.stream(followUpGroups).map(this::createFollowUp).forEach(complete::addFollowUps);
    return script.clients.createCall(complete).withDeliveries(List.of(task)).awaitResponse();
  }

  private FollowUp.Builder createFollowUp(String group) {
    ByteString body = script.clients.createPayload(10);
    return FollowUp.newBuilder()
        .setQueue(QUEUE)
        .setKey(body.toStringUtf8())
        .setBody(body)
        .setGroup(group);
  }

  private void closeGroup(String group) {
    assertThat(sendCall(CloseGroupRequest.newBuilder().setGroup(group)).hasCloseGroup()).isTrue();
  }

  private Response cancelGroup() {
    return sendCall(CancelGroupRequest.newBuilder().setGroup(GROUP));
  }

  private Response sendCall(Message.Builder request) {
    return script.clients.createCall(request).awaitResponse();
  }

  /** Counts the reports first, because a read of the status could itself finish the group. */
  private void assertStatus(
      String state, int pendingCount, int doneCount, int deadCount, int removedCount) {
    startReportConsumer();
    script.scheduler.runForMillis(2_000);
    assertThat(reportTimesMillis).hasSize(state.equals("finished") ? 1 : 0);
    GroupStatus status = sendCall(GetGroupRequest.newBuilder().setGroup(GROUP)).getGetGroup();
    assertThat(status.getReason().isEmpty()).isEqualTo(removedCount == 0);
    assertThat(status.toBuilder().clearReason().build())
        .isEqualTo(
            GroupStatus.newBuilder()
                .setGroup(GROUP)
                .setState(state)
                .setPendingCount(pendingCount)
                .setDoneCount(doneCount)
                .setDeadCount(deadCount)
                .setRemovedCount(removedCount)
                .build());
  }
}
