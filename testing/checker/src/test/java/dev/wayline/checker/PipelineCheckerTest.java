package dev.wayline.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.DescribeGroupRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListGroupsResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResumeQueueRequest;
import dev.wayline.checker.proto.Violation;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each history passes until its last step. Its calls do not overlap. */
final class PipelineCheckerTest {
  private static final String QUEUE = "queue";
  private static final String GROUP = "group";

  private final PipelineChecker checker = new PipelineChecker();
  private long nowMicros;

  @Test
  void findsAFinishBeforeTheLastAcknowledgement() {
    Delivery task = startGroup();
    closeGroup("closed", 0);
    deliverTask(task);
    assertOnlyViolation(Check.GROUP_FINISHED_EARLY, () -> closeGroup("finished", 1));
  }

  @Test
  void findsAFinishAfterAPurge() {
    startGroup();
    recordCall(
        Request.newBuilder().setPurgeQueue(PurgeQueueRequest.newBuilder().setQueue(QUEUE)),
        Response.newBuilder());
    assertOnlyViolation(
        Check.GROUP_FINISHED_EARLY,
        () -> closeGroup(GroupStatus.newBuilder().setState("finished").setSkippedCount(1)));
  }

  @Test
  void findsAFailureWithoutACause() {
    acknowledgeTask(deliverTask(startGroup()));
    var status = GroupStatus.newBuilder().setState("failed").setReason("reason").setRemovedCount(1);
    assertOnlyViolation(Check.WRONG_GROUP_END, () -> closeGroup(status));
  }

  @Test
  void findsAFailureBeforeTheLastAcknowledgement() {
    deliverTask(startGroup());
    deliverTask(enqueueTask("2", NewMessage.newBuilder().setGroup(GROUP)));
    var deletion = DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addMessageIds("2");
    recordCall(Request.newBuilder().setDeleteMessages(deletion), Response.newBuilder());
    var status = GroupStatus.newBuilder().setState("failed").setReason("reason");
    assertOnlyViolation(
        Check.WRONG_GROUP_END, () -> closeGroup(status.setDoneCount(1).setRemovedCount(1)));
  }

  @Test
  void findsAStateAttributeOnTheFollowUpOfAFinishedGroup() {
    var creation =
        CreateGroupRequest.newBuilder()
            .setGroup(GROUP)
            .addFollowUps(FollowUp.newBuilder().setQueue(QUEUE));
    recordCall(Request.newBuilder().setCreateGroup(creation), Response.newBuilder());
    closeGroup("finished", 0);
    var delivery = Delivery.newBuilder().putAttributes(GroupChecks.STATE_ATTRIBUTE, "failed");
    deliverTask(delivery.build());
    assertThat(checker.checkDrainedHistory().getViolationsList())
        .extracting(Violation::getCheck)
        .containsExactly(Check.WRONG_GROUP_END);
  }

  @Test
  void findsAnUnreportedDuplicate() {
    NewMessage.Builder message = NewMessage.newBuilder().setUniqueId("id");
    deliverTask(enqueueTask("1", message));
    assertOnlyViolation(Check.WRONG_DUPLICATE, () -> enqueueTask("1", message));
  }

