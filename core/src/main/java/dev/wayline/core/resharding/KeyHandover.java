package dev.wayline.core.resharding;

import com.google.common.collect.Iterables;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyPage;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.RecordPosition;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.Table;
import java.util.List;
import java.util.NavigableSet;

/**
 * Sends what the copy lacks, from a source that no longer serves the keys. Their rows are constant
 * now, so each owner of the source may send the pages again.
 */
final class KeyHandover {
  private static final int MAX_BACKOFF_EXPONENT = 5;

  private final Shard shard;
  private final Root root;
  private final Runnable onAccepted;
  private final PageReader pages;
  private final NavigableSet<RowKey> pendingKeys;
  private final RecordPosition.Builder recordPosition;
  private int failureCount;

  /** {@code onAccepted} runs once the destination has committed the last page. */
  KeyHandover(Shard shard, Runnable onAccepted) {
    this.shard = shard;
    this.onAccepted = onAccepted;
    root = shard.root;
    pages = new PageReader(shard);
    pendingKeys = shard.listUncopiedKeys();
    recordPosition = shard.getState().getRecordPosition().toBuilder();
  }

  /** Gives the moving keys up, at the load of a version in {@code CLOSING}. */
  static void freezeKeys(Shard shard) {
    Table table = shard.table;
    for (Row row : listResidentKeyRows(table)) {
      if (ShardRows.isInside(shard.getMovingRange(), row.getKey())) {
        Entry.Builder entry = row.getEntry().toBuilder();
        if (entry.getDeadlineMs() != 0) {
          entry.setExpiryMs(Math.max(1, entry.getDeadlineMs() - shard.root.getClockMillis()));
        }
        table.putResident(
            ShardRows.MOVING_PREFIX.withBytes(row.getKey().toByteString()),
            entry.clearDeadlineMs().build());
        table.removeResident(row.getKey());
      }
    }
    shard.putState(
        shard.getState().toBuilder()
            .setPhase(ShardState.Phase.FROZEN)
            .setModulus(shard.isChild() ? 0 : shard.getMovingRange().getModulus()));
  }

  /** A task in its key's root has no deadline. Once the key has left, it needs one to ask it. */
  static void addTaskDeadlines(Shard shard) {
    for (Row row : shard.table.listResident(RowKind.DELIVERY.toKey())) {
      QueuedMessage message = row.getEntry().getMessage();
      if (message.getStatus() == QueuedMessage.Status.IN_FLIGHT
          && row.getEntry().getDeadlineMs() == 0
          && !KeyRanges.containsKey(shard.getOwnedRange(), message.getKey())) {
        shard.table.putResident(
            row.getKey(),
            row.getEntry().toBuilder().setDeadlineMs(shard.root.getClockMillis() + 1).build());
      }
    }
  }

  static Iterable<Row> listResidentKeyRows(Table table) {
    return Iterables.concat(
        table.listResident(ShardRows.KEY_PREFIX), table.listResident(ShardRows.RESULT_PREFIX));
  }

  /** Until the commit, another owner of the source could still change the keys. */
  void start() {
    shard.table.listResident(ShardRows.MOVING_PREFIX).forEach(row -> pendingKeys.add(row.getKey()));
    root.afterCommit(this::readPage);
  }

  private void readPage() {
    pages.takeRows(pendingKeys, this::buildPage, () -> retryStep(this::readPage));
  }

  private void buildPage(List<KeyPage.Row> rows) {
    KeyPage.Builder page = shard.createPage().addAllRows(rows);
    Entry floor = shard.table.getResident(ShardRows.FLOOR_KEY);
    if (floor != null) {
      page.setKeyFloor(floor.getKeyFloor());
    }
    page.setIsLast(
        pendingKeys.isEmpty()
            && root.getRecords()
                .exportRecords(recordPosition, shard.getPageBytes(), root.getClockMillis(), page));
    sendPage(page.build());
  }

  private void sendPage(KeyPage page) {
    root.getEffects()
        .sendCommand(
            shard.getPeer(),
            Command.newBuilder().setHandOverKeys(page),
            reply -> {
              if (reply.hasFailure()) {
                retryStep(() -> sendPage(page));
              } else if (page.getIsLast()) {
                onAccepted.run();
              } else {
                readPage();
              }
            });
  }

  /** The commit reveals if a later owner has finished the move. */
  private void retryStep(Runnable step) {
    root.afterCommit(
        () ->
            root.getEffects().scheduleRetry(Math.min(++failureCount, MAX_BACKOFF_EXPONENT), step));
  }
}
