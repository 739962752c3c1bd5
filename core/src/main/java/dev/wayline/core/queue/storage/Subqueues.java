package dev.wayline.core.queue.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PriorityCredits;
import dev.wayline.core.proto.PrioritySubqueues;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's stored messages, apart from its deliveries and blocked tasks. It has a {@link
 * SubqueueSet} for the normal priority, and one for each other priority that is in use.
 */
public final class Subqueues {
  private static final int UNREADABLE_DELAY_MILLIS = 1000;

  /** Bounds the effect of a jump of the wall clock. */
  private static final long MAX_TIMER_MILLIS = 10_000;

  public final KeySequencer sequencer;
  private final SubqueueContext partition;
  private final Subqueue.Listener listener;

  /** The normal priority is the first. */
  private final List<SubqueueSet> subqueueSets = new ArrayList<>(1);

  /** For each priority, the key from which its retry subqueue has only corrupted batches. */
  private final Map<MessagePriority, RowKey> corruptedTailKeys =
      new EnumMap<>(MessagePriority.class);

  private List<SubqueueCursor> cursors = List.of();
  private Cancellable dueTimer = Cancellable.NONE;
  private long dueTimerWallMillis = Long.MAX_VALUE;
  private boolean arePostponedBatchesPaused;
  private boolean hasTasks;

  /** Takes messages for one dequeue. */
  public interface Taker {
    /** Takes the messages of {@code turn}, and returns the number that changes the credits. */
    int takeMessages(PriorityRules.Turn turn, List<SubqueueCursor> cursors);
  }

  public Subqueues(SubqueueContext partition, Subqueue.Listener listener) {
    this.partition = partition;
    this.listener = listener;
    sequencer =
        new KeySequencer(partition, listener, this::addEntry, () -> getFreshCursor().subqueue);
    openSubqueueSet(SubqueueSet.getNormalSubqueues(partition.getState()));
    partition.getState().getPrioritySubqueuesList().forEach(this::openSubqueueSet);
  }

  /** Returns the cursors of all priorities. */
  public List<SubqueueCursor> listCursors() {
    return cursors;
  }

  /** Returns the priorities that have a ready message, or are being read, as a new set. */
  public Set<MessagePriority> findWaitingPriorities() {
    Set<MessagePriority> waiting = EnumSet.noneOf(MessagePriority.class);
    for (SubqueueSet subqueues : subqueueSets) {
      if (Iterables.any(subqueues.listCursors(), cursor -> peekReady(cursor) != null)
          || subqueues.isLoading()) {
        waiting.add(subqueues.priority);
      }
    }
    return waiting;
  }

  /**
   * Offers the cursors of each priority to {@code taker}, as {@link PriorityRules} orders them.
   *
   * @param otherPriorities those of the taker's ready messages outside these subqueues
   */
  public void takeByPriority(Set<MessagePriority> otherPriorities, Taker taker) {
    if (!hasPriorities(otherPriorities)) {
      taker.takeMessages(
          new PriorityRules.Turn(MessagePriority.NORMAL, PriorityRules.UNLIMITED), cursors);
      return;
    }
    Set<MessagePriority> waiting = findWaitingPriorities();
    waiting.addAll(otherPriorities);
    PriorityCredits credits = partition.getState().getPriorityCredits();
    for (PriorityRules.Turn turn : PriorityRules.planTurns(waiting, credits)) {
      SubqueueSet subqueues = getSubqueueSet(turn.priority());
      int count = taker.takeMessages(turn, subqueues.listCursors());
      credits = PriorityRules.recordTurn(credits, waiting, turn.priority(), count);
      if (!turn.usesCredits() && subqueues.isLoading()) {
        break;
      }
    }
    partition.editState().setPriorityCredits(credits);
  }

  /** Reverts the credits for one message that {@code priority} has spent its credits on. */
  public void refundCredits(MessagePriority priority) {
    partition
        .editState()
        .setPriorityCredits(
            PriorityRules.recordTurn(
                partition.getState().getPriorityCredits(),
                Set.copyOf(PriorityRules.HIGHEST_FIRST),
                priority,
                -1));
  }

