package dev.wayline.core.queue.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NackReason;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.queue.delivery.SettlementRules.Complete;
import dev.wayline.core.queue.delivery.SettlementRules.Context;
import dev.wayline.core.queue.delivery.SettlementRules.Ignore;
import dev.wayline.core.queue.delivery.SettlementRules.Probe;
import dev.wayline.core.queue.delivery.SettlementRules.Requeue;
import dev.wayline.core.queue.delivery.SettlementRules.Transition;
import dev.wayline.core.queue.delivery.SettlementRules.Update;
import dev.wayline.core.queue.storage.MessageRules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Races of one task's delivery, as scripts over {@link ClaimRules} and {@link SettlementRules}. */
final class DeliveryRacesTest {
  private static final String KEY = "key";
  private static final ByteString FOLLOW_UPS = ByteString.copyFromUtf8("follow-ups");
  private static final QueueSettings TWO_ATTEMPTS =
      QueueSettings.newBuilder().setMaxAttempts(2).build();
  private static final Context SENT = new Context(TWO_ATTEMPTS, 1000, 5000, /* isUnsent= */ false);
  private static final Context UNSENT = new Context(TWO_ATTEMPTS, 1000, 5000, /* isUnsent= */ true);
  private static final Entry TASK =
      Entry.newBuilder().setMessage(QueuedMessage.newBuilder().setKey(KEY).setSequence(7)).build();

  @Test
  void onlyARefusalBlocksTheTask() {
    Failure overloaded = Failures.create(FailureCode.OVERLOADED, "");
    Reply completing = Reply.newBuilder().setApplyTaskResult(createResult(KEY, 1, true)).build();

    assertThat(ClaimRules.decideClaim(TASK, Reply.getDefaultInstance(), false))
        .isEqualTo(new ClaimRules.Block(TASK));
    assertThat(
            ClaimRules.decideClaim(TASK, Reply.newBuilder().setFailure(overloaded).build(), false))
        .isEqualTo(new ClaimRules.RetryLater(overloaded));
    assertThat(ClaimRules.decideClaim(TASK, completing, false))
        .isEqualTo(new ClaimRules.RetryLater(null));
  }

  @Test
  void grantIsNotClaimedAfterAPurgeOrAnExpiry() {
    Reply grant = Reply.newBuilder().setToken(1).build();

    assertThat(ClaimRules.decideClaim(TASK, grant, false)).isEqualTo(new ClaimRules.Claim(TASK));
    assertThat(ClaimRules.decideClaim(null, grant, false)).isEqualTo(new ClaimRules.Drop());
    assertThat(ClaimRules.decideClaim(TASK, grant, true)).isEqualTo(new ClaimRules.RetryNow());
  }

  @Test
  void expiredTaskStaysInFlightUntilItsKeyAnswers() {
    Entry claimed = MessageRules.claimMessage(TASK, 1, 0, 1000);

    // The deadline passes while the key has a completion that it cannot send.
    Entry probed = ((Probe) SettlementRules.expireDelivery(claimed, SENT)).next();
    // The first probe fails.
    Reply failure =
        Reply.newBuilder().setFailure(Failures.create(FailureCode.UNAVAILABLE, "")).build();
    Entry waiting = ((Update) SettlementRules.applyProbeReply(probed, 1, failure, SENT)).next();
    assertThat(waiting.getMessage()).isEqualTo(claimed.getMessage());
    // The second finds the completion.
    Reply completed = Reply.newBuilder().setApplyTaskResult(createResult(KEY, 1, true)).build();
    assertThat(SettlementRules.applyProbeReply(waiting, 1, completed, SENT))
        .isEqualTo(new Complete(FOLLOW_UPS));
  }

  @Test
  void lateEventsOfAnEarlierLeaseDoNotEndTheNextDelivery() {
    Entry first = MessageRules.claimMessage(TASK, 1, 0, 1000);
    Command.ApplyTaskResult expiry = createResult(KEY, 1, false);

    // The expiry of token 1 arrives, and the task is claimed again with token 2.
    Entry second =
        MessageRules.claimMessage(
            getRequeued(SettlementRules.applyResult(first, expiry, SENT)), 2, 0, 2000);

    // A copy of that expiry, and the reply to a probe of token 1, arrive only now.
    assertThat(SettlementRules.applyResult(second, expiry, SENT)).isEqualTo(new Ignore());
    assertThat(SettlementRules.applyProbeReply(second, 1, Reply.getDefaultInstance(), SENT))
        .isEqualTo(new Ignore());
  }

  @Test
  void resultOfAnotherKeyIsIgnoredAfterItsSequenceNumberWasReused() {
    Entry claimed = MessageRules.claimMessage(TASK, 1, 0, 1000);

    assertThat(SettlementRules.applyResult(claimed, createResult("other", 1, true), SENT))
        .isEqualTo(new Ignore());
  }

  @Test
  void unsentAndRefundedDeliveriesUseNoAttempt() {
    NackReason none = NackReason.getDefaultInstance();
    NackReason refund = NackReason.newBuilder().setRefundAttempt(true).setError("stopped").build();

    Entry task = claimAndNack(TASK, none, UNSENT);
    task = claimAndNack(task, refund, SENT);
    task = claimAndNack(task, none, SENT);
    assertThat(task.getMessage().getStatus()).isEqualTo(QueuedMessage.Status.QUEUED);
    assertThat(task.getMessage().getLastError()).isEqualTo("stopped");

    QueuedMessage dead = claimAndNack(task, none, SENT).getMessage();
    assertThat(dead.getStatus()).isEqualTo(QueuedMessage.Status.DEAD);
    assertThat(dead.getAttempt() - dead.getUnsentAttempts()).isEqualTo(3);
    assertThat(dead.getLastError()).isEqualTo(SettlementRules.MISSING_ERROR);
  }

  @Test
  void requestRecordNamesEachDelivery() {
    Entry batch =
        Entry.newBuilder()
            .setMessage(
                QueuedMessage.newBuilder().setSequence(2).addBodyLengths(1).addBodyLengths(1))
            .build();
    List<Entry> claimed =
        List.of(
            MessageRules.claimMessage(TASK, 1, 0, 0), MessageRules.claimMessage(batch, 0, 0, 0));

    assertThat(ClaimRules.decodeDeliveries(ClaimRules.encodeDeliveries(claimed)))
        .containsExactly(
            new ClaimRules.DeliveryId(7, 1),
            new ClaimRules.DeliveryId(2, 1),
            new ClaimRules.DeliveryId(3, 1));
  }

  private static Entry claimAndNack(Entry task, NackReason reason, Context context) {
    Entry claimed = MessageRules.claimMessage(task, task.getMessage().getToken() + 1, 0, 1000);
    return getRequeued(SettlementRules.nackDelivery(claimed, 0, reason, context));
  }

  private static Entry getRequeued(Transition transition) {
    return Iterables.getOnlyElement(((Requeue) transition).messages());
  }

  private static Command.ApplyTaskResult createResult(String key, long token, boolean isCompleted) {
    return Command.ApplyTaskResult.newBuilder()
        .setResult(TaskResult.newBuilder().setKey(key).setToken(token).setCompleted(isCompleted))
        .setFollowUps(isCompleted ? FOLLOW_UPS : ByteString.EMPTY)
        .build();
  }
}
