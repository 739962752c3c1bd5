package dev.wayline.core.queue.delivery;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.BlockedKey;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.delivery.BusyKey.State;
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
import java.util.HashMap;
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
 * <p>Each key with waiting tasks has a resident row, and is charged to its queue. A new owner opens
 * and watches only as many as its memory allows, so it can load more keys than their writer held.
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

  /** A queue's charge for a key's row, and for the open subqueues and the poll of such a key. */
  private static final long ROW_CHARGE_BYTES = 700;

  private static final long OPEN_CHARGE_BYTES = 3300;

  /** The call of a key's poll, here and on the key's owner. */
  private static final long POLL_MEMORY_BYTES = 1000;

  /** No deferred key is checked while this many others of its priority are. */
  private static final int MAX_CHECK_COUNT = 2048;

  /** The keys of a priority that are checked or unblocked at any usage. They fill one reply. */
  private static final int MIN_OPEN_KEY_COUNT = 128;

  /** Beyond this ratio, the queue is refused rather than losing more of its polls at once. */
  private static final int MAX_DEFERRED_PER_WATCHED_KEY = 3;

  private static final long RESUME_INTERVAL_MILLIS = 2000;

  /** The intervals within which all deferred keys are checked, even if memory stays short. */
  private static final int INTERVALS_PER_ROTATION = 15;

  private final Partition partition;
  private final Subqueue.Listener listener;
  private final Consumer<SubqueueCursor> onUnreadable;
  private final Map<String, BusyKey> keysByName = new HashMap<>();

  /** Those with open subqueues. Most busy keys only have a task in flight. */
  private final Set<BusyKey> waitingKeys = new LinkedHashSet<>(0);

  /** The {@code CHECKING} keys, which delay the lower priorities. */
  private final PriorityQueues<BusyKey> firstChecks = new PriorityQueues<>();

  private final PriorityQueues<BusyKey> unblockedKeys = new PriorityQueues<>();
  final TurnDebts turnDebts = new TurnDebts(unblockedKeys::countNodes);
  private final PriorityQueues<BusyKey> deferredKeys = new PriorityQueues<>();
  private final PriorityQueues<BusyKey> watchedKeys = new PriorityQueues<>();
  private final Set<String> changedNames = new LinkedHashSet<>();
  private final OldestRowFinder oldestFinder;
  private long messageCount;
  private int keyCount;
  private int unreachableCount;
  private boolean isResumeScheduled;

  /** How many more keys that are deferred again in this interval are replaced by the next ones. */
  private int rotationCount;

  /** The monotonic time up to which checks have been charged, so that overlaps count once. */
  private long checkChargeMillis = Long.MIN_VALUE;

  /** The monotonic time at which the leaky bucket of charged checks is empty. */
  private long checkDebtEndMillis = Long.MIN_VALUE;

  BlockedTasks(
      Partition partition, Subqueue.Listener listener, Consumer<SubqueueCursor> onUnreadable) {
    this.partition = partition;
    this.listener = listener;
    this.onUnreadable = onUnreadable;
    oldestFinder = new OldestRowFinder(partition, this::getRange);
  }

  /** Restores a stored subqueue, after the locks of the deliveries. */
  void loadKey(BlockedKey stored) {
    BusyKey key = keysByName.computeIfAbsent(stored.getKey(), BusyKey::new);
    messageCount += KeySubqueues.countMessages(stored);
    countKey(key, 1);
    key.closedSubqueues = stored;
    if (key.state == State.FREE) {
      key.watchStartMillis = partition.root.getMonotonicMillis();
      setState(key, State.DEFERRED);
    } else {
      openSubqueues(key);
    }
  }

  /** Starts to check the deferred keys that the memory allows, highest priority first. */
  public void resumeKeys() {
    if (deferredKeys.size() == 0) {
      return;
    }
    for (MessagePriority priority : PriorityRules.HIGHEST_FIRST) {
      for (BusyKey key;
          (key = deferredKeys.peekFirst(priority)) != null && mayResumeKey(priority); ) {
        openSubqueues(key);
        setState(key, State.CHECKING);
      }
    }
    scheduleResume();
  }

  /**
   * Replaces the polls of held keys with periodic checks, lowest priority first, if only its share
   * keeps the queue from reaching the tasks behind theirs. It frees enough for other partitions
   * too.
   */
  void deferWatchedKeys() {
    StateMemory memory = partition.root.getStateMemory();
    if (watchedKeys.size() == 0 || memory.isFull() || memory.isWithinShare(getTenantHash())) {
      return;
    }
    for (MessagePriority priority : PriorityRules.HIGHEST_FIRST.reversed()) {
      for (BusyKey key;
          (key = watchedKeys.peekFirst(priority)) != null
              && deferredKeys.size() < MAX_DEFERRED_PER_WATCHED_KEY * watchedKeys.size()
              && memory.exceedsHalfShareBeyondRecords(getTenantHash()); ) {
        deferKey(key);
      }
    }
    scheduleResume();
  }

  private void deferKey(BusyKey key) {
    setState(key, State.DEFERRED);
    changedNames.add(key.name);
    saveChanges();
  }

  private boolean mayResumeKey(MessagePriority priority) {
    int checkCount = firstChecks.countNodes(priority);
    return checkCount + unblockedKeys.countNodes(priority) < MIN_OPEN_KEY_COUNT
        || (checkCount < MAX_CHECK_COUNT
            && partition.root.getStateMemory().isWithinHalfShare(getTenantHash()));
  }

  private void scheduleResume() {
    if (!isResumeScheduled && deferredKeys.size() > 0) {
      isResumeScheduled = true;
      partition.effects.scheduleTask(
          RESUME_INTERVAL_MILLIS,
          () -> {
            isResumeScheduled = false;
            rotationCount = deferredKeys.size() / INTERVALS_PER_ROTATION;
            resumeKeys();
          });
    }
  }

  boolean hasDeferredKeys() {
    return deferredKeys.size() > 0;
  }

  public long getMessageCount() {
    return messageCount;
  }

  /** Returns the number of tasks whose key was held at the last sight. */
  long countBlocked() {
    return messageCount
        - unblockedKeys.listNodes().stream()
            .mapToLong(key -> key.getSubqueues().getMessageCount())
            .sum();
  }

  long countUnblocked(MessagePriority priority) {
    return unblockedKeys.countNodes(priority);
  }

  Set<MessagePriority> getUnblockedPriorities() {
    return unblockedKeys.getPriorities();
  }

  /** Returns the number of keys with waiting tasks. */
  int getKeyCount() {
    return keyCount;
  }

  int getUnblockedKeyCount() {
    return unblockedKeys.size();
  }

  public long getFirstReadyWallMillis() {
    return listWaitingKeys().stream()
        .mapToLong(key -> key.getSubqueues().getFirstReadyWallMillis())
        .reduce(oldestFinder.getReadyWallMillis(), Math::min);
  }

  SharedScan getOldestScan() {
    return oldestFinder.getScan();
  }

  boolean isLoading() {
    return unblockedKeys.size() > 0 && Iterables.any(getUnblockedPriorities(), this::isLoading);
  }

  /** Returns whether the next task of {@code priority} is being read, and was not unreadable. */
  boolean delaysLowerPriorities(MessagePriority priority) {
    BusyKey key = unblockedKeys.peekFirst(priority);
    return key != null && isLoading(priority) && !key.getSubqueues().hasUnreadableBatch();
  }

  boolean hasReady() {
    return unblockedKeys.size() > 0 && !Iterables.all(getUnblockedPriorities(), this::isLoading);
  }

  boolean hasUncheckedKeys() {
    return firstChecks.size() > 0;
  }

  public boolean mayHaveReadyTasks() {
    return unblockedKeys.size() + firstChecks.size() + deferredKeys.size() + unreachableCount > 0;
  }

  /**
   * Returns whether the tasks of {@code name} may be ready, or else whether they may be blocked.
   */
  public boolean mayBeInState(String name, boolean isReady) {
    return switch (requireNonNull(keysByName.get(name)).state) {
      case DEFERRED, CHECKING, UNREACHABLE -> true;
      case UNBLOCKED -> isReady;
      case FREE, LOCKED, WATCHED -> !isReady;
    };
  }

  public boolean isBusy(String name) {
    return keysByName.containsKey(name);
  }

  @Nullable Long findLockingSequence(String name) {
    BusyKey key = keysByName.get(name);
    return key != null && key.state == State.LOCKED ? key.lockingSequence : null;
  }

  /** Returns the highest priority in the subqueues of {@code name}, or null if it has none. */
  @Nullable MessagePriority findTopPriority(String name) {
    BusyKey key = keysByName.get(name);
    return key == null || key.subqueues == null ? null : key.subqueues.findTopPriority();
  }

  boolean isPromoted(String name) {
    BusyKey key = keysByName.get(name);
    return key != null && key.isPromoted;
  }

  void lockKey(Entry task) {
    lockKey(task.getMessage().getKey(), task.getMessage().getSequence());
  }

  void unlockKey(Entry task) {
    unlockKey(task.getMessage().getKey(), task.getMessage().getSequence());
  }

  /** Gives the key to the task with {@code sequence}, unless another one has it. */
  void lockKey(String name, long sequence) {
    BusyKey key = keysByName.computeIfAbsent(name, BusyKey::new);
    if (key.state != State.LOCKED) {
      if (key.closedSubqueues != null) {
        openSubqueues(key);
      }
      setState(key, State.LOCKED);
      key.lockingSequence = sequence;
    }
  }

  /** Lets the next task of the key proceed, if the task with {@code sequence} had the lock. */
  void unlockKey(String name, long sequence) {
    BusyKey key = name.isEmpty() ? null : keysByName.get(name);
    if (key != null && key.isLockedBy(sequence)) {
      key.isPromoted = false;
      // Only now is it known that the tasks have waited for this partition, and not for a holder.
      if (key.subqueues != null && key.unchargedTaskCount > 0) {
        turnDebts.chargeTasks(
            key.subqueues.findTopPriority(),
            key.unchargedTaskCount,
            key.subqueues.getMessageCount());
      }
      key.unchargedTaskCount = 0;
      setState(key, key.subqueues == null ? State.FREE : State.UNBLOCKED);
    }
  }

  /** Stores a task that was taken but not claimed. It keeps its position in the subqueue. */
  void addUnclaimed(Entry task) {
    addRow(
        task.getMessage().getKey(),
        prefix -> prefix.withLong(task.getMessage().getSequence()),
        task);
  }

  /** Stores a task whose key has turned out to be held, or else {@code needsCheck}. */
  void addRefused(Entry task, boolean needsCheck) {
    addUnclaimed(task);
    BusyKey key = requireNonNull(keysByName.get(task.getMessage().getKey()));
    if (key.isLockedBy(task.getMessage().getSequence())) {
      key.watchStartMillis = partition.root.getMonotonicMillis();
      setState(key, needsCheck ? State.CHECKING : State.WATCHED);
    }
  }

  /** Stores a task of {@code name}, or a batch of them. A retry goes behind all present tasks. */
  void addEntry(String name, Entry entry) {
    addRow(
        name,
        prefix ->
            entry.getMessage().getAttempt() == 0
                ? prefix.withLong(MessageRules.getLastSequence(entry))
                : prefix
                    .withLong(partition.getState().getLastSequence())
                    .withLong(partition.allocateRetryNumber()),
        entry);
  }

  /** Returns whether the key of a task above {@code priority} may soon turn out to be free. */
  boolean isCheckingAbove(MessagePriority priority) {
    return firstChecks.size() > 0
        && Iterables.any(
            getUncheckedPriorities(), other -> PriorityRules.isHigher(other, priority));
  }

  /** Returns the priorities with a task whose key may soon turn out to be free. */
  Set<MessagePriority> getUncheckedPriorities() {
    // Without the limit on the debt, a stream of tasks of held keys would starve the others.
    if (firstChecks.size() == 0
        || checkDebtEndMillis > partition.root.getMonotonicMillis() + MAX_CHECK_DEBT_MILLIS) {
      return Set.of();
    }
    return Sets.filter(
        firstChecks.getPriorities(),
        priority ->
            partition.root.getMonotonicMillis()
                    - requireNonNull(firstChecks.peekFirst(priority)).checkStartMillis
                < MAX_PRIORITY_DELAY_MILLIS);
  }

  /** Removes the next task of the first unblocked key of {@code priority}, which locks the key. */
  @Nullable TakenMessage takeUnblocked(MessagePriority priority, boolean usesCredits) {
    BusyKey key = unblockedKeys.peekFirst(priority);
    if (key == null) {
      return null;
    }
    TakenMessage task = key.getSubqueues().takeTask();
    if (task != null) {
      lockKey(key.name, task.getSequence());
      key.isPromoted |= usesCredits;
      countRemoval(key, 1);
      resumeKeys();
    } else if (key.state == State.UNBLOCKED && !key.getSubqueues().selectCursor().isLoading()) {
      unblockedKeys.remove(key);
      updatePriority(key);
    } else if (key.state == State.UNBLOCKED) {
      readAhead(key);
    }
    return task;
  }

  /** After a load, each key's first task needs a read. In turn, each reply would get one task. */
  private static void readAhead(BusyKey first) {
    BusyKey key = requireNonNull(first.next);
    for (int count = 0; count < MIN_OPEN_KEY_COUNT && !key.equals(first); count++) {
      var _ = key.getSubqueues().selectCursor().subqueue.peekEntry();
      key = requireNonNull(key.next);
    }
  }

  /** Returns the range that has every key's subqueue, unless all are empty. */
  public List<RowRange> listRanges() {
    return messageCount == 0 ? List.of() : List.of(getRange());
  }

  /** Returns the key in whose subqueue {@code row} is, or null if it is in another subqueue. */
  public @Nullable String findKey(Row row) {
    Entry entry = row.getEntry();
    String name =
        entry.hasEnqueuedBatch()
            ? entry.getEnqueuedBatch().getCommonKey()
            : entry.getMessage().getKey();
    return isBusy(name) && row.getKey().startsWith(getSubqueuePrefix(name)) ? name : null;
  }

  public RowKey getSubqueuePrefix(String name) {
    return getPrefix().withDigest(Digests.hashText(name));
  }

  /** Waits until every key's owner has been asked and {@code condition} holds, or for a timeout. */
  void awaitChecks(BooleanSupplier condition, Runnable action) {
    awaitChecks(MAX_CHECK_WAIT_MILLIS, condition, action);
  }

  /** Replaces {@code row}, at any position of the subqueue of {@code name}, with its remainder. */
  void replaceRow(String name, Row row, @Nullable Entry remainder) {
    BusyKey key = requireNonNull(keysByName.get(name));
    long previousCount = openSubqueues(key).getMessageCount();
    key.getSubqueues().replaceRow(row.getKey(), row.getEntry(), remainder);
    countRemoval(key, previousCount - key.getSubqueues().getMessageCount());
    listener.onMessagesReady();
  }

  public void releaseData() {
    listWaitingKeys().forEach(key -> key.getSubqueues().releaseData());
  }

  /** Frees the keys once the present task has ended, since a closed root is not counted. */
  public void onRootClosed() {
    if (keyCount > 0) {
      partition.effects.executeCleanup(this::releaseKeys);
    }
  }

  private void releaseKeys() {
    waitingKeys.forEach(key -> key.subqueues = null);
    waitingKeys.clear();
    keysByName.clear();
    List.of(firstChecks, unblockedKeys, deferredKeys, watchedKeys)
        .forEach(queues -> queues.listNodes().forEach(queues::remove));
  }

  /** Forgets the subqueues, whose rows a purge has made unreachable. */
  void clearSubqueues() {
    listWaitingKeys().forEach(this::removeSubqueues);
    deferredKeys.listNodes().forEach(this::removeSubqueues);
    messageCount = 0;
  }

  public void saveChanges() {
    for (String name : changedNames) {
      RowKey rowKey =
          partition.getRowPrefix(RowKind.BLOCKED_KEY).withDigest(Digests.hashText(name));
      BusyKey key = keysByName.get(name);
      if (key == null || key.subqueues == null) {
        partition.table.removeResident(rowKey);
        continue;
      }
      BlockedKey stored = key.subqueues.toStored().setKey(key.name).build();
      Entry entry = Entry.newBuilder().setBlockedKey(stored).build();
      if (key.state != State.DEFERRED || !entry.equals(partition.table.getResident(rowKey))) {
        partition.table.putResident(rowKey, entry);
      }
      if (key.state == State.DEFERRED) {
        closeSubqueues(key);
        key.closedSubqueues = requireNonNull(partition.table.getResident(rowKey)).getBlockedKey();
      }
    }
    changedNames.clear();
  }

  /** The only place in which a key changes its state. Each state has its queue or its poll. */
  private void setState(BusyKey key, State next) {
    checkState(key.state.mayPrecede(next), "a key cannot change from %s to %s", key.state, next);
    unreachableCount +=
        (next == State.UNREACHABLE ? 1 : 0) - (key.state == State.UNREACHABLE ? 1 : 0);
    if (key.state == State.WATCHED || key.state == State.UNREACHABLE) {
      key.unchargedTaskCount = 0;
    }
    // Consecutive reservations share one MAX_PRIORITY_DELAY_MILLIS.
    if (key.state != next) {
      switch (key.state) {
        case DEFERRED -> deferredKeys.remove(key);
        case CHECKING -> firstChecks.remove(key);
        case WATCHED -> watchedKeys.remove(key);
        default -> unblockedKeys.remove(key);
      }
    }
    key.state = next;
    key.watch.cancel();
    key.watch = Cancellable.NONE;
    updatePriority(key);
    switch (next) {
      case FREE -> keysByName.remove(key.name);
      case LOCKED, DEFERRED -> {}
      case CHECKING, UNREACHABLE -> watchKey(key, 0);
      case WATCHED -> watchKey(key, Limits.MAX_WAIT_MILLIS);
      case UNBLOCKED -> listener.onMessagesReady();
    }
  }

  private void updatePriority(BusyKey key) {
    if (key.state == State.UNBLOCKED) {
      unblockedKeys.put(
          key.isPromoted ? MessagePriority.HIGH : key.getSubqueues().findTopPriority(), key);
    } else if (key.state == State.CHECKING
        && key.queuedPriority != key.getSubqueues().findTopPriority()) {
      firstChecks.put(key.getSubqueues().findTopPriority(), key);
      key.checkStartMillis = partition.root.getMonotonicMillis();
    } else if (key.state == State.WATCHED) {
      watchedKeys.put(key.getSubqueues().findTopPriority(), key);
    } else if (key.state == State.DEFERRED) {
      deferredKeys.put(
          key.closedSubqueues != null
              ? KeySubqueues.findTopPriority(key.closedSubqueues)
              : key.getSubqueues().findTopPriority(),
          key);
    }
  }

  private void watchKey(BusyKey key, int waitMillis) {
    key.watch =
        partition.effects.startPoll(
            partition.root.getTopology().getKeyRoot(key.name),
            Command.newBuilder()
                .setKey(key.name)
                .setAwaitRelease(partition.getReference())
                .setWaitMs(waitMillis)
                .setWatchAgeMs(partition.root.getMonotonicMillis() - key.watchStartMillis),
            reply -> {
              if (reply.hasFailure()) {
                key.watch =
                    partition.effects.scheduleTask(RETRY_MILLIS, () -> endWatch(key, reply));
              } else {
                endWatch(key, reply);
              }
            });
  }

  private void endWatch(BusyKey key, Reply reply) {
    if (key.state == State.CHECKING) {
      long nowMillis = partition.root.getMonotonicMillis();
      long durationMillis = nowMillis - Math.max(key.checkStartMillis, checkChargeMillis);
      checkChargeMillis = nowMillis;
      checkDebtEndMillis =
          Math.min(
              Math.max(checkDebtEndMillis, nowMillis) + durationMillis * CHECK_TIME_DIVISOR,
              nowMillis + MAX_CHECK_DEBT_MILLIS + MAX_PRIORITY_DELAY_MILLIS);
    }
    FailureCode code = reply.getFailure().getCode();
    boolean isUnreachable = Failures.isRetryable(code) || code == FailureCode.DATA_CORRUPTED;
    if ((isUnreachable || reply.getLease().getHeld())
        && hasDeferredKeys()
        && partition.root.getStateMemory().exceedsHalfShareBeyondRecords(getTenantHash())) {
      // The keys take turns, so that held ones cannot keep a free one deferred.
      deferKey(key);
      if (rotationCount > 0) {
        rotationCount--;
        resumeKeys();
      }
      return;
    }
    if (isUnreachable) {
      setState(key, State.UNREACHABLE);
    } else if (reply.getLease().getHeld()) {
      setState(key, State.WATCHED);
    } else {
      setState(key, reply.getIsReserved() ? State.CHECKING : State.UNBLOCKED);
    }
    resumeKeys();
  }

  private void awaitChecks(long remainingMillis, BooleanSupplier condition, Runnable action) {
    if ((!hasUncheckedKeys() && condition.getAsBoolean()) || remainingMillis <= 0) {
      action.run();
    } else {
      partition.effects.scheduleTask(
          CHECK_POLL_MILLIS,
          () -> awaitChecks(remainingMillis - CHECK_POLL_MILLIS, condition, action));
    }
  }

  private void addRow(String name, UnaryOperator<RowKey> addPosition, Entry entry) {
    BusyKey key = keysByName.computeIfAbsent(name, BusyKey::new);
    if (key.subqueues == null && key.closedSubqueues == null) {
      countKey(key, 1);
    }
    KeySubqueues subqueues = openSubqueues(key);
    // A lone head overtakes nothing, and its subqueue tells the next owner its priority without a
    // read. It is not alone if another task has the lock, since a refusal adds that one here too.
    boolean isLoneHead =
        entry.getMessage().getIsKeyHead()
            && subqueues.getMessageCount() == 0
            && (key.state != State.LOCKED || key.isLockedBy(entry.getMessage().getSequence()));
    MessagePriority priority =
        !partition.isOrdered() || isLoneHead
            ? MessageTraits.getTraits(entry).getPriority()
            : MessagePriority.NORMAL;
    RowKey rowKey = addPosition.apply(subqueues.getPrefix(priority));
    subqueues.addRow(priority, rowKey, entry);
    oldestFinder.onRowAdded(rowKey, entry);
    messageCount += MessageRules.countMessages(entry);
    key.unchargedTaskCount =
        IntMath.saturatedAdd(key.unchargedTaskCount, MessageRules.countMessages(entry));
    changedNames.add(name);
    updatePriority(key);
  }

  /** {@link #saveChanges} closes those of a deferred key again, which the caller must change. */
  private KeySubqueues openSubqueues(BusyKey key) {
    if (key.subqueues != null) {
      return key.subqueues;
    }
    BlockedKey stored = requireNonNullElse(key.closedSubqueues, BlockedKey.getDefaultInstance());
    key.closedSubqueues = null;
    countOpenKey(1);
    waitingKeys.add(key);
    key.subqueues =
        new KeySubqueues(
            partition,
            listener,
            cursor -> removeUnreadable(key, cursor),
            getSubqueuePrefix(key.name),
            stored);
    if (key.state == State.FREE) {
      key.watchStartMillis = partition.root.getMonotonicMillis();
      setState(key, State.CHECKING);
    }
    return key.getSubqueues();
  }

  private void closeSubqueues(BusyKey key) {
    key.getSubqueues().close();
    key.subqueues = null;
    waitingKeys.remove(key);
    countOpenKey(-1);
  }

  private void removeSubqueues(BusyKey key) {
    if (key.subqueues != null) {
      closeSubqueues(key);
    }
    key.closedSubqueues = null;
    countKey(key, -1);
    changedNames.add(key.name);
    if (key.state != State.LOCKED) {
      setState(key, State.FREE);
    }
  }

  private void countKey(BusyKey key, int sign) {
    keyCount += sign;
    chargeQueue(sign * (ROW_CHARGE_BYTES + key.name.length()));
  }

  private void countOpenKey(int sign) {
    partition.root.getMemory().addBytes(sign * POLL_MEMORY_BYTES);
    chargeQueue(sign * OPEN_CHARGE_BYTES);
  }

  private void chargeQueue(long byteCount) {
    partition.root.getMemory().chargeTenant(getTenantHash(), byteCount);
  }

  private long getTenantHash() {
    return partition.getRoutes().digest().high();
  }

  private void removeUnreadable(BusyKey key, SubqueueCursor unreadable) {
    long previousCount = unreadable.subqueue.getMessageCount();
    onUnreadable.accept(unreadable);
    key.getSubqueues().closeEmptySubqueues();
    countRemoval(key, previousCount - unreadable.subqueue.getMessageCount());
  }

  private void countRemoval(BusyKey key, long count) {
    messageCount -= count;
    changedNames.add(key.name);
    if (key.getSubqueues().getMessageCount() == 0) {
      removeSubqueues(key);
    } else if (key.state == State.UNBLOCKED || key.state == State.DEFERRED) {
      updatePriority(key);
    }
  }

  private boolean isLoading(MessagePriority priority) {
    BusyKey key = unblockedKeys.peekFirst(priority);
    return key != null && key.getSubqueues().selectCursor().isLoading();
  }

  private List<BusyKey> listWaitingKeys() {
    return List.copyOf(waitingKeys);
  }

  private RowKey getPrefix() {
    return partition.getSubqueuePrefix().withByte(SubqueueKind.BLOCKED.code);
  }

  private RowRange getRange() {
    RowKey prefix = getPrefix();
    return new RowRange(prefix, messageCount == 0 ? prefix : prefix.getPrefixEnd());
  }
}
