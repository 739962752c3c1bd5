package dev.wayline.core.lane;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.LaneState;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.table.RowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition's stored messages, apart from its deliveries and blocked tasks. */
public final class Lanes {
  private static final int BLOCK_BYTES_PER_HEAD_ROW = 256;
  private static final int UNREADABLE_DELAY_MILLIS = 1000;

  /** Bounds the effect of a jump of the wall clock. */
  private static final long MAX_TIMER_MILLIS = 10_000;

  public final DueCounter dueCounter;
  private final LaneContext partition;
  private final Lane.Listener listener;
  private final RowKey prefix;
  private final LaneCursor fresh;
  private final LaneCursor retried;
  private final LaneCursor delayed;
  private LaneCursor redriven;
  private Lane dead;
  private Cancellable dueTimer = Cancellable.NONE;
  private long dueTimerWallMillis = Long.MAX_VALUE;
  private boolean arePostponedRunsPaused;
  private boolean hasTasks;

  public Lanes(LaneContext partition, Lane.Listener listener) {
    this.partition = partition;
    this.listener = listener;
    prefix = partition.getLanePrefix();
    PartitionState.Builder state = partition.state;
    fresh = openCursor(state.getFresh(), getPrefix(LaneKind.FRESH).getPrefixEnd());
    retried = openCursor(state.getRetried(), getPrefix(LaneKind.RETRIED).getPrefixEnd());
    delayed = openCursor(state.getDelayed(), getPrefix(LaneKind.DELAYED).getPrefixEnd());
    redriven = openCursor(state.getRedriven(), getDeadPrefix());
    dead = openDeadLane(state.getDead());
    dueCounter = new DueCounter(partition, delayed.lane);
  }

  public List<LaneCursor> listCursors() {
    return List.of(retried, delayed, redriven, fresh);
  }

  /** Stores a run, or a message that is not in flight, and returns the key of its row. */
  public RowKey addEntry(Entry entry) {
    return addEntry(entry, MessageRules.selectLane(entry));
  }

  private RowKey addEntry(Entry entry, LaneKind kind) {
    long sequence = MessageRules.getLastSequence(entry);
    RowKey key =
        switch (kind) {
          case DEAD -> getDeadPrefix().withLong(sequence);
          case DELAYED ->
              getPrefix(kind).withLong(MessageRules.getDueWallMillis(entry)).withLong(sequence);
          case RETRIED -> getPrefix(kind).withLong(partition.allocateRetryNumber());
          default -> getPrefix(kind).withLong(sequence);
        };
    (kind == LaneKind.DEAD ? dead : getCursor(key).lane).addRow(key, entry);
    if (kind == LaneKind.DELAYED) {
      dueCounter.onRowChanged(key, MessageRules.countMessages(entry));
    }
    listener.onMessagesReady();
    return key;
  }

  /** Replaces a run at any position of its lane with the part that stays, or with nothing. */
  public void replaceRun(RowKey key, Entry run, @Nullable Entry remainder) {
    LaneCursor cursor = getCursor(key);
    long previousCount = cursor.lane.getMessageCount();
    cursor.lane.replaceRow(key, run, remainder);
    long movedCount = previousCount - cursor.lane.getMessageCount();
    countRemoval(cursor, key, movedCount);
    listener.onMessagesReady();
  }

