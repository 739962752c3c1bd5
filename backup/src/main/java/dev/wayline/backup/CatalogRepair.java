package dev.wayline.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.StoredRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Makes the catalog cover every partition that can have messages, after only some roots went back.
 * Servers and restores visit no partition outside its queue's index limit. It also makes the
 * catalog announce the deletions and settings that partitions have lost.
 */
final class CatalogRepair {
  static final String CATALOG_NAME = ObjectNames.getRootName(RootId.CATALOG);

  private final BlockingStore store;
  private final Format format;
  private final ClosedBucket bucket;
  private final Map<String, QueueEntry> newestEntriesByQueue = new ConcurrentHashMap<>();
  private final Map<String, QueueEntry> oldestOpenEntriesByQueue = new ConcurrentHashMap<>();
  private final Map<String, Integer> openIndexLimitsByQueue = new ConcurrentHashMap<>();
  private final Map<String, String> pauseReasonsByQueue = new TreeMap<>();

  CatalogRepair(ClosedBucket bucket) {
    this.store = bucket.store();
    this.format = bucket.format();
    this.bucket = bucket;
  }

  /** Returns whether the partition at {@code index} takes messages, as far as it knows. */
  static boolean isOpen(PartitionState state, int index) {
    QueueEntry queue = state.getQueue();
    return !queue.getDeleted()
        && index < queue.getPartitionIndexLimit()
        && queue.getVersion() > state.getClosedVersion();
  }

  /** Records {@code entry} if it is the state of a partition. Thread-safe. */
  void recordEntry(RootId root, Entry entry) {
    QueueEntry queue = entry.getPartition().getQueue();
    if (queue.getVersion() == 0) {
      return;
    }
    QueueRoutes routes = QueueRoutes.of(format, queue);
    int index = routes.getIndexIn(root);
    if (!routes.getRoot(index).equals(root)) {
      return;
    }
    newestEntriesByQueue.merge(queue.getName(), queue, CatalogRepair::selectNewer);
    if (isOpen(entry.getPartition(), index)) {
      openIndexLimitsByQueue.merge(queue.getName(), index + 1, Math::max);
      oldestOpenEntriesByQueue.merge(queue.getName(), queue, CatalogRepair::selectOlder);
    }
  }

  /** Runs after every root was recorded. It changes nothing in a bucket that went back as one. */
  void repairCatalog() {
    if (newestEntriesByQueue.isEmpty()) {
      return;
    }
    // A stale version can reference deleted segments, so only a confirmed one is scanned.
    ByteString confirmed = store.confirmObject(CATALOG_NAME, RootCodec.EMPTY_ROOT);
    ByteString repaired = buildCatalog(confirmed);
    if (!repaired.equals(confirmed)) {
      bucket.checkClosed();
      if (!store.tryReplaceObject(CATALOG_NAME, confirmed, repaired)) {
        repairCatalog();
      }
    }
  }

  /** Returns the queues that {@link #repairCatalog} has paused. */
  Map<String, String> getPauseReasonsByQueue() {
    return Collections.unmodifiableMap(pauseReasonsByQueue);
  }

