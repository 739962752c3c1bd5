package dev.wayline.backup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.key.HistoryRules;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.limit.QuotaAllocator;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredTree;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.queue.Inbox;
import dev.wayline.core.queue.relay.OutgoingRows;
import dev.wayline.core.resharding.ShardRows;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.task.TaskResults;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves each row of a backup to its root in another layout. Rows mean the same in every root,
 * except for deadlines, references to partitions, and the numbers of follow-ups in transit.
 *
 * <p>Each new root's rows depend only on the backup, so roots that an interrupted attempt has
 * written fit those of the next.
 */
final class LayoutConversion {
  private static final int TOTAL_BUFFER_BYTES = 128 << 20;
  private static final int MIN_BUFFER_BYTES = 8 << 10;
  private static final int MAX_BATCH_ROW_COUNT = 4096;
  private static final int KEY_CONCURRENCY = 1024;
  private static final int ROOT_CONCURRENCY = 256;

  /**
   * Lost follow-ups are never relayed, so they would block the later rows of their own channel.
   * Channels need feature level 3, which {@link BucketRestore} publishes for every backup.
   */
  private static final long LOST_CHANNEL = 1;

  private final Transfer transfer;
  private final Format sourceFormat;
  private final Format format;
  private final QueueMapping queues;
  private final CountRecordMerger countRecords;
  private final Map<RootId, NewRoot> sharedRoots = new ConcurrentHashMap<>();
  private final Map<Mark, Long> acceptedNumbers = new ConcurrentHashMap<>();
  private final Map<RootId, Outbox> outboxes = new ConcurrentHashMap<>();
  private final RequestHorizon horizon = new RequestHorizon();

  /** The row in which a destination counts the follow-ups from one source. */
  private record Mark(RootId destination, RowKey key) {}

  private record Outbox(StoredRoot root, List<Row> rows) {}

  LayoutConversion(Transfer transfer, Format sourceFormat, Format format) {
    this.transfer = transfer;
    this.sourceFormat = sourceFormat;
    this.format = format;
    this.queues = new QueueMapping(sourceFormat, format);
    this.countRecords = new CountRecordMerger(queues, format, this::addCountRecord);
  }

  /** Runs before any other method. */
  void convertCatalog(StoredRoot catalog) {
    checkUpgraded(catalog);

    Iterators.filter(
            catalog.scanRows(catalog.version().getResident()),
            row ->
                row.getEntry().hasKeyPolicies()
                    || row.getEntry().hasRetentionClockMs()
                    || row.getEntry().hasLimit()
                    || row.getEntry().hasSchedule())
        .forEachRemaining(row -> addRow(RootId.CATALOG, row, true, catalog));
    catalog
        .scanRows(catalog.version().getPaged())
        .forEachRemaining(
            row -> {
              if (row.getEntry().hasQueue()
                  && RowKind.fromKey(row.getKey()) != RowKind.ROOT_QUEUE) {
                QueueEntry queue = queues.addQueue(row.getEntry().getQueue());
                CatalogMachine.listRows(format, queue)
                    .forEach(converted -> addRow(RootId.CATALOG, converted, false, catalog));
                // A retry may start at a partition that has no row, and needs the request horizon.
                IntStream.range(
                        0,
                        Math.max(queue.getPartitionIndexLimit(), queue.getInitialPartitionCount()))
                    .mapToObj(QueueRoutes.of(format, queue)::getRoot)
                    .forEach(this::getSharedRoot);
              }
            });
    Iterators.filter(
            catalog.scanRows(catalog.version().getResident()),
            row -> row.getEntry().hasLimitUsage())
        .forEachRemaining(
            row ->
                queues
                    .convertUsage(row.getEntry().getLimitUsage())
                    .map(QuotaAllocator::createRow)
                    .ifPresent(converted -> addRow(RootId.CATALOG, converted, true, catalog)));
    // In `objects`, the catalog is the group root of the groups.
    convertRoot(catalog);
  }

