package dev.wayline.core.queue.storage;

import com.google.common.collect.ImmutableList;
import dev.wayline.api.Limits;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PriorityCredits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Which priority a partition delivers next, as pure functions. The highest one goes first. A lower
 * one earns a credit for each message that overtakes it, and spends them on a turn ahead of all.
 */
public final class PriorityRules {
  public static final ImmutableList<MessagePriority> HIGHEST_FIRST =
      ImmutableList.of(MessagePriority.HIGH, MessagePriority.NORMAL, MessagePriority.LOW);

  static final int CREDITS_PER_NORMAL_MESSAGE = 16;
  static final int CREDITS_PER_LOW_MESSAGE = 32;
  static final int UNLIMITED = Integer.MAX_VALUE;

  private PriorityRules() {}

  /** Lets a dequeue take up to {@code maxCount} messages of {@code priority}. */
  public record Turn(MessagePriority priority, int maxCount) {
    public boolean usesCredits() {
      return maxCount != UNLIMITED;
    }
  }

  public static boolean isHigher(MessagePriority first, MessagePriority second) {
    return HIGHEST_FIRST.indexOf(first) < HIGHEST_FIRST.indexOf(second);
  }

  /** Returns the turns of one dequeue, for the {@code waiting} priorities. */
  static List<Turn> planTurns(Set<MessagePriority> waiting, PriorityCredits credits) {
    List<Turn> turns = new ArrayList<>();
    turns.add(new Turn(MessagePriority.LOW, credits.getLow() / CREDITS_PER_LOW_MESSAGE));
    turns.add(new Turn(MessagePriority.NORMAL, credits.getNormal() / CREDITS_PER_NORMAL_MESSAGE));
    HIGHEST_FIRST.forEach(priority -> turns.add(new Turn(priority, UNLIMITED)));
    turns.removeIf(turn -> turn.maxCount == 0 || !waiting.contains(turn.priority));
    return turns;
  }

  /** Returns the credits after a turn has taken {@code count} messages of {@code priority}. */
  static PriorityCredits recordTurn(
      PriorityCredits credits, Set<MessagePriority> waiting, MessagePriority priority, int count) {
    int normalChange =
        switch (priority) {
          case HIGH -> count;
          case NORMAL -> -count * CREDITS_PER_NORMAL_MESSAGE;
          default -> 0;
        };
    int lowChange = priority == MessagePriority.LOW ? -count * CREDITS_PER_LOW_MESSAGE : count;
    return PriorityCredits.newBuilder()
        .setNormal(
            waiting.contains(MessagePriority.NORMAL)
                ? addCredits(credits.getNormal(), normalChange)
                : 0)
        .setLow(waiting.contains(MessagePriority.LOW) ? addCredits(credits.getLow(), lowChange) : 0)
        .build();
  }

  /**
   * The upper limit keeps a subqueue that was unreadable for long from then displacing the others.
   */
  private static int addCredits(int credits, int change) {
    return Math.clamp((long) credits + change, 0, Limits.MAX_BATCH_COUNT);
  }
}
