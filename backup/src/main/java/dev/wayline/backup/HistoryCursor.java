package dev.wayline.backup;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import java.util.List;
import java.util.function.Supplier;

/**
 * Finds the earlier versions of a root's keys, which must be visited in order. They are paged rows
 * even while their key is resident. A root without history is not scanned.
 */
final class HistoryCursor {
  private final Supplier<PeekingIterator<Row>> pagedRows;

  HistoryCursor(StoredRoot root) {
    pagedRows =
        Suppliers.memoize(
            () -> Iterators.peekingIterator(root.scanRows(root.version().getPaged())));
  }

  /** Returns {@code row}, followed by its earlier versions if it is a key. */
  List<Row> listWithVersions(Row row) {
    if (!row.getEntry().getKey().hasHistoryLimit()) {
      return List.of(row);
    }
    List<Row> rows = Lists.newArrayList(row);
    PeekingIterator<Row> candidates = pagedRows.get();
    RowKey end = row.getKey().getPrefixEnd();
    while (candidates.hasNext() && candidates.peek().getKey().isBefore(end)) {
      Row candidate = candidates.next();
      if (row.getKey().isBefore(candidate.getKey())) {
        rows.add(candidate);
      }
    }
    return rows;
  }
}
