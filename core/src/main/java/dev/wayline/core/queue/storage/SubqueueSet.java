package dev.wayline.core.queue.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PartitionStateOrBuilder;
import dev.wayline.core.proto.PrioritySubqueues;
import dev.wayline.core.proto.SubqueueState;
import dev.wayline.core.table.RowKey;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The subqueues of one priority. Their row keys have a marker byte after the {@link SubqueueKind},
 * except for the normal priority, whose keys continue with a non-negative number and so sort before
 * it.
 */
final class SubqueueSet {
  private static final int BLOCK_BYTES_PER_HEAD_ROW = 256;
  private static final int MARKER_BASE = 0x80;

  /** A batch that enters the fresh subqueue below this age counts as new. */
  private static final int MAX_NEW_BATCH_AGE_MILLIS = 1000;

  final MessagePriority priority;
  final SubqueueCursor fresh;
  final SubqueueCursor retried;
  final SubqueueCursor delayed;
  final DueCounter dueCounter;
  private final SubqueueContext partition;
  private final Subqueue.Listener listener;
  private final Consumer<SubqueueCursor> onUnreadable;
  private final RowKey prefix;
  private final Map<SubqueueKind, OldestRowFinder> oldestFinders =
      new EnumMap<>(SubqueueKind.class);
  private SubqueueCursor redriven;
  private Subqueue dead;

  SubqueueSet(
      SubqueueContext partition,
      Subqueue.Listener listener,
      Consumer<SubqueueCursor> onUnreadable,
      PrioritySubqueues stored) {
    this.partition = partition;
    this.listener = listener;
    this.onUnreadable = onUnreadable;
    priority = stored.getPriority();
    prefix = partition.getSubqueuePrefix();
    fresh = openCursor(stored.getFresh(), getEnd(SubqueueKind.FRESH));
    retried = openCursor(stored.getRetried(), getEnd(SubqueueKind.RETRIED));
    delayed = openCursor(stored.getDelayed(), getEnd(SubqueueKind.DELAYED));
    redriven = openCursor(stored.getRedriven(), getDeadPrefix());
    dead = openDeadSubqueue(stored.getDead());
    dueCounter = new DueCounter(partition, delayed.subqueue, getPrefix(SubqueueKind.DELAYED));
    for (SubqueueKind kind :
        List.of(
            SubqueueKind.FRESH, SubqueueKind.RETRIED, SubqueueKind.DELAYED, SubqueueKind.DEAD)) {
      oldestFinders.put(kind, new OldestRowFinder(partition, () -> getUnsortedRange(kind)));
    }
  }

  /** Returns the subqueues of the normal priority, which {@code state} has as fields of its own. */
  static PrioritySubqueues getNormalSubqueues(PartitionStateOrBuilder state) {
    return PrioritySubqueues.newBuilder()
        .setFresh(state.getFresh())
        .setRetried(state.getRetried())
        .setDelayed(state.getDelayed())
        .setRedriven(state.getRedriven())
        .setDead(state.getDead())
        .build();
  }

  List<SubqueueCursor> listCursors() {
    return List.of(retried, delayed, redriven, fresh);
  }

  /** A retry goes last, or directly before {@code nextRetryKey}, the key of a postponed batch. */
  RowKey addEntry(Entry entry, SubqueueKind kind, @Nullable RowKey nextRetryKey) {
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
    getSubqueue(key).addRow(key, entry);
    requireNonNull(oldestFinders.get(kind)).onRowAdded(key, entry);
    if (kind == SubqueueKind.FRESH
        && MessageRules.getReadyWallMillis(entry)
            < partition.getClusterTimeMillis() - MAX_NEW_BATCH_AGE_MILLIS) {
      partition
          .editState()
          .setLastBackdatedSequence(
              Math.max(sequence, partition.getState().getLastBackdatedSequence()));
    }
    if (kind == SubqueueKind.DELAYED) {
      dueCounter.onRowChanged(key, MessageRules.countMessages(entry));
    }
    return key;
  }

  void replaceRow(RowKey key, Entry previous, @Nullable Entry remainder) {
    long previousCount = delayed.subqueue.getMessageCount();
    getSubqueue(key).replaceRow(key, previous, remainder);
    countRemoval(delayed, key, previousCount - delayed.subqueue.getMessageCount());
  }

  /** A dead letter's key follows from its ID, so that it is found without a scan. */
  RowKey getDeadKey(MessageId id) {
    RowKey key = getDeadPrefix().withLong(id.getSequence());
    return id.getPartition() == partition.getIndex() ? key : key.withInt(id.getPartition());
  }

  boolean isDeadLetter(RowKey key) {
    return key.startsWith(getDeadPrefix());
  }

