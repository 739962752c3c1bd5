package dev.wayline.core.queue.storage;

import static dev.wayline.core.proto.MessagePriority.HIGH;
import static dev.wayline.core.proto.MessagePriority.LOW;
import static dev.wayline.core.proto.MessagePriority.NORMAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PriorityCredits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PriorityRulesTest {
  private PriorityCredits credits = PriorityCredits.getDefaultInstance();

  @Test
  void highestWaitingPriorityGoesFirst() {
    assertThat(takeMessages(Set.of(LOW, NORMAL, HIGH), 10, 1)).containsOnly(HIGH);
    assertThat(takeMessages(Set.of(LOW, NORMAL), 10, 1)).containsOnly(NORMAL);
    assertThat(takeMessages(Set.of(LOW), 10, 1)).containsOnly(LOW);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 1000})
  void lowerPrioritiesGetTheirSharesWithAnyBatchSize(int batchSize) {
    List<MessagePriority> taken = takeMessages(Set.of(LOW, NORMAL, HIGH), 100_000, batchSize);
    assertThat(Collections.frequency(taken, NORMAL)).isBetween(5500, 5800);
    assertThat(Collections.frequency(taken, LOW)).isBetween(2900, 3100);
  }

  @Test
  void priorityEarnsNoCreditsWhileItHasNoMessages() {
    takeMessages(Set.of(HIGH), 1000, 1);
    assertThat(takeMessages(Set.of(LOW, HIGH), 33, 1).indexOf(LOW)).isEqualTo(32);
  }

  /** Returns the priorities of {@code count} messages from subqueues that never run out. */
  private List<MessagePriority> takeMessages(
      Set<MessagePriority> waiting, int count, int batchSize) {
    List<MessagePriority> taken = new ArrayList<>();
    while (taken.size() < count) {
      int freeCount = batchSize;
      for (PriorityRules.Turn turn : PriorityRules.planTurns(waiting, credits)) {
        int takenCount = Math.min(freeCount, turn.maxCount());
        freeCount -= takenCount;
        taken.addAll(Collections.nCopies(takenCount, turn.priority()));
        credits = PriorityRules.recordTurn(credits, waiting, turn.priority(), takenCount);
      }
    }
    return taken;
  }
}
