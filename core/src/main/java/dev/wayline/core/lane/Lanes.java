package dev.wayline.core.lane;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PriorityCredits;
import dev.wayline.core.proto.PriorityLanes;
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
 * LaneSet} for the normal priority, and one for each other priority that is in use.
 */
public final class Lanes {
  private static final int UNREADABLE_DELAY_MILLIS = 1000;

  /** Bounds the effect of a jump of the wall clock. */
  private static final long MAX_TIMER_MILLIS = 10_000;

  public final KeySequencer sequencer;
  private final LaneContext partition;
  private final Lane.Listener listener;

  /** The normal priority is the first. */
  private final List<LaneSet> laneSets = new ArrayList<>(1);

  /** For each priority, the key from which its retry lane has only corrupted runs. */
  private final Map<MessagePriority, RowKey> corruptedTailKeys =
      new EnumMap<>(MessagePriority.class);

  private List<LaneCursor> cursors = List.of();
  private Cancellable dueTimer = Cancellable.NONE;
  private long dueTimerWallMillis = Long.MAX_VALUE;
  private boolean arePostponedRunsPaused;
  private boolean hasTasks;

  /** Takes messages for one dequeue. */
  public interface Taker {
    /** Takes the messages of {@code turn}, and returns the number that changes the credits. */
    int takeMessages(PriorityRules.Turn turn, List<LaneCursor> cursors);
  }

  public Lanes(LaneContext partition, Lane.Listener listener) {
    this.partition = partition;
    this.listener = listener;
    sequencer = new KeySequencer(partition, listener, this::addEntry);
    openLaneSet(LaneSet.getNormalLanes(partition.state));
    partition.state.getPriorityLanesList().forEach(this::openLaneSet);
  }

  /** Returns the cursors of all priorities. */
  public List<LaneCursor> listCursors() {
    return cursors;
  }

  /** Returns the priorities that have a ready message, or are being read, as a new set. */
  public Set<MessagePriority> findWaitingPriorities() {
    Set<MessagePriority> waiting = EnumSet.noneOf(MessagePriority.class);
    for (LaneSet lanes : laneSets) {
      if (Iterables.any(lanes.listCursors(), cursor -> peekReady(cursor) != null)
          || lanes.isLoading()) {
        waiting.add(lanes.priority);
      }
    }
    return waiting;
  }

  /**
   * Offers the cursors of each priority to {@code taker}, as {@link PriorityRules} orders them.
   *
   * @param otherPriorities those of the taker's ready messages outside these lanes
   */
  public void takeByPriority(Set<MessagePriority> otherPriorities, Taker taker) {
    if (!hasPriorities(otherPriorities)) {
      taker.takeMessages(
          new PriorityRules.Turn(MessagePriority.NORMAL, PriorityRules.UNLIMITED), cursors);
      return;
    }
    Set<MessagePriority> waiting = findWaitingPriorities();
    waiting.addAll(otherPriorities);
    PriorityCredits credits = partition.state.getPriorityCredits();
    for (PriorityRules.Turn turn : PriorityRules.planTurns(waiting, credits)) {
      LaneSet lanes = getLaneSet(turn.priority());
      int count = taker.takeMessages(turn, lanes.listCursors());
      credits = PriorityRules.recordTurn(credits, waiting, turn.priority(), count);
      if (!turn.usesCredits() && lanes.isLoading()) {
        break;
      }
    }
    partition.state.setPriorityCredits(credits);
  }

  /** Reverts the credits for one message that {@code priority} has spent its credits on. */
  public void refundCredits(MessagePriority priority) {
    partition.state.setPriorityCredits(
        PriorityRules.recordTurn(
            partition.state.getPriorityCredits(),
            Set.copyOf(PriorityRules.HIGHEST_FIRST),
            priority,
            -1));
  }

  /** Stores a run, or a message that is not in flight, and returns the key of its row. */
  public RowKey addEntry(Entry entry) {
    return addEntry(entry, MessageRules.selectLane(entry));
  }

  /** Stores a new message of an ordered queue. */
  public void addSingleMessage(Entry message) {
    if (MessageRules.isTask(message)) {
      sequencer.addTask(message);
    } else {
      addEntry(message);
    }
  }

  private RowKey addEntry(Entry entry, LaneKind kind) {
    LaneSet lanes = getLaneSet(entry);
    RowKey nextRetryKey = null;
    if (kind == LaneKind.RETRIED && !entry.hasRun()) {
      if (partition.state.getUsesSequencer() || partition.state.getConvertsFreshLane()) {
        // Every key head enters this lane, and would wait for one pause for each corrupted run.
        nextRetryKey = corruptedTailKeys.get(lanes.priority);
      } else {
        corruptedTailKeys.remove(lanes.priority);
      }
    }
    RowKey key = lanes.addEntry(entry, kind, nextRetryKey);
    listener.onMessagesReady();
    return key;
  }

