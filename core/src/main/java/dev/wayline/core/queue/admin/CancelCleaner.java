package dev.wayline.core.queue.admin;

import com.google.common.collect.Comparators;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;

/**
 * Removes the waiting messages of cancelled groups from a partition, a page of rows in each commit.
 * This frees their space and corrects the counts; the {@code Claimer} is what refuses to deliver
 * them.
 */
public final class CancelCleaner {
  private static final int BLOCKS_PER_PAGE = 4;

  private final Partition partition;
  private final DeliveryScheduler scheduler;
  private boolean isRunning;

  public CancelCleaner(Partition partition, DeliveryScheduler scheduler) {
    this.partition = partition;
    this.scheduler = scheduler;
  }

  public boolean isRunning() {
    return isRunning;
  }

  /**
   * A row can change its subqueue behind a scan, so this is called until no such message is left.
   */
  public void startScan() {
    if (isRunning) {
      return;
    }
    for (Entry delivery : partition.listDeliveries()) {
      if (!MessageRules.isInFlight(delivery)
          && partition.groups.isCancelled(delivery)
          && scheduler.tryRemoveDelivery(delivery)) {
        partition.root.requestCommit();
      }
    }
    isRunning = partition.groups.countCancelledMessages() > partition.countCancelledDeliveries();
    if (isRunning) {
      removePage(partition.getSubqueuePrefix());
    }
  }

  private void removePage(RowKey start) {
    partition.table.readPaged(
        // A purge during the scan changes the prefix.
        reader ->
            reader.scanRows(
                Comparators.max(start, partition.getSubqueuePrefix()),
                partition.getSubqueuePrefix().getPrefixEnd(),
                BLOCKS_PER_PAGE * partition.getLimits().blockBytes()),
        page -> {
          for (Row row : page.rows()) {
            if (partition.groups.isCancelled(row.getEntry())) {
              scheduler.deleteMessages(row, null, GroupEvent.REMOVED);
            }
          }
          partition.root.requestCommit();
          RowKey next = page.next();
          if (next == null || partition.groups.countCancelledMessages() == 0) {
            isRunning = false;
          } else {
            partition.root.continueCleanup(page.rows().size(), () -> removePage(next));
          }
        },
        _ -> isRunning = false);
  }
}
