package dev.wayline.core.migration.stored;

import com.google.common.base.Utf8;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyLock;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.table.MemoryAccount;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Drains the tasks that an ordered queue had begun to deliver before it used the {@code
 * KeySequencer}. Such a task keeps its key locked, in a resident row, while it is a retry, a
 * delayed task or a dead letter.
 *
 * <p>Only a delivery or a blocked key becomes a lock, and no new task does, so locks need no limit.
 * They do not become key heads, because a server of 0.4.0 may own the partition between any two
 * commits. See journal/decisions/migration-of-old-buckets.md.
 */
public final class KeyLocks {
  /** A lock's objects here and among the blocked tasks. The table counts only its row. */
  private static final int LOCK_MEMORY_BYTES = 400;

  private final Table table;
  private final MemoryAccount memory;
  private final BooleanSupplier isOrdered;
  private final RowKey prefix;
  private final Consumer<Entry> lockKey;
  private final Consumer<Entry> unlockKey;
  private final Map<String, Entry> tasksByKey = new LinkedHashMap<>(0);

  /** {@code prefix} is that of the partition's rows of the kind {@link RowKind#KEY_LOCK}. */
  public KeyLocks(
      Table table,
      MemoryAccount memory,
      RowKey prefix,
      BooleanSupplier isOrdered,
      Consumer<Entry> lockKey,
      Consumer<Entry> unlockKey) {
    this.table = table;
    this.memory = memory;
    this.isOrdered = isOrdered;
    this.prefix = prefix;
    this.lockKey = lockKey;
    this.unlockKey = unlockKey;
  }

  public void loadLock(Entry row) {
    Entry task =
        Entry.newBuilder()
            .setMessage(
                QueuedMessage.newBuilder()
                    .setKey(row.getKeyLock().getKey())
                    .setSequence(row.getKeyLock().getSequence()))
            .build();
    tasksByKey.put(row.getKeyLock().getKey(), task);
    lockKey.accept(task);
    memory.addBytes(estimateMemoryBytes(task));
  }

  /** Returns whether {@code message} must keep its key locked while it is in a subqueue. */
  public boolean needsLock(Entry message) {
    return isOrdered.getAsBoolean()
        && !message.getMessage().getKey().isEmpty()
        && !message.getMessage().getIsKeyHead()
        && !message.getMessage().getSkipsKeyLock();
  }

  /** A task that leaves a subqueue without a lock is from before the setting, and has no order. */
  public Entry exemptIfUnordered(Entry task) {
    return needsLock(task) && !hasLock(task)
        ? task.toBuilder().setMessage(task.getMessage().toBuilder().setSkipsKeyLock(true)).build()
        : task;
  }

  /** Stores the lock of a task that enters a subqueue, if it needs one. */
  public void storeLock(Entry task) {
    if (!needsLock(task) || tasksByKey.containsKey(task.getMessage().getKey())) {
      return;
    }
    QueuedMessage message = task.getMessage();
    Entry row =
        Entry.newBuilder()
            .setKeyLock(
                KeyLock.newBuilder().setKey(message.getKey()).setSequence(message.getSequence()))
            .build();
    table.putResident(toRowKey(message.getKey()), row);
    loadLock(row);
  }

  public boolean hasLock(Entry task) {
    Entry lock = tasksByKey.isEmpty() ? null : tasksByKey.get(task.getMessage().getKey());
    return lock != null && lock.getMessage().getSequence() == task.getMessage().getSequence();
  }

  /**
   * Removes the stored lock of a task that has left its subqueue, and returns false if it had none.
   */
  public boolean tryRemoveLock(Entry task) {
    if (!hasLock(task)) {
      return false;
    }
    tasksByKey.remove(task.getMessage().getKey());
    memory.addBytes(-estimateMemoryBytes(task));
    table.removeResident(toRowKey(task.getMessage().getKey()));
    return true;
  }

  /** Lets the next task of the key proceed, after {@code entry} was deleted from its subqueue. */
  public void releaseLock(Entry entry) {
    if (tryRemoveLock(entry)) {
      unlockKey.accept(entry);
    }
  }

  public void releaseAllLocks() {
    List.copyOf(tasksByKey.values()).forEach(this::releaseLock);
  }

  public int getLockCount() {
    return tasksByKey.size();
  }

  /** While their rows are flushed, locks with keys of 1,000 bytes take 4.8 KB of heap each. */
  private static long estimateMemoryBytes(Entry task) {
    return LOCK_MEMORY_BYTES + 2L * Utf8.encodedLength(task.getMessage().getKey());
  }

  private RowKey toRowKey(String key) {
    return prefix.withDigest(Digests.hashText(key));
  }
}
