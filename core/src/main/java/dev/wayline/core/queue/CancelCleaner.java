package dev.wayline.core.queue;

import com.google.common.collect.Comparators;
import dev.wayline.core.group.TallyEvent;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;

/**
 * Removes the waiting messages of cancelled groups from a partition, a page of rows in each commit.
 * This frees their space and corrects the counts; the {@link Claimer} is what refuses to deliver
 * them.
 */
final class CancelCleaner {
  private static final int BLOCKS_PER_PAGE = 4;

  private final Partition partition;
  private final Backlog backlog;
  private boolean isRunning;

  CancelCleaner(Partition partition, Backlog backlog) {
    this.partition = partition;
    this.backlog = backlog;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** A row can change its lane behind a scan, so this is called until no such message is left. */
  void startScan() {
    if (isRunning) {
      return;
    }
    for (Entry delivery : partition.listDeliveries()) {
      if (!MessageRules.isInFlight(delivery)
          && partition.groups.isCancelled(delivery)
          && backlog.tryRemoveDelivery(delivery)) {
        partition.root.requestCommit();
      }
    }
    isRunning = partition.groups.countCancelledMessages() > partition.countCancelledDeliveries();
    if (isRunning) {
      removePage(partition.getLanePrefix());
    }
  }

  private void removePage(RowKey start) {
    partition.table.readPaged(
        // A purge during the scan changes the prefix.
        reader ->
            reader.scanRows(
                Comparators.max(start, partition.getLanePrefix()),
                partition.getLanePrefix().getPrefixEnd(),
                BLOCKS_PER_PAGE * partition.getLimits().blockBytes()),
        page -> {
          for (Row row : page.rows()) {
            if (partition.groups.isCancelled(row.getEntry())) {
              backlog.deleteMessages(row, null, TallyEvent.REMOVED);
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
