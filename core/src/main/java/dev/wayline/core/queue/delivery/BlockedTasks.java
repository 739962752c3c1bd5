package dev.wayline.core.queue.delivery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.BlockedKey;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.KeySubqueues;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.MessageTraits;
import dev.wayline.core.queue.storage.OldestRowFinder;
import dev.wayline.core.queue.storage.PriorityRules;
import dev.wayline.core.queue.storage.RowRange;
import dev.wayline.core.queue.storage.SharedScan;
import dev.wayline.core.queue.storage.Subqueue;
import dev.wayline.core.queue.storage.SubqueueCursor;
import dev.wayline.core.queue.storage.SubqueueKind;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.task.KeyClient;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets one task of each key proceed, and keeps the key's other tasks in a subqueue of their own,
 * where they delay nobody. This only avoids useless attempts; the key's lease is what excludes.
 *
 * <p>A key with a subqueue is in one of three states. It is <em>locked</em> by one of this
 * partition's deliveries, or <em>watched</em> by a long poll on its owner, or <em>unblocked</em>.
 */
public final class BlockedTasks {
  private static final long RETRY_MILLIS = 1000;
  private static final long MAX_CHECK_WAIT_MILLIS = 2000;
  private static final long CHECK_POLL_MILLIS = 20;

  /** Bounds the time for which an unreachable key delays the other priorities. */
  private static final long MAX_PRIORITY_DELAY_MILLIS = 1000;

  /** Beyond that delay, checks get the elapsed time divided by this. */
  private static final long CHECK_TIME_DIVISOR = 10;

  private static final long MAX_CHECK_DEBT_MILLIS = MAX_PRIORITY_DELAY_MILLIS * CHECK_TIME_DIVISOR;

  private final Partition partition;
  private final KeyClient keys;
  private final Subqueue.Listener listener;
  private final Consumer<SubqueueCursor> onUnreadable;
  private final Map<String, Long> lockingSequences = new HashMap<>();
  private final Map<String, KeySubqueues> subqueuesByKey = new HashMap<>();
  private final Map<String, Cancellable> watches = new HashMap<>();

  /** The watched keys whose owners have not yet said whether they are held. */
  private final Set<String> uncheckedKeys = new HashSet<>();

  /**
   * The monotonic start times of the first checks of keys that were loaded, set aside or reserved.
   */
  private final PriorityQueues<String, Long> firstChecks = new PriorityQueues<>();

  /** The watched keys whose last query has failed. */
  private final Set<String> unreachableKeys = new HashSet<>();

  private final PriorityQueues<String, String> unblockedKeys = new PriorityQueues<>();

  /**
   * The unblocked keys whose priority has spent its credits on them, until that task's delivery
   * ends. They wake at the high priority, since a contended key would be held again at each later
   * turn.
   */
  private final Set<String> promotedKeys = new HashSet<>();

  private final Set<String> changedKeys = new LinkedHashSet<>();
  private final OldestRowFinder oldestFinder;
  private long messageCount;

  /** The monotonic time up to which checks have been charged, so that overlaps count once. */
  private long checkChargeMillis = Long.MIN_VALUE;

  /** The monotonic time at which the leaky bucket of charged checks is empty. */
  private long checkDebtEndMillis = Long.MIN_VALUE;

  BlockedTasks(
      Partition partition,
      KeyClient keys,
      Subqueue.Listener listener,
      Consumer<SubqueueCursor> onUnreadable) {
    this.partition = partition;
    this.keys = keys;
    this.listener = listener;
    this.onUnreadable = onUnreadable;
    oldestFinder = new OldestRowFinder(partition, this::getRange);
  }

  /** Restores a stored subqueue, after the locks of the deliveries. */
  void loadKey(BlockedKey stored) {
    messageCount += openSubqueue(stored.getKey(), stored).getMessageCount();
    recordFirstCheck(stored.getKey());
  }

  public long getMessageCount() {
    return messageCount;
  }

  /** Returns the number of tasks whose key was held at the last sight. */
  long countBlocked() {
    return messageCount
        - unblockedKeys.listValues().stream()
            .mapToLong(key -> getSubqueues(key).getMessageCount())
            .sum();
  }

  long countUnblocked(MessagePriority priority) {
    return unblockedKeys.countValues(priority);
  }

  Set<MessagePriority> getUnblockedPriorities() {
    return unblockedKeys.getPriorities();
  }

  int getUnblockedKeyCount() {
    return unblockedKeys.size();
  }

  public long getFirstReadyWallMillis() {
    return subqueuesByKey.values().stream()
        .mapToLong(KeySubqueues::getFirstReadyWallMillis)
        .reduce(oldestFinder.getReadyWallMillis(), Math::min);
  }

  SharedScan getOldestScan() {
    return oldestFinder.getScan();
  }