  /** Returns a lane's first entry if it is in memory and due. The listener is told when it is. */
  public @Nullable Entry peekReady(LaneCursor cursor) {
    Entry first = cursor.lane.peekEntry();
    if (arePostponedRunsPaused && cursor.equals(retried) && first != null && first.hasRun()) {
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

  public List<TakenMessage> takeMessages(LaneCursor cursor, Entry first, int maxCount) {
    RowKey key = cursor.lane.getStart();
    long previousCount = cursor.lane.getMessageCount();
    List<TakenMessage> messages = cursor.takeMessages(first, maxCount);
    countRemoval(cursor, key, previousCount - cursor.lane.getMessageCount());
    if (first.hasRun() && !messages.isEmpty()) {
      hasTasks = !messages.getFirst().getKey().isEmpty() && first.getRun().getCommonKey().isEmpty();
    }
    return messages;
  }

  public void removeFirst(LaneCursor cursor, Entry first) {
    countRemoval(cursor, cursor.lane.getStart(), MessageRules.countMessages(first));
    cursor.releaseData();
    cursor.lane.replaceFirst(first, null);
  }

  /** Delays a cursor's first run, which must not block the rows behind it. */
  public void postponeUnreadable(LaneCursor cursor) {
    Entry first = requireNonNull(cursor.lane.peekEntry());
    removeFirst(cursor, first);
    // Not the delayed lane, where a jump of the wall clock could hide the run for days.
    addEntry(
        first.toBuilder().setRun(first.getRun().toBuilder().clearDueWallMs()).build(),
        LaneKind.RETRIED);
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
    long count = dead.getMessageCount();
    if (count > 0) {
      LaneState earlier = redriven.lane.toStored();
      LaneState first = earlier.getMessageCount() > 0 ? earlier : dead.toStored();
      redriven.close();
      partition.state.setRedriveCount(partition.state.getRedriveCount() + 1);
      partition.markChanged();
      redriven =
          openCursor(
              first.toBuilder().setMessageCount(earlier.getMessageCount() + count).build(),
              getDeadPrefix());
      dead = openDeadLane(LaneState.getDefaultInstance());
      listener.onMessagesReady();
    }
    return count;
  }

  public long countReady() {
    return fresh.lane.getMessageCount()
        + retried.lane.getMessageCount()
        + redriven.lane.getMessageCount()
        + dueCounter.getCount();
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
    return delayed.lane.getMessageCount() - dueCounter.getCount();
  }

  public long countDead() {
    return dead.getMessageCount();
  }

  public long getFirstFreshWallMillis() {
    return fresh.lane.getFirstReadyWallMillis();
  }

  public long getFirstReadyWallMillis() {
    return listCursors().stream()
        .filter(cursor -> !cursor.equals(delayed) || dueCounter.getCount() > 0)
        .mapToLong(cursor -> cursor.lane.getFirstReadyWallMillis())
        .min()
        .orElseThrow();
  }

  public void saveState() {
    partition
        .state
        .setFresh(fresh.lane.toStored())
        .setRetried(retried.lane.toStored())
        .setDelayed(delayed.lane.toStored())
        .setRedriven(redriven.lane.toStored())
        .setDead(dead.toStored());
    checkState(
        dueCounter.getCount() >= 0 && countDelayed() >= 0,
        "%s of the %s messages in the delayed lane are counted as due",
        dueCounter.getCount(),
        delayed.lane.getMessageCount());
  }

  public void close() {
    listCursors().forEach(LaneCursor::close);
    dueTimer.cancel();
  }

  private void countRemoval(LaneCursor cursor, RowKey key, long count) {
    if (cursor.equals(delayed)) {
      dueCounter.onRowChanged(key, -count);
    }
  }

  private LaneCursor getCursor(RowKey key) {
    if (key.isBefore(getPrefix(LaneKind.RETRIED))) {
      return fresh;
    }
    return key.isBefore(getPrefix(LaneKind.DELAYED)) ? retried : delayed;
  }

  private LaneCursor openCursor(LaneState stored, RowKey end) {
    int headCount = Math.ceilDiv(partition.getLimits().blockBytes(), BLOCK_BYTES_PER_HEAD_ROW);
    return new LaneCursor(
        partition,
        new Lane(partition, listener, stored, end, headCount),
        listener,
        this::postponeUnreadable);
  }

  private Lane openDeadLane(LaneState stored) {
    return new Lane(partition, listener, stored, getDeadPrefix().getPrefixEnd(), 0);
  }

  private RowKey getDeadPrefix() {
    return getPrefix(LaneKind.DEAD).withInt(partition.state.getRedriveCount());
  }

  private RowKey getPrefix(LaneKind kind) {
    return prefix.withByte(kind.code);
  }
}
