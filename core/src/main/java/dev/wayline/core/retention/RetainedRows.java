package dev.wayline.core.retention;

import static java.util.Objects.requireNonNullElse;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.RetentionTotals;
import dev.wayline.core.runtime.PagedScan;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.TreeReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The paged rows of one root that have an {@code expiry_ms}. Lookups run first in, first out, so
 * each one sees the rows that earlier ones have stored, and they share their store reads.
 *
 * <p>There is no index by time. A scan removes the expired rows whenever the mean of all expiries
 * has passed. With equal durations, that is when half of the rows have expired.
 */
public final class RetainedRows extends PagedScan {
  public static final RowKey TOTALS_KEY = RowKind.RETENTION_TOTALS.toKey();

  private static final RowKey START_KEY = RowKind.UNIQUE_ID.toKey();
  private static final RowKey END_KEY = RowKind.ENDED_GROUP_NAME.toKey().getPrefixEnd();
  private static final long CHECK_INTERVAL_MILLIS = 10_000;
  private static final int BLOCKS_PER_SCAN_PAGE = 4;

  /** A query keeps a block in memory for each of its keys. */
  private static final int MAX_KEYS_PER_QUERY = 256;

  private final Root root;
  private final Queue<Lookup> lookups = new ArrayDeque<>(0);

  /** The stored rows of the lookups in progress, including expired ones. */
  private final Map<RowKey, Entry> loadedRows = new HashMap<>(0);

  private final RetentionTotals.Builder totals;
  private long lookupClockMillis;
  private boolean isLoading;

  private boolean isCheckScheduled;

  private record Lookup(
      List<RowKey> keys, BooleanSupplier isLive, Runnable onLoaded, Consumer<Failure> onFailure) {}

  public RetainedRows(Root root) {
    super(root.getJobs(), root.getTable());
    this.root = root;
    totals =
        requireNonNullElse(root.getTable().getResident(TOTALS_KEY), Entry.getDefaultInstance())
            .getRetentionTotals()
            .toBuilder();
    scanIfDue();
  }

  /**
   * Reads the rows of {@code keys}. Only {@code onLoaded} may pass them to {@link #findRow} and
   * {@link #putRow}. A lookup that is no longer live at its turn fails.
   */
  public void loadRows(
      List<RowKey> keys, BooleanSupplier isLive, Runnable onLoaded, Consumer<Failure> onFailure) {
    lookups.add(new Lookup(keys, isLive, onLoaded, onFailure));
    if (!isLoading) {
      isLoading = true;
      root.getScope().executeTask(this::startLookups);
    }
  }

  /** Returns a loaded row, or null if it is absent or had expired when it was loaded. */
  public @Nullable Entry findRow(RowKey key) {
    Entry row = loadedRows.get(key);
    return row != null && row.getExpiryMs() > lookupClockMillis ? row : null;
  }

  /** Stores a row for at least {@code durationMillis} of the root's logical clock. */
  public void putRow(RowKey key, Entry.Builder value, long durationMillis) {
    // The clock is truncated, so a duration can appear up to 1 ms longer than it is.
    Entry row = value.setExpiryMs(root.getClockMillis() + durationMillis + 1).build();
    replaceRow(key, loadedRows.put(key, row), row);
  }

  private void replaceRow(RowKey key, @Nullable Entry previous, @Nullable Entry row) {
    root.getTable().replacePaged(key, previous, row);
    countRow(previous, -1);
    countRow(row, 1);
    if (totals.getRowCount() == 0) {
      totals.clear();
      root.getTable().removeResident(TOTALS_KEY);
    } else {
      root.getTable()
          .putResident(TOTALS_KEY, Entry.newBuilder().setRetentionTotals(totals).build());
      scheduleCheck();
    }
  }

  private void countRow(@Nullable Entry row, int sign) {
    if (row != null) {
      totals
          .setRowCount(totals.getRowCount() + sign)
          .setExpirySumMs(totals.getExpirySumMs() + (double) sign * row.getExpiryMs());
    }
  }

  private void startLookups() {
    List<Lookup> batch = new ArrayList<>();
    List<RowKey> keys = new ArrayList<>();
    while (!lookups.isEmpty() && keys.size() < MAX_KEYS_PER_QUERY) {
      Lookup lookup = lookups.remove();
      if (lookup.isLive.getAsBoolean()) {
        batch.add(lookup);
        keys.addAll(lookup.keys);
      } else {
        lookup.onFailure.accept(
            Failures.create(
                FailureCode.UNAVAILABLE, "The request timed out behind other lookups; retry"));
      }
    }
    isLoading = !batch.isEmpty();
    if (isLoading) {
      readRows(batch, keys);
    }
  }

  private void readRows(List<Lookup> batch, List<RowKey> remainingKeys) {
    int count = Math.min(MAX_KEYS_PER_QUERY, remainingKeys.size());
    root.getTable()
        .readPaged(
            reader -> {
              Map<RowKey, Entry> found = new HashMap<>();
              remainingKeys
                  .subList(0, count)
                  .forEach(key -> reader.findEntry(key).ifPresent(row -> found.put(key, row)));
              return found;
            },
            found -> {
              loadedRows.putAll(found);
              if (count < remainingKeys.size()) {
                readRows(batch, remainingKeys.subList(count, remainingKeys.size()));
              } else {
                finishLookups(batch, lookup -> lookup.onLoaded.run());
              }
            },
            failure -> finishLookups(batch, lookup -> lookup.onFailure.accept(failure)));
  }

  private void finishLookups(List<Lookup> batch, Consumer<Lookup> finish) {
    lookupClockMillis = root.getClockMillis();
    batch.forEach(finish);
    loadedRows.clear();
    root.getScope().executeTask(this::startLookups);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && totals.getRowCount() > 0) {
      isCheckScheduled = true;
      root.getScope()
          .scheduleTask(
              CHECK_INTERVAL_MILLIS,
              () -> {
                isCheckScheduled = false;
                scanIfDue();
              });
    }
  }

  private void scanIfDue() {
    startIfNeeded();
    scheduleCheck();
  }

  @Override
  protected boolean hasWork() {
    return totals.getExpirySumMs() < (double) totals.getRowCount() * root.getClockMillis();
  }

  @Override
  protected TreeReader.RowPage readPage(TreeReader reader, @Nullable RowKey position) {
    return reader.scanRows(
        requireNonNullElse(position, START_KEY),
        END_KEY,
        BLOCKS_PER_SCAN_PAGE * root.getLimits().blockBytes());
  }

  @Override
  protected boolean processPage(TreeReader.RowPage page) {
    long clockMillis = root.getClockMillis();
    for (Row row : page.rows()) {
      if (row.getEntry().getExpiryMs() <= clockMillis) {
        loadedRows.remove(row.getKey());
        replaceRow(row.getKey(), row.getEntry(), null);
      }
    }
    return true;
  }
}
