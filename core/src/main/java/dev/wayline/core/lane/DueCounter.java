package dev.wayline.core.lane;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts the due messages of the delayed lane. They stay where they are, so the count advances by
 * reading each row once, after its delay has ended.
 */
final class DueCounter {
  private static final long MAX_WAIT_MILLIS = 2000;

  private final LaneContext partition;
  private final Lane lane;
  private final RowKey lanePrefix;
  private final List<Runnable> listeners = new ArrayList<>(0);

  /** The lane has {@code count} messages before this key. */
  private RowKey end;

  private long count;
  private boolean isScanning;

  DueCounter(LaneContext partition, Lane lane, RowKey lanePrefix) {
    this.partition = partition;
    this.lane = lane;
    this.lanePrefix = lanePrefix;
    end = lanePrefix;
    // An earlier release stored counts that can be too high, so the first scan counts again.
    partition.state.clearDueEnd().clearDueCount();
  }

  long getCount() {
    return count;
  }

  boolean isScanning() {
    return isScanning;
  }

  void onRowChanged(RowKey key, long countChange) {
    count += key.isBefore(end) ? countChange : 0;
  }

  /** Runs {@code listener} once the count is up to date, or that has failed or takes too long. */
  void updateCount(Runnable listener) {
    listeners.add(listener);
    startScan();
    if (listeners.size() == 1) {
      partition.scope.scheduleTask(MAX_WAIT_MILLIS, this::notifyListeners);
    }
  }

  void startScan() {
    if (!isScanning) {
      isScanning = true;
      scanRows(lanePrefix.withLong(partition.getWallMillis() + 1));
    }
  }

  private void scanRows(RowKey target) {
    // The wall clock has gone back, or the lane is empty.
    if (target.isBefore(end) || lane.getMessageCount() == 0) {
      end = lanePrefix;
      count = 0;
    }
    if (lane.getMessageCount() == 0 || !lane.getStart().isBefore(target)) {
      finishScan();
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
            finishScan();
          } else {
            partition.scope.scheduleTask(1, () -> scanRows(target));
          }
        },
        _ -> finishScan());
  }

  private void finishScan() {
    isScanning = false;
    notifyListeners();
  }

  private void notifyListeners() {
    List<Runnable> finished = List.copyOf(listeners);
    listeners.clear();
    finished.forEach(Runnable::run);
  }
}
