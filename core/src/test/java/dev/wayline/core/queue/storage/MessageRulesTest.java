package dev.wayline.core.queue.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.queue.delivery.ClaimedRows;
import org.junit.jupiter.api.Test;

class MessageRulesTest {
  private static final long READY_WALL_MILLIS = 100;

  private Entry message =
      Entry.newBuilder()
          .setMessage(QueuedMessage.newBuilder().setSequence(5).setReadyWallMs(READY_WALL_MILLIS))
          .build();

  @Test
  void redriveRestoresTheAttemptsButNeverRepeatsAnAttemptNumber() {
    assertThat(failDelivery(2, 0)).isEqualTo(SubqueueKind.RETRIED);
    assertThat(failDelivery(2, 0)).isEqualTo(SubqueueKind.DEAD);
    // After a redrive, the receipts of attempts 1 and 2 must not match a new delivery.
    assertThat(failDelivery(2, 0)).isEqualTo(SubqueueKind.RETRIED);
    assertThat(message.getMessage().getAttempt()).isEqualTo(3);
    assertThat(failDelivery(2, 0)).isEqualTo(SubqueueKind.DEAD);
  }

  @Test
  void loweredLimitAppliesAtTheNextFailure() {
    for (int attempt = 1; attempt <= 5; attempt++) {
      assertThat(failDelivery(0, 0)).isEqualTo(SubqueueKind.RETRIED);
    }
    assertThat(failDelivery(2, 0)).isEqualTo(SubqueueKind.DEAD);
  }

  @Test
  void delayAppliesToOneRetryAndKeepsTheAge() {
    assertThat(failDelivery(0, 500)).isEqualTo(SubqueueKind.DELAYED);
    assertThat(MessageRules.getDueWallMillis(message)).isEqualTo(1_500);
    assertThat(failDelivery(0, 0)).isEqualTo(SubqueueKind.RETRIED);
    assertThat(MessageRules.getReadyWallMillis(message)).isEqualTo(READY_WALL_MILLIS);
  }

  @Test
  void deadLetterHasNoDelayThatWouldBlockARedrive() {
    failDelivery(2, 500);
    assertThat(failDelivery(2, 500)).isEqualTo(SubqueueKind.DEAD);
    assertThat(MessageRules.getDueWallMillis(message)).isZero();
  }

  @Test
  void endedDeliveryKeepsItsTokenAndLosesItsDeadline() {
    Entry delivery = ClaimedRows.claimEntry(message, 7, 1_000);
    assertThat(MessageRules.isInFlight(delivery)).isTrue();
    Entry ended = MessageRules.endDelivery(delivery, QueueSettings.getDefaultInstance(), 0);
    assertThat(MessageRules.isInFlight(ended)).isFalse();
    assertThat(ended.getMessage().getToken()).isEqualTo(7);
    assertThat(ended.getDeadlineMs()).isZero();
  }

  @Test
  void runKeepsItsLastSequenceWhileItIsConsumed() {
    Entry.Builder batch = Entry.newBuilder();
    batch.getEnqueuedBatchBuilder().setNextSequence(11).setRemainingCount(10);
    assertThat(MessageRules.getLastSequence(batch.build())).isEqualTo(20);
    batch.getEnqueuedBatchBuilder().setNextSequence(20).setRemainingCount(1);
    assertThat(MessageRules.getLastSequence(batch.build())).isEqualTo(20);
    assertThat(MessageRules.selectSubqueue(batch.build())).isEqualTo(SubqueueKind.FRESH);
  }

  @Test
  void delayedRunAgesFromTheEndOfItsDelay() {
    Entry batch =
        Entry.newBuilder()
            .setEnqueuedBatch(EnqueuedBatch.newBuilder().setEnqueuedWallMs(100).setDueWallMs(900))
            .build();
    assertThat(MessageRules.selectSubqueue(batch)).isEqualTo(SubqueueKind.DELAYED);
    assertThat(MessageRules.getReadyWallMillis(batch)).isEqualTo(900);
  }

  /** Delivers the message, nacks it at wall time 1,000, and returns its next subqueue. */
  private SubqueueKind failDelivery(int maxAttempts, int delayMillis) {
    message =
        MessageRules.endDelivery(
            ClaimedRows.claimEntry(MessageRules.takeMessage(message), 0, 1),
            QueueSettings.newBuilder().setMaxAttempts(maxAttempts).build(),
            MessageRules.computeDueWallMillis(1_000, delayMillis));
    return MessageRules.selectSubqueue(message);
  }
}
