package dev.wayline.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.proto.Violation;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void findsWrongFinalCounts() {
    acknowledgeTask(deliverTask(startGroup()));
    assertOnlyViolation(Check.WRONG_GROUP_COUNTS, () -> closeGroup("finished", 2));
  }

  @Test
  void findsALostFollowUp() {
    var creation =
        CreateGroupRequest.newBuilder()
            .setGroup(GROUP)
            .addFollowUps(FollowUp.newBuilder().setQueue(QUEUE));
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
    enqueueTask("2", message);
    assertOnlyViolation(Check.DUPLICATE_ADDED, () -> deliverTask(enqueueTask("3", message)));
  }

  @Test
  void findsADuplicateWithoutAnOriginal() {
    assertOnlyViolation(
        Check.MESSAGE_LOST, () -> enqueueTask("1", NewMessage.newBuilder().setUniqueId("id")));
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

  private Delivery startGroup() {
    recordCall(
        Request.newBuilder().setCreateGroup(CreateGroupRequest.newBuilder().setGroup(GROUP)),
        Response.newBuilder());
    return enqueueTask("1", NewMessage.newBuilder().setGroup(GROUP));
  }

  private void closeGroup(String state, int doneCount) {
    recordCall(
        Request.newBuilder().setCloseGroup(CloseGroupRequest.newBuilder().setGroup(GROUP)),
        Response.newBuilder()
            .setCloseGroup(GroupStatus.newBuilder().setState(state).setDoneCount(doneCount)));
  }

  private Delivery enqueueTask(String messageId, NewMessage.Builder message) {
    message.setKey("key").setBody(ByteString.copyFromUtf8(Long.toString(nowMicros)));
    recordCall(
        Request.newBuilder()
            .setEnqueue(EnqueueRequest.newBuilder().setQueue(QUEUE).addMessages(message)),
        Response.newBuilder().setEnqueue(EnqueueResponse.newBuilder().addMessageIds(messageId)));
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
    recordCall(
        Request.newBuilder().setDequeue(DequeueRequest.newBuilder().setQueue(QUEUE)),
        Response.newBuilder().setDequeue(DequeueResponse.newBuilder().addMessages(task)));
    return task;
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