  /** Replaces a row at any position of its lane with the part that stays, or with nothing. */
  public void replaceRun(RowKey key, Entry previous, @Nullable Entry remainder) {
    if (!sequencer.tryRemoveRow(key, previous)) {
      getLaneSet(previous).replaceRow(key, previous, remainder);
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
            laneSets.stream()
                .flatMap(
                    lanes ->
                        lanes.listRanges(state, wallMillis, minSequence, maxSequence).stream()))
        .toList();
  }

  /** Returns the keys that a dead letter with {@code id} can have. */
  public List<RowKey> listDeadKeys(MessageId id) {
    return laneSets.stream()
        .filter(lanes -> lanes.countDead() > 0)
        .map(lanes -> lanes.getDeadKey(id))
        .toList();
  }

  /** The entry alone cannot tell, because a redrive of all dead letters changes no row. */
  public boolean isDeadLetter(RowKey key) {
    return Iterables.any(laneSets, lanes -> lanes.isDeadLetter(key));
  }

  /** Returns a lane's first entry if it is in memory and due. The listener is told when it is. */
  public @Nullable Entry peekReady(LaneCursor cursor) {
    Entry first = cursor.lane.peekEntry();
    if (isPaused(cursor)) {
      return null;
    }
    long dueWallMillis = first == null ? 0 : MessageRules.getDueWallMillis(first);
    if (dueWallMillis == 0 || dueWallMillis <= partition.getWallMillis()) {
      return first;
    }
    if (dueWallMillis < dueTimerWallMillis) {
      dueTimer.cancel();
      dueTimerWallMillis = dueWallMillis;
      dueTimer =
          partition.scope.scheduleTask(
              Math.min(MAX_TIMER_MILLIS, dueWallMillis - partition.getWallMillis()),
              () -> {
                dueTimerWallMillis = Long.MAX_VALUE;
                listener.onMessagesReady();
              });
    }
    return null;
  }

  private boolean isPaused(LaneCursor cursor) {
    Entry first = arePostponedRunsPaused ? cursor.lane.peekEntry() : null;
    return first != null && first.hasRun() && cursor.equals(getLaneSet(first).retried);
  }

  /** Counts the part of {@link #countReady} that is in or behind a postponed run. */
  public long countPaused() {
    return sumCounts(lanes -> isPaused(lanes.retried) ? lanes.retried.lane.getMessageCount() : 0);
  }

  /** Returns whether a failed read holds back messages that are not known to be corrupted. */
  public boolean hasStalledMessages() {
    return Iterables.any(cursors, cursor -> cursor.lane.isBackingOff())
        || Iterables.any(laneSets, lanes -> isPaused(lanes.retried) && mayHaveIntactRetries(lanes));
  }

  private boolean mayHaveIntactRetries(LaneSet lanes) {
    RowKey corruptedTailKey = corruptedTailKeys.get(lanes.priority);
    return corruptedTailKey == null || lanes.retried.lane.getStart().isBefore(corruptedTailKey);
  }

  public List<TakenMessage> takeMessages(LaneCursor cursor, Entry first, int maxCount) {
    RowKey key = cursor.lane.getStart();
    long previousCount = cursor.lane.getMessageCount();
    List<TakenMessage> messages = cursor.takeMessages(first, maxCount);
    getLaneSet(first).countRemoval(cursor, key, previousCount - cursor.lane.getMessageCount());
    if (first.hasRun() && !messages.isEmpty()) {
      hasTasks = !messages.getFirst().getKey().isEmpty() && first.getRun().getCommonKey().isEmpty();
    }
    return messages;
  }

  public void removeFirst(LaneCursor cursor, Entry first) {
    getLaneSet(first)
        .countRemoval(cursor, cursor.lane.getStart(), MessageRules.countMessages(first));
    cursor.releaseData();
    cursor.lane.replaceFirst(first, null);
  }

  /** Returns whether the lane of new messages with the normal priority is empty. */
  public boolean isFreshLaneEmpty() {
    return getFreshCursor().lane.getMessageCount() == 0;
  }

  /** Returns the cursor of the new messages with the normal priority. */
  public LaneCursor getFreshCursor() {
    return laneSets.getFirst().fresh;
  }

  /** Moves a cursor's {@code first} run, which must have no due time, behind the retries. */
  public void moveToRetryLane(LaneCursor cursor, Entry first) {
    removeFirst(cursor, first);
    addEntry(first, LaneKind.RETRIED);
    corruptedTailKeys.remove(getLaneSet(first).priority);
  }

