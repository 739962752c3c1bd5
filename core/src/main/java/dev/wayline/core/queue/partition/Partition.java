package dev.wayline.core.queue.partition;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.PendingIndexLimit;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.queue.scaling.HostPartition;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.PriorityRules;
import dev.wayline.core.queue.storage.SubqueueContext;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a {@code PartitionMachine} share: its identity, its stored counters, and its
 * <em>deliveries</em>, the resident rows of messages that are in flight or about to be.
 */
public final class Partition extends SubqueueContext implements HostPartition {
  /**
   * Reserved for each message of a batch, since no call or expiry that splits it can be refused.
   */
  private static final long SPLIT_ROW_MEMORY_BYTES = 650;

  public final GroupAccounting groups;
  public final RetainedRows retained;
  public final UnsentDeliveries unsent = new UnsentDeliveries();

  private final RowKey deliveryPrefix;

  /** Has an entry for each delivery row. The table could list them only by scanning the root. */
  private final Map<Long, Long> readyWallMillisBySequence = new HashMap<>();

  private QueueRoutes routes;
  private PartitionRef reference;
  private final NavigableSet<Long> batchSequences = new TreeSet<>();
  private int deliveryCount;
  private int inFlightCount;

  /** By priority, the deliveries that are not in flight yet. */
  private final int[] unclaimedCounts = new int[PriorityRules.HIGHEST_FIRST.size()];

  public Partition(
      RootView root,
      GroupCountsTable groupCountsTable,
      RetainedRows retained,
      Digest digest,
      PartitionState stored,
      Runnable onChange) {
    super(root, digest, stored, onChange);

    this.retained = retained;

    deliveryPrefix = RowKind.DELIVERY.toKey().withDigest(digest);
    routes = new QueueRoutes(root.getFormat(), stored.getQueue(), digest);
    reference = routes.getPartition(routes.getIndexIn(root.getId()));
    groups = new GroupAccounting(groupCountsTable, this::getReference, () -> getQueue().getName());
  }

  @Override
  public RootView getRoot() {
    return root;
  }

  @Override
  public QueueRoutes getRoutes() {
    return routes;
  }

  @Override
  public QueueEntry getQueue() {
    return routes.entry();
  }

  public PartitionRef getReference() {
    return reference;
  }

  @Override
  public int getIndex() {
    return reference.getIndex();
  }

  public boolean isOrdered() {
    return getQueue().getSettings().getOrderedByKey();
  }

  /** Returns whether {@code queue} was newer than the known entry. */
  public boolean updateQueue(QueueEntry queue) {
    if (queue.getVersion() <= getQueue().getVersion()) {
      return false;
    }
    if (queue.getSettings().getOrderedByKey() && !getQueue().getSettings().getOrderedByKey()) {
      editState().setLastUnorderedSequence(getState().getLastSequence());
    }
    routes = routes.withEntry(queue);
    reference = routes.getPartition(routes.getIndexIn(root.getId()));
    editState().setQueue(queue);
    if (queue.getVersion() >= getState().getPendingIndexLimit().getVersion()) {
      editState().clearPendingIndexLimit();
    }

    return true;
  }

  public void updatePendingIndexLimit(PendingIndexLimit pending) {
    if (pending.getVersion()
        > Math.max(getQueue().getVersion(), getState().getPendingIndexLimit().getVersion())) {
      editState().setPendingIndexLimit(pending);
    }
  }

  /** Returns the number of partitions that must have no message for a dequeue to be empty. */
  public int getSearchIndexLimit() {
    // A pending index limit can be from before a change of layout.
    return Math.max(
        getQueue().getPartitionIndexLimit(),
        Math.min(getState().getPendingIndexLimit().getPartitionIndexLimit(), routes.getMaxCount()));
  }

  /** Returns whether the partition may store a new message. */
  public boolean isOpen() {
    return !getQueue().getDeleted()
        && EnqueueRules.isInIndexLimit(getQueue(), getIndex(), getState().getClosedVersion());
  }

  public boolean mayStore(List<NewBatch> batches) {
    return EnqueueRules.mayStore(getQueue(), getIndex(), getState().getClosedVersion(), batches);
  }

  public boolean isRetired() {
    return EnqueueRules.isRetired(getQueue(), getIndex());
  }

  /** Starts a reply that updates the sender's catalog entry. */
  public Reply.Builder newReply(CallView call) {
    Reply.Builder reply = Reply.newBuilder();
    return getQueue().getVersion() > call.getCommand().getQueue().getVersion()
        ? reply.addQueues(getQueue())
        : reply;
  }

