package dev.wayline.core.node;

import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.group.Groups;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.Partitions;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.task.KeyClient;
import java.util.Set;
import java.util.function.Predicate;

/** Everything but the keys of a shard, a partition's root or the catalog. */
final class SharedRootMachine implements StateMachine {
  final Partitions partitions;

  private final GroupCountsTable groupCountsTable;
  private final Groups groups;

  /** The catalog's root has no partitions. It uses their outbox for its groups' follow-ups. */
  private final StateMachine queues;

  SharedRootMachine(
      Root root,
      CommandSender sender,
      QueueDirectory directory,
      KeyClient keys,
      Set<QueueEntry> announcedQueues) {
    RetainedRows retained = new RetainedRows(root);
    groupCountsTable = new GroupCountsTable(root, sender);
    partitions = new Partitions(root, directory, keys, groupCountsTable, retained);
    groups =
        new Groups(
            root,
            sender,
            groupCountsTable,
            retained,
            partitions::addFollowUps,
            partitions::hasOutgoing);
    queues =
        root.getId().equals(RootId.CATALOG)
            ? new CatalogMachine(root, sender, announcedQueues)
            : partitions;
  }

  @Override
  public void applyCall(Call call) {
    switch (call.getCommand().getOperationCase()) {
      case CREATE_GROUP, GET_GROUP, CLOSE_GROUP, CANCEL_GROUP, JOIN_GROUP, REPORT_COUNTS ->
          groups.applyCall(call);
      case SYNC_COUNTS -> groupCountsTable.answerRound(call);
      default -> queues.applyCall(call);
    }
  }

  @Override
  public void expireRow(RowKey key, Entry entry) {
    (entry.hasGroup() ? groups : queues).expireRow(key, entry);
  }

  @Override
  public void prepareCommit() {
    partitions.prepareCommit();
    groupCountsTable.prepareCommit();
  }

  @Override
  public void onOwnersChanged(Predicate<RootId> hasMoved) {
    partitions.onOwnersChanged(hasMoved);
    groupCountsTable.onOwnersChanged(hasMoved);
    groups.onOwnersChanged(hasMoved);
  }

  @Override
  public boolean hasBackgroundWork() {
    return partitions.hasBackgroundWork() || groupCountsTable.hasBackgroundWork();
  }

  @Override
  public boolean isClosed() {
    return partitions.isClosed();
  }

  @Override
  public void addStatus(ServerStatus.Builder status) {
    partitions.addStatus(status);
  }
}
