package dev.wayline.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.key.KeyRules;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.AcquireTask;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.task.TaskRules.KeyAnswer;
import dev.wayline.core.task.TaskRules.ResultEffect;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Races between one key and the successive owners, or terms, of a task's partition. */
class TaskRulesTest {
  private static final TaskId TASK = TaskId.newBuilder().setSequence(5).build();
  private static final TaskId OTHER_TASK = TaskId.newBuilder().setSequence(6).build();
  private static final ByteString FOLLOW_UPS = ByteString.copyFromUtf8("follow-ups");
  private static final Command COMPLETE =
      Command.newBuilder()
          .setComplete(Command.Complete.newBuilder().setFollowUps(FOLLOW_UPS))
          .build();
  private static final Command NACK =
      Command.newBuilder().setRelease(Command.Release.newBuilder().setDelayMs(700)).build();

  private KeyState key = KeyState.newBuilder().setName("key").build();
  private TaskResult result = TaskResult.getDefaultInstance();
  private QueuedMessage task = QueuedMessage.newBuilder().setKey("key").setSequence(5).build();

  @Test
  void repeatedAcquisitionReportsTheSameLease() {
    AcquireTask request = createAcquisition(1, 1);
    assertThat(acquireKey(request)).isEqualTo(KeyAnswer.GRANT);
    // The reply is lost, and the forward is sent again.
    assertThat(acquireKey(request)).isEqualTo(KeyAnswer.LEASE);
  }