  @Override
  public void sendCommand(RootId destination, Command.Builder command, Consumer<Reply> callback) {
    effects.startPoll(destination, command.setQueue(getQueue()), callback);
  }

  /** Returns the first of {@code count} new sequence numbers. */
  public long allocateSequences(int count) {
    long firstSequence = Math.max(getState().getLastSequence(), root.getTimeFloor()) + 1;
    editState().setLastSequence(firstSequence + count - 1);

    return firstSequence;
  }

  public RowKey getDeliveryKey(long sequence) {
    return deliveryPrefix.withLong(sequence);
  }

  public @Nullable Entry findDelivery(long sequence) {
    return table.getResident(getDeliveryKey(sequence));
  }

  /** Gives each message of a batch a row of its own, and returns their entries. */
  public List<Entry> splitDelivery(Entry delivery) {
    if (!MessageRules.isBatch(delivery)) {
      return List.of(delivery);
    }
    List<Entry> messages = MessageRules.splitBatch(delivery);
    replaceDelivery(delivery, null);
    messages.forEach(message -> replaceDelivery(null, message));
    return messages;
  }

  /** Finds a single message, for which it may split a batch. */
  public @Nullable Entry findInFlight(long sequence, long attempt) {
    Long batchSequence = batchSequences.floor(sequence);
    if (batchSequence != null) {
      Entry batch = requireNonNull(findDelivery(batchSequence));
      if (MessageRules.isInFlight(batch)
          && sequence < batchSequence + MessageRules.countMessages(batch)) {
        splitDelivery(batch);
      }
    }
    Entry message = findDelivery(sequence);
    return message != null
            && MessageRules.isInFlight(message)
            && message.getMessage().getAttempt() == attempt
        ? message
        : null;
  }

  public List<Entry> listDeliveries() {
    return readyWallMillisBySequence.keySet().stream()
        .sorted()
        .map(sequence -> requireNonNull(findDelivery(sequence)))
        .toList();
  }

  /** Replaces {@code previous}, which must be the message's present row. Null means no row. */
  public void replaceDelivery(@Nullable Entry previous, @Nullable Entry message) {
    countDelivery(previous, -1);
    countDelivery(message, 1);
    if (message != null) {
      table.putResident(getDeliveryKey(message.getMessage().getSequence()), message);
    } else if (previous != null) {
      table.removeResident(getDeliveryKey(previous.getMessage().getSequence()));
    }
  }

  public void countDelivery(@Nullable Entry message, int increment) {
    if (message != null) {
      int count = increment * MessageRules.countMessages(message);
      deliveryCount += count;
      root.getMemory().addBytes((count - increment) * SPLIT_ROW_MEMORY_BYTES);
      if (MessageRules.isInFlight(message)) {
        inFlightCount += count;
      } else {
        unclaimedCounts[message.getMessage().getTraits().getPriorityValue()] += count;
      }
      if (count > 1) {
        batchSequences.add(message.getMessage().getSequence());
      } else if (count < -1) {
        batchSequences.remove(message.getMessage().getSequence());
      }
      if (increment > 0) {
        readyWallMillisBySequence.put(
            message.getMessage().getSequence(), MessageRules.getReadyWallMillis(message));
      } else {
        readyWallMillisBySequence.remove(message.getMessage().getSequence());
      }
    }
  }

  public long countCancelledDeliveries() {
    return listDeliveries().stream()
        .filter(groups::isCancelled)
        .mapToLong(MessageRules::countMessages)
        .sum();
  }

  public int getUnclaimedCount(MessagePriority priority) {
    return unclaimedCounts[priority.getNumber()];
  }

  public int getDeliveryCount() {
    return deliveryCount;
  }

  /** Returns when the oldest delivery became ready, or {@link Long#MAX_VALUE}. */
  public long getFirstReadyWallMillis() {
    return readyWallMillisBySequence.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  public int getInFlightCount() {
    return inFlightCount;
  }

  public TaskId getTaskId(Entry task) {
    return TaskId.newBuilder()
        .setPartition(reference)
        .setSequence(task.getMessage().getSequence())
        .build();
  }

  public Holder getHolder(Entry task) {
    return Holder.newBuilder()
        .setToken(task.getMessage().getToken())
        .setTask(getTaskId(task))
        .build();
  }
}