  /** Stores a batch, or a message that is not in flight, and returns the key of its row. */
  public RowKey addEntry(Entry entry) {
    return addEntry(entry, MessageRules.selectSubqueue(entry));
  }

  /** Stores a new message of an ordered queue. */
  public void addSingleMessage(Entry message) {
    if (MessageRules.isTask(message)) {
      sequencer.addTask(message);
    } else {
      addEntry(message);
    }
  }

  private RowKey addEntry(Entry entry, SubqueueKind kind) {
    SubqueueSet subqueues = getSubqueueSet(entry);
    RowKey nextRetryKey = null;
    if (kind == SubqueueKind.RETRIED && !entry.hasEnqueuedBatch()) {
      if (partition.getState().getUsesSequencer()
          || partition.getState().getConvertsFreshSubqueue()) {
        // Every key head enters this subqueue, and would wait for one pause for each corrupted
        // batch.
        nextRetryKey = corruptedTailKeys.get(subqueues.priority);
      } else {
        corruptedTailKeys.remove(subqueues.priority);
      }
    }
    RowKey key = subqueues.addEntry(entry, kind, nextRetryKey);
    listener.onMessagesReady();
    return key;
  }

  /** Replaces a row at any position of its subqueue with the part that stays, or with nothing. */
  public void replaceBatch(RowKey key, Entry previous, @Nullable Entry remainder) {
    if (!sequencer.tryRemoveRow(key, previous)) {
      getSubqueueSet(previous).replaceRow(key, previous, remainder);
    }
    listener.onMessagesReady();
  }

  /**
   * Returns the rows that are in {@code state} at {@code wallMillis}, in no order. Where the row
   * keys allow it, the ranges omit rows whose last sequence number is below {@code minSequence} or
   * above {@code maxSequence}.
   *
   * <p>All steps of a scan must pass the same time, or the scan follows the clock and never ends.
   */
  public List<RowRange> listRanges(
      MessageFilter.State state, long wallMillis, long minSequence, long maxSequence) {
    Stream<RowRange> sequencerRanges =
        switch (state) {
          case READY -> Stream.of(sequencer.getArrivalRange());
          case BLOCKED -> Stream.of(sequencer.getSuccessorRange());
          default -> Stream.of();
        };
    return Stream.concat(
            sequencerRanges,
            subqueueSets.stream()
                .flatMap(
                    subqueues ->
                        subqueues.listRanges(state, wallMillis, minSequence, maxSequence).stream()))
        .toList();
  }

  /** Returns the keys that a dead letter with {@code id} can have. */
  public List<RowKey> listDeadKeys(MessageId id) {
    return subqueueSets.stream()
        .filter(subqueues -> subqueues.countDead() > 0)
        .map(subqueues -> subqueues.getDeadKey(id))
        .toList();
  }

  /** The entry alone cannot tell, because a redrive of all dead letters changes no row. */
  public boolean isDeadLetter(RowKey key) {
    return Iterables.any(subqueueSets, subqueues -> subqueues.isDeadLetter(key));
  }

  /**
   * Returns a subqueue's first entry if it is in memory and due. The listener is told when it is.
   */
  public @Nullable Entry peekReady(SubqueueCursor cursor) {
    Entry first = cursor.subqueue.peekEntry();
    if (isPaused(cursor)) {
      return null;
    }
    long dueWallMillis = first == null ? 0 : MessageRules.getDueWallMillis(first);
    if (dueWallMillis == 0 || dueWallMillis <= partition.getClusterTimeMillis()) {
      return first;
    }
    if (dueWallMillis < dueTimerWallMillis) {
      dueTimer.cancel();
      dueTimerWallMillis = dueWallMillis;
      dueTimer =
          partition.effects.scheduleTask(
              Math.min(MAX_TIMER_MILLIS, dueWallMillis - partition.getClusterTimeMillis()),
              () -> {
                dueTimerWallMillis = Long.MAX_VALUE;
                listener.onMessagesReady();
              });
    }
    return null;
  }

  private boolean isPaused(SubqueueCursor cursor) {
    Entry first = arePostponedBatchesPaused ? cursor.subqueue.peekEntry() : null;
    return first != null
        && first.hasEnqueuedBatch()
        && cursor.equals(getSubqueueSet(first).retried);
  }

