package dev.wayline.core.queue;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.relay.OutgoingRows;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.Subqueue;
import dev.wayline.core.queue.storage.Subqueues;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;

/** Writes the rows of a new partition that is its own root, from entries in any order. */
public final class PartitionImporter implements Subqueue.Listener {
  private final Partition partition;
  private final Subqueues subqueues;

  public PartitionImporter(Root root, CommandSender sender) {
    Digest digest = new Digest(root.getId().high(), root.getId().low());
    partition =
        new Partition(
            root,
            new GroupCountsTable(root, sender),
            new RetainedRows(root),
            digest,
            PartitionState.getDefaultInstance(),
            () -> {});
    subqueues = new Subqueues(partition, this);
  }

  public void setCounters(QueueEntry queue, long lastSequence, long lastOutgoingNumber) {
    partition.editState().setQueue(queue).setLastSequence(lastSequence);
    partition.table.putResident(
        Outbox.COUNTER_KEY, Entry.newBuilder().setOutgoingNumber(lastOutgoingNumber).build());
  }

  /** Adds a batch or a message. */
  public void addMessages(Entry entry) {
    if (MessageRules.isInFlight(entry)) {
      partition.table.putResident(
          partition.getDeliveryKey(entry.getMessage().getSequence()), entry);
    } else {
      // The retried subqueue is ordered by this number, and must follow the sequence numbers.
      partition.editState().setLastRetryNumber(entry.getMessage().getSequence());
      subqueues.addEntry(entry);
    }
  }

  public void addOutgoing(long number, Entry entry) {
    partition.table.putResident(OutgoingRows.toRowKey(number), entry);
  }

  public void addRelayMark(long sourceHigh, long sourceLow, Entry entry) {
    partition.table.replacePaged(Inbox.toMarkKey(sourceHigh, sourceLow), null, entry);
  }

  public void finish() {
    partition.editState().setLastRetryNumber(partition.getState().getLastSequence() + 1);
    subqueues.saveState();
    subqueues.close();
    partition.table.putResident(
        Partitions.toRowKey(partition.getRoutes().digest()), partition.encodeState());
  }

  @Override
  public void onMessagesReady() {}

  @Override
  public void onReadFailure(Failure failure) {}
}
