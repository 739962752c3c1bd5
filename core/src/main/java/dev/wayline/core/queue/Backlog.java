package dev.wayline.core.queue;

import com.google.common.collect.Iterables;
import dev.wayline.api.Limits;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.task.KeyClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Decides which of a partition's messages are delivered next. The woken keys and the lanes take
 * turns, so nothing deliverable starves.
 */
final class Backlog {
  /** Each task can carry a state value into the reply. */
  private static final int MAX_TASKS_PER_REPLY = 100;

  /** Bounds the rows that one commit gets from tasks that are set aside. */
  private static final int MAX_MOVED_BYTES = 4 << 20;

  private static final int MAX_LOOK_AHEAD_COUNT = 1024;

  final BlockedTasks blocked;
  private final Partition partition;
  private final Lane.Listener listener;

  /** Deliveries that were not claimed, and go first. */
  private final Deque<Long> returnedSequences = new ArrayDeque<>(0);

  private Lanes lanes;
  private int turn;
  private int lookAheadWindow;
  private int lookAheadCount;
  private boolean isAwaitingFlush;

  Backlog(Partition partition, KeyClient keys, Lane.Listener listener) {
    this.partition = partition;
    this.listener = listener;
    lanes = new Lanes(partition, listener);
    blocked =
        new BlockedTasks(partition, keys, listener, cursor -> lanes.postponeUnreadable(cursor));
  }

  Lanes getLanes() {
    return lanes;
  }

  void loadDelivery(Entry message) {
    partition.countDelivery(message, 1);
    if (MessageRules.isTask(message)) {
      blocked.lockKey(message);
    }
    if (!MessageRules.isInFlight(message)) {
      returnedSequences.add(message.getMessage().getSequence());
    }
  }

  void returnDelivery(long sequence) {
    returnedSequences.add(sequence);
    listener.onMessagesReady();
  }

  /**
   * Adapts the look-ahead. After repeated refusals, more and more of the next tasks are set aside
   * and their keys watched at once, so that one consumer does not try thousands of held keys in
   * turn.
   */
  void recordAttempt(boolean wasRefused) {
    lookAheadCount = wasRefused ? lookAheadWindow : 0;
    lookAheadWindow = wasRefused ? Math.clamp(8L * lookAheadWindow, 8, MAX_LOOK_AHEAD_COUNT) : 0;
  }

  /** Returns whether messages are being read or moved, which may turn out to be deliverable. */
  boolean isLoading() {
    return isAwaitingFlush
        || blocked.isLoading()
        || Iterables.any(lanes.listCursors(), LaneCursor::isLoading);
  }

  /** Returns whether {@link #takeMessages} has something to try, and starts the reads it needs. */
  boolean hasReady() {
    boolean hasReady =
        !returnedSequences.isEmpty() || (blocked.getWokenKeyCount() > 0 && !blocked.isLoading());
    for (LaneCursor cursor : lanes.listCursors()) {
      Entry first = lanes.peekReady(cursor);
      hasReady |= first != null && (!first.hasRun() || cursor.findData(first) != null);
    }
    return hasReady;
  }

  /** Estimates the number of deliverable messages, without reading any payload. */
  long countDeliverable() {
    long count = returnedSequences.size() + blocked.getWokenKeyCount() + lanes.countReady();
    return count == 0
            && Iterables.any(lanes.listCursors(), cursor -> lanes.peekReady(cursor) != null)
        ? 1
        : count;
  }

  /** Makes the next messages deliveries, and locks their keys. */
  List<TakenMessage> takeMessages(int maxCount) {
    Selection selection = new Selection(maxCount);
    while (selection.hasSpace() && !returnedSequences.isEmpty()) {
      Entry message = partition.findDelivery(returnedSequences.remove());
      if (message != null && MessageRules.isBatch(message)) {
        partition
            .splitDelivery(message)
            .forEach(part -> returnedSequences.add(part.getMessage().getSequence()));
      } else if (message != null) {
        selection.addMessage(new TakenMessage(message, null));
      }
    }
    List<LaneCursor> cursors = lanes.listCursors();
    for (int missCount = 0; selection.hasSpace() && missCount <= cursors.size(); ) {
      turn = (turn + 1) % (cursors.size() + 1);
      boolean hasAdvanced =
          turn == cursors.size()
              ? takeWoken(selection)
              : takeFromLane(cursors.get(turn), selection);
      missCount = hasAdvanced ? 0 : missCount + 1;
    }
    if (!isLoading()) {
      lookAheadCount = 0;
    }
    return selection.messages;
  }

