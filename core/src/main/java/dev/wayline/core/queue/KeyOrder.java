package dev.wayline.core.queue;

import com.google.common.base.Utf8;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.lane.TakenMessage;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyLock;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Implements {@code ordered_by_key} for the tasks that were stored without the {@link
 * dev.wayline.core.lane.KeySequencer}, which needs feature level 3. Such a queue has one partition,
 * whose new tasks leave one lane in order, and {@link BlockedTasks} keeps that order on each key. A
 * task can only be overtaken from another lane: as a retry, a delayed task or a dead letter. So it
 * keeps its key's lock while it is there, in a resident row.
 */
final class KeyOrder {
  /** With short keys, one partition's locks take about a fifth of the memory budget. */
  private static final int BUDGET_BYTES_PER_LOCK = 8000;

  /** A lock's objects here and in {@link BlockedTasks}. The table counts only its row. */
  private static final int LOCK_MEMORY_BYTES = 400;

  /** Locks can last for days, so they must leave part of the memory to leases and deliveries. */
  private static final int LOCK_LIMIT_UNDER_PRESSURE = 32;

  private final Partition partition;
  private final BlockedTasks blocked;
  private final Map<String, Entry> locksByKey = new LinkedHashMap<>(0);

  KeyOrder(Partition partition, BlockedTasks blocked) {
    this.partition = partition;
    this.blocked = blocked;
  }

  boolean isEnabled() {
    return partition.getQueue().getSettings().getOrderedByKey();
  }

  /** Makes a new run of tasks enter the lane of all others, whatever its priority and delay. */
  static Entry toOrderedRun(Entry entry, boolean defersPriority) {
    Entry.Builder ordered = entry.toBuilder();
    ordered
        .getRunBuilder()
        .clearDueWallMs()
        .setDefersPriority(defersPriority)
        .getTraitsBuilder()
        .setPriority(
            defersPriority ? entry.getRun().getTraits().getPriority() : MessagePriority.NORMAL)
        .setNotBeforeWallMs(
            Math.max(
                entry.getRun().getDueWallMs(), entry.getRun().getTraits().getNotBeforeWallMs()));
    return ordered.build();
  }

  /** Returns whether {@code message} comes from such a run, and must now wait for its delay. */
  boolean isEarly(Entry message) {
    long dueWallMillis = message.getMessage().getTraits().getNotBeforeWallMs();
    return dueWallMillis != 0 && dueWallMillis > partition.getWallMillis();
  }

  static Entry toDelayedMessage(Entry early) {
    Entry.Builder delayed = early.toBuilder();
    long dueWallMillis = early.getMessage().getTraits().getNotBeforeWallMs();
    delayed
        .getMessageBuilder()
        .setDueWallMs(dueWallMillis)
        .setReadyWallMs(dueWallMillis)
        .getTraitsBuilder()
        .clearNotBeforeWallMs();
    return delayed.build();
  }

  /** Returns whether new tasks must wait until a lock has been released. */
  boolean isFull() {
    return isAtLockLimit() && !isSequencerSupported();
  }

  /** An earlier owner may have seen feature level 3 before this server. */
  boolean isSequencerSupported() {
    return partition.state.getUsesSequencer()
        || partition.state.getConvertsFreshLane()
        || partition.root.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_4);
  }

  /**
   * Exempts a message that leaves its run from locks, if those are at their limit. With the
   * sequencer, consumers find only tasks from before the setting in runs, which have no order.
   */
  TakenMessage applyLockLimit(TakenMessage message) {
    if (!needsLock(message.entry()) || !isAtLockLimit() || !isSequencerSupported()) {
      return message;
    }
    Entry.Builder exempt = message.entry().toBuilder();
    exempt.getMessageBuilder().setSkipsKeyLock(true);
    return message.withContent(exempt.build(), message.body());
  }

  private boolean isAtLockLimit() {
    if (locksByKey.isEmpty()) {
      return false;
    }
    StateMemory memory = partition.root.getStorage().stateMemory();
    return locksByKey.size() >= partition.getLimits().stateBytes() / BUDGET_BYTES_PER_LOCK
        || (locksByKey.size() >= LOCK_LIMIT_UNDER_PRESSURE
            ? memory.isUnderPressure()
            : memory.isFull());
  }

  void loadLock(Entry row) {
    Entry task =
        Entry.newBuilder()
            .setMessage(
                QueuedMessage.newBuilder()
                    .setKey(row.getKeyLock().getKey())
                    .setSequence(row.getKeyLock().getSequence()))
            .build();
    locksByKey.put(row.getKeyLock().getKey(), task);
    blocked.lockKey(task);
    partition.root.getMemory().addBytes(estimateMemoryBytes(task));
  }

  /** Returns whether {@code message} must keep its key locked while it is in a lane. */
  boolean needsLock(Entry message) {
    return isEnabled()
        && MessageRules.isTask(message)
        && !message.getMessage().getIsKeyHead()
        && !message.getMessage().getSkipsKeyLock();
  }

  /** Stores the lock of a task that enters a lane, if the queue is ordered. */
  void storeLock(Entry task) {
    if (!needsLock(task) || locksByKey.containsKey(task.getMessage().getKey())) {
      return;
    }
    QueuedMessage message = task.getMessage();
    Entry row =
        Entry.newBuilder()
            .setKeyLock(
                KeyLock.newBuilder().setKey(message.getKey()).setSequence(message.getSequence()))
            .build();
    partition.table.putResident(toRowKey(message.getKey()), row);
    loadLock(row);
  }

  boolean hasLock(Entry task) {
    Entry lock = locksByKey.isEmpty() ? null : locksByKey.get(task.getMessage().getKey());
    return lock != null && lock.getMessage().getSequence() == task.getMessage().getSequence();
  }

  /** Removes the stored lock of a task that has left its lane, and returns false if it had none. */
  boolean tryRemoveLock(Entry task) {
    if (!hasLock(task)) {
      return false;
    }
    locksByKey.remove(task.getMessage().getKey());
    partition.root.getMemory().addBytes(-estimateMemoryBytes(task));
    partition.table.removeResident(toRowKey(task.getMessage().getKey()));
    return true;
  }

  /** Lets the next task of the key proceed, after {@code entry} was deleted from its lane. */
  void releaseLock(Entry entry) {
    if (tryRemoveLock(entry)) {
      blocked.unlockKey(entry);
    }
  }

  void releaseAllLocks() {
    List.copyOf(locksByKey.values()).forEach(this::releaseLock);
  }

  int getLockCount() {
    return locksByKey.size();
  }

  /** While their rows are flushed, locks with keys of 1,000 bytes take 4.8 KB of heap each. */
  private static long estimateMemoryBytes(Entry task) {
    return LOCK_MEMORY_BYTES + 2L * Utf8.encodedLength(task.getMessage().getKey());
  }

  private RowKey toRowKey(String key) {
    return partition.getRowPrefix(RowKind.KEY_LOCK).withDigest(Digests.hashText(key));
  }
}
