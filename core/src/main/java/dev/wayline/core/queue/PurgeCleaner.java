package dev.wayline.core.queue;

import com.google.protobuf.ByteString;
import dev.wayline.core.table.RowKey;

/** Removes the rows that purges have made unreachable, a bounded number in each commit. */
final class PurgeCleaner {
  private static final long RETRY_MILLIS = 5000;

  private final Partition partition;
  private boolean isRunning;

  PurgeCleaner(Partition partition) {
    this.partition = partition;
  }

  boolean isRunning() {
    return isRunning;
  }

  void startIfNeeded() {
    if (!isRunning && !partition.state.getPurgedFrom().isEmpty()) {
      isRunning = true;
      partition.root.afterCommit(this::removePage);
    }
  }

  private void removePage() {
    int pageBytes = Math.max(16 << 10, partition.getLimits().segmentBytes() / 16);
    partition.table.readPaged(
        reader ->
            reader.scanRows(
                RowKey.copyOf(partition.state.getPurgedFrom()),
                partition.getLanePrefix(),
                pageBytes),
        page -> {
          page.rows()
              .forEach(row -> partition.table.replacePaged(row.getKey(), row.getEntry(), null));
          partition.state.setPurgedFrom(
              page.next() == null ? ByteString.EMPTY : page.next().toByteString());
          partition.markChanged();
          partition.root.requestCommit();
          isRunning = false;
          startIfNeeded();
        },
        _ -> partition.scope.scheduleTask(RETRY_MILLIS, this::removePage));
  }
}