  /** Counts the part of {@link #countReady} that is in or behind a postponed batch. */
  public long countPaused() {
    return sumCounts(
        subqueues ->
            isPaused(subqueues.retried) ? subqueues.retried.subqueue.getMessageCount() : 0);
  }

  /** Returns whether a failed read holds back messages that are not known to be corrupted. */
  public boolean hasStalledMessages() {
    return Iterables.any(cursors, cursor -> cursor.subqueue.isBackingOff())
        || Iterables.any(
            subqueueSets,
            subqueues -> isPaused(subqueues.retried) && mayHaveIntactRetries(subqueues));
  }

  private boolean mayHaveIntactRetries(SubqueueSet subqueues) {
    RowKey corruptedTailKey = corruptedTailKeys.get(subqueues.priority);
    return corruptedTailKey == null
        || subqueues.retried.subqueue.getStart().isBefore(corruptedTailKey);
  }

  public List<TakenMessage> takeMessages(SubqueueCursor cursor, Entry first, int maxCount) {
    RowKey key = cursor.subqueue.getStart();
    long previousCount = cursor.subqueue.getMessageCount();
    List<TakenMessage> messages = cursor.takeMessages(first, maxCount);
    getSubqueueSet(first)
        .countRemoval(cursor, key, previousCount - cursor.subqueue.getMessageCount());
    if (first.hasEnqueuedBatch() && !messages.isEmpty()) {
      hasTasks =
          !messages.getFirst().getKey().isEmpty()
              && first.getEnqueuedBatch().getCommonKey().isEmpty();
    }
    return messages;
  }

  public void removeFirst(SubqueueCursor cursor, Entry first) {
    getSubqueueSet(first)
        .countRemoval(cursor, cursor.subqueue.getStart(), MessageRules.countMessages(first));
    cursor.releaseData();
    cursor.subqueue.replaceFirst(first, null);
  }

  /** Returns whether the subqueue of new messages with the normal priority is empty. */
  public boolean isFreshSubqueueEmpty() {
    return getFreshCursor().subqueue.getMessageCount() == 0;
  }

  /** Returns the cursor of the new messages with the normal priority. */
  public SubqueueCursor getFreshCursor() {
    return subqueueSets.getFirst().fresh;
  }

  /** Moves a cursor's {@code first} batch, which must have no due time, behind the retries. */
  public void moveToRetrySubqueue(SubqueueCursor cursor, Entry first) {
    removeFirst(cursor, first);
    addEntry(first, SubqueueKind.RETRIED);
    corruptedTailKeys.remove(getSubqueueSet(first).priority);
  }

  /** Delays a cursor's first batch, which must not block the rows behind it. */
  public void postponeUnreadable(SubqueueCursor cursor) {
    Entry first = requireNonNull(cursor.subqueue.peekEntry());
    // Nothing may overtake a batch of ordered tasks. With the sequencer, only a key's subqueue has
    // those.
    boolean isSequenced =
        partition.getState().getUsesSequencer()
            || (partition.getState().getConvertsFreshSubqueue()
                && !cursor.equals(getFreshCursor()));
    boolean isDamagedAndUnordered =
        cursor.wasLastFailureCorruption()
            && MessageRules.getLastSequence(first)
                <= partition.getState().getLastUnorderedSequence();
    if (partition.getState().getQueue().getSettings().getOrderedByKey()
        && !((isSequenced || isDamagedAndUnordered) && cursors.contains(cursor))) {
      return;
    }
    removeFirst(cursor, first);
    // Not the delayed subqueue, where a jump of the wall clock could hide the batch for days.
    RowKey key =
        addEntry(
            first.toBuilder()
                .setEnqueuedBatch(first.getEnqueuedBatch().toBuilder().clearDueWallMs())
                .build(),
            SubqueueKind.RETRIED);
    if (cursor.wasLastFailureCorruption()) {
      corruptedTailKeys.putIfAbsent(getSubqueueSet(first).priority, key);
    } else {
      corruptedTailKeys.remove(getSubqueueSet(first).priority);
    }
    if (!arePostponedBatchesPaused) {
      arePostponedBatchesPaused = true;
      partition.effects.scheduleTask(
          UNREADABLE_DELAY_MILLIS,
          () -> {
            arePostponedBatchesPaused = false;
            listener.onMessagesReady();
          });
    }
  }