  /** Thread-safe. */
  void convertRoot(StoredRoot root) {
    horizon.addRoot(root.version());
    Entry shardState = root.findShardState();
    List<Row> residentRows =
        root.isFormat1()
            ? readFormat1Key(root)
            : Lists.newArrayList(scanOwnRows(root, root.version().getResident(), shardState));
    ListMultimap<Digest, Row> resultsByKey =
        Multimaps.index(
            Iterables.filter(residentRows, row -> row.getEntry().hasTaskResult()),
            row -> row.getKey().getDigest());
    convertRows(root, residentRows.iterator(), true, resultsByKey);
    convertRows(
        root, scanOwnRows(root, root.version().getPaged(), shardState), false, resultsByKey);
  }

  private static Iterator<Row> scanOwnRows(
      StoredRoot root, StoredTree tree, @Nullable Entry shardState) {
    return Iterators.filter(
        root.scanRows(tree), row -> !ShardRows.isCopy(root.id(), shardState, row.getKey()));
  }

  /** Runs after every root has been converted, and returns their highest request horizon. */
  long finishRoots() {
    moveFollowUps();
    countRecords.emitMergedRows();
    // A retry can reach a root that has received no row.
    GroupIds.listGroupRoots(format).forEach(this::getSharedRoot);
    getSharedRoot(RootId.CATALOG);
    if (format.getHasCompleteKeyIndex()) {
      // Writing an empty index root proves that the target has no other bucket's.
      NameRows.listRoots(format).forEach(this::getSharedRoot);
    }
    Parallel.runAll(sharedRoots.values(), ROOT_CONCURRENCY, root -> root.writeRoot(horizon));
    return horizon.getMillis();
  }

  private void convertRows(
      StoredRoot root,
      Iterator<Row> rows,
      boolean isResident,
      ListMultimap<Digest, Row> resultsByKey) {
    HistoryCursor history = new HistoryCursor(root);
    while (rows.hasNext()) {
      List<Row> batch = takeMovedRows(root, rows, history);
      ListMultimap<Digest, Row> rowsByKey = ArrayListMultimap.create();
      for (Row row : inlinePayloads(root, batch)) {
        if (row.getEntry().hasKey()) {
          rowsByKey.put(row.getKey().getDigest(), row);
        } else if (row.getEntry().hasGroup()) {
          convertGroupRow(root, row, isResident);
        } else if (row.getEntry().hasMemberCounts()) {
          countRecords.addRow(row);
        } else if (row.getEntry().hasOriginalSequence()) {
          // A deleted queue keeps its unique IDs, although it has no partition.
          addRow(queues.getRoutes(row.getKey().getDigest()).target().getRoot(0), row, false, root);
        } else {
          convertPartitionRow(root, row, isResident);
        }
      }
      Parallel.runAll(
          rowsByKey.keySet(),
          KEY_CONCURRENCY,
          key -> convertKey(root, rowsByKey.get(key), resultsByKey.get(key)));
    }
  }

