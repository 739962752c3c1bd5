package dev.wayline.core.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.core.lane.KeyLanes;
import dev.wayline.core.lane.Lane;
import dev.wayline.core.lane.LaneCursor;
import dev.wayline.core.lane.LaneKind;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.lane.MessageTraits;
import dev.wayline.core.lane.OldestRowFinder;
import dev.wayline.core.lane.PriorityRules;
import dev.wayline.core.lane.RowRange;
import dev.wayline.core.lane.SharedScan;
import dev.wayline.core.lane.TakenMessage;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.BlockedKey;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.Reply;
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
 * Lets one task of each key proceed, and keeps the key's other tasks in a lane of their own, where
 * they delay nobody. This only avoids useless attempts; the key's lease is what excludes.
 *
 * <p>A key with a lane is in one of three states. It is <em>locked</em> by one of this partition's
 * deliveries, or <em>watched</em> by a long poll on its owner, or <em>woken</em>.
 */
final class BlockedTasks {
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
  private final Lane.Listener listener;
  private final Consumer<LaneCursor> onUnreadable;
  private final Map<String, Long> lockingSequences = new HashMap<>();
  private final Map<String, KeyLanes> lanesByKey = new HashMap<>();
  private final Map<String, Cancellable> watches = new HashMap<>();

  /** The watched keys whose owners have not yet said whether they are held. */
  private final Set<String> uncheckedKeys = new HashSet<>();

  /**
   * The monotonic start times of the first checks of keys that were loaded, set aside or reserved.
   */
  private final PriorityQueues<String, Long> firstChecks = new PriorityQueues<>();

  /** The watched keys whose last query has failed. */
  private final Set<String> unreachableKeys = new HashSet<>();

  private final PriorityQueues<String, String> wokenKeys = new PriorityQueues<>();

  /**
   * The woken keys whose priority has spent its credits on them, until that task's delivery ends.
   * They wake at the high priority, since a contended key would be held again at each later turn.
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
      Lane.Listener listener,
      Consumer<LaneCursor> onUnreadable) {
    this.partition = partition;
    this.keys = keys;
    this.listener = listener;
    this.onUnreadable = onUnreadable;
    oldestFinder = new OldestRowFinder(partition, this::getRange);
  }

  /** Restores a stored lane, after the locks of the deliveries. */
  void loadKey(BlockedKey stored) {
    messageCount += openLane(stored.getKey(), stored).getMessageCount();
    recordFirstCheck(stored.getKey());
  }

  long getMessageCount() {
    return messageCount;
  }

  /** Returns the number of tasks whose key was held at the last sight. */
  long countBlocked() {
    return messageCount
        - wokenKeys.listValues().stream().mapToLong(key -> getLanes(key).getMessageCount()).sum();
  }

  long countWoken(MessagePriority priority) {
    return wokenKeys.countValues(priority);
  }

  Set<MessagePriority> getWokenPriorities() {
    return wokenKeys.getPriorities();
  }

  int getWokenKeyCount() {
    return wokenKeys.size();
  }

  long getFirstReadyWallMillis() {
    return lanesByKey.values().stream()
        .mapToLong(KeyLanes::getFirstReadyWallMillis)
        .reduce(oldestFinder.getReadyWallMillis(), Math::min);
  }

  SharedScan getOldestScan() {
    return oldestFinder.getScan();
  }

  boolean isLoading() {
    return Iterables.any(getWokenPriorities(), this::isLoading);
  }

  private boolean isLoading(MessagePriority priority) {
    String key = wokenKeys.peekFirst(priority);
    return key != null && getLanes(key).selectCursor().isLoading();
  }

  /** Returns whether the next task of {@code priority} is being read, and was not unreadable. */
  boolean delaysLowerPriorities(MessagePriority priority) {
    String key = wokenKeys.peekFirst(priority);
    return key != null && isLoading(priority) && !getLanes(key).hasUnreadableRun();
  }

  boolean hasReady() {
    return !Iterables.all(getWokenPriorities(), this::isLoading);
  }

  boolean hasUncheckedKeys() {
    return !uncheckedKeys.isEmpty();
  }

  boolean isBusy(String key) {
    return lockingSequences.containsKey(key) || lanesByKey.containsKey(key);
  }

  @Nullable Long findLockingSequence(String key) {
    return lockingSequences.get(key);
  }

  /** Returns the highest priority in the lanes of {@code key}, or null if it has none. */
  @Nullable MessagePriority findTopPriority(String key) {
    return lanesByKey.containsKey(key) ? getLanes(key).findTopPriority() : null;
  }

  boolean isPromoted(String key) {
    return promotedKeys.contains(key);
  }

  void lockKey(Entry task) {
    lockingSequences.putIfAbsent(task.getMessage().getKey(), task.getMessage().getSequence());
  }