  /** Delays a cursor's first run, which must not block the rows behind it. */
  public void postponeUnreadable(LaneCursor cursor) {
    Entry first = requireNonNull(cursor.lane.peekEntry());
    // Nothing may overtake a run of ordered tasks. With the sequencer, only a key's lane has those.
    boolean isSequenced =
        partition.state.getUsesSequencer()
            || (partition.state.getConvertsFreshLane() && !cursor.equals(getFreshCursor()));
    boolean isDamagedAndUnordered =
        cursor.wasLastFailureCorruption()
            && MessageRules.getLastSequence(first) <= partition.state.getLastUnorderedSequence();
    if (partition.state.getQueue().getSettings().getOrderedByKey()
        && !((isSequenced || isDamagedAndUnordered) && cursors.contains(cursor))) {
      return;
    }
    removeFirst(cursor, first);
    // Not the delayed lane, where a jump of the wall clock could hide the run for days.
    RowKey key =
        addEntry(
            first.toBuilder().setRun(first.getRun().toBuilder().clearDueWallMs()).build(),
            LaneKind.RETRIED);
    if (cursor.wasLastFailureCorruption()) {
      corruptedTailKeys.putIfAbsent(getLaneSet(first).priority, key);
    } else {
      corruptedTailKeys.remove(getLaneSet(first).priority);
    }
    if (!arePostponedRunsPaused) {
      arePostponedRunsPaused = true;
      partition.scope.scheduleTask(
          UNREADABLE_DELAY_MILLIS,
          () -> {
            arePostponedRunsPaused = false;
            listener.onMessagesReady();
          });
    }
  }

  /** Makes the dead letters ready without touching their rows, and returns their number. */
  public long redriveDeadLetters() {
    long count = countDead();
    if (count > 0) {
      partition.state.setRedriveCount(partition.state.getRedriveCount() + 1);
      partition.markChanged();
      laneSets.forEach(LaneSet::redriveDeadLetters);
      collectCursors();
      listener.onMessagesReady();
    }
    return count;
  }

  public long countReady() {
    return sumCounts(LaneSet::countReady);
  }

  public long countReady(MessagePriority priority) {
    return sumCounts(lanes -> lanes.priority == priority ? lanes.countReady() : 0);
  }

  /** Returns whether the lanes or {@code otherPriorities} have any but the normal priority. */
  public boolean hasPriorities(Set<MessagePriority> otherPriorities) {
    return laneSets.size() > 1
        || otherPriorities.contains(MessagePriority.HIGH)
        || otherPriorities.contains(MessagePriority.LOW);
  }

  /** Counts the ready and the delayed messages. */
  public long countWaiting() {
    return countReady() + countDelayed();
  }

  /** Returns whether the run that was last added or read had tasks. No row records that. */
  public boolean hasTasks() {
    return hasTasks;
  }

  public void setHasTasks(boolean hasTasks) {
    this.hasTasks = hasTasks;
  }

  public long countDelayed() {
    return sumCounts(LaneSet::countDelayed);
  }

  public long countDead() {
    return sumCounts(LaneSet::countDead);
  }

  public long getFirstReadyWallMillis() {
    return laneSets.stream()
        .mapToLong(LaneSet::getFirstReadyWallMillis)
        .reduce(sequencer.getFirstReadyWallMillis(), Math::min);
  }

  public List<SharedScan> listDueScans() {
    return laneSets.stream().map(lanes -> lanes.dueCounter.scan).toList();
  }

  /** Returns the scans that update {@link #getFirstReadyWallMillis}. */
  public List<SharedScan> listOldestScans() {
    return Stream.concat(
            Stream.of(sequencer.getOldestScan()),
            laneSets.stream().flatMap(lanes -> lanes.listOldestScans().stream()))
        .toList();
  }

  public void saveState() {
    if (laneSets.size() > 1) {
      partition.state.clearPriorityLanes();
    }
    laneSets.forEach(LaneSet::saveState);
    sequencer.saveState();
  }

  public void close() {
    cursors.forEach(LaneCursor::close);
    sequencer.close();
    dueTimer.cancel();
  }

  private long sumCounts(ToLongFunction<LaneSet> getCount) {
    long count = 0;
    for (LaneSet lanes : laneSets) {
      count += getCount.applyAsLong(lanes);
    }
    return count;
  }

  private LaneSet getLaneSet(Entry entry) {
    return getLaneSet(
        entry.getRun().getDefersPriority()
            ? MessagePriority.NORMAL
            : MessageTraits.getTraits(entry).getPriority());
  }

  private LaneSet getLaneSet(MessagePriority priority) {
    for (LaneSet lanes : laneSets) {
      if (lanes.priority == priority) {
        return lanes;
      }
    }
    openLaneSet(PriorityLanes.newBuilder().setPriority(priority).build());
    return laneSets.getLast();
  }

  private void openLaneSet(PriorityLanes stored) {
    laneSets.add(new LaneSet(partition, listener, this::postponeUnreadable, stored));
    collectCursors();
  }

  private void collectCursors() {
    cursors = laneSets.stream().flatMap(lanes -> lanes.listCursors().stream()).toList();
  }
}
