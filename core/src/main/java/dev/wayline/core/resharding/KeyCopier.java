package dev.wayline.core.resharding;

import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyPage;
import dev.wayline.core.proto.RecordPosition;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One attempt of the source to copy the paged rows of keys that it still serves. */
final class KeyCopier {
  /** Bounds the memory, and the row that lists these keys. */
  private static final int MAX_PENDING_KEY_COUNT = 64 * PageReader.MAX_ROW_COUNT;

  /** After the scan and the records, further pages only shorten the pause. */
  private static final int MAX_CATCH_UP_PAGE_COUNT = 16;

  private static final int MAX_FAILURE_COUNT = 12;

  /** The cost of a copied row for the loop's rate limiter, in scanned rows. It can need a read. */
  private static final int ROWS_PER_COPY = 4;

  private final Shard shard;
  private final Root root;
  private final Effects effects;
  private final PageReader pages;
  private final NavigableSet<RowKey> pendingKeys = new TreeSet<>();
  private final RecordPosition.Builder recordPosition = RecordPosition.newBuilder();

  /** Null once the scan has ended. */
  private @Nullable RowKey scanPosition = ShardRows.KEY_PREFIX;

  private long pageCount;
  private int catchUpPageCount;
  private int failureCount;
  private boolean isAbandoned;

  KeyCopier(Shard shard) {
    this.shard = shard;
    root = shard.root;
    effects = root.getEffects();
    pages = new PageReader(shard);
  }

  /** The commit makes the attempt's number unique among all owners. */
  void start() {
    shard.table.setPagedRowListener(this::onRowChanged);
    root.afterCommit(this::runStep);
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Must follow every other change of the commit. */
  void prepareCommit() {
    if (shard.isInPhase(ShardState.Phase.CLOSING)) {
      shard.putState(
          shard.getState().toBuilder()
              .clearChangedRowKeys()
              .addAllChangedRowKeys(pendingKeys.stream().map(RowKey::toByteString).toList()));
    }
  }

  private void onRowChanged(RowKey key) {
    if ((scanPosition == null || key.isBefore(scanPosition))
        && ShardRows.isInside(shard.getMovingRange(), key)) {
      pendingKeys.add(key);
    }
  }

  private void runStep() {
    if (tryAbandon()) {
      return;
    }
    if (scanPosition != null && pendingKeys.size() < PageReader.MAX_ROW_COUNT / 2) {
      scanRows(scanPosition);
    } else if (catchUpPageCount >= MAX_CATCH_UP_PAGE_COUNT
        || (catchUpPageCount > 0 && pendingKeys.size() < PageReader.MAX_ROW_COUNT / 2)) {
      shard.putState(
          shard.getState().toBuilder()
              .setPhase(ShardState.Phase.CLOSING)
              .setPageCount(pageCount)
              .setRecordPosition(recordPosition));
      root.reloadAfterCommit();
    } else {
      pages.takeRows(
          pendingKeys, shard.getPageBytes(), this::buildPage, () -> scheduleRetry(this::runStep));
    }
  }

  private void scanRows(RowKey start) {
    shard.table.readPaged(
        reader -> ShardRows.scanRows(reader, start, shard.getPageBytes() / 8),
        page -> {
          int previousCount = pendingKeys.size();
          scanPosition = page.next();
          page.rows().forEach(row -> onRowChanged(row.getKey()));
          int cost = page.rows().size() + ROWS_PER_COPY * (pendingKeys.size() - previousCount);
          effects.scheduleTask(
              Math.max(1, root.getCleanupLimiter().allocateDelayMillis(cost)), this::runStep);
        },
        _ -> scheduleRetry(this::runStep));
  }

  private void buildPage(List<KeyPage.Row> rows) {
    KeyPage.Builder page =
        KeyPage.newBuilder()
            .setMove(shard.getState().getMove())
            .setNumber(pageCount + 1)
            .addAllRows(rows);
    // Each page's records become periods of their own, so they are sent in as few as possible.
    if (scanPosition == null
        && root.getRecords()
            .exportRecords(recordPosition, shard.getPageBytes(), root.getClockMillis(), page)) {
      catchUpPageCount++;
    }
    sendPage(page.build());
  }

  private void sendPage(KeyPage page) {
    if (tryAbandon()) {
      return;
    }
    effects.sendCommand(
        shard.getPeer(),
        Command.newBuilder().setCopyKeys(page),
        reply -> {
          if (reply.hasFailure()) {
            scheduleRetry(() -> sendPage(page));
          } else {
            root.getCounters().addToCounter(Counter.COPIED_KEY_ROWS, page.getRowsCount());
            pageCount++;
            failureCount = 0;
            runStep();
          }
        });
  }

  private void scheduleRetry(Runnable retry) {
    effects.scheduleRetry(++failureCount + 2, retry);
  }

  private boolean tryAbandon() {
    isAbandoned = pendingKeys.size() > MAX_PENDING_KEY_COUNT || failureCount > MAX_FAILURE_COUNT;
    if (isAbandoned) {
      shard.table.setPagedRowListener(null);
      pendingKeys.clear();
    }
    return isAbandoned;
  }
}