  boolean isLoading() {
    return Iterables.any(getUnblockedPriorities(), this::isLoading);
  }

  private boolean isLoading(MessagePriority priority) {
    String key = unblockedKeys.peekFirst(priority);
    return key != null && getSubqueues(key).selectCursor().isLoading();
  }

  /** Returns whether the next task of {@code priority} is being read, and was not unreadable. */
  boolean delaysLowerPriorities(MessagePriority priority) {
    String key = unblockedKeys.peekFirst(priority);
    return key != null && isLoading(priority) && !getSubqueues(key).hasUnreadableBatch();
  }

  boolean hasReady() {
    return !Iterables.all(getUnblockedPriorities(), this::isLoading);
  }

  boolean hasUncheckedKeys() {
    return !uncheckedKeys.isEmpty();
  }

  public boolean isBusy(String key) {
    return lockingSequences.containsKey(key) || subqueuesByKey.containsKey(key);
  }

  @Nullable Long findLockingSequence(String key) {
    return lockingSequences.get(key);
  }

  /** Returns the highest priority in the subqueues of {@code key}, or null if it has none. */
  @Nullable MessagePriority findTopPriority(String key) {
    return subqueuesByKey.containsKey(key) ? getSubqueues(key).findTopPriority() : null;
  }

  boolean isPromoted(String key) {
    return promotedKeys.contains(key);
  }

  public void lockKey(Entry task) {
    lockingSequences.putIfAbsent(task.getMessage().getKey(), task.getMessage().getSequence());
  }

  /** Lets the next task of the key proceed, if {@code task} had the lock. */
  void unlockKey(Entry task) {
    String key = task.getMessage().getKey();
    if (lockingSequences.remove(key, task.getMessage().getSequence())) {
      promotedKeys.remove(key);
      if (subqueuesByKey.containsKey(key)) {
        wakeKey(key);
      }
    }
  }

  /** Stores a task that was taken but not claimed. It keeps its position in the subqueue. */
  void addUnclaimed(Entry task) {
    addRow(
        task.getMessage().getKey(),
        prefix -> prefix.withLong(task.getMessage().getSequence()),
        task);
  }

  /** Stores a task whose key has turned out to be held or reserved. */
  void addRefused(Entry task, boolean isReserved) {
    String key = task.getMessage().getKey();
    addUnclaimed(task);
    if (lockingSequences.remove(key, task.getMessage().getSequence())) {
      startWatch(key, /* isHeld= */ !isReserved);
      recordFirstCheck(key);
    }
  }

  /** Stores a task of {@code key}, or a batch of them. A retry goes behind all present tasks. */
  void addEntry(String key, Entry entry) {
    addRow(
        key,
        prefix ->
            entry.getMessage().getAttempt() == 0
                ? prefix.withLong(MessageRules.getLastSequence(entry))
                : prefix
                    .withLong(partition.getState().getLastSequence())
                    .withLong(partition.allocateRetryNumber()),
        entry);
  }

  private void addRow(String key, UnaryOperator<RowKey> addPosition, Entry entry) {
    boolean isNew = !subqueuesByKey.containsKey(key);
    KeySubqueues subqueues =
        isNew ? openSubqueue(key, BlockedKey.getDefaultInstance()) : getSubqueues(key);
    // A lone head overtakes nothing, and its subqueue tells the next owner its priority without a
    // read.
    // A head is not alone if another task has the lock, since a refusal adds that one here too.
    long sequence = entry.getMessage().getSequence();
    boolean isLoneHead =
        entry.getMessage().getIsKeyHead()
            && subqueues.getMessageCount() == 0
            && lockingSequences.getOrDefault(key, sequence) == sequence;
    MessagePriority priority =
        usesPriorities() || isLoneHead
            ? MessageTraits.getTraits(entry).getPriority()
            : MessagePriority.NORMAL;
    RowKey rowKey = addPosition.apply(subqueues.getPrefix(priority));
    subqueues.addRow(priority, rowKey, entry);
    oldestFinder.onRowAdded(rowKey, entry);
    messageCount += MessageRules.countMessages(entry);
    changedKeys.add(key);
    updateUnblockedPriority(key);
    recordFirstCheck(key);
  }

  private void recordFirstCheck(String key) {
    if (uncheckedKeys.contains(key) && firstChecks.findPriority(key) != findTopPriority(key)) {
      firstChecks.put(
          getSubqueues(key).findTopPriority(), key, partition.root.getMonotonicMillis());
    }
  }

  /** Returns whether the key of a task above {@code priority} may soon turn out to be free. */
  boolean isCheckingAbove(MessagePriority priority) {
    return Iterables.any(
        getUncheckedPriorities(), other -> PriorityRules.isHigher(other, priority));
  }

