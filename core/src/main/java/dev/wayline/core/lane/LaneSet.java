package dev.wayline.core.lane;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.LaneState;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.PriorityLanes;
import dev.wayline.core.table.RowKey;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lanes of one priority. Their row keys have a marker byte after the {@link LaneKind}, except
 * for the normal priority, whose keys continue with a non-negative number and so sort before it.
 */
final class LaneSet {
  private static final int BLOCK_BYTES_PER_HEAD_ROW = 256;
  private static final int MARKER_BASE = 0x80;

  /** A run that enters the fresh lane below this age counts as new. */
  private static final int MAX_NEW_RUN_AGE_MILLIS = 1000;

  final MessagePriority priority;
  final LaneCursor fresh;
  final LaneCursor retried;
  final LaneCursor delayed;
  final DueCounter dueCounter;
  private final LaneContext partition;
  private final Lane.Listener listener;
  private final Consumer<LaneCursor> onUnreadable;
  private final RowKey prefix;
  private final Map<LaneKind, OldestRowFinder> oldestFinders = new EnumMap<>(LaneKind.class);
  private LaneCursor redriven;
  private Lane dead;

  LaneSet(
      LaneContext partition,
      Lane.Listener listener,
      Consumer<LaneCursor> onUnreadable,
      PriorityLanes stored) {
    this.partition = partition;
    this.listener = listener;
    this.onUnreadable = onUnreadable;
    priority = stored.getPriority();
    prefix = partition.getLanePrefix();
    fresh = openCursor(stored.getFresh(), getEnd(LaneKind.FRESH));
    retried = openCursor(stored.getRetried(), getEnd(LaneKind.RETRIED));
    delayed = openCursor(stored.getDelayed(), getEnd(LaneKind.DELAYED));
    redriven = openCursor(stored.getRedriven(), getDeadPrefix());
    dead = openDeadLane(stored.getDead());
    dueCounter = new DueCounter(partition, delayed.lane, getPrefix(LaneKind.DELAYED));
    for (LaneKind kind :
        List.of(LaneKind.FRESH, LaneKind.RETRIED, LaneKind.DELAYED, LaneKind.DEAD)) {
      oldestFinders.put(kind, new OldestRowFinder(partition, () -> getUnsortedRange(kind)));
    }
  }

  /** Returns the lanes of the normal priority, which {@code state} has as fields of its own. */
  static PriorityLanes getNormalLanes(PartitionState.Builder state) {
    return PriorityLanes.newBuilder()
        .setFresh(state.getFresh())
        .setRetried(state.getRetried())
        .setDelayed(state.getDelayed())
        .setRedriven(state.getRedriven())
        .setDead(state.getDead())
        .build();
  }

  List<LaneCursor> listCursors() {
    return List.of(retried, delayed, redriven, fresh);
  }

  /** A retry goes last, or directly before {@code nextRetryKey}, the key of a postponed run. */
  RowKey addEntry(Entry entry, LaneKind kind, @Nullable RowKey nextRetryKey) {
    long sequence = MessageRules.getLastSequence(entry);
    RowKey key =
        switch (kind) {
          case DEAD -> getDeadKey(MessageIds.getId(partition.getIndex(), entry, 0));
          case DELAYED ->
              getPrefix(kind).withLong(MessageRules.getDueWallMillis(entry)).withLong(sequence);
          case RETRIED ->
              (nextRetryKey == null
                      ? getPrefix(kind)
                      : getPrefix(kind).withLong(nextRetryKey.getLastLong() - 1))
                  .withLong(partition.allocateRetryNumber());
          default -> getPrefix(kind).withLong(sequence);
        };
    getLane(key).addRow(key, entry);
    requireNonNull(oldestFinders.get(kind)).onRowAdded(key, entry);
    if (kind == LaneKind.FRESH
        && MessageRules.getReadyWallMillis(entry)
            < partition.getWallMillis() - MAX_NEW_RUN_AGE_MILLIS) {
      partition.state.setLastBackdatedSequence(
          Math.max(sequence, partition.state.getLastBackdatedSequence()));
    }
    if (kind == LaneKind.DELAYED) {
      dueCounter.onRowChanged(key, MessageRules.countMessages(entry));
    }
    return key;
  }

  void replaceRow(RowKey key, Entry previous, @Nullable Entry remainder) {
    long previousCount = delayed.lane.getMessageCount();
    getLane(key).replaceRow(key, previous, remainder);
    countRemoval(delayed, key, previousCount - delayed.lane.getMessageCount());
  }

  /** A dead letter's key follows from its ID, so that it is found without a scan. */
  RowKey getDeadKey(MessageId id) {
    RowKey key = getDeadPrefix().withLong(id.getSequence());
    return id.getPartition() == partition.getIndex() ? key : key.withInt(id.getPartition());
  }

  boolean isDeadLetter(RowKey key) {
    return key.startsWith(getDeadPrefix());
  }

  /** See {@link Lanes#listRanges}. */
  List<RowRange> listRanges(
      MessageFilter.State state, long wallMillis, long minSequence, long maxSequence) {
    RowKey dueEnd = getPrefix(LaneKind.DELAYED).withLong(wallMillis + 1);
    return switch (state) {
      case READY ->
          List.of(
              fresh
                  .lane
                  .getRange()
                  .withMinStart(getPrefix(LaneKind.FRESH).withLong(minSequence))
                  .withMaxEnd(getPrefix(LaneKind.FRESH).withLong(maxSequence).getSuccessor()),
              retried.lane.getRange(),
              delayed.lane.getRange().withMaxEnd(dueEnd),
              redriven.lane.getRange());
      case DELAYED -> List.of(delayed.lane.getRange().withMinStart(dueEnd));
      case DEAD -> List.of(dead.getRange());
      default -> List.of();
    };
  }