  /** See {@link Subqueues#listRanges}. */
  List<RowRange> listRanges(
      MessageFilter.State state, long wallMillis, long minSequence, long maxSequence) {
    RowKey dueEnd = getPrefix(SubqueueKind.DELAYED).withLong(wallMillis + 1);
    return switch (state) {
      case READY ->
          List.of(
              fresh
                  .subqueue
                  .getRange()
                  .withMinStart(getPrefix(SubqueueKind.FRESH).withLong(minSequence))
                  .withMaxEnd(getPrefix(SubqueueKind.FRESH).withLong(maxSequence).getSuccessor()),
              retried.subqueue.getRange(),
              delayed.subqueue.getRange().withMaxEnd(dueEnd),
              redriven.subqueue.getRange());
      case DELAYED -> List.of(delayed.subqueue.getRange().withMinStart(dueEnd));
      case DEAD -> List.of(dead.getRange());
      default -> List.of();
    };
  }

  void countRemoval(SubqueueCursor cursor, RowKey key, long count) {
    if (cursor.equals(delayed)) {
      dueCounter.onRowChanged(key, -count);
    }
  }

  /** Joins the dead subqueue to the redriven one, after the partition's redrive count has risen. */
  void redriveDeadLetters() {
    SubqueueState earlier = redriven.subqueue.toStored();
    SubqueueState first = earlier.getMessageCount() > 0 ? earlier : dead.toStored();
    long count = earlier.getMessageCount() + countDead();
    redriven.close();
    redriven = openCursor(first.toBuilder().setMessageCount(count).build(), getDeadPrefix());
    dead = openDeadSubqueue(SubqueueState.getDefaultInstance());
  }

  /** Returns whether a read is open, other than that of a batch that has been unreadable before. */
  boolean isLoading() {
    return fresh.isLoading()
        || delayed.isLoading()
        || redriven.isLoading()
        || retried.subqueue.isLoading();
  }

  long countReady() {
    return fresh.subqueue.getMessageCount()
        + retried.subqueue.getMessageCount()
        + redriven.subqueue.getMessageCount()
        + dueCounter.getCount();
  }

  long countDelayed() {
    return delayed.subqueue.getMessageCount() - dueCounter.getCount();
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
            .mapToLong(cursor -> cursor.subqueue.getFirstReadyWallMillis())
            .min()
            .orElseThrow();
    return oldestFinders.values().stream()
        .mapToLong(OldestRowFinder::getReadyWallMillis)
        .reduce(firstRowMillis, Math::min);
  }

  /** Returns the ready rows of {@code kind} that can be older than their subqueue's first row. */
  private RowRange getUnsortedRange(SubqueueKind kind) {
    return switch (kind) {
      case FRESH ->
          fresh
              .subqueue
              .getRange()
              .withMaxEnd(
                  getPrefix(kind).withLong(partition.getState().getLastBackdatedSequence() + 1));
      case DELAYED ->
          delayed
              .subqueue
              .getRange()
              .withMaxEnd(getPrefix(kind).withLong(partition.getClusterTimeMillis() + 1));
      case DEAD -> redriven.subqueue.getRange();
      default -> retried.subqueue.getRange();
    };
  }

  void saveState() {
    checkState(
        dueCounter.getCount() >= 0 && countDelayed() >= 0,
        "%s of the %s messages in the delayed subqueue are counted as due",
        dueCounter.getCount(),
        delayed.subqueue.getMessageCount());
    if (priority == MessagePriority.NORMAL) {
      partition
          .editState()
          .setFresh(fresh.subqueue.toStored())
          .setRetried(retried.subqueue.toStored())
          .setDelayed(delayed.subqueue.toStored())
          .setRedriven(redriven.subqueue.toStored())
          .setDead(dead.toStored());
    } else if (countReady() + countDelayed() + countDead() > 0) {
      partition
          .editState()
          .addPrioritySubqueues(
              PrioritySubqueues.newBuilder()
                  .setPriority(priority)
                  .setFresh(fresh.subqueue.toStored())
                  .setRetried(retried.subqueue.toStored())
                  .setDelayed(delayed.subqueue.toStored())
                  .setRedriven(redriven.subqueue.toStored())
                  .setDead(dead.toStored()));
    }
  }

  private Subqueue getSubqueue(RowKey key) {
    if (key.isBefore(retried.subqueue.getEnd())) {
      return key.isBefore(fresh.subqueue.getEnd()) ? fresh.subqueue : retried.subqueue;
    }
    if (key.isBefore(delayed.subqueue.getEnd())) {
      return delayed.subqueue;
    }
    return key.isBefore(redriven.subqueue.getEnd()) ? redriven.subqueue : dead;
  }

  private SubqueueCursor openCursor(SubqueueState stored, RowKey end) {
    int headCount = Math.ceilDiv(partition.getLimits().blockBytes(), BLOCK_BYTES_PER_HEAD_ROW);
    return new SubqueueCursor(
        partition,
        new Subqueue(partition, listener, stored, end, headCount),
        listener,
        onUnreadable);
  }

  private Subqueue openDeadSubqueue(SubqueueState stored) {
    return new Subqueue(partition, listener, stored, getDeadPrefix().getPrefixEnd(), 0);
  }

  private RowKey getDeadPrefix() {
    return getPrefix(SubqueueKind.DEAD).withInt(partition.getState().getRedriveCount());
  }

  private RowKey getPrefix(SubqueueKind kind) {
    return addMarker(prefix.withByte(kind.code), priority);
  }

  private RowKey getEnd(SubqueueKind kind) {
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
