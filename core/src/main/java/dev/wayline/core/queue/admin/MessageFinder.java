package dev.wayline.core.queue.admin;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.RowRange;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Finds the subqueues' rows that have some message IDs. A dead letter takes a lookup. Other
 * messages take a scan of the rows, without their payloads, because an index would cost every
 * enqueue.
 *
 * <p>A scan takes many tasks, in which a failed delivery can enter a subqueue behind it. So the
 * finder also observes each new row. It pauses while no call waits for it, and resumes for a retry.
 */
final class MessageFinder {
  /** Bounds the blocks that are read at once. */
  private static final int IDS_PER_LOOKUP = 50;

  private static final int BLOCKS_PER_SCAN = 8;

  final NavigableSet<MessageId> ids = new TreeSet<>(MessageIds.ORDER);
  private final Partition partition;
  private final DeliveryScheduler scheduler;
  private final Listener listener;
  private final boolean scansSubqueues;
  private final Set<MessageId> missingIds;
  private final Queue<List<MessageId>> pendingLookups;
  private final Set<RowKey> foundKeys = new TreeSet<>();
  private final BiConsumer<RowKey, Entry> observer = this::observeRow;
  private final long startWallMillis;

  /** The observer sees the later rows, so producers cannot prolong the scan. */
  private final long maxSequence;

  private RowKey position;

  /** Owns a finder. After {@link #resume}, the finder runs until one of these methods stops it. */
  interface Listener {
    /** Returns false to pause the finder. */
    boolean tryContinue();

    /** {@code rows} are current in this task. */
    void onRowsFound(List<Row> rows);

    void onFailure(Failure failure);
  }

  MessageFinder(
      Partition partition,
      DeliveryScheduler scheduler,
      Command.SelectMessages selection,
      Listener listener) {
    this.partition = partition;
    this.scheduler = scheduler;
    this.listener = listener;
    ids.addAll(selection.getIdsList());
    scansSubqueues = selection.getScansSubqueues();
    missingIds = new HashSet<>(ids);
    pendingLookups = new ArrayDeque<>(Lists.partition(List.copyOf(ids), IDS_PER_LOOKUP));
    startWallMillis = partition.getClusterTimeMillis();
    maxSequence = partition.getState().getLastSequence();
    position = partition.getSubqueuePrefix();
    scheduler.deliveries.listEntries().forEach(this::tryRecordIds);
    partition.rowObservers.add(observer);
  }

  void resume() {
    if (!listener.tryContinue()) {
      return;
    }
    if (!pendingLookups.isEmpty()) {
      lookUpDeadLetters();
    } else if (scansSubqueues && !missingIds.isEmpty()) {
      RowRange.findNext(listRanges(), position)
          .ifPresentOrElse(this::scanRange, this::readFoundRows);
    } else {
      readFoundRows();
    }
  }

  void close() {
    partition.rowObservers.remove(observer);
  }

  private void lookUpDeadLetters() {
    List<RowKey> keys =
        pendingLookups.element().stream()
            .flatMap(id -> scheduler.getSubqueues().listDeadKeys(id).stream())
            .toList();
    partition.table.readPaged(
        reader -> readRows(reader, keys),
        rows -> {
          pendingLookups.remove();
          finishStep(rows);
        },
        listener::onFailure);
  }

  private List<RowRange> listRanges() {
    // Only a message from another partition can have a sequence number below that in its ID.
    long minSequence =
        missingIds.stream()
            .mapToLong(id -> id.getPartition() == partition.getIndex() ? id.getSequence() : 0)
            .min()
            .orElseThrow();
    List<RowRange> ranges = new ArrayList<>(scheduler.blocked.listRanges());
    for (var state :
        List.of(
            MessageFilter.State.READY, MessageFilter.State.DELAYED, MessageFilter.State.BLOCKED)) {
      ranges.addAll(
          scheduler.getSubqueues().listRanges(state, startWallMillis, minSequence, maxSequence));
    }
    return ranges;
  }

  private void scanRange(RowRange range) {
    partition.table.readPaged(
        reader ->
            reader.scanRows(
                range.start(), range.end(), BLOCKS_PER_SCAN * partition.getLimits().blockBytes()),
        page -> {
          position = requireNonNullElse(page.next(), range.end());
          finishStep(page.rows());
        },
        listener::onFailure);
  }

  private void finishStep(List<Row> rows) {
    rows.forEach(row -> observeRow(row.getKey(), row.getEntry()));
    partition.effects.scheduleTask(1, this::resume);
  }

  /** Ends the search with the rows that it has found so far. */
  void readFoundRows() {
    partition.table.readPaged(
        reader -> readRows(reader, foundKeys), listener::onRowsFound, listener::onFailure);
  }

  /** Omits the rows that a purge has made unreachable. */
  private List<Row> readRows(TreeReader reader, Collection<RowKey> keys) {
    RowKey subqueuePrefix = partition.getSubqueuePrefix();
    return keys.stream()
        .filter(key -> key.startsWith(subqueuePrefix))
        .flatMap(key -> reader.findEntry(key).map(entry -> new Row(key, entry)).stream())
        .toList();
  }

  private void observeRow(RowKey key, Entry entry) {
    if (tryRecordIds(entry)) {
      foundKeys.add(key);
    }
  }

  /** Returns whether {@code entry} has any of the IDs. */
  private boolean tryRecordIds(Entry entry) {
    Collection<MessageId> found = MessageIds.findIds(partition.getIndex(), entry, ids).values();
    found.forEach(missingIds::remove);
    return !found.isEmpty();
  }
}