  void countRemoval(LaneCursor cursor, RowKey key, long count) {
    if (cursor.equals(delayed)) {
      dueCounter.onRowChanged(key, -count);
    }
  }

  /** Joins the dead lane to the redriven one, after the partition's redrive count has risen. */
  void redriveDeadLetters() {
    LaneState earlier = redriven.lane.toStored();
    LaneState first = earlier.getMessageCount() > 0 ? earlier : dead.toStored();
    long count = earlier.getMessageCount() + countDead();
    redriven.close();
    redriven = openCursor(first.toBuilder().setMessageCount(count).build(), getDeadPrefix());
    dead = openDeadLane(LaneState.getDefaultInstance());
  }

  /** Returns whether a read is open, other than that of a run that has been unreadable before. */
  boolean isLoading() {
    return fresh.isLoading()
        || delayed.isLoading()
        || redriven.isLoading()
        || retried.lane.isLoading();
  }

  long countReady() {
    return fresh.lane.getMessageCount()
        + retried.lane.getMessageCount()
        + redriven.lane.getMessageCount()
        + dueCounter.getCount();
  }

  long countDelayed() {
    return delayed.lane.getMessageCount() - dueCounter.getCount();
  }

  long countDead() {
    return dead.getMessageCount();
  }

  List<SharedScan> listOldestScans() {
    return oldestFinders.values().stream().map(OldestRowFinder::getScan).toList();
  }

  long getFirstReadyWallMillis() {
    long firstRowMillis =
        listCursors().stream()
            .filter(cursor -> !cursor.equals(delayed) || dueCounter.getCount() > 0)
            .mapToLong(cursor -> cursor.lane.getFirstReadyWallMillis())
            .min()
            .orElseThrow();
    return oldestFinders.values().stream()
        .mapToLong(OldestRowFinder::getReadyWallMillis)
        .reduce(firstRowMillis, Math::min);
  }

  /** Returns the ready rows of {@code kind} that can be older than their lane's first row. */
  private RowRange getUnsortedRange(LaneKind kind) {
    return switch (kind) {
      case FRESH ->
          fresh
              .lane
              .getRange()
              .withMaxEnd(getPrefix(kind).withLong(partition.state.getLastBackdatedSequence() + 1));
      case DELAYED ->
          delayed
              .lane
              .getRange()
              .withMaxEnd(getPrefix(kind).withLong(partition.getWallMillis() + 1));
      case DEAD -> redriven.lane.getRange();
      default -> retried.lane.getRange();
    };
  }

  void saveState() {
    checkState(
        dueCounter.getCount() >= 0 && countDelayed() >= 0,
        "%s of the %s messages in the delayed lane are counted as due",
        dueCounter.getCount(),
        delayed.lane.getMessageCount());
    if (priority == MessagePriority.NORMAL) {
      partition
          .state
          .setFresh(fresh.lane.toStored())
          .setRetried(retried.lane.toStored())
          .setDelayed(delayed.lane.toStored())
          .setRedriven(redriven.lane.toStored())
          .setDead(dead.toStored());
    } else if (countReady() + countDelayed() + countDead() > 0) {
      partition.state.addPriorityLanes(
          PriorityLanes.newBuilder()
              .setPriority(priority)
              .setFresh(fresh.lane.toStored())
              .setRetried(retried.lane.toStored())
              .setDelayed(delayed.lane.toStored())
              .setRedriven(redriven.lane.toStored())
              .setDead(dead.toStored()));
    }
  }

  private Lane getLane(RowKey key) {
    if (key.isBefore(retried.lane.getEnd())) {
      return key.isBefore(fresh.lane.getEnd()) ? fresh.lane : retried.lane;
    }
    if (key.isBefore(delayed.lane.getEnd())) {
      return delayed.lane;
    }
    return key.isBefore(redriven.lane.getEnd()) ? redriven.lane : dead;
  }

  private LaneCursor openCursor(LaneState stored, RowKey end) {
    int headCount = Math.ceilDiv(partition.getLimits().blockBytes(), BLOCK_BYTES_PER_HEAD_ROW);
    return new LaneCursor(
        partition, new Lane(partition, listener, stored, end, headCount), listener, onUnreadable);
  }

  private Lane openDeadLane(LaneState stored) {
    return new Lane(partition, listener, stored, getDeadPrefix().getPrefixEnd(), 0);
  }

  private RowKey getDeadPrefix() {
    return getPrefix(LaneKind.DEAD).withInt(partition.state.getRedriveCount());
  }

  private RowKey getPrefix(LaneKind kind) {
    return addMarker(prefix.withByte(kind.code), priority);
  }

  private RowKey getEnd(LaneKind kind) {
    return getMarkerEnd(prefix.withByte(kind.code), priority);
  }

  static RowKey addMarker(RowKey prefix, MessagePriority priority) {
    return priority == MessagePriority.NORMAL
        ? prefix
        : prefix.withByte(MARKER_BASE + priority.getNumber());
  }

  /** Returns the end of the keys that start with {@link #addMarker}. */
  static RowKey getMarkerEnd(RowKey prefix, MessagePriority priority) {
    return prefix.withByte(MARKER_BASE + priority.getNumber() + 1);
  }
}
