package dev.wayline.core.queue.storage;

import com.google.protobuf.ByteString;
import dev.wayline.core.table.RowKey;

/** Removes the rows that purges have made unreachable, a bounded number in each commit. */
public final class PurgeCleaner {
  private static final long RETRY_MILLIS = 5000;
  private static final int MIN_PAGE_BYTES = 16 << 10;

  private final SubqueueContext partition;
  private boolean isRunning;

  /** Doubles with each page, because all partitions of a queue remove their first page at once. */
  private int pageBytes;

  public PurgeCleaner(SubqueueContext partition) {
    this.partition = partition;
  }

  public boolean isRunning() {
    return isRunning;
  }

  public void startIfNeeded() {
    if (!isRunning && !partition.state.getPurgedFrom().isEmpty()) {
      isRunning = true;
      pageBytes = MIN_PAGE_BYTES;
      partition.root.afterCommit(this::removePage);
    }
  }

  private void scheduleNextPage(int removedCount) {
    pageBytes = Math.min(2 * pageBytes, MIN_PAGE_BYTES + partition.getLimits().segmentBytes() / 32);
    partition.root.continueCleanup(removedCount, this::removePage);
  }

  private void removePage() {
    partition.table.readPaged(
        reader ->
            reader.scanRows(
                RowKey.copyOf(partition.state.getPurgedFrom()),
                partition.getSubqueuePrefix(),
                pageBytes),
        page -> {
          page.rows()
              .forEach(row -> partition.table.replacePaged(row.getKey(), row.getEntry(), null));
          partition.state.setPurgedFrom(
              page.next() == null ? ByteString.EMPTY : page.next().toByteString());
          partition.markChanged();
          partition.root.requestCommit();
          isRunning = page.next() != null;
          if (isRunning) {
            scheduleNextPage(page.rows().size());
          }
        },
        _ -> partition.scope.scheduleTask(RETRY_MILLIS, this::removePage));
  }
}
