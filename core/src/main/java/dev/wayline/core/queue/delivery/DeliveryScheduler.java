package dev.wayline.core.queue.delivery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.wayline.api.Limits;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.migration.stored.KeyLocks;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.BlockedKey;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.MessageTraits;
import dev.wayline.core.queue.storage.PriorityRules;
import dev.wayline.core.queue.storage.SharedScan;
import dev.wayline.core.queue.storage.Subqueue;
import dev.wayline.core.queue.storage.SubqueueCursor;
import dev.wayline.core.queue.storage.Subqueues;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.task.KeyClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a partition's messages are delivered next. Within a priority, the unblocked keys
 * and the subqueues take turns, so nothing deliverable starves.
 */
public final class DeliveryScheduler {
  /** Each task can carry a state value into the reply. */
  private static final int MAX_TASKS_PER_REPLY = 100;

  /** Bounds the rows that one commit gets from tasks that move to their keys' subqueues. */
  private static final int MAX_MOVED_BYTES = 4 << 20;

  private static final int MAX_LOOK_AHEAD_COUNT = 1024;

  /** A larger body of a returned message is read again, since its memory is not reserved. */
  private static final int MAX_RETURNED_BODY_BYTES = 4096;

  public final DeliveryTable deliveries;
  public final BlockedTasks blocked;
  public final KeyLocks locks;
  public final FreshSubqueueConverter converter;
  public final InFlightLimit limit;
  private final Partition partition;
  private final Subqueue.Listener listener;

  /** For each priority, the index of the cursor that had the last turn. */
  private final int[] turns = new int[PriorityRules.HIGHEST_FIRST.size()];

  private Subqueues subqueues;

  /**
   * The fewest blocked keys since the queue began to lack memory. While it has more, the subqueues
   * get no turn, since any of their tasks could add another.
   */
  private int maxBlockedKeyCount = Integer.MAX_VALUE;

  private int lookAheadWindow;
  private int lookAheadCount;
  private boolean isAwaitingFlush;

  DeliveryScheduler(
      Partition partition, KeyClient keys, Subqueue.Listener listener, IntSupplier countWaiters) {
    this.partition = partition;
    this.listener = listener;
    deliveries = new DeliveryTable(partition, keys);
    subqueues = new Subqueues(partition, listener);
    blocked = new BlockedTasks(partition, listener, cursor -> subqueues.postponeUnreadable(cursor));
    locks =
        new KeyLocks(
            partition.table,
            partition.root.getMemory(),
            partition.getRowPrefix(RowKind.KEY_LOCK),
            partition::isOrdered,
            blocked::lockKey,
            blocked::unlockKey);
    converter = new FreshSubqueueConverter(partition, () -> subqueues);
    limit =
        new InFlightLimit(
            partition, deliveries, this::countReady, countWaiters, listener::onMessagesReady);
  }

  public Subqueues getSubqueues() {
    return subqueues;
  }

  /** Returns the scans that update the due counts, and with {@code includesAge} the oldest age. */
  public List<SharedScan> listScans(boolean includesAge) {
    List<SharedScan> scans = new ArrayList<>(subqueues.listDueScans());
    if (includesAge) {
      scans.addAll(subqueues.listOldestScans());
      scans.add(blocked.getOldestScan());
    }
    return scans;
  }

  public void loadDelivery(Entry message) {
    DeliveryRow row = deliveries.loadRow(message);
    if (row.isTask()) {
      blocked.lockKey(row.key, row.sequence);
    }
  }

  public void loadBlockedKey(BlockedKey stored) {
    blocked.loadKey(stored);
    String key = stored.getKey();
    resolvePriorityInversion(key, blocked.findTopPriority(key), /* mayPreempt= */ false);
  }

  /** Returns whether the highest ready priority has a returned message. */
  boolean isNextMessageReturned() {
    return PriorityRules.HIGHEST_FIRST.stream()
        .filter(findWaitingPriorities()::contains)
        .limit(1)
        .anyMatch(deliveries.readyRows.getPriorities()::contains);
  }

  boolean hasPriorities() {
    return subqueues.hasPriorities(getPrioritiesOutsideSubqueues());
  }