  /** Returns the next rows of keys and partitions, and records those of follow-ups in transit. */
  private List<Row> takeMovedRows(StoredRoot root, Iterator<Row> rows, HistoryCursor history) {
    List<Row> batch = new ArrayList<>();
    long byteCount = 0;
    while (rows.hasNext()
        && byteCount < Transfer.BATCH_BYTES
        && batch.size() < MAX_BATCH_ROW_COUNT) {
      Row row = rows.next();
      boolean isMoved =
          switch (RowKind.fromKey(row.getKey())) {
            case KEY -> !HistoryRules.isVersionRow(row.getKey());
            // The names are rebuilt, and the new generation's numbers are above every floor.
            case KEY_NAME, KEY_SCAN, NAME_LOG, NAME_SOURCES, KEY_FLOOR -> false;
            case KEY_POLICIES, RETENTION_CLOCK, SCHEDULE -> false;
            // The new bucket has its format's count, and no backup has keys in transit.
            case SHARD_COUNTS, SHARD_STATE, MOVING_ROW, UNCOPIED_ROW -> false;
            case LIMIT, LIMIT_USAGE -> false;
            case PARTITION, DELIVERY, BLOCKED_KEY, SUBQUEUE -> true;
            case KEY_LOCK, UNIQUE_ID, GROUP_MEMBER, MEMBER_COUNTS -> true;
            case GROUP, ENDED_GROUP, ENDED_GROUP_NAME -> true;
            case OUTGOING -> {
              outboxes
                  .computeIfAbsent(root.id(), _ -> new Outbox(root, new ArrayList<>()))
                  .rows
                  .addAll(OutgoingRows.splitRow(row));
              yield false;
            }
            case RELAY_MARK -> {
              acceptedNumbers.put(
                  new Mark(root.id(), row.getKey()), row.getEntry().getOutgoingNumber());
              yield false;
            }
            // Results move with their keys, and the other kinds are rebuilt.
            case TASK_RESULT,
                USAGE,
                RETENTION_TOTALS,
                OUTGOING_COUNTER,
                QUEUE,
                DELETED_QUEUE,
                ROOT_QUEUE ->
                false;
          };
      if (isMoved) {
        for (Row moved : history.listWithVersions(row)) {
          batch.add(moved);
          byteCount += Payloads.getSize(moved.getEntry().getPayload());
        }
      }
    }
    return batch;
  }

  /** A row whose object is lost keeps its reference, for which the new root gets a placeholder. */
  private static List<Row> inlinePayloads(StoredRoot root, List<Row> rows) {
    Map<Payload, ByteString> values =
        root.readPayloadsUnlessLost(Lists.transform(rows, row -> row.getEntry().getPayload()));
    return rows.stream()
        .map(
            row -> {
              ByteString value = values.isEmpty() ? null : values.get(row.getEntry().getPayload());
              Entry entry = row.getEntry();
              if (value != null) {
                entry = entry.toBuilder().setPayload(Payloads.createInline(value)).build();
              }
              return new Row(row.getKey(), entry);
            })
        .toList();
  }

  /** {@code rows} are the key's own, and then those of its earlier versions. */
  private void convertKey(StoredRoot root, List<Row> rows, List<Row> results) {
    Row row = rows.getFirst();
    RootId id = RootId.forKey(format, row.getKey().getDigest());
    Entry.Builder entry = convertProgress(row).getEntry().toBuilder();
    KeyState key = entry.getKey();
    if (key.getLease().hasTask()) {
      TaskId task = queues.convertTask(key.getLease().getTask());
      Lease.Builder lease = key.getLease().toBuilder();
      entry
          .getKeyBuilder()
          .setLease(task == null ? lease.clearTask().clearClaim() : lease.setTask(task));
    }
    rows.forEach(version -> copyBlob(root.getChunkRoot(), id, version.getEntry().getKey()));
    if (format.getHasCompleteKeyIndex()) {
      Row name = new Row(NameRows.toRowKey(key.getNameBytes()), Entry.getDefaultInstance());
      addRow(id.isSingleKey() ? NameRows.selectIndexRoot(id.low()) : id, name, false, root);
    }
    NewRoot target = id.isSingleKey() ? new NewRoot(id, format, transfer) : getSharedRoot(id);
    int bufferBytes = id.isSingleKey() ? Transfer.BATCH_BYTES : getBufferBytes();
    target.addRow(
        new Row(row.getKey(), entry.build()),
        key.hasLease() || id.isSingleKey(),
        root.version(),
        bufferBytes);
    for (Row version : rows.subList(1, rows.size())) {
      target.addRow(convertProgress(version), false, root.version(), bufferBytes);
    }
    for (Row result : inlinePayloads(root, results)) {
      convertResult(result)
          .ifPresent(converted -> target.addRow(converted, true, root.version(), bufferBytes));
    }
    if (id.isSingleKey()) {
      RequestHorizon keyHorizon = new RequestHorizon();
      keyHorizon.addRoot(root.version());
      target.writeRoot(keyHorizon);
    }
  }

