package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.proto.Entry;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The deadlines of a root's rows, on its logical clock. The grants of a commit share one. */
public final class ExpiryIndex {
  /** Each value is the sentinel of a list. */
  private final NavigableMap<Long, ResidentRow> listsByMillis = new TreeMap<>();

  private long nextMillis = Long.MAX_VALUE;
  private LongConsumer onNewExpiry = _ -> {};

  public void setListener(LongConsumer listener) {
    onNewExpiry = listener;
    listener.accept(nextMillis);
  }

  public boolean isEmpty() {
    return listsByMillis.isEmpty();
  }

  public long getNextMillis() {
    return nextMillis;
  }

  /** Returns the latest deadline up to {@code nowMillis}, which must have one. */
  public long getLatestDueMillis(long nowMillis) {
    return requireNonNull(listsByMillis.floorKey(nowMillis));
  }

  /** Returns the row that expires first, and does not return it again unless it is stored again. */
  public RowKey pollNext() {
    ResidentRow row = requireNonNull(requireNonNull(listsByMillis.firstEntry()).getValue().next);
    removeRow(row);
    return row.key;
  }

  /** Follows the change of a row whose entry was {@code previous}. */
  void updateRow(ResidentRow row, @Nullable Entry previous) {
    Entry entry = row.entry;
    if (entry == null || entry.getDeadlineMs() == 0) {
      removeRow(row);
    } else if (row.next == null || !isSameLease(previous, entry)) {
      setExpiry(row, entry.getDeadlineMs());
    }
  }

  /** Lets {@code row} expire when {@code observed} would have, if both have one lease revision. */
  void inheritExpiry(ResidentRow row, ResidentRow observed, long clockDifferenceMillis) {
    if (row.next != null && observed.next != null && isSameLease(row.entry, observed.entry)) {
      setExpiry(row, Math.min(row.expiryMillis, observed.expiryMillis + clockDifferenceMillis));
    }
  }

  private void setExpiry(ResidentRow row, long millis) {
    if (row.next != null && row.expiryMillis == millis) {
      return;
    }
    removeRow(row);
    ResidentRow sentinel = listsByMillis.computeIfAbsent(millis, _ -> new ResidentRow(RowKey.MIN));
    ResidentRow last = requireNonNullElse(sentinel.previous, sentinel);
    row.expiryMillis = millis;
    row.previous = last;
    row.next = sentinel;
    last.next = row;
    sentinel.previous = row;
    nextMillis = Math.min(nextMillis, millis);
    onNewExpiry.accept(millis);
  }

  private void removeRow(ResidentRow row) {
    ResidentRow previous = row.previous;
    ResidentRow next = row.next;
    if (previous == null || next == null) {
      return;
    }
    previous.next = next;
    next.previous = previous;
    row.previous = null;
    row.next = null;
    if (previous.equals(next)) {
      listsByMillis.remove(row.expiryMillis);
      if (row.expiryMillis == nextMillis) {
        nextMillis = isEmpty() ? Long.MAX_VALUE : listsByMillis.firstKey();
      }
    }
  }

  private static boolean isSameLease(@Nullable Entry first, @Nullable Entry second) {
    return first != null
        && second != null
        && first.getDeadlineMs() == second.getDeadlineMs()
        && first.getRevision() == second.getRevision();
  }
}