  private Set<MessagePriority> getPrioritiesOutsideSubqueues() {
    return Sets.union(deliveries.readyRows.getPriorities(), blocked.getUnblockedPriorities());
  }

  private Set<MessagePriority> findWaitingPriorities() {
    return Sets.union(subqueues.findWaitingPriorities(), getPrioritiesOutsideSubqueues());
  }

  /** Makes {@code row} lead its priority, in a {@code state} that is ready. */
  void returnRow(DeliveryRow row, DeliveryState state) {
    if (row.body != null && row.body.size() > MAX_RETURNED_BODY_BYTES) {
      row.body = null;
    }
    deliveries.setState(row, state);
    resolvePriorityInversion(row.key, blocked.findTopPriority(row.key), !partition.isOrdered());
    listener.onMessagesReady();
  }

  /** Moves the ready rows to the retry subqueue. */
  void requeueReadyRows() {
    for (DeliveryRow row : deliveries.readyRows.listNodes()) {
      Entry content = row.getContent();
      // A task that needs a lock would leave a resident row, which frees no memory.
      if (!locks.needsLock(content)) {
        deliveries.removeRow(row);
        Entry ready =
            content.toBuilder()
                .setMessage(content.getMessage().toBuilder().clearDueWallMs())
                .build();
        MessageRules.splitIfBatch(ready).forEach(this::requeueMessage);
        partition.effects.requestCommit();
      }
    }
  }

  /**
   * Adapts the look-ahead. After repeated refusals, more and more of the next tasks are blocked and
   * their keys watched at once, so that one consumer does not try thousands of held keys in turn.
   */
  void recordAttempt(boolean wasRefused) {
    lookAheadCount = wasRefused ? lookAheadWindow : 0;
    lookAheadWindow = wasRefused ? Math.clamp(8L * lookAheadWindow, 8, MAX_LOOK_AHEAD_COUNT) : 0;
  }

  /**
   * Moves a task whose key was refused to the key's subqueue. Its priority gets its credits back,
   * unless the key keeps the turn. Refunds end at the largest look-ahead, so that held keys cannot
   * stall the higher priorities.
   */
  void blockRefused(DeliveryRow task) {
    if (task.chargedPriority != null
        && lookAheadWindow < MAX_LOOK_AHEAD_COUNT
        && !blocked.isPromoted(task.key)) {
      subqueues.refundCredits(task.chargedPriority);
    }
    boolean isReserved = task.grant.reply().getIsReserved();
    deliveries.setState(task, DeliveryState.BLOCKED);
    blocked.addRefused(task.getContent(), isReserved);
  }

  /**
   * Moves a task whose key is corrupted to the key's subqueue, where it waits for a repair without
   * a consumer. As returned messages, a few such tasks would take every dequeue.
   */
  void blockCorrupted(DeliveryRow task) {
    deliveries.setState(task, DeliveryState.BLOCKED);
    blocked.addRefused(task.getContent(), /* needsCheck= */ true);
    partition.effects.requestCommit();
  }

  /** Returns whether messages are being read or moved, which may turn out to be deliverable. */
  boolean isLoading() {
    return isReading() || subqueues.sequencer.hasWork();
  }

  /** As {@link #isLoading}, without the tasks that may have to wait for their keys. */
  boolean isReading() {
    return isAwaitingFlush
        || converter.isActive()
        || blocked.isLoading()
        || Iterables.any(subqueues.listCursors(), SubqueueCursor::isLoading);
  }

  /** Returns whether a withheld task may soon turn out to have a free key. */
  boolean isCheckingKeys() {
    return blocked.hasUncheckedKeys() || subqueues.sequencer.hasWork();
  }

  /** Returns whether {@link #takeMessages} has something to try, and starts the reads it needs. */
  boolean hasReady() {
    if (countFreeQuota() == 0) {
      return false;
    }
    boolean hasReady = deliveries.readyRows.size() > 0 || blocked.hasReady();
    for (SubqueueCursor cursor : subqueues.listCursors()) {
      Entry first = peekReady(cursor);
      hasReady |= first != null && (!first.hasEnqueuedBatch() || cursor.findData(first) != null);
    }
    return hasReady;
  }

