package dev.wayline.core.queue.storage;

import com.google.protobuf.ByteString;
import dev.wayline.core.runtime.PagedScan;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import org.jspecify.annotations.Nullable;

/** Removes the rows that purges have made unreachable, a bounded number in each commit. */
public final class PurgeCleaner extends PagedScan {
  private static final int MIN_PAGE_BYTES = 16 << 10;

  private final SubqueueContext partition;

  /** Doubles with each page, because all partitions of a queue remove their first page at once. */
  private int pageBytes = MIN_PAGE_BYTES;

  public PurgeCleaner(SubqueueContext partition) {
    super(partition.jobs, partition.table);
    this.partition = partition;
  }

  @Override
  protected boolean hasWork() {
    return !partition.getState().getPurgedFrom().isEmpty();
  }

  @Override
  protected TreeReader.RowPage readPage(TreeReader reader, @Nullable RowKey position) {
    return reader.scanRows(
        RowKey.copyOf(partition.getState().getPurgedFrom()),
        partition.getSubqueuePrefix(),
        pageBytes);
  }

  @Override
  protected boolean processPage(TreeReader.RowPage page) {
    page.rows().forEach(row -> partition.table.replacePaged(row.getKey(), row.getEntry(), null));
    RowKey next = page.next();
    partition.editState().setPurgedFrom(next == null ? ByteString.EMPTY : next.toByteString());
    int maxPageBytes = MIN_PAGE_BYTES + partition.getLimits().segmentBytes() / 32;
    pageBytes = next == null ? MIN_PAGE_BYTES : Math.min(2 * pageBytes, maxPageBytes);
    return true;
  }
}