  long countStored() {
    return lanes.countReady()
        + lanes.countDelayed()
        + lanes.countDead()
        + blocked.getMessageCount();
  }

  /** Makes all lanes' rows unreachable, and returns their number of messages. */
  long clearLanes() {
    long count = countStored();
    if (count > 0) {
      PartitionState.Builder state = partition.state;
      if (state.getPurgedFrom().isEmpty()) {
        state.setPurgedFrom(partition.getLanePrefix().toByteString());
      }
      blocked.clearLanes();
      lanes.close();
      state
          .clearFresh()
          .clearRetried()
          .clearDelayed()
          .clearRedriven()
          .clearDead()
          .clearDueEnd()
          .clearDueCount();
      state.setPurgeCount(state.getPurgeCount() + 1);
      partition.markChanged();
      lanes = new Lanes(partition, listener);
      listener.onMessagesReady();
    }
    return count;
  }

  private boolean takeWoken(Selection selection) {
    TakenMessage task = blocked.takeWoken();
    if (task != null) {
      partition.replaceDelivery(null, task.entry());
      selection.addMessage(task);
    }
    return task != null;
  }

  private boolean takeFromLane(LaneCursor cursor, Selection selection) {
    Entry first = isAwaitingFlush ? null : lanes.peekReady(cursor);
    if (first == null) {
      return false;
    }
    String commonKey = first.getRun().getCommonKey();
    if (!commonKey.isEmpty() && blocked.isBusy(commonKey)) {
      lanes.removeFirst(cursor, first);
      setAside(commonKey, first);
      return true;
    }
    List<TakenMessage> messages =
        lanes.takeMessages(cursor, first, commonKey.isEmpty() ? selection.countSpace() : 1);
    for (TakenMessage message : messages) {
      String key = message.getKey();
      if (!key.isEmpty() && (blocked.isBusy(key) || tryLookAhead())) {
        setAside(key, message.entry());
        continue;
      }
      if (!key.isEmpty()) {
        blocked.lockKey(message.entry());
      }
      partition.replaceDelivery(null, message.entry());
      selection.addMessage(message);
    }
    return !messages.isEmpty();
  }

  private boolean tryLookAhead() {
    if (lookAheadCount == 0 || partition.root.getStorage().stateMemory().isUnderPressure()) {
      return false;
    }
    lookAheadCount--;
    return true;
  }

  private void setAside(String key, Entry entry) {
    blocked.addEntry(key, entry);
    partition.root.requestCommit();
    if (!isAwaitingFlush && !entry.hasRun() && partition.table.getInlineBytes() > MAX_MOVED_BYTES) {
      isAwaitingFlush = true;
      partition.root.afterCommit(
          () -> {
            isAwaitingFlush = false;
            listener.onMessagesReady();
          });
    }
  }

  /** The messages for one reply. */
  private static final class Selection {
    final List<TakenMessage> messages = new ArrayList<>();
    private final int maxCount;
    private int messageCount;
    private int taskCount;
    private int byteCount;

    Selection(int maxCount) {
      this.maxCount = maxCount;
    }

    int countSpace() {
      return Math.min(maxCount - messageCount, MAX_TASKS_PER_REPLY - taskCount);
    }

    boolean hasSpace() {
      return countSpace() > 0 && byteCount < Limits.MAX_BATCH_BYTES;
    }

    void addMessage(TakenMessage message) {
      messages.add(message);
      messageCount += MessageRules.countMessages(message.entry());
      taskCount += message.getKey().isEmpty() ? 0 : 1;
      byteCount +=
          Payloads.getSize(message.entry().getPayload())
              + message.entry().getMessage().getLastErrorBytes().size();
    }
  }
}