  /** Lets the next task of the key proceed, if {@code task} had the lock. */
  void unlockKey(Entry task) {
    String key = task.getMessage().getKey();
    if (lockingSequences.remove(key, task.getMessage().getSequence())) {
      promotedKeys.remove(key);
      if (lanesByKey.containsKey(key)) {
        wakeKey(key);
      }
    }
  }

  /** Stores a task that was taken but not claimed. It keeps its position in the lane. */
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

  /** Stores a task of {@code key}, or a run of them. A retry goes behind all present tasks. */
  void addEntry(String key, Entry entry) {
    addRow(
        key,
        prefix ->
            entry.getMessage().getAttempt() == 0
                ? prefix.withLong(MessageRules.getLastSequence(entry))
                : prefix
                    .withLong(partition.state.getLastSequence())
                    .withLong(partition.allocateRetryNumber()),
        entry);
  }

  private void addRow(String key, UnaryOperator<RowKey> addPosition, Entry entry) {
    boolean isNew = !lanesByKey.containsKey(key);
    KeyLanes lanes = isNew ? openLane(key, BlockedKey.getDefaultInstance()) : getLanes(key);
    // A lone head overtakes nothing, and its lane tells the next owner its priority without a read.
    // A head is not alone if another task has the lock, since a refusal adds that one here too.
    long sequence = entry.getMessage().getSequence();
    boolean isLoneHead =
        entry.getMessage().getIsKeyHead()
            && lanes.getMessageCount() == 0
            && lockingSequences.getOrDefault(key, sequence) == sequence;
    MessagePriority priority =
        usesPriorities() || isLoneHead
            ? MessageTraits.getTraits(entry).getPriority()
            : MessagePriority.NORMAL;
    RowKey rowKey = addPosition.apply(lanes.getPrefix(priority));
    lanes.addRow(priority, rowKey, entry);
    oldestFinder.onRowAdded(rowKey, entry);
    messageCount += MessageRules.countMessages(entry);
    changedKeys.add(key);
    updateWokenPriority(key);
    recordFirstCheck(key);
  }

  private void recordFirstCheck(String key) {
    if (uncheckedKeys.contains(key) && firstChecks.findPriority(key) != findTopPriority(key)) {
      firstChecks.put(
          getLanes(key).findTopPriority(), key, partition.root.getLoop().getMonotonicMillis());
    }
  }

  /** Returns whether the key of a task above {@code priority} may soon turn out to be free. */
  boolean isCheckingAbove(MessagePriority priority) {
    return Iterables.any(
        getUncheckedPriorities(), other -> PriorityRules.isHigher(other, priority));
  }

  /** Returns the priorities with a task whose key may soon turn out to be free. */
  Set<MessagePriority> getUncheckedPriorities() {
    if (checkDebtEndMillis
        > partition.root.getLoop().getMonotonicMillis() + MAX_CHECK_DEBT_MILLIS) {
      // Otherwise a stream of tasks of held keys would starve the other priorities.
      return Set.of();
    }
    return Sets.filter(
        firstChecks.getPriorities(),
        priority ->
            partition.root.getLoop().getMonotonicMillis()
                    - requireNonNull(firstChecks.peekFirst(priority))
                < MAX_PRIORITY_DELAY_MILLIS);
  }

  boolean usesPriorities() {
    return !partition.getQueue().getSettings().getOrderedByKey();
  }

  /** Removes the next task of the first woken key of {@code priority}, and locks the key for it. */
  @Nullable TakenMessage takeWoken(MessagePriority priority, boolean usesCredits) {
    String key = wokenKeys.peekFirst(priority);
    if (key == null) {
      return null;
    }
    KeyLanes lanes = getLanes(key);
    TakenMessage task = lanes.takeTask();
    if (task == null) {
      if (wokenKeys.contains(key) && !lanes.selectCursor().isLoading()) {
        wokenKeys.remove(key);
        putWokenKey(key);
      }
      return null;
    }
    wokenKeys.remove(key);
    lockKey(task.entry());
    if (usesCredits) {
      promotedKeys.add(key);
    }
    onRemoved(key, 1);
    return task;
  }

  /** Returns the range that has every key's lane, unless all are empty. */
  List<RowRange> listRanges() {
    return messageCount == 0 ? List.of() : List.of(getRange());
  }

  private RowRange getRange() {
    RowKey prefix = partition.getLanePrefix().withByte(LaneKind.BLOCKED.code);
    return new RowRange(prefix, messageCount == 0 ? prefix : prefix.getPrefixEnd());
  }

  /** Returns the key in whose lane {@code row} is, or null if it is in another lane. */
  @Nullable String findKey(Row row) {
    Entry entry = row.getEntry();
    String key = entry.hasRun() ? entry.getRun().getCommonKey() : entry.getMessage().getKey();
    return lanesByKey.containsKey(key) && row.getKey().startsWith(getLanePrefix(key)) ? key : null;
  }