  /** Estimates the number of deliverable messages, without reading any payload. */
  long countDeliverable() {
    return limit.isEnabled() ? Math.min(countFreeQuota(), countReady()) : countReady();
  }

  /** Returns whether a read, a cleanup or memory delays a message that is not corrupted. */
  boolean hasStalledMessages() {
    return countFreeQuota() > 0
        && (subqueues.hasStalledMessages()
            || blocked.hasDeferredKeys()
            || mayHaveCancelledPredecessors());
  }

  /**
   * Returns whether an ordered task may wait only until the {@code CancelCleaner} removes another.
   */
  private boolean mayHaveCancelledPredecessors() {
    if (subqueues.sequencer.getSuccessorCount() == 0 && locks.getLockCount() == 0) {
      return false;
    }
    long count = partition.groups.countCancelledMessages();
    return count > 0 && count > deliveries.countCancelled();
  }

  /** Estimates the number of ready messages that only {@code max_in_flight} holds back. */
  long countOverQuota() {
    return countReady() - countDeliverable();
  }

  /**
   * Returns whether messages wait behind a key or {@code max_in_flight}. Another root can have
   * freed one, since a key answers a completion or a release before this partition learns of it.
   */
  boolean hasWithheldMessages() {
    return countWaitingForKeys() > 0 || countOverQuota() > 0;
  }

  /** A delivery uses the quota while its key is being acquired too, but not once it is returned. */
  private int countFreeQuota() {
    if (!limit.isEnabled()) {
      return Integer.MAX_VALUE;
    }

    return Math.clamp(
        (long) limit.getQuota()
            + deliveries.getReadyCount()
            + deliveries.getBackingOffCount()
            - deliveries.getMessageCount(),
        0,
        Math.max(0, limit.getQuota() - deliveries.getInFlightCount()));
  }

  private @Nullable Entry peekReady(SubqueueCursor cursor) {
    return converter.ownsCursor(cursor) ? null : subqueues.peekReady(cursor);
  }

  private long countReady() {
    long count =
        deliveries.readyRows.size()
            + blocked.getUnblockedKeyCount()
            + subqueues.countReady()
            - subqueues.countPaused();
    return count == 0
            && (subqueues.sequencer.hasWork()
                || Iterables.any(subqueues.listCursors(), cursor -> peekReady(cursor) != null))
        ? 1
        : count;
  }

  /**
   * Makes the next messages deliveries, and locks their keys.
   *
   * @param lacksMemory whether the blocked keys may not grow
   */
  List<DeliveryRow> takeMessages(int maxCount, boolean lacksMemory) {
    Selection selection = new Selection(Math.min(maxCount, countFreeQuota()));
    maxBlockedKeyCount =
        lacksMemory ? Math.min(maxBlockedKeyCount, blocked.getKeyCount()) : Integer.MAX_VALUE;
    if (limit.isEnabled() && deliveries.getBackingOffCount() > 0) {
      // Otherwise the tasks of a few unavailable keys would pass the whole quota among themselves.
      fillSelection(selection, /* includesReturned= */ false);
    }
    fillSelection(selection, /* includesReturned= */ true);
    return selection.rows;
  }

  /**
   * Takes the next message that is not a returned one, unless several priorities are ready: a
   * dequeue during the prefetch would then get a lower one.
   */
  @Nullable DeliveryRow takeAhead() {
    if (hasPriorities() && findWaitingPriorities().size() > 1) {
      return null;
    }
    Selection selection = new Selection(Math.min(1, countFreeQuota()));
    selection.isPrefetch = true;
    fillSelection(selection, /* includesReturned= */ false);
    return Iterables.getFirst(selection.rows, null);
  }

  private void fillSelection(Selection selection, boolean includesReturned) {
    subqueues.takeByPriority(
        Sets.union(getPrioritiesOutsideSubqueues(), blocked.getUncheckedPriorities()),
        (turn, cursors) -> {
          selection.startTurn(turn);
          selection.isAwaitingRead |=
              !turn.usesCredits() && blocked.isCheckingAbove(turn.priority());
          if (includesReturned) {
            takeReturned(turn.priority(), selection);
          }
          takeInTurns(turn.priority(), cursors, selection);
          if (includesReturned) {
            // A returned task may have inherited this priority meanwhile.
            takeReturned(turn.priority(), selection);
          }
          selection.isAwaitingRead |=
              turn.usesCredits()
                  ? selection.hasSpace()
                      && blocked.getUncheckedPriorities().contains(turn.priority())
                  : blocked.delaysLowerPriorities(turn.priority());
          return selection.creditedCount;
        });
    if (!isLoading()) {
      lookAheadCount = 0;
    }
  }

