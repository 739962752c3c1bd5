package dev.wayline.core.queue.admin;

import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.RowRange;
import dev.wayline.core.runtime.PagedScan;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a redriven group's dead letters ready, a page of rows in each commit. Each has the group's
 * {@code redrive_number} from when it became one, so a scan that starts again spares those that
 * have failed since.
 */
public final class GroupRedriver extends PagedScan {
  private static final int BLOCKS_PER_PAGE = 8;

  private final Partition partition;
  private final DeliveryScheduler scheduler;

  /** The redrives that the present scan covers from its start. */
  private Map<String, Long> numbersByGroup = Map.of();

  public GroupRedriver(Partition partition, DeliveryScheduler scheduler) {
    super(partition.jobs, partition.table);
    this.partition = partition;
    this.scheduler = scheduler;
  }

  /** {@code row} must be the current row of a dead letter. */
  static void redriveRow(Partition partition, DeliveryScheduler scheduler, Row row) {
    partition.groups.countEvent(row.getEntry(), GroupEvent.LEFT_DEAD);
    scheduler.replaceRow(row, null);
    scheduler.getSubqueues().addEntry(MessageRules.takeMessage(row.getEntry()));
  }

  @Override
  protected boolean hasWork() {
    return !partition.groups.listOpenRedrives().isEmpty();
  }

  @Override
  protected void startRun() {
    numbersByGroup = partition.groups.listOpenRedrives();
    super.startRun();
  }

  @Override
  protected TreeReader.RowPage readPage(TreeReader reader, @Nullable RowKey position) {
    List<RowRange> ranges = scheduler.getSubqueues().listRanges(MessageFilter.State.DEAD, 0, 0, 0);
    RowRange range =
        RowRange.findNext(ranges, requireNonNullElse(position, partition.getSubqueuePrefix()))
            .orElse(null);
    if (range == null) {
      return new TreeReader.RowPage(List.of(), null);
    }
    TreeReader.RowPage page =
        reader.scanRows(
            range.start(), range.end(), BLOCKS_PER_PAGE * partition.getLimits().blockBytes());
    return new TreeReader.RowPage(page.rows(), requireNonNullElse(page.next(), range.end()));
  }

  @Override
  protected boolean processPage(TreeReader.RowPage page) {
    for (Row row : page.rows()) {
      if (partition.groups.isRedriveDue(row.getEntry())) {
        partition.groups.countEvent(row.getEntry(), GroupEvent.REDRIVEN);
        redriveRow(partition, scheduler, row);
      }
    }
    if (page.next() == null) {
      // Other calls have redriven or deleted the messages that are still counted.
      numbersByGroup.forEach(partition.groups::endRedrive);
    }
    return hasWork();
  }
}