  /** Returns whether the tasks of {@code key} may be ready, or else whether they may be blocked. */
  boolean mayBeInState(String key, boolean isReady) {
    return wokenKeys.contains(key) == isReady
        || uncheckedKeys.contains(key)
        || unreachableKeys.contains(key);
  }

  boolean mayHaveReadyTasks() {
    return wokenKeys.size() + uncheckedKeys.size() + unreachableKeys.size() > 0;
  }

  /** Waits until every key's owner has been asked and {@code condition} holds, or for a timeout. */
  void awaitChecks(BooleanSupplier condition, Runnable action) {
    awaitChecks(MAX_CHECK_WAIT_MILLIS, condition, action);
  }

  private void awaitChecks(long remainingMillis, BooleanSupplier condition, Runnable action) {
    if ((uncheckedKeys.isEmpty() && condition.getAsBoolean()) || remainingMillis <= 0) {
      action.run();
    } else {
      partition.scope.scheduleTask(
          CHECK_POLL_MILLIS,
          () -> awaitChecks(remainingMillis - CHECK_POLL_MILLIS, condition, action));
    }
  }

  /** Replaces {@code row}, at any position of the lane of {@code key}, with what remains of it. */
  void replaceRow(String key, Row row, @Nullable Entry remainder) {
    KeyLanes lanes = getLanes(key);
    long previousCount = lanes.getMessageCount();
    lanes.replaceRow(row.getKey(), row.getEntry(), remainder);
    onRemoved(key, previousCount - lanes.getMessageCount());
    listener.onMessagesReady();
  }

  void releaseData() {
    lanesByKey.values().forEach(KeyLanes::releaseData);
  }

  /** Forgets the lanes, whose rows a purge has made unreachable. */
  void clearLanes() {
    List.copyOf(lanesByKey.keySet()).forEach(this::closeLane);
    messageCount = 0;
  }

  void saveChanges() {
    for (String key : changedKeys) {
      RowKey rowKey = partition.getRowPrefix(RowKind.BLOCKED_KEY).withDigest(Digests.hashText(key));
      KeyLanes lanes = lanesByKey.get(key);
      if (lanes == null) {
        partition.table.removeResident(rowKey);
      } else {
        partition.table.putResident(
            rowKey, Entry.newBuilder().setBlockedKey(lanes.toStored().setKey(key)).build());
      }
    }
    changedKeys.clear();
  }

  private KeyLanes openLane(String key, BlockedKey stored) {
    KeyLanes lanes =
        new KeyLanes(
            partition,
            listener,
            unreadable -> removeUnreadable(key, unreadable),
            getLanePrefix(key),
            stored);
    lanesByKey.put(key, lanes);
    if (!lockingSequences.containsKey(key)) {
      startWatch(key, /* isHeld= */ false);
    }
    return lanes;
  }

  private void removeUnreadable(String key, LaneCursor unreadable) {
    long previousCount = unreadable.lane.getMessageCount();
    onUnreadable.accept(unreadable);
    getLanes(key).closeEmptyLanes();
    onRemoved(key, previousCount - unreadable.lane.getMessageCount());
  }

  private void onRemoved(String key, long count) {
    messageCount -= count;
    changedKeys.add(key);
    if (getLanes(key).getMessageCount() == 0) {
      closeLane(key);
    }
    updateWokenPriority(key);
  }

  private void closeLane(String key) {
    requireNonNull(lanesByKey.remove(key)).close();
    cancelWatch(key);
    firstChecks.remove(key);
    uncheckedKeys.remove(key);
    unreachableKeys.remove(key);
    wokenKeys.remove(key);
    changedKeys.add(key);
    if (!lockingSequences.containsKey(key)) {
      promotedKeys.remove(key);
    }
  }

  private void startWatch(String key, boolean isHeld) {
    continueWatch(key, isHeld, partition.root.getLoop().getMonotonicMillis());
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
            partition.root.getLoop().getMonotonicMillis() - startMillis,
            // A local key replies in the middle of its own change, so the reply needs a new task.
            reply ->
                watches.put(
                    key,
                    partition.scope.scheduleTask(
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
      long nowMillis = partition.root.getLoop().getMonotonicMillis();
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
    putWokenKey(key);
    listener.onMessagesReady();
  }

  private void updateWokenPriority(String key) {
    if (wokenKeys.contains(key)) {
      putWokenKey(key);
    }
  }

  private void putWokenKey(String key) {
    wokenKeys.put(
        promotedKeys.contains(key) ? MessagePriority.HIGH : getLanes(key).findTopPriority(),
        key,
        key);
  }

  private KeyLanes getLanes(String key) {
    return requireNonNull(lanesByKey.get(key));
  }

  RowKey getLanePrefix(String key) {
    return partition
        .getLanePrefix()
        .withByte(LaneKind.BLOCKED.code)
        .withDigest(Digests.hashText(key));
  }
}
