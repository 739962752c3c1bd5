package dev.wayline.core.lane;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import dev.wayline.core.table.RowKey;

/**
 * Counts the due messages of the delayed lane. They stay where they are, so the count advances by
 * reading each row once, after its delay has ended.
 */
final class DueCounter {
  final SharedScan scan;
  private final LaneContext partition;
  private final Lane lane;
  private final RowKey lanePrefix;

  /** The lane has {@code count} messages before this key. */
  private RowKey end;

  private long count;

  DueCounter(LaneContext partition, Lane lane, RowKey lanePrefix) {
    this.partition = partition;
    this.lane = lane;
    this.lanePrefix = lanePrefix;
    end = lanePrefix;
    scan =
        new SharedScan(
            partition, () -> scanRows(lanePrefix.withLong(partition.getWallMillis() + 1)));
    // An earlier release stored counts that can be too high, so the first scan counts again.
    partition.state.clearDueEnd().clearDueCount();
  }

  long getCount() {
    return count;
  }

  void onRowChanged(RowKey key, long countChange) {
    count += key.isBefore(end) ? countChange : 0;
  }

  private void scanRows(RowKey target) {
    // The wall clock has gone back, or the lane is empty.
    if (target.isBefore(end) || lane.getMessageCount() == 0) {
      end = lanePrefix;
      count = 0;
    }
    if (lane.getMessageCount() == 0 || !lane.getStart().isBefore(target)) {
      scan.finish();
      return;
    }
    partition.table.readPaged(
        reader ->
            reader.scanRows(
                Comparators.max(end, lane.getStart()),
                target,
                partition.getLimits().segmentBytes() / 16),
        page -> {
          page.rows().forEach(row -> count += MessageRules.countMessages(row.getEntry()));
          end = requireNonNullElse(page.next(), target);
          if (page.next() == null) {
            scan.finish();
          } else {
            partition.scope.scheduleTask(1, () -> scanRows(target));
          }
        },
        _ -> scan.finish());
  }
}