  @Test
  void otherTaskWaitsEvenWithALaterClaim() {
    acquireKey(createAcquisition(1, 1));
    AcquireTask.Builder other = createAcquisition(2, 1).toBuilder();
    other.getLeaseBuilder().setTask(OTHER_TASK);
    assertThat(acquireKey(other.build())).isEqualTo(KeyAnswer.NONE);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "2, 1"})
  void laterClaimReplacesAnUnclaimedLeaseButNotTheReverse(long term, long number) {
    // The key is granted, but the partition's owner times out or crashes before it claims the task.
    AcquireTask first = createAcquisition(1, 7);
    acquireKey(first);
    // No consumer knows token 1, so the next attempt need not wait for its expiry.
    assertThat(acquireKey(createAcquisition(term, number))).isEqualTo(KeyAnswer.GRANT);
    claimTask();
    // A copy of the first acquisition leaves a buffer while the consumer works under token 2.
    assertThat(acquireKey(first)).isEqualTo(KeyAnswer.NONE);
    assertThat(checkLease(2)).isEqualTo(KeyAnswer.LEASE);
    assertThat(checkLease(1)).isEqualTo(KeyAnswer.NONE);
  }

  @Test
  void claimedLeaseIsNeverReplaced() {
    acquireKey(createAcquisition(1, 1));
    claimTask();
    assertThat(acquireKey(createAcquisition(2, 1))).isEqualTo(KeyAnswer.NONE);
  }

  @Test
  void pausedOwnerCannotDeliverACompletedTask() {
    // Term 1 prepares an acquisition, and pauses.
    AcquireTask delayed = createAcquisition(1, 1);
    // Term 2 delivers the task, and its consumer completes it.
    acquireKey(createAcquisition(2, 1));
    claimTask();
    assertThat(endLease(COMPLETE).getFollowUps()).isEqualTo(FOLLOW_UPS);
    // Term 1 resumes. The key is free, but answers with the completion, for any token.
    assertThat(acquireKey(delayed)).isEqualTo(KeyAnswer.RESULT);
    assertThat(checkLease(9)).isEqualTo(KeyAnswer.RESULT);
    assertThat(getEffect(result)).isEqualTo(ResultEffect.COMPLETE);
    assertThat(TaskRules.replacesResult(result, false)).isFalse();
  }

  @Test
  void repeatedNackResultDoesNotEndTheNextDelivery() {
    acquireKey(createAcquisition(1, 1));
    claimTask();
    TaskResult nack = endLease(NACK).getResult();
    assertThat(getEffect(nack)).isEqualTo(ResultEffect.END_DELIVERY);
    task = task.toBuilder().setStatus(QueuedMessage.Status.QUEUED).build();
    // The partition's reply is lost, so the key repeats the result, before and after a redelivery.
    assertThat(getEffect(nack)).isEqualTo(ResultEffect.NONE);
    assertThat(acquireKey(createAcquisition(1, 2))).isEqualTo(KeyAnswer.GRANT);
    claimTask();
    assertThat(getEffect(nack)).isEqualTo(ResultEffect.NONE);
    // The completion replaces the result that the key still stores.
    endLease(COMPLETE);
    assertThat(result.getCompleted()).isTrue();
  }

  @Test
  void expiryOfAnUnclaimedLeaseKeepsTheDelayOfANack() {
    AcquireTask delayed = createAcquisition(1, 1);
    acquireKey(createAcquisition(2, 1));
    claimTask();
    endLease(NACK);
    // Before the result is handed over, term 1 takes the free key, and that lease expires.
    assertThat(acquireKey(delayed)).isEqualTo(KeyAnswer.GRANT);
    endLease(null);
    assertThat(checkLease(1)).isEqualTo(KeyAnswer.RESULT);
    assertThat(result.getDelayMs()).isEqualTo(700);
  }

  @Test
  void revokedLeaseKeepsItsTaskInFlight() {
    acquireKey(createAcquisition(1, 1));
    key = key.toBuilder().setLease(key.getLease().toBuilder().setRevoked(true)).build();
    assertThat(checkLease(1)).isEqualTo(KeyAnswer.LEASE);
  }

  @Test
  void reusedSequenceNumberDoesNotInheritAnotherKeysLeaseOrResult() {
    // The key is acquired while the task's enqueue is in flight, and that enqueue is lost.
    acquireKey(createAcquisition(1, 1));
    // Term 2 gives the sequence number to a task of another key, which also gets token 1.
    task = task.toBuilder().setKey("other").build();
    claimTask();

    assertThat(getEffect(endLease(COMPLETE).getResult())).isEqualTo(ResultEffect.NONE);
  }

  private AcquireTask createAcquisition(long term, long number) {
    ClaimId.Builder claim = ClaimId.newBuilder().setTerm(term).setNumber(number);
    return AcquireTask.newBuilder()
        .setLease(Lease.newBuilder().setTask(TASK).setClaim(claim))
        .setDeliveredToken(task.getToken())
        .build();
  }

  private KeyAnswer acquireKey(AcquireTask request) {
    KeyAnswer answer = TaskRules.answerAcquire(key, result, request);
    if (answer == KeyAnswer.GRANT) {
      key =
          KeyRules.grantLease(Entry.newBuilder().setKey(key).build(), request.getLease(), 0, 0, 0)
              .getKey();
    }
    return answer;
  }

  private void claimTask() {
    task =
        task.toBuilder().setStatus(QueuedMessage.Status.IN_FLIGHT).setToken(key.getToken()).build();
  }

  private KeyAnswer checkLease(long token) {
    return TaskRules.answerCheck(
        key, result, Holder.newBuilder().setToken(token).setTask(TASK).build());
  }

  /** Ends the lease by {@code command}, or by its expiry if that is null. */
  private Command.ApplyTaskResult endLease(@Nullable Command command) {
    Command.ApplyTaskResult taskResult = TaskRules.createResult(key, command);
    if (TaskRules.replacesResult(result, command == null)) {
      result = taskResult.getResult();
    }
    key = key.toBuilder().clearLease().build();
    return taskResult;
  }

  private ResultEffect getEffect(TaskResult taskResult) {
    boolean isInFlight = task.getStatus() == QueuedMessage.Status.IN_FLIGHT;
    return TaskRules.getEffect(task.getKey(), isInFlight ? task.getToken() : 0, taskResult);
  }
}
