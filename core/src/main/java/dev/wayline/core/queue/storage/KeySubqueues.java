package dev.wayline.core.queue.storage;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.proto.BlockedKey;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PriorityCredits;
import dev.wayline.core.proto.SubqueueState;
import dev.wayline.core.table.RowKey;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tasks that wait for one key, in a subqueue for each priority that has any. */
public final class KeySubqueues {
  private static final int HEAD_COUNT = 2;
  private static final int SUBQUEUE_MEMORY_BYTES = 1500;

  private final SubqueueContext partition;
  private final Subqueue.Listener listener;
  private final Consumer<SubqueueCursor> onUnreadable;
  private final RowKey prefix;
  private final Map<MessagePriority, SubqueueCursor> cursors = new EnumMap<>(MessagePriority.class);
  private PriorityCredits credits;
  private boolean hasUnreadableBatch;

  public KeySubqueues(
      SubqueueContext partition,
      Subqueue.Listener listener,
      Consumer<SubqueueCursor> onUnreadable,
      RowKey prefix,
      BlockedKey stored) {
    this.partition = partition;
    this.listener = listener;
    this.onUnreadable = onUnreadable.andThen(_ -> hasUnreadableBatch = true);
    this.prefix = prefix;
    credits = stored.getCredits();
    loadSubqueue(MessagePriority.NORMAL, stored.getSubqueue());
    loadSubqueue(MessagePriority.HIGH, stored.getHighSubqueue());
    loadSubqueue(MessagePriority.LOW, stored.getLowSubqueue());
  }

  public BlockedKey.Builder toStored() {
    BlockedKey.Builder stored = BlockedKey.newBuilder();
    cursors.forEach(
        (priority, cursor) -> {
          switch (priority) {
            case HIGH -> stored.setHighSubqueue(cursor.subqueue.toStored());
            case LOW -> stored.setLowSubqueue(cursor.subqueue.toStored());
            default -> stored.setSubqueue(cursor.subqueue.toStored());
          }
        });
    return cursors.size() > 1 ? stored.setCredits(credits) : stored;
  }

  public long getMessageCount() {
    return cursors.values().stream().mapToLong(cursor -> cursor.subqueue.getMessageCount()).sum();
  }

  public static long countMessages(BlockedKey stored) {
    return stored.getSubqueue().getMessageCount()
        + stored.getHighSubqueue().getMessageCount()
        + stored.getLowSubqueue().getMessageCount();
  }

  public long getFirstReadyWallMillis() {
    return cursors.values().stream()
        .mapToLong(cursor -> cursor.subqueue.getFirstReadyWallMillis())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the start of the row keys in the subqueue of {@code priority}. */
  public RowKey getPrefix(MessagePriority priority) {
    return SubqueueSet.addMarker(prefix, priority);
  }

  public void addRow(MessagePriority priority, RowKey key, Entry entry) {
    cursors
        .computeIfAbsent(priority, _ -> openCursor(priority, SubqueueState.getDefaultInstance()))
        .subqueue
        .addRow(key, entry);
  }

  public void replaceRow(RowKey key, Entry previous, @Nullable Entry remainder) {
    // The map iterates in the order of the subqueues' row keys.
    cursors.values().stream()
        .filter(cursor -> key.isBefore(cursor.subqueue.getEnd()))
        .findFirst()
        .orElseThrow()
        .subqueue
        .replaceRow(key, previous, remainder);
    closeEmptySubqueues();
  }

  /** Returns the highest priority among the subqueues' first tasks. It starts no read. */
  public MessagePriority findTopPriority() {
    if (cursors.containsKey(MessagePriority.HIGH)) {
      return MessagePriority.HIGH;
    }
    SubqueueCursor normal = cursors.get(MessagePriority.NORMAL);
    if (normal == null) {
      return MessagePriority.LOW;
    }
    // In an ordered queue, and in one of an earlier release, this subqueue has the tasks of all
    // priorities.
    List<Entry> head = normal.subqueue.listHead();
    return head.isEmpty()
        ? MessagePriority.NORMAL
        : MessageTraits.getTraits(head.getFirst()).getPriority();
  }

  /** As {@link #findTopPriority()}, for subqueues that are not open. */
  public static MessagePriority findTopPriority(BlockedKey stored) {
    if (stored.getHighSubqueue().getMessageCount() > 0) {
      return MessagePriority.HIGH;
    }
    return stored.getSubqueue().getMessageCount() > 0
        ? MessagePriority.NORMAL
        : MessagePriority.LOW;
  }

  /** Returns whether the read of a batch has failed since the last task was taken. */
  public boolean hasUnreadableBatch() {
    return hasUnreadableBatch;
  }

  /** Returns the cursor whose turn it is. There must be a task. */
  public SubqueueCursor selectCursor() {
    return requireNonNull(cursors.get(selectPriority()));
  }

  /** Removes the next task, or returns null if it must be read first. */
  public @Nullable TakenMessage takeTask() {
    MessagePriority priority = selectPriority();
    SubqueueCursor cursor = selectCursor();
    Entry first = cursor.subqueue.peekEntry();
    List<TakenMessage> tasks = first == null ? List.of() : cursor.takeMessages(first, 1);
    if (tasks.isEmpty()) {
      return null;
    }
    hasUnreadableBatch = false;
    credits = PriorityRules.recordTurn(credits, cursors.keySet(), priority, 1);
    closeEmptySubqueues();
    return tasks.getFirst();
  }

  public void releaseData() {
    cursors.values().forEach(SubqueueCursor::releaseData);
  }

  public void close() {
    List.copyOf(cursors.keySet()).forEach(this::closeSubqueue);
  }

  /** Must follow a removal through one of the cursors. */
  public void closeEmptySubqueues() {
    for (MessagePriority priority : PriorityRules.HIGHEST_FIRST) {
      SubqueueCursor cursor = cursors.get(priority);
      if (cursor != null && cursor.subqueue.getMessageCount() == 0) {
        closeSubqueue(priority);
      }
    }
  }

  private MessagePriority selectPriority() {
    return PriorityRules.planTurns(cursors.keySet(), credits).getFirst().priority();
  }

  private void loadSubqueue(MessagePriority priority, SubqueueState stored) {
    if (stored.getMessageCount() > 0) {
      cursors.put(priority, openCursor(priority, stored));
    }
  }

  private SubqueueCursor openCursor(MessagePriority priority, SubqueueState stored) {
    partition.root.getMemory().addBytes(SUBQUEUE_MEMORY_BYTES);
    Subqueue subqueue =
        new Subqueue(
            partition, listener, stored, SubqueueSet.getMarkerEnd(prefix, priority), HEAD_COUNT);
    return new SubqueueCursor(partition, subqueue, listener, onUnreadable);
  }

  private void closeSubqueue(MessagePriority priority) {
    requireNonNull(cursors.remove(priority)).close();
    partition.root.getMemory().addBytes(-SUBQUEUE_MEMORY_BYTES);
  }
}
