package dev.wayline.core.resharding;

import com.google.protobuf.ByteString;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyPage;
import dev.wayline.core.proto.RecordPosition;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Copies the paged rows of keys that the source still serves. Each commit stores the progress, so
 * the source's next owner continues the copy.
 */
final class KeyCopier {
  /** Bounds the memory. */
  private static final int MAX_PENDING_KEY_COUNT = 16 * PageReader.MAX_ROW_COUNT;

  /** The assumed size of a row with its value. */
  private static final int ROW_BYTES = 1024;

  /** The last pages only shorten the pause, so the copy ends after this many without progress. */
  private static final int MAX_STALLED_PAGE_COUNT = 3;

  private static final int MAX_FAILURE_COUNT = 12;

  /** The cost of a copied row for the loop's rate limiter, in scanned rows. It can need a read. */
  private static final int ROWS_PER_COPY = 4;

  private final Shard shard;
  private final Root root;
  private final Effects effects;
  private final Runnable onAbandoned;
  private final PageReader pages;

  /** The scan adds this many rows to each page, however many others have changed. */
  private final int scannedRowsPerPage;

  /** The rows that are stored as uncopied are these, and those of the open page. */
  private final NavigableSet<RowKey> pendingKeys;

  /** Those of {@link #pendingKeys} that the next commit stores as uncopied. */
  private final List<RowKey> newKeys = new ArrayList<>();

  /** Null once the scan has ended. */
  private @Nullable RowKey scanPosition;

  private long nextScanMillis;

  /** The fewest rows that remained after a page, since the scan and the records have ended. */
  private int minRemainingCount = Integer.MAX_VALUE;

  private int stalledPageCount;
  private int failureCount;

  /** {@code onAbandoned} must end the phase. */
  KeyCopier(Shard shard, Runnable onAbandoned) {
    this.shard = shard;
    this.onAbandoned = onAbandoned;
    root = shard.root;
    effects = root.getEffects();
    pages = new PageReader(shard);
    scannedRowsPerPage = Math.ceilDiv(shard.getPageBytes(), ROW_BYTES);
    pendingKeys = shard.listUncopiedKeys();
    ByteString position = shard.getState().getScanPosition();
    scanPosition = position.isEmpty() ? null : RowKey.copyOf(position);
  }

  /** Waits for a commit, since a stale version can reference deleted segments. */
  void start() {
    shard.table.setPagedRowListener(this::onRowChanged);
    root.afterCommit(this::runStep);
  }

  /** Must follow every other change of the commit. */
  void prepareCommit() {
    newKeys.forEach(key -> shard.table.putResident(toUncopiedKey(key), Entry.getDefaultInstance()));
    newKeys.clear();
  }

  private void onRowChanged(RowKey key) {
    if ((scanPosition == null || key.isBefore(scanPosition))
        && ShardRows.isInside(shard.getMovingRange(), key)
        && pendingKeys.add(key)) {
      newKeys.add(key);
    }
  }

  private void runStep() {
    if (tryAbandon()) {
      return;
    }
    if (minRemainingCount <= scannedRowsPerPage / 2 || stalledPageCount >= MAX_STALLED_PAGE_COUNT) {
      shard.putState(shard.getState().toBuilder().setPhase(ShardState.Phase.CLOSING));
      root.reloadAfterCommit();
    } else {
      // The rate limiter's delay for the previous page has passed while that was sent.
      effects.scheduleTask(
          Math.max(1, nextScanMillis - root.getLoop().getMonotonicMillis()),
          () -> fillPage(scannedRowsPerPage));
    }
  }

  private void fillPage(int missingRowCount) {
    RowKey start = scanPosition;
    if (start == null || missingRowCount <= 0 || pendingKeys.size() >= PageReader.MAX_ROW_COUNT) {
      pages.takeRows(pendingKeys, this::buildPage, () -> scheduleRetry(this::runStep));
      return;
    }
    shard.table.readPaged(
        reader -> ShardRows.scanRows(reader, start, shard.getPageBytes() / 8),
        page -> {
          scanPosition = page.next();
          shard.putState(
              shard.getState().toBuilder()
                  .setScanPosition(
                      scanPosition == null ? ByteString.EMPTY : scanPosition.toByteString()));
          int previousCount = pendingKeys.size();
          page.rows().forEach(row -> onRowChanged(row.getKey()));
          int foundCount = pendingKeys.size() - previousCount;
          int cost = page.rows().size() + ROWS_PER_COPY * foundCount;
          nextScanMillis =
              root.getLoop().getMonotonicMillis()
                  + root.getCleanupLimiter().allocateDelayMillis(cost);
          effects.scheduleTask(1, () -> fillPage(missingRowCount - foundCount));
        },
        _ -> scheduleRetry(this::runStep));
  }

  private void buildPage(List<KeyPage.Row> rows) {
    KeyPage.Builder page = shard.createPage().addAllRows(rows);
    RecordPosition.Builder recordPosition = shard.getState().getRecordPosition().toBuilder();
    // Each page's records become periods of their own, so they are sent in as few as possible.
    boolean isCatchUp =
        scanPosition == null
            && root.getRecords()
                .exportRecords(recordPosition, shard.getPageBytes(), root.getClockMillis(), page);
    shard.putState(shard.getState().toBuilder().setSentPageNumber(page.getNumber()));
    // After the commit, the page's content is durable, and any later owner replaces its rows.
    root.afterCommit(
        () -> sendPage(page.build(), () -> finishPage(page, recordPosition, isCatchUp)));
  }

  private void sendPage(KeyPage page, Runnable onAccepted) {
    if (tryAbandon()) {
      return;
    }
    effects.sendCommand(
        shard.getPeer(),
        Command.newBuilder().setCopyKeys(page),
        reply -> {
          if (reply.hasFailure()) {
            scheduleRetry(() -> sendPage(page, onAccepted));
          } else {
            onAccepted.run();
          }
        });
  }

  private void finishPage(
      KeyPage.Builder page, RecordPosition.Builder recordPosition, boolean isCatchUp) {
    root.getCounters().addToCounter(Counter.COPIED_KEY_ROWS, page.getRowsCount());
    for (KeyPage.Row row : page.getRowsList()) {
      RowKey key = RowKey.copyOf(row.getKey());
      if (!pendingKeys.contains(key)) {
        shard.table.removeResident(toUncopiedKey(key));
      }
    }
    shard.putState(
        shard.getState().toBuilder()
            .setPageNumber(page.getNumber())
            .setRecordPosition(recordPosition));
    if (isCatchUp) {
      stalledPageCount += pendingKeys.size() >= minRemainingCount ? 1 : 0;
      minRemainingCount = Math.min(minRemainingCount, pendingKeys.size());
    }
    failureCount = 0;
    runStep();
  }

  private void scheduleRetry(Runnable retry) {
    effects.scheduleRetry(++failureCount + 2, retry);
  }

  private boolean tryAbandon() {
    if (pendingKeys.size() <= MAX_PENDING_KEY_COUNT && failureCount <= MAX_FAILURE_COUNT) {
      return false;
    }
    shard.table.setPagedRowListener(null);
    pendingKeys.clear();
    newKeys.clear();
    onAbandoned.run();
    return true;
  }

  private static RowKey toUncopiedKey(RowKey key) {
    return ShardRows.UNCOPIED_PREFIX.withBytes(key.toByteString());
  }
}