  private void takeReturned(MessagePriority priority, Selection selection) {
    for (DeliveryRow row;
        selection.hasSpace() && (row = deliveries.readyRows.peekFirst(priority)) != null; ) {
      if (row.isBatch()) {
        deliveries.splitBatch(row);
      } else {
        deliveries.setState(row, DeliveryState.SELECTED);
        selection.addRow(row);
      }
    }
  }

  private void takeInTurns(
      MessagePriority priority, List<SubqueueCursor> cursors, Selection selection) {
    for (int missCount = 0; selection.hasSpace() && missCount <= cursors.size(); ) {
      if (tryPayTurnDebt(priority, selection)) {
        missCount = 0;
        continue;
      }
      int turn = (turns[priority.getNumber()] + 1) % (cursors.size() + 1);
      turns[priority.getNumber()] = turn;
      boolean hasAdvanced =
          turn == cursors.size()
              ? takeUnblocked(selection)
              : takeFromSubqueue(cursors.get(turn), selection);
      missCount = hasAdvanced ? 0 : missCount + 1;
    }
  }

  /**
   * Gives the unblocked keys a turn that they are owed, or ends {@code selection} until they can
   * use it. One turn of a subqueue can block many tasks, and one of theirs removes one, so with
   * equal turns a backlog with several tasks for each key would become resident.
   */
  private boolean tryPayTurnDebt(MessagePriority priority, Selection selection) {
    if (!blocked.turnDebts.isDue(priority)) {
      return false;
    }
    if (takeUnblocked(selection)) {
      blocked.turnDebts.payTurn(priority);
      return true;
    }
    selection.isAwaitingRead = blocked.delaysLowerPriorities(priority);
    return selection.isAwaitingRead;
  }

  /** Replaces {@code row} of any subqueue, which must be current, with what remains of it. */
  public void replaceRow(Row row, @Nullable Entry remainder) {
    String key = blocked.findKey(row);
    if (key == null) {
      subqueues.replaceBatch(row.getKey(), row.getEntry(), remainder);
    } else {
      blocked.replaceRow(key, row, remainder);
    }
  }

  /** Removes a delivery, unless it is a task in flight, which may have follow-ups at its key. */
  public boolean tryRemoveDelivery(DeliveryRow row) {
    return tryRemoveDelivery(row, GroupEvent.REMOVED);
  }

  /** The message's group counts {@code event}. */
  public boolean tryRemoveDelivery(DeliveryRow row, GroupEvent event) {
    if (row.isTask() && row.isInFlight()) {
      return false;
    }
    deliveries.removeRow(row);
    Entry message = row.getContent();
    partition.groups.countEvent(message, event);
    limit.onDeliveryEnded();
    subqueues.sequencer.endHead(message);
    blocked.unlockKey(message);
    return true;
  }

  /**
   * Gives each message of {@code row} a row, unless a dequeue is about to claim the batch whole.
   */
  public boolean trySplitBatch(DeliveryRow row) {
    if (row.isBatch() && row.state != DeliveryState.SELECTED) {
      deliveries.splitBatch(row);
      return true;
    }
    return !row.isBatch();
  }

  /** Stores a retry, a delayed message or a dead letter, unless its group is cancelled. */
  void requeueMessage(Entry message) {
    if (partition.groups.isCancelled(message)) {
      partition.groups.countEvent(message, GroupEvent.REMOVED);
      subqueues.sequencer.endHead(message);
      blocked.unlockKey(message);
      return;
    }
    if (message.getMessage().getStatus() == QueuedMessage.Status.DEAD) {
      subqueues.addEntry(partition.groups.countDeadLetter(message));
    } else {
      subqueues.addEntry(message);
    }
    locks.storeLock(message);
    unlockUnlessOrdered(message);
  }

