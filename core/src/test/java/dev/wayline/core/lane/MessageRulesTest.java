package dev.wayline.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Run;
import org.junit.jupiter.api.Test;

class MessageRulesTest {
  private static final long READY_WALL_MILLIS = 100;

  private Entry message =
      Entry.newBuilder()
          .setMessage(QueuedMessage.newBuilder().setSequence(5).setReadyWallMs(READY_WALL_MILLIS))
          .build();

  @Test
  void redriveRestoresTheAttemptsButNeverRepeatsAnAttemptNumber() {
    assertThat(failDelivery(2, 0)).isEqualTo(LaneKind.RETRIED);
    assertThat(failDelivery(2, 0)).isEqualTo(LaneKind.DEAD);
    // After a redrive, the receipts of attempts 1 and 2 must not match a new delivery.
    assertThat(failDelivery(2, 0)).isEqualTo(LaneKind.RETRIED);
    assertThat(message.getMessage().getAttempt()).isEqualTo(3);
    assertThat(failDelivery(2, 0)).isEqualTo(LaneKind.DEAD);
  }

  @Test
  void loweredLimitAppliesAtTheNextFailure() {
    for (int attempt = 1; attempt <= 5; attempt++) {
      assertThat(failDelivery(0, 0)).isEqualTo(LaneKind.RETRIED);
    }
    assertThat(failDelivery(2, 0)).isEqualTo(LaneKind.DEAD);
  }

  @Test
  void delayAppliesToOneRetryAndKeepsTheAge() {
    assertThat(failDelivery(0, 500)).isEqualTo(LaneKind.DELAYED);
    assertThat(MessageRules.getDueWallMillis(message)).isEqualTo(1_500);
    assertThat(failDelivery(0, 0)).isEqualTo(LaneKind.RETRIED);
    assertThat(MessageRules.getReadyWallMillis(message)).isEqualTo(READY_WALL_MILLIS);
  }

  @Test
  void deadLetterHasNoDelayThatWouldBlockARedrive() {
    failDelivery(2, 500);
    assertThat(failDelivery(2, 500)).isEqualTo(LaneKind.DEAD);
    assertThat(MessageRules.getDueWallMillis(message)).isZero();
  }

  @Test
  void lateShortExtensionDoesNotUndoALongOne() {
    message = MessageRules.extendDelivery(MessageRules.claimMessage(message, 0, 0, 1_000), 9_000);
    assertThat(message.getDeadlineMs()).isEqualTo(9_000);
    assertThat(MessageRules.extendDelivery(message, 2_000).getDeadlineMs()).isEqualTo(9_001);
  }

  @Test
  void endedDeliveryKeepsItsTokenAndLosesItsDeadline() {
    Entry delivery = MessageRules.claimMessage(message, 7, 0, 1_000);
    assertThat(MessageRules.isInFlight(delivery)).isTrue();
    Entry ended = MessageRules.endDelivery(delivery, QueueSettings.getDefaultInstance(), 0);
    assertThat(MessageRules.isInFlight(ended)).isFalse();
    assertThat(ended.getMessage().getToken()).isEqualTo(7);
    assertThat(ended.getDeadlineMs()).isZero();
  }

  @Test
  void runKeepsItsLastSequenceWhileItIsConsumed() {
    Entry.Builder run = Entry.newBuilder();
    run.getRunBuilder().setNextSequence(11).setRemainingCount(10);
    assertThat(MessageRules.getLastSequence(run.build())).isEqualTo(20);
    run.getRunBuilder().setNextSequence(20).setRemainingCount(1);
    assertThat(MessageRules.getLastSequence(run.build())).isEqualTo(20);
    assertThat(MessageRules.selectLane(run.build())).isEqualTo(LaneKind.FRESH);
  }

  @Test
  void delayedRunAgesFromTheEndOfItsDelay() {
    Entry run =
        Entry.newBuilder()
            .setRun(Run.newBuilder().setEnqueuedWallMs(100).setDueWallMs(900))
            .build();
    assertThat(MessageRules.selectLane(run)).isEqualTo(LaneKind.DELAYED);
    assertThat(MessageRules.getReadyWallMillis(run)).isEqualTo(900);
  }

  /** Delivers the message, nacks it at wall time 1,000, and returns its next lane. */
  private LaneKind failDelivery(int maxAttempts, int delayMillis) {
    message =
        MessageRules.endDelivery(
            MessageRules.claimMessage(MessageRules.takeMessage(message), 0, 0, 1),
            QueueSettings.newBuilder().setMaxAttempts(maxAttempts).build(),
            MessageRules.computeDueWallMillis(1_000, delayMillis));
    return MessageRules.selectLane(message);
  }
}
