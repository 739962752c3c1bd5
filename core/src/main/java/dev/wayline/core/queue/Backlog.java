package dev.wayline.core.queue;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueuedMessage.Status;
import dev.wayline.core.runtime.EntryId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The order in which a partition's queued messages are delivered. It is an index in memory, built
 * from the table, and it skips entries that have since been removed.
 */
final class Backlog {
  /** Bounds the in-flight and blocked messages, each of which has its own entry in memory. */
  private static final int MAX_OPEN_MESSAGE_COUNT = 1_000_000;

  /** Each task can carry a state value into the reply. */
  private static final int MAX_TASKS_PER_REPLY = 100;

  /** Bounds the effect of a jump of the wall clock. */
  private static final long MAX_TIMER_MILLIS = 10_000;

  private final Partition partition;
  private final Listener listener;
  private final RunCursor cursor;
  private final KeyLocks keyLocks = new KeyLocks();
  private final Deque<Long> readySequences = new ArrayDeque<>();
  private final Queue<Delayed> delayed =
      new PriorityQueue<>(
          Comparator.comparingLong(Delayed::dueWallMillis)
              .thenComparingLong(item -> item.id.low()));
  private Cancellable delayTimer = Cancellable.NONE;

  /** Is notified when {@link #takeMessages} may have a new result. */
  interface Listener {
    void onMessagesReady();

    void onReadFailure(Failure failure);
  }

  private record Delayed(long dueWallMillis, EntryId id) {}

  Backlog(Partition partition, Listener listener) {
    this.partition = partition;
    this.listener = listener;
    this.cursor = new RunCursor(partition, listener);
  }

  static long getDueWallMillis(Entry entry) {
    return entry.hasRun() ? entry.getRun().getDueWallMs() : entry.getMessage().getDueWallMs();
  }

  void buildIndex() {
    partition.table.listEntries(Entry.RUN_FIELD_NUMBER).forEach(this::addToIndex);
    for (Entry entry : partition.table.listEntries(Entry.MESSAGE_FIELD_NUMBER)) {
      if (entry.getMessage().getStatus() == Status.QUEUED) {
        addToIndex(entry);
      } else if (entry.getMessage().getStatus() == Status.IN_FLIGHT && Partition.isTask(entry)) {
        keyLocks.lockIfFree(entry);
      }
    }
  }

  /** Stores a run or a queued message. */
  void putEntry(Entry entry) {
    partition.table.putEntry(entry);
    addToIndex(entry);
  }

  /** Makes a message that was taken, but not claimed, the next to be taken. */
  void putBack(long sequence) {
    readySequences.addFirst(sequence);
    listener.onMessagesReady();
  }

  /** Lets the next task on the key of {@code message} proceed. */
  void unlockKey(Entry message) {
    if (Partition.isTask(message)) {
      keyLocks
          .unlockKey(message, sequence -> partition.findMessage(sequence, Status.QUEUED) != null)
          .ifPresent(this::putBack);
    }
  }

  /** Forgets the entries that a purge has removed. */
  void clearIndex() {
    readySequences.clear();
    delayed.clear();
    cursor.clearRuns();
    listener.onMessagesReady();
  }

  boolean isLoading() {
    return cursor.isLoading();
  }

  /**
   * Estimates the number of messages that {@link #takeMessages} would return, up to about {@code
   * limit}.
   */
  int countReady(int limit) {
    while (!readySequences.isEmpty()
        && partition.findMessage(readySequences.element(), Status.QUEUED) == null) {
      readySequences.remove();
    }
    return readySequences.size() + (isFull() ? 0 : cursor.countMessages(limit));
  }

  /** Removes the next messages from the index. The caller must store each of them. */
  List<Entry> takeMessages(int maxCount) {
    Selection selection = new Selection(maxCount);
    while (selection.hasSpace() && !readySequences.isEmpty()) {
      Entry message = partition.findMessage(readySequences.remove(), Status.QUEUED);
      if (message != null) {
        selection.addUnlessBlocked(message);
      }
    }
    while (selection.hasSpace() && !isFull()) {
      List<Entry> messages = cursor.readMessages(maxCount - selection.messages.size());
      if (messages.isEmpty()) {
        break;
      }
      for (Entry message : messages) {
        if (!selection.hasSpace()) {
          putEntry(message);
        } else if (!selection.addUnlessBlocked(message)) {
          partition.table.putEntry(message);
        }
      }
    }
    return selection.messages;
  }

  private boolean isFull() {
    return partition.table.getDeadlineCount() + keyLocks.getBlockedCount()
        >= MAX_OPEN_MESSAGE_COUNT;
  }

  private void addToIndex(Entry entry) {
    long dueWallMillis = getDueWallMillis(entry);
    if (dueWallMillis == 0) {
      markReady(EntryId.of(entry));
    } else {
      delayed.add(new Delayed(dueWallMillis, EntryId.of(entry)));
      releaseDueEntries();
    }
  }

  private void releaseDueEntries() {
    long wallMillis = partition.getWallMillis();
    while (!delayed.isEmpty() && delayed.element().dueWallMillis <= wallMillis) {
      markReady(delayed.remove().id);
    }
    delayTimer.cancel();
    if (!delayed.isEmpty()) {
      long delayMillis = Math.min(MAX_TIMER_MILLIS, delayed.element().dueWallMillis - wallMillis);
      delayTimer = partition.root.scheduleTask(delayMillis, this::releaseDueEntries);
    }
  }

  private void markReady(EntryId id) {
    if (id.kind() == Entry.RUN_FIELD_NUMBER) {
      cursor.addRun(id);
    } else {
      readySequences.add(id.low());
    }
    listener.onMessagesReady();
  }

  /** The messages for one reply. */
  private final class Selection {
    final List<Entry> messages = new ArrayList<>();
    private final int maxCount;
    private int taskCount;
    private int byteCount;

    Selection(int maxCount) {
      this.maxCount = maxCount;
    }

    boolean hasSpace() {
      return messages.size() < maxCount
          && taskCount < MAX_TASKS_PER_REPLY
          && byteCount < Limits.MAX_BATCH_BYTES;
    }

    boolean addUnlessBlocked(Entry message) {
      if (Partition.isTask(message)) {
        if (!keyLocks.lockOrBlock(message)) {
          return false;
        }
        taskCount++;
      }
      byteCount += Payloads.getSize(message.getPayload());
      return messages.add(message);
    }
  }
}
