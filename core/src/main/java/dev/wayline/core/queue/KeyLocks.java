package dev.wayline.core.queue;

import dev.wayline.core.proto.Entry;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.LongPredicate;

/**
 * Lets one task of each key proceed, and sets the key's other tasks aside so that they delay
 * nobody. This only avoids useless attempts; the key's lease is what excludes.
 */
final class KeyLocks {
  private final Map<String, Lock> locks = new HashMap<>();
  private int blockedCount;

  private static final class Lock {
    final Queue<Long> blockedSequences = new ArrayDeque<>(0);
    long ownerSequence;

    Lock(long ownerSequence) {
      this.ownerSequence = ownerSequence;
    }
  }

  int getBlockedCount() {
    return blockedCount;
  }

  void lockIfFree(Entry task) {
    locks.putIfAbsent(task.getMessage().getKey(), new Lock(task.getLow()));
  }

  /** Returns whether {@code task} has the lock. If not, {@link #unlockKey} returns it later. */
  boolean lockOrBlock(Entry task) {
    Lock lock = locks.computeIfAbsent(task.getMessage().getKey(), _ -> new Lock(task.getLow()));
    if (lock.ownerSequence != task.getLow()) {
      lock.blockedSequences.add(task.getLow());
      blockedCount++;
    }
    return lock.ownerSequence == task.getLow();
  }

  /** Passes the lock to the first blocked task that is still queued, and returns its sequence. */
  OptionalLong unlockKey(Entry task, LongPredicate isQueued) {
    Lock lock = locks.get(task.getMessage().getKey());
    if (lock == null || lock.ownerSequence != task.getLow()) {
      return OptionalLong.empty();
    }
    while (!lock.blockedSequences.isEmpty()) {
      lock.ownerSequence = lock.blockedSequences.remove();
      blockedCount--;
      if (isQueued.test(lock.ownerSequence)) {
        return OptionalLong.of(lock.ownerSequence);
      }
    }
    locks.remove(task.getMessage().getKey());
    return OptionalLong.empty();
  }
}
