package dev.wayline.core.queue.partition;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.group.QueueMasks;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.GroupTotals;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.PendingIndexLimit;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.queue.scaling.HostPartition;
import dev.wayline.core.queue.storage.SubqueueContext;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What the parts of a {@code PartitionMachine} share: its identity and its stored counters. */
public final class Partition extends SubqueueContext implements HostPartition {

  public final GroupAccounting groups;
  public final RetainedRows retained;

  private final GroupCountsTable groupCountsTable;
  private final RowKey deliveryPrefix;

  private QueueRoutes routes;
  private PartitionRef reference;

  public Partition(
      RootView root,
      GroupCountsTable groupCountsTable,
      RetainedRows retained,
      Digest digest,
      PartitionState stored,
      Runnable onChange) {
    super(root, digest, stored, onChange);

    this.groupCountsTable = groupCountsTable;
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

  /** Returns a copy of the partition's counts of each group. */
  public Map<String, GroupTotals> getGroupCounts() {
    return groupCountsTable.getCounts(reference);
  }

  /** Returns whether a failure of {@code group} can send follow-ups to this partition's queue. */
  public boolean mayReceiveFailureFollowUps(String group) {
    return QueueMasks.mayContain(
        groupCountsTable.getRecord(reference, group).getFailureQueueMask(), getQueue().getName());
  }

  public boolean isPaused() {
    return !getQueue().getPauseReason().isEmpty();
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
    PendingIndexLimit pending = getState().getPendingIndexLimit();
    // One from before a restore can be for another layout.
    int maxLimit =
        pending.getVersion() > root.getNumberFloor() ? Integer.MAX_VALUE : routes.getBaseCount();
    return Math.max(
        getQueue().getPartitionIndexLimit(), Math.min(pending.getPartitionIndexLimit(), maxLimit));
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

  public TaskId getTaskId(long sequence) {
    return TaskId.newBuilder().setPartition(reference).setSequence(sequence).build();
  }

  public Holder getHolder(long sequence, long token) {
    return Holder.newBuilder().setToken(token).setTask(getTaskId(sequence)).build();
  }
}
