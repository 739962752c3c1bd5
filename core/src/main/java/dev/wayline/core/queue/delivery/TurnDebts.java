package dev.wayline.core.queue.delivery;

import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.queue.storage.PriorityRules;
import java.util.function.ToIntFunction;

/**
 * For each priority, the turns that the subqueues owe to the unblocked keys for the tasks that they
 * have added to those. Paying them keeps the number of such keys from growing with the backlog.
 */
final class TurnDebts {
  /** With fewer unblocked keys of a priority, its debt is cancelled. */
  private static final int MIN_KEY_COUNT = 128;

  /** With more than 1, the number of keys shrinks. */
  private static final int TURNS_PER_TASK = 2;

  private final long[] turnCounts = new long[PriorityRules.HIGHEST_FIRST.size()];
  private final ToIntFunction<MessagePriority> countUnblockedKeys;

  TurnDebts(ToIntFunction<MessagePriority> countUnblockedKeys) {
    this.countUnblockedKeys = countUnblockedKeys;
  }

  /**
   * Charges the last {@code addedCount} of one key's {@code taskCount} tasks. A key's memory does
   * not grow with its tasks, so only as many count as there are unblocked keys. The keys then stay
   * near the square root of the backlog at most, and one of them costs at most two rounds.
   */
  void chargeTasks(MessagePriority priority, long addedCount, long taskCount) {
    long maxCount = Math.max(MIN_KEY_COUNT, countUnblockedKeys.applyAsInt(priority));
    long previousCount = Math.clamp(taskCount - addedCount, 0, maxCount);
    turnCounts[priority.getNumber()] +=
        TURNS_PER_TASK * (Math.min(taskCount, maxCount) - previousCount);
  }

  /** Returns whether the next turn belongs to the unblocked keys. */
  boolean isDue(MessagePriority priority) {
    int index = priority.getNumber();
    if (turnCounts[index] > 0 && countUnblockedKeys.applyAsInt(priority) < MIN_KEY_COUNT) {
      turnCounts[index] = 0;
    }
    return turnCounts[index] > 0;
  }

  void payTurn(MessagePriority priority) {
    turnCounts[priority.getNumber()]--;
  }
}
