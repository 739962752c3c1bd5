package dev.wayline.core.queue.delivery;

import static dev.wayline.core.queue.delivery.ClaimedRows.claimRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NackReason;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.queue.delivery.ClaimRules.Decision;
import dev.wayline.core.queue.delivery.SettlementRules.ProbeDecision;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.task.TaskRules;
import dev.wayline.core.task.TaskRules.ResultEffect;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Races of one task's delivery, as scripts over {@link ClaimRules} and {@link SettlementRules}. */
final class DeliveryRacesTest {
  private static final String KEY = "key";
  private static final QueueSettings TWO_ATTEMPTS =
      QueueSettings.newBuilder().setMaxAttempts(2).build();
  private static final Entry TASK =
      Entry.newBuilder().setMessage(QueuedMessage.newBuilder().setKey(KEY).setSequence(7)).build();

  private final DeliveryRow selected = new DeliveryRow(TASK, DeliveryState.SELECTED);

  @Test
  void onlyARefusalBlocksTheTask() {
    Reply overloaded = Outcomes.createFailureReply(FailureCode.OVERLOADED, "");

    assertThat(ClaimRules.decideClaim(selected, Reply.getDefaultInstance(), false))
        .isEqualTo(Decision.BLOCK);
    assertThat(ClaimRules.decideClaim(selected, overloaded, false)).isEqualTo(Decision.RETRY_LATER);
    assertThat(ClaimRules.decideClaim(selected, createCompletionReply(), false))
        .isEqualTo(Decision.RETRY_LATER);
  }

  @Test
  void grantIsNotClaimedAfterAPurgeOrAnExpiry() {
    Reply grant = Reply.newBuilder().setToken(1).build();

    assertThat(ClaimRules.decideClaim(selected, grant, false)).isEqualTo(Decision.CLAIM);
    assertThat(ClaimRules.decideClaim(selected, grant, true)).isEqualTo(Decision.RETRY_NOW);
    selected.state = DeliveryState.ENDED;
    assertThat(ClaimRules.decideClaim(selected, grant, false)).isEqualTo(Decision.DROP);
  }

  @Test
  void expiredTaskStaysInFlightUntilItsKeyAnswers() {
    DeliveryRow claimed = claimRow(TASK, 1, 1000);

    // The deadline passes while the key has a completion that it cannot send. The first probe
    // fails.
    Reply failure = Outcomes.createFailureReply(FailureCode.UNAVAILABLE, "");
    assertThat(SettlementRules.decideProbeReply(claimed, failure))
        .isEqualTo(ProbeDecision.PROBE_AGAIN);
    // The second finds the completion.
    Reply completed = createCompletionReply();
    assertThat(SettlementRules.decideProbeReply(claimed, completed))
        .isEqualTo(ProbeDecision.APPLY_RESULT);
    assertThat(getEffect(claimed, completed.getApplyTaskResult().getResult()))
        .isEqualTo(ResultEffect.COMPLETE);
  }

  @Test
  void lateEventsOfAnEarlierLeaseDoNotEndTheNextDelivery() {
    DeliveryRow first = claimRow(TASK, 1, 1000);
    TaskResult expiry = createResult(KEY, 1, false);

    // The expiry of token 1 arrives, and the task is claimed again with token 2.
    assertThat(getEffect(first, expiry)).isEqualTo(ResultEffect.END_DELIVERY);
    Entry retry = endAttempt(first, TaskRules.EXPIRY);
    assertThat(getEffect(new DeliveryRow(retry, DeliveryState.READY), expiry))
        .isEqualTo(ResultEffect.NONE);
    DeliveryRow second = claimRow(retry, 2, 2000);

    // A copy of that expiry, and the reply to a probe of token 1, arrive only now.
    assertThat(getEffect(second, expiry)).isEqualTo(ResultEffect.NONE);
    assertThat(SettlementRules.decideProbeReply(first, Reply.getDefaultInstance()))
        .isEqualTo(ProbeDecision.IGNORE);
  }

  @Test
  void resultOfAnotherKeyIsIgnoredAfterItsSequenceNumberWasReused() {
    DeliveryRow claimed = claimRow(TASK, 1, 1000);

    assertThat(getEffect(claimed, createResult("other", 1, true))).isEqualTo(ResultEffect.NONE);
    assertThat(claimed.isDeliveryOf(KEY, 1)).isTrue();
    assertThat(claimed.isDeliveryOf("other", 1)).isFalse();
  }

  @Test
  void unsentAndRefundedDeliveriesUseNoAttempt() {
    NackReason none = NackReason.getDefaultInstance();
    NackReason refund = NackReason.newBuilder().setRefundAttempt(true).setError("stopped").build();

    Entry task = claimAndNack(TASK, none, DeliveryState.UNSENT);
    task = claimAndNack(task, refund, DeliveryState.SENT);
    task = claimAndNack(task, none, DeliveryState.SENT);
    assertThat(task.getMessage().getStatus()).isEqualTo(QueuedMessage.Status.QUEUED);
    assertThat(task.getMessage().getLastError()).isEqualTo("stopped");

    QueuedMessage dead = claimAndNack(task, none, DeliveryState.SENT).getMessage();
    assertThat(dead.getStatus()).isEqualTo(QueuedMessage.Status.DEAD);
    assertThat(dead.getAttempt() - dead.getUnsentAttempts()).isEqualTo(3);
    assertThat(dead.getLastError()).isEqualTo("stopped");
  }

  @Test
  void lateShortExtensionDoesNotUndoALongOne() {
    DeliveryRow row = claimRow(TASK, 0, 1_000);

    row.extendDeadline(9_000);
    assertThat(row.encodeEntry().getDeadlineMs()).isEqualTo(9_000);
    row.extendDeadline(2_000);
    assertThat(row.encodeEntry().getDeadlineMs()).isEqualTo(9_001);
  }

  @Test
  void requestRecordNamesEachDelivery() {
    Entry batch =
        Entry.newBuilder()
            .setMessage(
                QueuedMessage.newBuilder().setSequence(2).addBodyLengths(1).addBodyLengths(1))
            .build();
    List<DeliveryRow> claimed = List.of(claimRow(TASK, 1, 0), claimRow(batch, 0, 0));

    assertThat(ClaimRules.decodeDeliveries(ClaimRules.encodeDeliveries(claimed).build()))
        .containsExactly(
            new ClaimRules.DeliveryId(7, 1),
            new ClaimRules.DeliveryId(2, 1),
            new ClaimRules.DeliveryId(3, 1));
  }

  private static Entry claimAndNack(Entry task, NackReason reason, DeliveryState state) {
    DeliveryRow claimed = claimRow(task, task.getMessage().getToken() + 1, 1000);
    claimed.state = state;
    return endAttempt(claimed, reason);
  }

  private static Entry endAttempt(DeliveryRow row, NackReason reason) {
    Entry entry =
        Iterables.getOnlyElement(SettlementRules.endAttempt(row, reason, TWO_ATTEMPTS, 0));
    row.state = DeliveryState.ENDED;
    return entry;
  }

  private static ResultEffect getEffect(DeliveryRow task, TaskResult result) {
    return TaskRules.getEffect(task.key, task.getDeliveredToken(), result);
  }

  private static Reply createCompletionReply() {
    return Reply.newBuilder()
        .setApplyTaskResult(
            Command.ApplyTaskResult.newBuilder().setResult(createResult(KEY, 1, true)))
        .build();
  }

  private static TaskResult createResult(String key, long token, boolean isCompleted) {
    return TaskResult.newBuilder().setKey(key).setToken(token).setCompleted(isCompleted).build();
  }
}