  /** Returns the priorities with a task whose key may soon turn out to be free. */
  Set<MessagePriority> getUncheckedPriorities() {
    if (checkDebtEndMillis > partition.root.getMonotonicMillis() + MAX_CHECK_DEBT_MILLIS) {
      // Otherwise a stream of tasks of held keys would starve the other priorities.
      return Set.of();
    }
    return Sets.filter(
        firstChecks.getPriorities(),
        priority ->
            partition.root.getMonotonicMillis() - requireNonNull(firstChecks.peekFirst(priority))
                < MAX_PRIORITY_DELAY_MILLIS);
  }

  boolean usesPriorities() {
    return !partition.getQueue().getSettings().getOrderedByKey();
  }

  /**
   * Removes the next task of the first unblocked key of {@code priority}, and locks the key for it.
   */
  @Nullable TakenMessage takeUnblocked(MessagePriority priority, boolean usesCredits) {
    String key = unblockedKeys.peekFirst(priority);
    if (key == null) {
      return null;
    }
    KeySubqueues subqueues = getSubqueues(key);
    TakenMessage task = subqueues.takeTask();
    if (task == null) {
      if (unblockedKeys.contains(key) && !subqueues.selectCursor().isLoading()) {
        unblockedKeys.remove(key);
        putUnblockedKey(key);
      }
      return null;
    }
    unblockedKeys.remove(key);
    lockKey(task.entry());
    if (usesCredits) {
      promotedKeys.add(key);
    }
    onRemoved(key, 1);
    return task;
  }

  /** Returns the range that has every key's subqueue, unless all are empty. */
  public List<RowRange> listRanges() {
    return messageCount == 0 ? List.of() : List.of(getRange());
  }

  private RowRange getRange() {
    RowKey prefix = partition.getSubqueuePrefix().withByte(SubqueueKind.BLOCKED.code);
    return new RowRange(prefix, messageCount == 0 ? prefix : prefix.getPrefixEnd());
  }

  /** Returns the key in whose subqueue {@code row} is, or null if it is in another subqueue. */
  public @Nullable String findKey(Row row) {
    Entry entry = row.getEntry();
    String key =
        entry.hasEnqueuedBatch()
            ? entry.getEnqueuedBatch().getCommonKey()
            : entry.getMessage().getKey();
    return subqueuesByKey.containsKey(key) && row.getKey().startsWith(getSubqueuePrefix(key))
        ? key
        : null;
  }

  /** Returns whether the tasks of {@code key} may be ready, or else whether they may be blocked. */
  public boolean mayBeInState(String key, boolean isReady) {
    return unblockedKeys.contains(key) == isReady
        || uncheckedKeys.contains(key)
        || unreachableKeys.contains(key);
  }

  public boolean mayHaveReadyTasks() {
    return unblockedKeys.size() + uncheckedKeys.size() + unreachableKeys.size() > 0;
  }

  /** Waits until every key's owner has been asked and {@code condition} holds, or for a timeout. */
  void awaitChecks(BooleanSupplier condition, Runnable action) {
    awaitChecks(MAX_CHECK_WAIT_MILLIS, condition, action);
  }

  private void awaitChecks(long remainingMillis, BooleanSupplier condition, Runnable action) {
    if ((uncheckedKeys.isEmpty() && condition.getAsBoolean()) || remainingMillis <= 0) {
      action.run();
    } else {
      partition.effects.scheduleTask(
          CHECK_POLL_MILLIS,
          () -> awaitChecks(remainingMillis - CHECK_POLL_MILLIS, condition, action));
    }
  }

  /**
   * Replaces {@code row}, at any position of the subqueue of {@code key}, with what remains of it.
   */
  void replaceRow(String key, Row row, @Nullable Entry remainder) {
    KeySubqueues subqueues = getSubqueues(key);
    long previousCount = subqueues.getMessageCount();
    subqueues.replaceRow(row.getKey(), row.getEntry(), remainder);
    onRemoved(key, previousCount - subqueues.getMessageCount());
    listener.onMessagesReady();
  }

  public void releaseData() {
    subqueuesByKey.values().forEach(KeySubqueues::releaseData);
  }

  /** Forgets the subqueues, whose rows a purge has made unreachable. */
  void clearSubqueues() {
    List.copyOf(subqueuesByKey.keySet()).forEach(this::closeSubqueue);
    messageCount = 0;
  }

  public void saveChanges() {
    for (String key : changedKeys) {
      RowKey rowKey = partition.getRowPrefix(RowKind.BLOCKED_KEY).withDigest(Digests.hashText(key));
      KeySubqueues subqueues = subqueuesByKey.get(key);
      if (subqueues == null) {
        partition.table.removeResident(rowKey);
      } else {
        partition.table.putResident(
            rowKey, Entry.newBuilder().setBlockedKey(subqueues.toStored().setKey(key)).build());
      }
    }
    changedKeys.clear();
  }