  /** Makes the dead letters ready without touching their rows, and returns their number. */
  public long redriveDeadLetters() {
    long count = countDead();
    if (count > 0) {
      partition.editState().setRedriveCount(partition.getState().getRedriveCount() + 1);
      partition.markChanged();
      subqueueSets.forEach(SubqueueSet::redriveDeadLetters);
      collectCursors();
      listener.onMessagesReady();
    }
    return count;
  }

  public long countReady() {
    return sumCounts(SubqueueSet::countReady);
  }

  public long countReady(MessagePriority priority) {
    return sumCounts(subqueues -> subqueues.priority == priority ? subqueues.countReady() : 0);
  }

  /** Returns whether the subqueues or {@code otherPriorities} have any but the normal priority. */
  public boolean hasPriorities(Set<MessagePriority> otherPriorities) {
    return subqueueSets.size() > 1
        || otherPriorities.contains(MessagePriority.HIGH)
        || otherPriorities.contains(MessagePriority.LOW);
  }

  /** Counts the ready and the delayed messages. */
  public long countWaiting() {
    return countReady() + countDelayed();
  }

  /** Returns whether the batch that was last added or read had tasks. No row records that. */
  public boolean hasTasks() {
    return hasTasks;
  }

  public void setHasTasks(boolean hasTasks) {
    this.hasTasks = hasTasks;
  }

  public long countDelayed() {
    return sumCounts(SubqueueSet::countDelayed);
  }

  public long countDead() {
    return sumCounts(SubqueueSet::countDead);
  }

  public long getFirstReadyWallMillis() {
    return subqueueSets.stream()
        .mapToLong(SubqueueSet::getFirstReadyWallMillis)
        .reduce(sequencer.getFirstReadyWallMillis(), Math::min);
  }

  public List<SharedScan> listDueScans() {
    return subqueueSets.stream().map(subqueues -> subqueues.dueCounter.scan).toList();
  }

  /** Returns the scans that update {@link #getFirstReadyWallMillis}. */
  public List<SharedScan> listOldestScans() {
    return Stream.concat(
            Stream.of(sequencer.getOldestScan()),
            subqueueSets.stream().flatMap(subqueues -> subqueues.listOldestScans().stream()))
        .toList();
  }

  public void saveState() {
    if (subqueueSets.size() > 1) {
      partition.editState().clearPrioritySubqueues();
    }
    subqueueSets.forEach(SubqueueSet::saveState);
    sequencer.saveState();
  }

  public void close() {
    cursors.forEach(SubqueueCursor::close);
    sequencer.close();
    dueTimer.cancel();
  }

  private long sumCounts(ToLongFunction<SubqueueSet> getCount) {
    long count = 0;
    for (SubqueueSet subqueues : subqueueSets) {
      count += getCount.applyAsLong(subqueues);
    }
    return count;
  }

  private SubqueueSet getSubqueueSet(Entry entry) {
    return getSubqueueSet(
        entry.getEnqueuedBatch().getDefersPriority()
            ? MessagePriority.NORMAL
            : MessageTraits.getTraits(entry).getPriority());
  }

  private SubqueueSet getSubqueueSet(MessagePriority priority) {
    for (SubqueueSet subqueues : subqueueSets) {
      if (subqueues.priority == priority) {
        return subqueues;
      }
    }
    openSubqueueSet(PrioritySubqueues.newBuilder().setPriority(priority).build());
    return subqueueSets.getLast();
  }

  private void openSubqueueSet(PrioritySubqueues stored) {
    subqueueSets.add(new SubqueueSet(partition, listener, this::postponeUnreadable, stored));
    collectCursors();
  }

  private void collectCursors() {
    cursors = subqueueSets.stream().flatMap(subqueues -> subqueues.listCursors().stream()).toList();
  }
}