  private ByteString buildCatalog(ByteString body) {
    StoredRoot catalog =
        StoredRoot.decodeRoot(
            BackupPart.Root.newBuilder().setName(CATALOG_NAME).setBody(body).build(), store);
    if (catalog.isFormat1()) {
      return body;
    }
    RootVersion version = catalog.version();
    Map<String, QueueEntry> storedEntries = new HashMap<>();
    catalog
        .scanRows(version.getPaged())
        .forEachRemaining(
            row -> {
              QueueEntry queue = row.getEntry().getQueue();
              if (newestEntriesByQueue.containsKey(queue.getName())) {
                storedEntries.put(queue.getName(), queue);
              }
            });
    // An entry that is not yet announced to its partitions also has a resident row.
    Set<String> pendingNames = new HashSet<>();
    Set<String> limitNames = new HashSet<>();
    catalog
        .scanRows(version.getResident())
        .forEachRemaining(
            row -> {
              pendingNames.add(row.getEntry().getQueue().getName());
              limitNames.add(row.getEntry().getLimit().getLimit().getLimit());
            });
    List<Row> pendingRows = new ArrayList<>();
    List<Row> removedRows = new ArrayList<>();
    List<Row> addedRows = new ArrayList<>();
    newestEntriesByQueue.forEach(
        (name, newest) -> {
          QueueEntry stored =
              requireNonNullElse(storedEntries.get(name), QueueEntry.getDefaultInstance());
          QueueEntry repaired =
              removeLostLimits(coverOpenPartitions(selectNewer(stored, newest)), limitNames);
          if (!repaired.equals(stored)) {
            removedRows.addAll(CatalogMachine.listRows(format, stored));
            addedRows.addAll(CatalogMachine.listRows(format, repaired));
          }
          if (pendingNames.contains(name)
              ? !repaired.equals(stored)
              : hasOutdatedPartition(repaired)) {
            pendingRows.add(CatalogMachine.createPendingRow(repaired));
          }
        });
    return addedRows.isEmpty() && pendingRows.isEmpty()
        ? body
        : RootCodec.encodeRoot(
            version.toBuilder()
                .setSequence(version.getSequence() + 1)
                .setResident(StoredRows.replaceRows(version.getResident(), List.of(), pendingRows))
                .setPaged(StoredRows.replaceRows(version.getPaged(), removedRows, addedRows)));
  }

  /** A partition that went back can have the only copy of messages that it had moved away. */
  private QueueEntry coverOpenPartitions(QueueEntry queue) {
    int partitionIndexLimit = openIndexLimitsByQueue.getOrDefault(queue.getName(), 0);
    return partitionIndexLimit <= queue.getPartitionIndexLimit()
        ? queue
        : queue.toBuilder()
            .setPartitionIndexLimit(partitionIndexLimit)
            .setVersion(queue.getVersion() + 1)
            .build();
  }

  /**
   * A limit that does not exist grants nothing. Its value is unknown, and delivering without it
   * could overload what it protects, so the queue is paused with a reason that says what to do.
   */
  private QueueEntry removeLostLimits(QueueEntry queue, Set<String> limitNames) {
    Map<Boolean, List<String>> namesByPresence =
        queue.getSettings().getLimits().getNamesList().stream()
            .collect(Collectors.partitioningBy(limitNames::contains));
    List<String> lostNames = requireNonNull(namesByPresence.get(false));
    if (lostNames.isEmpty()) {
      return queue;
    }
    String reason =
        "The store lost its limits %s. Put them, add them to the queue, and resume it"
            .formatted(lostNames);
    pauseReasonsByQueue.put(queue.getName(), reason);
    QueueEntry.Builder paused = queue.toBuilder().setVersion(queue.getVersion() + 1);
    List<String> keptNames = requireNonNull(namesByPresence.get(true));
    paused.getSettingsBuilder().clearLimits();
    if (!keptNames.isEmpty()) {
      paused.getSettingsBuilder().getLimitsBuilder().addAllNames(keptNames);
    }
    return paused.setPauseReason(reason).build();
  }

  /** Returns whether an open partition lacks the deletion or the settings of {@code queue}. */
  private boolean hasOutdatedPartition(QueueEntry queue) {
    QueueEntry oldest = oldestOpenEntriesByQueue.get(queue.getName());
    return oldest != null
        && (queue.getDeleted() || !queue.getSettings().equals(oldest.getSettings()));
  }

  private static QueueEntry selectOlder(QueueEntry first, QueueEntry second) {
    return Comparators.min(first, second, Comparator.comparingLong(QueueEntry::getVersion));
  }

  private static QueueEntry selectNewer(QueueEntry first, QueueEntry second) {
    return Comparators.max(first, second, Comparator.comparingLong(QueueEntry::getVersion));
  }
}
