package dev.wayline.core.queue.storage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import dev.wayline.core.table.RowKey;

/**
 * Counts the due messages of the delayed subqueue. They stay where they are, so the count advances
 * by reading each row once, after its delay has ended.
 */
final class DueCounter {
  final SharedScan scan;
  private final SubqueueContext partition;
  private final Subqueue subqueue;
  private final RowKey subqueuePrefix;

  /** The subqueue has {@code count} messages before this key. */
  private RowKey end;

  private long count;

  DueCounter(SubqueueContext partition, Subqueue subqueue, RowKey subqueuePrefix) {
    this.partition = partition;
    this.subqueue = subqueue;
    this.subqueuePrefix = subqueuePrefix;
    end = subqueuePrefix;
    scan =
        new SharedScan(
            partition,
            () -> scanRows(subqueuePrefix.withLong(partition.getClusterTimeMillis() + 1)));
  }

  long getCount() {
    return count;
  }

  void onRowChanged(RowKey key, long countChange) {
    count += key.isBefore(end) ? countChange : 0;
  }

  private void scanRows(RowKey target) {
    // The wall clock has gone back, or the subqueue is empty.
    if (target.isBefore(end) || subqueue.getMessageCount() == 0) {
      end = subqueuePrefix;
      count = 0;
    }
    if (subqueue.getMessageCount() == 0 || !subqueue.getStart().isBefore(target)) {
      scan.finish();
      return;
    }
    partition.table.readPaged(
        reader ->
            reader.scanRows(
                Comparators.max(end, subqueue.getStart()),
                target,
                partition.getLimits().segmentBytes() / 16),
        page -> {
          page.rows().forEach(row -> count += MessageRules.countMessages(row.getEntry()));
          end = requireNonNullElse(page.next(), target);
          if (page.next() == null) {
            scan.finish();
          } else {
            partition.effects.scheduleTask(1, () -> scanRows(target));
          }
        },
        _ -> scan.finish());
  }
}