  @Test
  void findsWrongFinalCounts() {
    acknowledgeTask(deliverTask(startGroup()));
    assertOnlyViolation(Check.WRONG_GROUP_COUNTS, () -> closeGroup("finished", 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "next stage"})
  void findsALostFollowUp(String followUpGroup) {
    var creation =
        CreateGroupRequest.newBuilder()
            .setGroup(GROUP)
            .addFollowUps(FollowUp.newBuilder().setQueue(QUEUE).setGroup(followUpGroup));
    recordCall(Request.newBuilder().setCreateGroup(creation), Response.newBuilder());
    assertOnlyViolation(Check.MESSAGE_LOST, () -> closeGroup("finished", 0));
  }

  @Test
  void findsAnEnqueueAfterTheClose() {
    startGroup();
    closeGroup("closed", 0);
    assertOnlyViolation(
        Check.ADDED_AFTER_CLOSE, () -> enqueueTask("2", NewMessage.newBuilder().setGroup(GROUP)));
  }

  @Test
  void findsADeliveryAfterTheCancel() {
    Delivery task = startGroup();
    recordCall(
        Request.newBuilder().setCancelGroup(CancelGroupRequest.newBuilder().setGroup(GROUP)),
        Response.newBuilder());
    assertOnlyViolation(Check.EFFECT_AFTER_CANCEL, () -> deliverTask(task));
  }

  @Test
  void findsASecondMessageOnlyWithinTheDurationOfItsId() {
    NewMessage.Builder message = NewMessage.newBuilder().setUniqueId("id").setUniqueForMs(1000);
    deliverTask(enqueueTask("1", message));
    nowMicros += 1_000_000;
    deliverTask(enqueueTask("2", message));
    enqueueTask("2", message, /* isDuplicate= */ true);
    assertOnlyViolation(Check.DUPLICATE_ADDED, () -> deliverTask(enqueueTask("3", message)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", GROUP})
  void findsADuplicateWithoutAnOriginal(String group) {
    assertOnlyViolation(
        Check.MESSAGE_LOST,
        () -> enqueueTask("1", NewMessage.newBuilder().setUniqueId("id").setGroup(group)));
  }

  @Test
  void findsALossDespiteTheDeletionOfAnotherMessage() {
    deliverTask(enqueueTask("1", NewMessage.newBuilder()));
    assertOnlyViolation(
        Check.MESSAGE_LOST,
        () -> {
          enqueueTask("2", NewMessage.newBuilder().setUniqueId("id"));
          var deletion = DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addMessageIds("1");
          recordCall(Request.newBuilder().setDeleteMessages(deletion), Response.newBuilder());
        });
  }

  @Test
  void findsAHolderWhoseAcquisitionWasNotApplied() {
    recordAcquisition("first", FailureCode.OUTCOME_UNKNOWN);
    recordLeaseRead("first");
    recordAcquisition("second", FailureCode.UNAVAILABLE);
    assertOnlyViolation(Check.UNEXPLAINED_EFFECT, () -> recordLeaseRead("second"));
  }

  @Test
  void findsAnAttemptThatNoLostReplyExplains() {
    Delivery task = enqueueTask("1", NewMessage.newBuilder());
    recordDequeue(createFailure(FailureCode.OUTCOME_UNKNOWN));
    deliverTask(task.toBuilder().setAttempt(2).build());
    recordDequeue(createFailure(FailureCode.UNAVAILABLE));
    assertOnlyViolation(
        Check.UNEXPLAINED_EFFECT, () -> deliverTask(task.toBuilder().setAttempt(4).build()));
  }

  @Test
  void findsAnEmptyDequeueWhileAMessageIsReady() {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    enqueue.addMessagesBuilder().setBody(ByteString.copyFromUtf8("plain"));
    recordCall(Request.newBuilder().setEnqueue(enqueue), Response.newBuilder());
    recordDequeue(Response.newBuilder().setDequeue(DequeueResponse.getDefaultInstance()));
    assertOnlyViolation(
        Check.EMPTY_WHILE_READY,
        () -> deliverTask(Delivery.newBuilder().setBody(enqueue.getMessages(0).getBody()).build()));
  }

  @Test
  void findsAnEmptyDequeueWithoutTheFlagWhileATaskWaits() {
    Delivery first = enqueueTask("1", NewMessage.newBuilder());
    recordEmptyDequeue(/* hasWithheldMessages= */ true);
    deliverTask(first);
    Delivery second = enqueueTask("2", NewMessage.newBuilder());
    recordEmptyDequeue(/* hasWithheldMessages= */ false);
    assertOnlyViolation(Check.EMPTY_WHILE_READY, () -> deliverTask(second));
  }

  @Test
  void findsAFlaggedDequeueWhileAPlainMessageIsReady() {
    deliverTask(enqueueTask("1", NewMessage.newBuilder()));
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    enqueue.addMessagesBuilder().setBody(ByteString.copyFromUtf8("plain"));
    recordCall(Request.newBuilder().setEnqueue(enqueue), Response.newBuilder());
    recordEmptyDequeue(/* hasWithheldMessages= */ true);
    assertOnlyViolation(
        Check.EMPTY_WHILE_READY,
        () -> deliverTask(Delivery.newBuilder().setBody(enqueue.getMessages(0).getBody()).build()));
  }

  @Test
  void findsAFlagOfAQueueThatHasHadNothingToWithhold() {
    recordEmptyDequeue(/* hasWithheldMessages= */ false);
    assertOnlyViolation(
        Check.UNEXPLAINED_EFFECT, () -> recordEmptyDequeue(/* hasWithheldMessages= */ true));
  }

  @ParameterizedTest
  @CsvSource({"true, 0, KEY_ORDER", "false, 1, TOO_MANY_IN_FLIGHT"})
  void findsADeliveryBeforeTheEndOfThePreviousOne(boolean isOrdered, int maxInFlight, Check check) {
    var settings =
        QueueSettings.newBuilder().setOrderedByKey(isOrdered).setMaxInFlight(maxInFlight);
    recordCall(
        Request.newBuilder()
            .setConfigureQueue(
                ConfigureQueueRequest.newBuilder().setQueue(QUEUE).setSettings(settings)),
        Response.newBuilder());
    acknowledgeTask(deliverTask(enqueueTask("1", NewMessage.newBuilder())));
    deliverTask(enqueueTask("2", NewMessage.newBuilder()));
    assertOnlyViolation(check, () -> deliverTask(enqueueTask("3", NewMessage.newBuilder())));
  }

  @Test
  void findsADeliveryDuringAPause() {
    Request.Builder pause =
        Request.newBuilder().setPauseQueue(PauseQueueRequest.newBuilder().setQueue(QUEUE));
    recordCall(pause, Response.newBuilder());
    recordCall(
        Request.newBuilder().setResumeQueue(ResumeQueueRequest.newBuilder().setQueue(QUEUE)),
        Response.newBuilder());
    deliverTask(enqueueTask("1", NewMessage.newBuilder()));
    recordCall(pause, Response.newBuilder());
    assertOnlyViolation(
        Check.TOO_MANY_IN_FLIGHT, () -> deliverTask(enqueueTask("2", NewMessage.newBuilder())));
  }

  @Test
  void findsAFlaggedDequeueAfterAResume() {
    recordCall(
        Request.newBuilder().setPauseQueue(PauseQueueRequest.newBuilder().setQueue(QUEUE)),
        Response.newBuilder());
    recordEmptyDequeue(/* hasWithheldMessages= */ true);
    recordCall(
        Request.newBuilder().setResumeQueue(ResumeQueueRequest.newBuilder().setQueue(QUEUE)),
        Response.newBuilder());
    assertOnlyViolation(
        Check.UNEXPLAINED_EFFECT, () -> recordEmptyDequeue(/* hasWithheldMessages= */ true));
  }

  @Test
  void findsAGroupPageThatLacksAGroupOrRepeatsOne() {
    var creation =
        CreateGroupRequest.newBuilder().setGroup(GROUP).addFailureFollowUps(FollowUp.newBuilder());
    recordCall(Request.newBuilder().setCreateGroup(creation), Response.newBuilder());
    var listed = GroupDescription.newBuilder().setStatus(GroupStatus.newBuilder().setGroup(GROUP));
    Request.Builder listing = Request.newBuilder().setListGroups(ListGroupsRequest.newBuilder());
    recordCall(
        listing,
        Response.newBuilder().setListGroups(ListGroupsResponse.newBuilder().addGroups(listed)));
    assertOnlyViolation(Check.KEY_NOT_LISTED, () -> recordCall(listing, Response.newBuilder()));

    recordCall(
        listing,
        Response.newBuilder()
            .setListGroups(ListGroupsResponse.newBuilder().addGroups(listed).addGroups(listed)));
    assertThat(checker.checkDrainedHistory().getViolationsList())
        .extracting(Violation::getCheck)
        .contains(Check.MALFORMED_RESPONSE);
  }

  @Test
  void findsQueueCountsThatDifferFromTheGroups() {
    var creation =
        CreateGroupRequest.newBuilder().setGroup(GROUP).addFailureFollowUps(FollowUp.newBuilder());
    recordCall(Request.newBuilder().setCreateGroup(creation), Response.newBuilder());
    var description =
        GroupDescription.newBuilder()
            .setCreatedTimeMs(1)
            .setStatus(GroupStatus.newBuilder().setGroup(GROUP).setDoneCount(1));
    assertOnlyViolation(
        Check.WRONG_GROUP_COUNTS,
        () ->
            recordCall(
                Request.newBuilder().setDescribeGroup(DescribeGroupRequest.newBuilder()),
                Response.newBuilder().setDescribeGroup(description)));
  }

  @ParameterizedTest
  @CsvSource({"other, ''", "key, other"})
  void findsAListedMessageWithAnotherKeyOrWorker(String key, String owner) {
    Delivery task = deliverTask(enqueueTask("1", NewMessage.newBuilder()));
    var page = ListMessagesResponse.newBuilder();
    page.addMessagesBuilder()
        .setBody(task.getBody())
        .setKey("key")
        .addAttemptsBuilder()
        .setOwner(owner);
    assertOnlyViolation(
        Check.WRONG_CONTENT,
        () ->
            recordCall(
                Request.newBuilder().setListMessages(ListMessagesRequest.newBuilder().setKey(key)),
                Response.newBuilder().setListMessages(page)));
  }

  @Test
  void findsARenewalThatReportsACancelWithoutOne() {
    Delivery task = deliverTask(startGroup());
    var results =
        ReceiptsResponse.newBuilder().addResults(ReceiptResult.newBuilder().setIsCancelled(true));
    assertOnlyViolation(
        Check.UNEXPLAINED_EFFECT,
        () ->
            recordCall(
                Request.newBuilder().setExtend(ExtendRequest.newBuilder()),
                Response.newBuilder().setExtend(results),
                task));
  }

  private void recordEmptyDequeue(boolean hasWithheldMessages) {
    recordDequeue(
        Response.newBuilder()
            .setDequeue(DequeueResponse.newBuilder().setHasWithheldMessages(hasWithheldMessages)));
  }

  private Delivery startGroup() {
    recordCall(
        Request.newBuilder().setCreateGroup(CreateGroupRequest.newBuilder().setGroup(GROUP)),
        Response.newBuilder());
    return enqueueTask("1", NewMessage.newBuilder().setGroup(GROUP));
  }

  private void closeGroup(String state, int doneCount) {
    closeGroup(GroupStatus.newBuilder().setState(state).setDoneCount(doneCount));
  }

  private void closeGroup(GroupStatus.Builder status) {
    recordCall(
        Request.newBuilder().setCloseGroup(CloseGroupRequest.newBuilder().setGroup(GROUP)),
        Response.newBuilder().setCloseGroup(status));
  }

  private Delivery enqueueTask(String messageId, NewMessage.Builder message) {
    return enqueueTask(messageId, message, /* isDuplicate= */ false);
  }

  private Delivery enqueueTask(String messageId, NewMessage.Builder message, boolean isDuplicate) {
    message.setKey("key").setBody(ByteString.copyFromUtf8(Long.toString(nowMicros)));
    recordCall(
        Request.newBuilder()
            .setEnqueue(EnqueueRequest.newBuilder().setQueue(QUEUE).addMessages(message)),
        Response.newBuilder()
            .setEnqueue(
                EnqueueResponse.newBuilder()
                    .addMessageIds(messageId)
                    .addAllDuplicateIndexes(isDuplicate ? List.of(0) : List.of())));
    return Delivery.newBuilder()
        .setMessageId(messageId)
        .setKey("key")
        .setBody(message.getBody())
        .setGroup(message.getGroup())
        .setToken(nowMicros)
        .setValidForMs(30_000)
        .build();
  }

  private Delivery deliverTask(Delivery task) {
    recordDequeue(Response.newBuilder().setDequeue(DequeueResponse.newBuilder().addMessages(task)));
    return task;
  }

  private void recordDequeue(Response.Builder response) {
    recordCall(
        Request.newBuilder().setDequeue(DequeueRequest.newBuilder().setQueue(QUEUE)), response);
  }

  private void recordAcquisition(String owner, FailureCode code) {
    recordCall(
        Request.newBuilder().setAcquire(AcquireRequest.newBuilder().setOwner(owner)),
        createFailure(code));
  }

  private void recordLeaseRead(String owner) {
    recordCall(
        Request.newBuilder().setGetLease(GetLeaseRequest.getDefaultInstance()),
        Response.newBuilder().setGetLease(GetLeaseResponse.newBuilder().setOwner(owner)));
  }

  private static Response.Builder createFailure(FailureCode code) {
    return Response.newBuilder().setFailure(Failure.newBuilder().setCode(code));
  }

  private void acknowledgeTask(Delivery task) {
    recordCall(
        Request.newBuilder().setComplete(CompleteRequest.newBuilder().setQueue(QUEUE)),
        Response.newBuilder(),
        task);
  }

  private void recordCall(
      Request.Builder request, Response.Builder response, Delivery... deliveries) {
    nowMicros += 10;
    checker.recordAttempt(
        "r" + nowMicros,
        request.build(),
        List.of(deliveries),
        nowMicros,
        nowMicros + 5,
        response.build());
  }

  private void assertOnlyViolation(Check expectedCheck, Runnable lastStep) {
    assertThat(checker.checkDrainedHistory().getViolationsList()).isEmpty();
    lastStep.run();
    assertThat(checker.checkDrainedHistory().getViolationsList())
        .extracting(Violation::getCheck)
        .containsOnly(expectedCheck);
  }
}
