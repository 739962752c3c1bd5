package dev.wayline.core.queue.storage;

import com.google.common.collect.Comparators;
import dev.wayline.core.table.RowKey;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The row keys from {@code start} to before {@code end}. */
public record RowRange(RowKey start, RowKey end) {
  /** Returns the lowest part of {@code ranges} from {@code position} on, if there is any. */
  public static Optional<RowRange> findNext(List<RowRange> ranges, RowKey position) {
    return ranges.stream()
        .map(range -> range.withMinStart(position))
        .filter(range -> !range.isEmpty())
        .min(Comparator.comparing(RowRange::start));
  }

  boolean isEmpty() {
    return !start.isBefore(end);
  }

  boolean contains(RowKey key) {
    return !key.isBefore(start) && key.isBefore(end);
  }

  RowRange withMinStart(RowKey key) {
    return new RowRange(Comparators.max(start, key), end);
  }

  RowRange withMaxEnd(RowKey key) {
    return new RowRange(start, Comparators.min(end, key));
  }
}
