package dev.wayline.core.queue;

import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.QueuedMessage.Status;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.Table;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the parts of a {@link PartitionMachine} share: its root, its counters and its settings. */
final class Partition {
  private static final EntryId STATE_ID = new EntryId(Entry.PARTITION_FIELD_NUMBER, 0, 0);

  final Root root;
  final Table table;
  final CommandSender sender;
  private PartitionState state;

  Partition(Root root, CommandSender sender) {
    this.root = root;
    this.table = root.getTable();
    this.sender = sender;
    Entry entry = table.getEntry(STATE_ID);
    this.state = entry == null ? PartitionState.getDefaultInstance() : entry.getPartition();
  }

  static EntryId getMessageId(long sequence) {
    return new EntryId(Entry.MESSAGE_FIELD_NUMBER, 0, sequence);
  }

  static boolean isTask(Entry message) {
    return !message.getMessage().getKey().isEmpty();
  }

  QueueEntry getQueue() {
    return state.getQueue();
  }

  void updateQueue(QueueEntry queue) {
    if (queue.getVersion() > getQueue().getVersion()) {
      putState(state.toBuilder().setQueue(queue));
    }
  }

  /** Returns the first of {@code count} new sequence numbers. */
  long allocateSequences(int count) {
    long firstSequence = state.getLastSequence() + 1;
    putState(state.toBuilder().setLastSequence(state.getLastSequence() + count));
    return firstSequence;
  }

  long getLastSequence() {
    return state.getLastSequence();
  }

  long allocateOutgoingNumber() {
    putState(state.toBuilder().setLastOutgoingNumber(state.getLastOutgoingNumber() + 1));
    return state.getLastOutgoingNumber();
  }

  @Nullable Entry findMessage(long sequence, Status status) {
    Entry entry = table.getEntry(getMessageId(sequence));
    return entry != null && entry.getMessage().getStatus() == status ? entry : null;
  }

  @Nullable Entry findDelivery(long sequence, long attempt) {
    Entry message = findMessage(sequence, Status.IN_FLIGHT);
    return message != null && message.getMessage().getAttempt() == attempt ? message : null;
  }

  TaskId getTaskId(Entry task) {
    return TaskId.newBuilder()
        .setPartition(root.getId().toRef())
        .setSequence(task.getLow())
        .build();
  }

  long getWallMillis() {
    return root.getLoop().getWallMillis();
  }

  long getDueWallMillis(int delayMillis) {
    return delayMillis == 0 ? 0 : getWallMillis() + delayMillis;
  }

  void sendToKey(Entry task, Command.Builder command, Consumer<Reply> callback) {
    String key = task.getMessage().getKey();
    sender.sendCommand(sender.getKeyRoot(key), command.setKey(key), callback);
  }

  /** Asks the key of an in-flight task whether that delivery's lease still holds. */
  void checkTask(Entry task, Consumer<Reply> callback) {
    Holder.Builder holder =
        Holder.newBuilder().setToken(task.getMessage().getToken()).setTask(getTaskId(task));
    sendToKey(task, Command.newBuilder().setCheckTask(holder), callback);
  }

  private void putState(PartitionState.Builder builder) {
    state = builder.build();
    table.putEntry(STATE_ID.newEntry().setPartition(state).build());
  }
}