  /** The task's next attempt gets the value as its progress only if the two IDs are equal. */
  private Row convertProgress(Row row) {
    if (!row.getEntry().getKey().hasProgressTask()) {
      return row;
    }
    Entry.Builder entry = row.getEntry().toBuilder();
    TaskId task = queues.convertTask(entry.getKey().getProgressTask());
    if (task == null) {
      entry.getKeyBuilder().clearProgressTask();
    } else {
      entry.getKeyBuilder().setProgressTask(task);
    }
    return new Row(row.getKey(), entry.build());
  }

  private void copyBlob(RootId source, RootId target, KeyState version) {
    Blob blob = version.getValue().getBlob();
    for (int index = 0; index < blob.getChunkCrc32CCount(); index++) {
      var _ =
          transfer.copyObject(
              ObjectNames.getChunkName(source, version.getName(), blob, index),
              ObjectNames.getChunkName(target, version.getName(), blob, index),
              version.getValue().getSize() / blob.getChunkCrc32CCount());
    }
  }

  private Optional<Row> convertResult(Row row) {
    Entry.Builder entry = row.getEntry().toBuilder();
    TaskId task = queues.convertTask(entry.getTaskResult().getTask());
    if (task == null) {
      return Optional.empty();
    }
    entry.getTaskResultBuilder().setTask(task);
    entry.setPayload(convertFollowUps(entry.getPayload()));
    return Optional.of(new Row(row.getKey(), entry.build()));
  }

  /** {@code payload} is inline, unless it is lost. */
  private Payload convertFollowUps(Payload payload) {
    return payload.hasObject()
        ? payload
        : Payloads.createInline(queues.convertFollowUps(payload.getData()));
  }

  private void convertGroupRow(StoredRoot root, Row row, boolean isResident) {
    Entry.Builder entry = row.getEntry().toBuilder();
    entry.setPayload(convertFollowUps(entry.getPayload()));
    RootId target = GroupIds.getGroupRoot(format, entry.getGroup().getName());
    addRow(target, new Row(row.getKey(), entry.build()), isResident, root);
  }

  /** A count record has no deadline, and so needs nothing of its original root. */
  private void addCountRecord(RootId id, Row row) {
    getSharedRoot(id).addRow(row, true, RootVersion.getDefaultInstance(), getBufferBytes());
  }

  private void convertPartitionRow(StoredRoot root, Row row, boolean isResident) {
    QueueMapping.Routes routes = queues.getRoutes(row.getKey().getDigest());
    QueueEntry queue = routes.target().entry();
    int index = routes.source().getIndexIn(root.id());
    if (!routes.source().getRoot(index).equals(root.id())) {
      // A receipt from before an earlier change of layout has created this copy of the partition.
      checkState(row.getEntry().hasPartition(), "%s has messages, but is no partition", root.id());
      return;
    }
    if (index >= queue.getPartitionIndexLimit()) {
      PartitionState state = row.getEntry().getPartition();
      if (CatalogRepair.isOpen(state, index)
          && state.getQueue().getVersion() > queue.getVersion()) {
        throw new BackupException(
            "The backup's catalog lacks partition %d of the queue \"%s\"; restore in the original layout, run `wayline recover`, and back up again"
                .formatted(index, state.getQueue().getName()));
      }
      checkState(
          RowKind.fromKey(row.getKey()) != RowKind.DELIVERY,
          "%s has a delivery outside its queue's index limit",
          root.id());
      // The partition keeps only its request horizon, since a retry may start there.
      if (index < routes.target().getBaseCount()) {
        getSharedRoot(routes.target().getRoot(index));
      }
      return;
    }
    Entry entry = row.getEntry();
    if (entry.hasPartition()) {
      PartitionState state = convertPurge(replaceQueue(entry.getPartition(), queue), root);
      entry = entry.toBuilder().setPartition(state).build();
    } else if (entry.getMessage().getStatus() == QueuedMessage.Status.IN_FLIGHT
        && entry.getDeadlineMs() == 0) {
      // A task in its key's root has no deadline. In another root, it needs one to ask the key.
      entry = entry.toBuilder().setDeadlineMs(1).build();
    }
    addRow(routes.target().getRoot(index), new Row(row.getKey(), entry), isResident, root);
  }