  /**
   * Lets the key's next task proceed, unless that must wait for {@code task} to leave its subqueue.
   */
  void unlockUnlessOrdered(Entry task) {
    if (!locks.hasLock(task)) {
      blocked.unlockKey(task);
    }
  }

  /** As {@link #replaceRow}, for deleted messages. Their group counts {@code event}. */
  public void deleteMessages(Row row, @Nullable Entry remainder, GroupEvent event) {
    Entry entry = row.getEntry();
    if (subqueues.isDeadLetter(row.getKey())) {
      partition.groups.countEvent(entry, GroupEvent.LEFT_DEAD);
    }
    partition.groups.countEvent(
        MessageTraits.getTraits(entry),
        event,
        MessageRules.countMessages(entry)
            - (remainder == null ? 0 : MessageRules.countMessages(remainder)));
    replaceRow(row, remainder);
    locks.releaseLock(entry);
    subqueues.sequencer.endHead(entry);
  }

  public long countStored() {
    return subqueues.countReady()
        + subqueues.countDelayed()
        + subqueues.countDead()
        + countWaitingForKeys();
  }

  /** Counts the tasks outside the ordinary subqueues. */
  public long countWaitingForKeys() {
    return blocked.getMessageCount()
        + subqueues.sequencer.getArrivalCount()
        + subqueues.sequencer.getSuccessorCount();
  }

  public long countBlocked() {
    return blocked.countBlocked() + subqueues.sequencer.getSuccessorCount();
  }

  /** Runs {@code action} once it is known which tasks are blocked, or that has taken too long. */
  public void awaitChecks(Runnable action) {
    subqueues.sequencer.advance();
    blocked.awaitChecks(subqueues.sequencer.createBarrier(), action);
  }

  /** Makes all subqueues' rows unreachable, and returns their number of messages. */
  public long clearSubqueues() {
    long count = countStored();
    if (count > 0) {
      PartitionState.Builder state = partition.editState();
      if (state.getPurgedFrom().isEmpty()) {
        state.setPurgedFrom(partition.getSubqueuePrefix().toByteString());
      }
      blocked.clearSubqueues();
      subqueues.close();
      state
          .clearFresh()
          .clearRetried()
          .clearDelayed()
          .clearRedriven()
          .clearDead()
          .clearPrioritySubqueues()
          .clearSequencer();
      state.setPurgeCount(state.getPurgeCount() + 1);

      subqueues = new Subqueues(partition, listener);
      deliveries.listEntries().forEach(subqueues.sequencer::restoreHead);
      listener.onMessagesReady();
    }
    return count;
  }

  private boolean takeUnblocked(Selection selection) {
    TakenMessage task =
        blocked.takeUnblocked(selection.turn.priority(), selection.turn.usesCredits());
    if (task != null) {
      selectOrDelay(task, selection);
    }
    return task != null;
  }

  private boolean takeFromSubqueue(SubqueueCursor cursor, Selection selection) {
    Entry first = isAwaitingFlush || exceedsKeyLimit() ? null : peekReady(cursor);
    if (first == null) {
      return false;
    }

    String commonKey = first.getEnqueuedBatch().getCommonKey();
    if (!commonKey.isEmpty() && blocked.isBusy(commonKey)) {
      subqueues.removeFirst(cursor, first);
      blockEntry(commonKey, first);
      return true;
    }
    List<TakenMessage> messages =
        subqueues.takeMessages(cursor, first, commonKey.isEmpty() ? selection.countSpace() : 1);
    for (TakenMessage taken : messages) {
      TakenMessage message =
          partition.isOrdered()
              ? new TakenMessage(locks.exemptIfUnordered(taken.entry()), taken.body())
              : taken;
      String key = message.getKey();
      if (!key.isEmpty()
          && !locks.tryRemoveLock(message.entry())
          && (blocked.isBusy(key) || tryLookAhead())) {
        blockEntry(key, message.entry());
        continue;
      }
      if (!key.isEmpty()) {
        blocked.lockKey(message.entry());
      }
      selectOrDelay(message, selection);
    }
    return !messages.isEmpty();
  }

  /** Only a subqueue has the task that holds a key's lock, and so frees the tasks behind that. */
  private boolean exceedsKeyLimit() {
    return blocked.getKeyCount() > maxBlockedKeyCount && locks.getLockCount() == 0;
  }

