package dev.wayline.core.resharding;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import dev.wayline.core.proto.ShardState.Phase;
import dev.wayline.core.runtime.PagedScan;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import org.jspecify.annotations.Nullable;

/** Removes the rows of keys that a shard does not own. Their chunks belong to the keys' owner. */
final class ForeignRowCleaner extends PagedScan {
  private final Shard shard;

  ForeignRowCleaner(Shard shard) {
    super(shard.root.getJobs(), shard.table);
    this.shard = shard;
  }

  void startCleaning() {
    shard.putState(
        shard.getState().toBuilder()
            .setPhase(Phase.CLEANING)
            .clearScanPosition()
            .clearRecordPosition());
    removeResidentRows();
    startIfNeeded();
  }

  /** A recovery can also leave held keys in a shard that has lost them. */
  private void removeResidentRows() {
    for (Row row :
        Iterables.concat(
            shard.table.listResident(ShardRows.MOVING_PREFIX),
            shard.table.listResident(ShardRows.UNCOPIED_PREFIX),
            Iterables.filter(KeyHandover.listResidentKeyRows(shard.table), this::isForeign))) {
      shard.table.removeResident(row.getKey());
    }
  }

  @Override
  protected boolean hasWork() {
    return shard.isInPhase(Phase.CLEANING);
  }

  @Override
  protected TreeReader.RowPage readPage(TreeReader reader, @Nullable RowKey position) {
    return ShardRows.scanRows(
        reader, requireNonNullElse(position, ShardRows.KEY_PREFIX), shard.getPageBytes() / 4);
  }

  @Override
  protected boolean processPage(TreeReader.RowPage page) {
    for (Row row : Iterables.filter(page.rows(), this::isForeign)) {
      shard.table.replacePaged(row.getKey(), row.getEntry(), null);
    }
    if (page.next() == null) {
      shard.putState(shard.getState().toBuilder().setPhase(Phase.IDLE));
    }
    return true;
  }

  private boolean isForeign(Row row) {
    return ShardRows.isOutside(shard.getOwnedRange(), row.getKey());
  }
}
