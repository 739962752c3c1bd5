package dev.wayline.core.lane;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.proto.BlockedKey;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.LaneState;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PriorityCredits;
import dev.wayline.core.table.RowKey;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tasks that wait for one key, in a lane for each priority that has any. */
public final class KeyLanes {
  private static final int HEAD_COUNT = 2;
  private static final int LANE_MEMORY_BYTES = 1500;

  private final LaneContext partition;
  private final Lane.Listener listener;
  private final Consumer<LaneCursor> onUnreadable;
  private final RowKey prefix;
  private final Map<MessagePriority, LaneCursor> cursors = new EnumMap<>(MessagePriority.class);
  private PriorityCredits credits;
  private boolean hasUnreadableRun;

  public KeyLanes(
      LaneContext partition,
      Lane.Listener listener,
      Consumer<LaneCursor> onUnreadable,
      RowKey prefix,
      BlockedKey stored) {
    this.partition = partition;
    this.listener = listener;
    this.onUnreadable = onUnreadable.andThen(_ -> hasUnreadableRun = true);
    this.prefix = prefix;
    credits = stored.getCredits();
    loadLane(MessagePriority.NORMAL, stored.getLane());
    loadLane(MessagePriority.HIGH, stored.getHighLane());
    loadLane(MessagePriority.LOW, stored.getLowLane());
  }

  public BlockedKey.Builder toStored() {
    BlockedKey.Builder stored = BlockedKey.newBuilder();
    cursors.forEach(
        (priority, cursor) -> {
          switch (priority) {
            case HIGH -> stored.setHighLane(cursor.lane.toStored());
            case LOW -> stored.setLowLane(cursor.lane.toStored());
            default -> stored.setLane(cursor.lane.toStored());
          }
        });
    return cursors.size() > 1 ? stored.setCredits(credits) : stored;
  }

  public long getMessageCount() {
    return cursors.values().stream().mapToLong(cursor -> cursor.lane.getMessageCount()).sum();
  }

  public long getFirstReadyWallMillis() {
    return cursors.values().stream()
        .mapToLong(cursor -> cursor.lane.getFirstReadyWallMillis())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the start of the row keys in the lane of {@code priority}. */
  public RowKey getPrefix(MessagePriority priority) {
    return LaneSet.addMarker(prefix, priority);
  }

  public void addRow(MessagePriority priority, RowKey key, Entry entry) {
    cursors
        .computeIfAbsent(priority, _ -> openCursor(priority, LaneState.getDefaultInstance()))
        .lane
        .addRow(key, entry);
  }

  public void replaceRow(RowKey key, Entry previous, @Nullable Entry remainder) {
    // The map iterates in the order of the lanes' row keys.
    cursors.values().stream()
        .filter(cursor -> key.isBefore(cursor.lane.getEnd()))
        .findFirst()
        .orElseThrow()
        .lane
        .replaceRow(key, previous, remainder);
    closeEmptyLanes();
  }

  /** Returns the highest priority among the lanes' first tasks. It starts no read. */
  public MessagePriority findTopPriority() {
    if (cursors.containsKey(MessagePriority.HIGH)) {
      return MessagePriority.HIGH;
    }
    LaneCursor normal = cursors.get(MessagePriority.NORMAL);
    if (normal == null) {
      return MessagePriority.LOW;
    }
    // In an ordered queue, and in one of an earlier release, this lane has the tasks of all
    // priorities.
    List<Entry> head = normal.lane.listHead();
    return head.isEmpty()
        ? MessagePriority.NORMAL
        : MessageTraits.getTraits(head.getFirst()).getPriority();
  }

  /** Returns whether the read of a run has failed since the last task was taken. */
  public boolean hasUnreadableRun() {
    return hasUnreadableRun;
  }

  /** Returns the cursor whose turn it is. There must be a task. */
  public LaneCursor selectCursor() {
    return requireNonNull(cursors.get(selectPriority()));
  }

  /** Removes the next task, or returns null if it must be read first. */
  public @Nullable TakenMessage takeTask() {
    MessagePriority priority = selectPriority();
    LaneCursor cursor = selectCursor();
    Entry first = cursor.lane.peekEntry();
    List<TakenMessage> tasks = first == null ? List.of() : cursor.takeMessages(first, 1);
    if (tasks.isEmpty()) {
      return null;
    }
    hasUnreadableRun = false;
    credits = PriorityRules.recordTurn(credits, cursors.keySet(), priority, 1);
    closeEmptyLanes();
    return tasks.getFirst();
  }

  public void releaseData() {
    cursors.values().forEach(LaneCursor::releaseData);
  }

  public void close() {
    List.copyOf(cursors.keySet()).forEach(this::closeLane);
  }

  /** Must follow a removal through one of the cursors. */
  public void closeEmptyLanes() {
    for (MessagePriority priority : PriorityRules.HIGHEST_FIRST) {
      LaneCursor cursor = cursors.get(priority);
      if (cursor != null && cursor.lane.getMessageCount() == 0) {
        closeLane(priority);
      }
    }
  }

  private MessagePriority selectPriority() {
    return PriorityRules.planTurns(cursors.keySet(), credits).getFirst().priority();
  }

  private void loadLane(MessagePriority priority, LaneState stored) {
    if (stored.getMessageCount() > 0) {
      cursors.put(priority, openCursor(priority, stored));
    }
  }

  private LaneCursor openCursor(MessagePriority priority, LaneState stored) {
    partition.root.getMemory().addBytes(LANE_MEMORY_BYTES);
    Lane lane =
        new Lane(partition, listener, stored, LaneSet.getMarkerEnd(prefix, priority), HEAD_COUNT);
    return new LaneCursor(partition, lane, listener, onUnreadable);
  }

  private void closeLane(MessagePriority priority) {
    requireNonNull(cursors.remove(priority)).close();
    partition.root.getMemory().addBytes(-LANE_MEMORY_BYTES);
  }
}