  private void selectOrDelay(TakenMessage message, Selection selection) {
    Entry entry = message.entry();
    if (converter.isEarly(entry)) {
      MessageRules.splitIfBatch(entry)
          .forEach(early -> requeueMessage(FreshSubqueueConverter.toDelayedMessage(early)));
      partition.effects.requestCommit();
    } else {
      selection.addRow(deliveries.addRow(message));
    }
  }

  private boolean tryLookAhead() {
    if (lookAheadCount == 0 || partition.root.getStateMemory().isUnderPressure()) {
      return false;
    }
    lookAheadCount--;
    return true;
  }

  /**
   * Keeps a returned task that has locked {@code key} from delaying a task of a higher {@code
   * priority}. It loses the lock if {@code mayPreempt}, and otherwise inherits that priority.
   */
  private void resolvePriorityInversion(
      String key, @Nullable MessagePriority priority, boolean mayPreempt) {
    Long sequence = blocked.findLockingSequence(key);
    if (sequence == null
        || priority == null
        || partition.getQueue().getSettings().getOrderedByKey()) {
      return;
    }
    DeliveryRow task = deliveries.findRow(sequence);
    if (task == null
        || task.queuedPriority == null
        || !PriorityRules.isHigher(priority, task.queuedPriority)) {
      return;
    }
    if (mayPreempt) {
      deliveries.setState(task, DeliveryState.BLOCKED);
      blocked.addUnclaimed(task.getContent());
      blocked.unlockKey(key, sequence);
      partition.effects.requestCommit();
    } else {
      deliveries.readyRows.put(priority, task);
    }
  }

  private void blockEntry(String key, Entry entry) {
    MessagePriority priority = MessageTraits.getTraits(entry).getPriority();
    blocked.addEntry(key, entry);
    resolvePriorityInversion(key, priority, !partition.isOrdered());
    partition.effects.requestCommit();
    if (!isAwaitingFlush
        && !entry.hasEnqueuedBatch()
        && partition.table.getInlineBytes() > MAX_MOVED_BYTES) {
      isAwaitingFlush = true;
      partition.effects.afterCommit(
          () -> {
            isAwaitingFlush = false;
            listener.onMessagesReady();
          });
    }
  }

  /** The messages for one reply. */
  private static final class Selection {
    final List<DeliveryRow> rows = new ArrayList<>(1);
    PriorityRules.Turn turn = new PriorityRules.Turn(MessagePriority.NORMAL, 0);
    boolean isPrefetch;

    /** Whether a task of an earlier turn, or its key, is being read, which ends the selection. */
    boolean isAwaitingRead;

    /** The messages of this turn that change the priorities' credits. */
    int creditedCount;

    private final int maxCount;
    private int limitCount;
    private int messageCount;
    private int taskCount;
    private int byteCount;

    Selection(int maxCount) {
      this.maxCount = maxCount;
    }

    void startTurn(PriorityRules.Turn newTurn) {
      turn = newTurn;
      creditedCount = 0;
      limitCount = messageCount + Math.min(turn.maxCount(), maxCount - messageCount);
    }

    int countSpace() {
      return Math.min(limitCount - messageCount, MAX_TASKS_PER_REPLY - taskCount);
    }

    boolean hasSpace() {
      return !isAwaitingRead && countSpace() > 0 && byteCount < Limits.MAX_BATCH_BYTES;
    }

    void addRow(DeliveryRow row) {
      if (row.turnPriority == null || turn.usesCredits()) {
        creditedCount += row.messageCount;
      }
      MessagePriority turnPriority = turn.usesCredits() ? MessagePriority.HIGH : turn.priority();
      if (!isPrefetch || turnPriority != row.getEffectivePriority()) {
        row.turnPriority = turnPriority;
        row.chargedPriority = turn.usesCredits() ? turn.priority() : row.chargedPriority;
      }
      rows.add(row);
      messageCount += row.messageCount;
      taskCount += row.isTask() ? 1 : 0;
      Entry content = row.getContent();
      byteCount +=
          Payloads.getSize(content.getPayload()) + AttemptHistory.countBytes(content.getMessage());
    }
  }
}
