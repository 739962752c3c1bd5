package dev.wayline.core.queue.admin;

import com.google.common.collect.Comparators;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.queue.delivery.DeliveryRow;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.PagedScan;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import org.jspecify.annotations.Nullable;

/**
 * Removes the waiting messages of cancelled groups from a partition, a page of rows in each commit.
 * This frees their space and corrects the counts; the {@code Claimer} is what refuses to deliver
 * them.
 */
public final class CancelCleaner extends PagedScan {
  private static final int BLOCKS_PER_PAGE = 4;

  private final Partition partition;
  private final DeliveryScheduler scheduler;

  public CancelCleaner(Partition partition, DeliveryScheduler scheduler) {
    super(partition.jobs, partition.table);
    this.partition = partition;
    this.scheduler = scheduler;
  }

  /** A row can change its subqueue behind a scan, so scans repeat until no such message is left. */
  @Override
  protected boolean hasWork() {
    return partition.groups.countCancelledMessages() > 0;
  }

  @Override
  protected void startRun() {
    for (DeliveryRow delivery : scheduler.deliveries.listRows()) {
      if (!delivery.isInFlight()
          && partition.groups.isCancelled(delivery.getContent())
          && scheduler.tryRemoveDelivery(delivery)) {
        partition.effects.requestCommit();
      }
    }
    if (partition.groups.countCancelledMessages() > scheduler.deliveries.countCancelled()) {
      super.startRun();
    } else {
      finishRun();
    }
  }

  @Override
  protected TreeReader.RowPage readPage(TreeReader reader, @Nullable RowKey position) {
    // A purge during the scan changes the prefix.
    RowKey prefix = partition.getSubqueuePrefix();
    return reader.scanRows(
        position == null ? prefix : Comparators.max(position, prefix),
        prefix.getPrefixEnd(),
        BLOCKS_PER_PAGE * partition.getLimits().blockBytes());
  }

  @Override
  protected boolean processPage(TreeReader.RowPage page) {
    for (Row row : page.rows()) {
      if (partition.groups.isCancelled(row.getEntry())) {
        scheduler.deleteMessages(row, null, GroupEvent.REMOVED);
      }
    }
    return hasWork();
  }
}
