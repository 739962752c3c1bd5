package dev.wayline.core.table;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.proto.Entry;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The deadlines of a root's rows, on its logical clock. */
public final class ExpiryIndex {
  private final Map<RowKey, Expiry> expiriesByKey = new HashMap<>(2);
  private final NavigableSet<Expiry> expiries = new TreeSet<>(ExpiryIndex::compareExpiries);
  private LongConsumer onNewExpiry = _ -> {};

  /** {@code millis} precedes the deadline after {@link #inheritFrom}. */
  private record Expiry(RowKey key, long millis, long deadlineMillis, long revision) {}

  public void setListener(LongConsumer listener) {
    onNewExpiry = listener;
    listener.accept(getNextMillis());
  }

  public boolean isEmpty() {
    return expiries.isEmpty();
  }

  public long getNextMillis() {
    return expiries.isEmpty() ? Long.MAX_VALUE : expiries.first().millis;
  }

  /** Returns the row that expires first, and does not return it again unless it is stored again. */
  public RowKey pollNext() {
    RowKey key = requireNonNull(expiries.pollFirst()).key;
    expiriesByKey.remove(key);
    return key;
  }

  /**
   * Keeps the time for which this server has already observed each lease revision. Without it, two
   * servers that write alternately and cannot reach each other would discard elapsed time forever.
   */
  public void inheritFrom(ExpiryIndex previous, long clockDifferenceMillis) {
    for (Expiry observed : previous.expiries) {
      Expiry loaded = expiriesByKey.get(observed.key);
      long millis = observed.millis + clockDifferenceMillis;
      if (isSameLease(loaded, observed.deadlineMillis, observed.revision)
          && millis < requireNonNull(loaded).millis) {
        putExpiry(new Expiry(observed.key, millis, observed.deadlineMillis, observed.revision));
      }
    }
  }

  void updateRow(RowKey key, Entry previous, Entry entry) {
    long deadlineMillis = entry.getDeadlineMs();
    if (deadlineMillis == 0) {
      Expiry removed = previous.getDeadlineMs() == 0 ? null : expiriesByKey.remove(key);
      if (removed != null) {
        expiries.remove(removed);
      }
    } else if (!isSameLease(expiriesByKey.get(key), deadlineMillis, entry.getRevision())) {
      putExpiry(new Expiry(key, deadlineMillis, deadlineMillis, entry.getRevision()));
    }
  }

  private void putExpiry(Expiry expiry) {
    Expiry replaced = expiriesByKey.put(expiry.key, expiry);
    if (replaced != null) {
      expiries.remove(replaced);
    }
    expiries.add(expiry);
    onNewExpiry.accept(expiry.millis);
  }

  private static boolean isSameLease(@Nullable Expiry expiry, long deadlineMillis, long revision) {
    return expiry != null && expiry.deadlineMillis == deadlineMillis && expiry.revision == revision;
  }

  private static int compareExpiries(Expiry first, Expiry second) {
    return first.millis != second.millis
        ? Long.compare(first.millis, second.millis)
        : first.key.compareTo(second.key);
  }
}
