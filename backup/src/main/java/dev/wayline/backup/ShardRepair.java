package dev.wayline.backup;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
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
  private final ClosedBucket bucket;
  private final AtomicInteger neededCount = new AtomicInteger();
  private final AtomicLong maxVersion = new AtomicLong();

  /** It has only a hash of the body, since the bodies of all shards may not fit in memory. */
  private record ShardVersion(RootId id, HashCode hash, ShardState state) {}

  ShardRepair(ClosedBucket bucket) {
    this.store = bucket.store();
    this.format = bucket.format();
    this.bucket = bucket;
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
    List<ShardVersion> shards = Parallel.mapAll(indexes, CONCURRENCY, this::readShard);
    HashCode catalogHash = hashBody(confirmRoot(RootId.CATALOG));
    bucket.checkClosed();
    List<ShardState> repaired =
        RepairRules.repairStates(baseCount, Lists.transform(shards, ShardVersion::state));
    List<Boolean> results =
        Parallel.mapAll(
            indexes, CONCURRENCY, index -> tryPutState(shards.get(index), repaired.get(index)));
    ShardCounts counts = RepairRules.computeCounts(maxVersion.get(), repaired);
    Row countsRow =
        new Row(CatalogMachine.SHARD_COUNTS_KEY, Entry.newBuilder().setShardCounts(counts).build());
    if (results.contains(false) || !tryPutRow(RootId.CATALOG, catalogHash, countsRow)) {
      repairShards();
    }
  }

  private ShardVersion readShard(int index) {
    RootId id = RootId.forShard(index);
    ByteString confirmed = confirmRoot(id);
    Entry state = replayRoot(id, confirmed).findResident(ShardRows.STATE_KEY);
    return new ShardVersion(
        id, hashBody(confirmed), ShardRows.getState(index, format.getShardCount(), state));
  }

  private boolean tryPutState(ShardVersion shard, ShardState state) {
    Row row = new Row(ShardRows.STATE_KEY, Entry.newBuilder().setShardState(state).build());
    return state.equals(shard.state) || tryPutRow(shard.id, shard.hash, row);
  }

  /** Returns false if the root is no longer the version from which {@code row} was computed. */
  private boolean tryPutRow(RootId id, HashCode expectedHash, Row row) {
    ByteString confirmed = confirmRoot(id);
    if (!hashBody(confirmed).equals(expectedHash)) {
      return false;
    }
    RootVersion version = replayRoot(id, confirmed).version();
    RootVersion.Builder next =
        version.toBuilder()
            .setSequence(version.getSequence() + 1)
            .setFeatureLevel(Math.max(version.getFeatureLevel(), FeatureLevel.RELEASE_0_5))
            .setShardCount(id.equals(RootId.CATALOG) ? 0 : format.getShardCount())
            .setResident(StoredRows.replaceRows(version.getResident(), List.of(), List.of(row)));
    return store.tryReplaceObject(
        ObjectNames.getRootName(id), confirmed, RootCodec.encodeRoot(next));
  }

  private static HashCode hashBody(ByteString body) {
    return Hashing.sha256().hashBytes(body.asReadOnlyByteBuffer());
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
