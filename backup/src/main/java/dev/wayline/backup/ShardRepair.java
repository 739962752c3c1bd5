package dev.wayline.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.ShardCounts;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.resharding.RepairRules;
import dev.wayline.core.resharding.ShardRows;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.StoredRows;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Applies {@link RepairRules} to a stopped bucket whose shard count has ever changed. */
final class ShardRepair {
  private static final int CONCURRENCY = 8;

  private final BlockingStore store;
  private final Format format;
  private final AtomicInteger neededCount = new AtomicInteger();
  private final AtomicLong maxVersion = new AtomicLong();

  ShardRepair(BlockingStore store, Format format) {
    this.store = store;
    this.format = format;
  }

  /** Records any evidence of further shards, which the catalog may have lost. Thread-safe. */
  void recordEntry(RootId root, Entry entry) {
    QueueEntry queue = entry.hasQueue() ? entry.getQueue() : entry.getPartition().getQueue();
    IntStream.of(
            root.kind() == RootRef.Kind.SHARD ? root.index() + 1 : 0,
            entry.getShardCounts().getIndexLimit(),
            entry.getShardState().getMove().getRange().getModulus(),
            entry.getShardState().getModulus(),
            queue.getPartitionIndexLimit() - queue.getRootPartitionCount())
        .forEach(count -> neededCount.accumulateAndGet(count, Math::max));
    maxVersion.accumulateAndGet(entry.getShardCounts().getVersion(), Math::max);
  }

  /** Returns the number of shards that the recorded entries imply; 0 in {@code objects}. */
  int computeIndexLimit() {
    int indexLimit = format.getShardCount();
    while (indexLimit > 0
        && indexLimit < Math.min(neededCount.get(), ShardMap.computeMaxCount(format))) {
      indexLimit *= 2;
    }
    return indexLimit;
  }

  /** Runs after the catalog and the shards were recorded. */
  void repairShards() {
    int baseCount = format.getShardCount();
    int indexLimit = computeIndexLimit();
    if (indexLimit == baseCount) {
      return;
    }
    List<Integer> indexes = IntStream.range(0, indexLimit).boxed().toList();
    List<ShardState> states = Parallel.mapAll(indexes, CONCURRENCY, this::readState);
    List<ShardState> repaired = RepairRules.repairStates(baseCount, states);
    Parallel.runAll(
        indexes.stream().filter(index -> !repaired.get(index).equals(states.get(index))).toList(),
        CONCURRENCY,
        index ->
            putRow(
                RootId.forShard(index),
                new Row(
                    ShardRows.STATE_KEY,
                    Entry.newBuilder().setShardState(repaired.get(index)).build())));
    ShardCounts counts = RepairRules.computeCounts(maxVersion.get(), repaired);
    putRow(
        RootId.CATALOG,
        new Row(
            CatalogMachine.SHARD_COUNTS_KEY, Entry.newBuilder().setShardCounts(counts).build()));
  }

  private ShardState readState(int index) {
    RootId id = RootId.forShard(index);
    return ShardRows.getState(
        index,
        format.getShardCount(),
        replayRoot(id, confirmRoot(id)).findResident(ShardRows.STATE_KEY));
  }

  private void putRow(RootId id, Row row) {
    ByteString confirmed = confirmRoot(id);
    RootVersion version = replayRoot(id, confirmed).version();
    RootVersion.Builder next =
        version.toBuilder()
            .setSequence(version.getSequence() + 1)
            .setFeatureLevel(Math.max(version.getFeatureLevel(), FeatureLevel.RELEASE_0_5))
            .setShardCount(id.equals(RootId.CATALOG) ? 0 : format.getShardCount())
            .setResident(StoredRows.replaceRows(version.getResident(), List.of(), List.of(row)));
    ByteString body = RootCodec.encodeRoot(next);
    ByteString written =
        store.updateObject(
            ObjectNames.getRootName(id),
            stored -> stored == null || stored.equals(confirmed) ? body : stored);
    if (!written.equals(body)) {
      putRow(id, row);
    }
  }

  private ByteString confirmRoot(RootId id) {
    return store.confirmObject(ObjectNames.getRootName(id), RootCodec.EMPTY_ROOT);
  }

  private StoredRoot replayRoot(RootId id, ByteString body) {
    StoredRoot stored =
        StoredRoot.decodeRoot(
            BackupPart.Root.newBuilder().setName(ObjectNames.getRootName(id)).setBody(body).build(),
            store);
    // The check of the root has reported any loss, and has left the log unless its requests failed.
    return stored.version().hasLogPosition()
        ? new StoredRoot(id, StoredLog.replayLog(store, id, stored.version(), _ -> {}), store)
        : stored;
  }
}