  private KeySubqueues openSubqueue(String key, BlockedKey stored) {
    KeySubqueues subqueues =
        new KeySubqueues(
            partition,
            listener,
            unreadable -> removeUnreadable(key, unreadable),
            getSubqueuePrefix(key),
            stored);
    subqueuesByKey.put(key, subqueues);
    if (!lockingSequences.containsKey(key)) {
      startWatch(key, /* isHeld= */ false);
    }
    return subqueues;
  }

  private void removeUnreadable(String key, SubqueueCursor unreadable) {
    long previousCount = unreadable.subqueue.getMessageCount();
    onUnreadable.accept(unreadable);
    getSubqueues(key).closeEmptySubqueues();
    onRemoved(key, previousCount - unreadable.subqueue.getMessageCount());
  }

  private void onRemoved(String key, long count) {
    messageCount -= count;
    changedKeys.add(key);
    if (getSubqueues(key).getMessageCount() == 0) {
      closeSubqueue(key);
    }
    updateUnblockedPriority(key);
  }

  private void closeSubqueue(String key) {
    requireNonNull(subqueuesByKey.remove(key)).close();
    cancelWatch(key);
    firstChecks.remove(key);
    uncheckedKeys.remove(key);
    unreachableKeys.remove(key);
    unblockedKeys.remove(key);
    changedKeys.add(key);
    if (!lockingSequences.containsKey(key)) {
      promotedKeys.remove(key);
    }
  }

  private void startWatch(String key, boolean isHeld) {
    continueWatch(key, isHeld, partition.root.getMonotonicMillis());
  }

  private void continueWatch(String key, boolean isHeld, long startMillis) {
    if (!isHeld) {
      uncheckedKeys.add(key);
    }
    watchKey(key, isHeld ? Limits.MAX_WAIT_MILLIS : 0, startMillis);
  }

  private void watchKey(String key, int waitMillis, long startMillis) {
    cancelWatch(key);
    watches.put(
        key,
        keys.awaitRelease(
            key,
            partition.getReference(),
            waitMillis,
            partition.root.getMonotonicMillis() - startMillis,
            // A local key replies in the middle of its own change, so the reply needs a new task.
            reply ->
                watches.put(
                    key,
                    partition.effects.scheduleTask(
                        reply.hasFailure() ? RETRY_MILLIS : 0,
                        () -> onWatchEnded(key, reply, startMillis)))));
  }

  private void onWatchEnded(String key, Reply reply, long startMillis) {
    watches.remove(key);
    chargeFirstCheck(key);
    // Consecutive reservations share one MAX_PRIORITY_DELAY_MILLIS.
    if (reply.getLease().getHeld() || !reply.getIsReserved()) {
      firstChecks.remove(key);
    }
    uncheckedKeys.remove(key);
    unreachableKeys.remove(key);
    if (Failures.isRetryable(reply.getFailure().getCode())) {
      unreachableKeys.add(key);
      watchKey(key, 0, startMillis);
    } else if (reply.getLease().getHeld() || reply.getIsReserved()) {
      continueWatch(key, reply.getLease().getHeld(), startMillis);
      recordFirstCheck(key);
    } else {
      wakeKey(key);
    }
  }

  private void chargeFirstCheck(String key) {
    Long startMillis = firstChecks.findValue(key);
    if (startMillis != null) {
      long nowMillis = partition.root.getMonotonicMillis();
      long durationMillis = nowMillis - Math.max(startMillis, checkChargeMillis);
      checkChargeMillis = nowMillis;
      checkDebtEndMillis =
          Math.min(
              Math.max(checkDebtEndMillis, nowMillis) + durationMillis * CHECK_TIME_DIVISOR,
              nowMillis + MAX_CHECK_DEBT_MILLIS + MAX_PRIORITY_DELAY_MILLIS);
    }
  }

  private void cancelWatch(String key) {
    Cancellable watch = watches.remove(key);
    if (watch != null) {
      watch.cancel();
    }
  }

  private void wakeKey(String key) {
    putUnblockedKey(key);
    listener.onMessagesReady();
  }

  private void updateUnblockedPriority(String key) {
    if (unblockedKeys.contains(key)) {
      putUnblockedKey(key);
    }
  }

  private void putUnblockedKey(String key) {
    unblockedKeys.put(
        promotedKeys.contains(key) ? MessagePriority.HIGH : getSubqueues(key).findTopPriority(),
        key,
        key);
  }

  private KeySubqueues getSubqueues(String key) {
    return requireNonNull(subqueuesByKey.get(key));
  }

  public RowKey getSubqueuePrefix(String key) {
    return partition
        .getSubqueuePrefix()
        .withByte(SubqueueKind.BLOCKED.code)
        .withDigest(Digests.hashText(key));
  }
}