  private static PartitionState convertPurge(PartitionState state, StoredRoot origin) {
    if (!state.hasOpenPurge()) {
      return state;
    }
    PartitionState.Builder converted = state.toBuilder();
    converted
        .getOpenPurgeBuilder()
        .setEndClockMs(
            NewRoot.convertDeadline(state.getOpenPurge().getEndClockMs(), origin.version()));
    return converted.build();
  }

  /** {@code queue} can have a setting that only the catalog had stored when the servers stopped. */
  private PartitionState replaceQueue(PartitionState state, QueueEntry queue) {
    PartitionState.Builder replaced = state.toBuilder().setQueue(queue);
    if (queue.getSettings().getOrderedByKey()
        && !state.getQueue().getSettings().getOrderedByKey()) {
      replaced.setLastUnorderedSequence(state.getLastSequence());
    }
    return replaced.build();
  }

  /**
   * Drops the follow-ups that their destination has accepted. The others get new numbers, below the
   * new generation's floor, and go to their queue's first partition.
   */
  private void moveFollowUps() {
    List<Outbox> sorted =
        outboxes.values().stream()
            .sorted(Comparator.comparing(outbox -> outbox.root.id().toString()))
            .toList();
    long number = 0;
    for (Outbox outbox : sorted) {
      for (Row row : outbox.rows) {
        Outgoing outgoing = row.getEntry().getOutgoing();
        QueueMapping.Routes routes = queues.getRoutes(Digests.hashText(outgoing.getQueue()));
        RootId destination =
            RootId.forPartition(
                sourceFormat,
                routes
                    .source()
                    .getPartition(
                        outgoing.getPartition(), outgoing.getInShard(), outgoing.getShardTier()));
        RootId source = outbox.root.id();
        RowKey markKey = Inbox.toMarkKey(sourceFormat, source.toRef(), outgoing.getChannel());
        if (row.getKey().getLastLong()
            > acceptedNumbers.getOrDefault(new Mark(destination, markKey), 0L)) {
          Entry.Builder entry =
              inlinePayloads(outbox.root, List.of(row)).getFirst().getEntry().toBuilder();
          entry
              .getOutgoingBuilder()
              .setPartition(0)
              .clearShardTier()
              .setInShard(routes.target().isInShard(0));
          if (entry.getPayload().hasObject()) {
            entry.getOutgoingBuilder().setChannel(LOST_CHANNEL);
          }
          addRow(
              queues.convertOutbox(source, outgoing.getSourceQueue()),
              new Row(RowKind.OUTGOING.toKey().withLong(++number), entry.build()),
              true,
              outbox.root);
        }
      }
    }
  }

  /** Servers rewrite every shared root of format 1, but a key's root only when it is used. */
  private static List<Row> readFormat1Key(StoredRoot root) {
    if (!root.id().isSingleKey()) {
      checkUpgraded(root);
    }
    RowKey key = KeyRow.toRowKey(new Digest(root.id().high(), root.id().low()));
    return Lists.transform(
        root.readFormat1Entries(),
        entry ->
            new Row(
                entry.hasKey()
                    ? key
                    : TaskResults.toResultKey(key, entry.getTaskResult().getTask()),
                entry));
  }

  private static void checkUpgraded(StoredRoot root) {
    if (root.isFormat1()) {
      throw new BackupException(
          "The root "
              + root.id()
              + " still has the format of release 0.1.0; restore in the original layout, run a server for a minute, and back up again");
    }
  }

  private void addRow(RootId id, Row row, boolean isResident, StoredRoot origin) {
    getSharedRoot(id).addRow(row, isResident, origin.version(), getBufferBytes());
  }

  private NewRoot getSharedRoot(RootId id) {
    return sharedRoots.computeIfAbsent(id, _ -> new NewRoot(id, format, transfer));
  }

  private int getBufferBytes() {
    return Math.clamp(
        TOTAL_BUFFER_BYTES / (1 + sharedRoots.size()), MIN_BUFFER_BYTES, Transfer.BATCH_BYTES);
  }
}
