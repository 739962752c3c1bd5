package dev.wayline.core.queue.delivery;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.PriorityRules;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.runtime.UnsentDeliveries;
import dev.wayline.core.table.ResidentRow;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of a partition's {@link DeliveryRow}s. {@link #setState} checks each transition, and keeps
 * the counts, the queues of ready rows, the timers and the leases consistent with it.
 */
public final class DeliveryTable {
  /**
   * Reserved for each message of a batch, since no call or expiry that splits it can be refused.
   */
  private static final long SPLIT_ROW_MEMORY_BYTES = 650;

  /** The {@code READY} and {@code PREFETCHED} rows. */
  final PriorityQueues<DeliveryRow> readyRows = new PriorityQueues<>();

  private final Partition partition;
  private final KeyClient keys;
  private final Map<Long, DeliveryRow> rowsBySequence = new HashMap<>();
  private final NavigableMap<Long, DeliveryRow> batchesBySequence = new TreeMap<>();
  private final List<DeliveryRow> changedRows = new ArrayList<>();

  /** The unsent deliveries that have ended, until that is committed. */
  private final Set<UnsentDeliveries.Id> uncommittedRefunds = new LinkedHashSet<>(0);

  // These count messages.
  private final int[] unclaimedCountsByPriority = new int[PriorityRules.HIGHEST_FIRST.size()];
  private int messageCount;
  private int inFlightCount;
  private int readyCount;
  private int prefetchedCount;
  private int backingOffCount;

  DeliveryTable(Partition partition, KeyClient keys) {
    this.partition = partition;
    this.keys = keys;
  }

  public int getMessageCount() {
    return messageCount;
  }

  public int getInFlightCount() {
    return inFlightCount;
  }

  int getReadyCount() {
    return readyCount;
  }

  int getPrefetchedCount() {
    return prefetchedCount;
  }

  int getBackingOffCount() {
    return backingOffCount;
  }

  int getUnclaimedCount(MessagePriority priority) {
    return unclaimedCountsByPriority[priority.getNumber()];
  }

  public long countCancelled() {
    return streamRows()
        .filter(row -> partition.groups.isCancelled(row.getContent()))
        .mapToLong(row -> row.messageCount)
        .sum();
  }

  /** Returns when the oldest message became ready, or {@link Long#MAX_VALUE}. */
  public long getFirstReadyWallMillis() {
    return streamRows().mapToLong(row -> row.readyWallMillis).reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the rows in the order of their sequence numbers. */
  public List<DeliveryRow> listRows() {
    return streamRows().sorted(Comparator.comparingLong(row -> row.sequence)).toList();
  }

  public List<Entry> listEntries() {
    return listRows().stream().map(DeliveryRow::encodeEntry).toList();
  }

  /** Returns the row that starts with {@code sequence}. It may be a staged one. */
  @Nullable DeliveryRow findRow(long sequence) {
    return rowsBySequence.get(sequence);
  }

  /** Finds a single message, for which it may split a batch. */
  @Nullable DeliveryRow findInFlight(long sequence, long attempt) {
    DeliveryRow row = findRow(sequence);
    if (row == null && !batchesBySequence.isEmpty()) {
      Map.Entry<Long, DeliveryRow> batch = batchesBySequence.floorEntry(sequence);
      row = batch == null ? null : batch.getValue();
    }
    if (row == null
        || !row.isInFlight()
        || row.attempt != attempt
        || sequence >= row.sequence + row.messageCount) {
      return null;
    }
    return row.isBatch() ? splitBatch(row).get((int) (sequence - row.sequence)) : row;
  }

  /** Restores a stored row. A task that was being acquired or prefetched is ready again. */
  DeliveryRow loadRow(Entry entry) {
    DeliveryRow row = new DeliveryRow(entry, DeliveryState.READY);
    row.stored = partition.table.getResidentRow(partition.getDeliveryKey(row.sequence));
    if (MessageRules.isInFlight(entry)) {
      if (!row.isStoredAsUnsent && partition.root.getUnsentDeliveries().contains(getId(row))) {
        row.isStoredAsUnsent = true;
        markChanged(row);
        partition.effects.executeTask(partition.effects::requestCommit);
      }
      row.state = row.isStoredAsUnsent ? DeliveryState.UNSENT : DeliveryState.SENT;
    }
    insertRow(row);
    return row;
  }

  /** Adds a message that has left its subqueue. The same task must call {@link #saveChanges}. */
  DeliveryRow addRow(TakenMessage message) {
    DeliveryRow row = new DeliveryRow(message.entry(), DeliveryState.SELECTED);
    row.body = message.body();
    insertRow(row);
    markChanged(row);
    return row;
  }

  /** Adds a task that is neither counted nor stored until {@link #publishRow}. */
  DeliveryRow addStagedRow(TakenMessage task) {
    DeliveryRow row = new DeliveryRow(task.entry(), DeliveryState.SELECTED);
    row.body = task.body();
    row.isStaged = true;
    insertRow(row);
    return row;
  }

  /** Stores a staged row, whose {@code entry} now locates its item. */
  public void publishRow(DeliveryRow row, Entry entry) {
    row.isStaged = false;
    row.readyWallMillis = MessageRules.getReadyWallMillis(entry);
    countRow(row, 1);
    replaceContent(row, entry);
  }

  /** Stores {@code entry}, which must be as current as {@link DeliveryRow#encodeEntry}. */
  void replaceContent(DeliveryRow row, Entry entry) {
    if (row.stored == null) {
      row.stored = partition.table.getResidentRow(partition.getDeliveryKey(row.sequence));
    }
    partition.table.replaceResident(row.stored, entry);
    row.unstoredEntry = Entry.getDefaultInstance();
    row.isChanged = false;
  }

  /** Has the row's stored fields encoded, at the latest for the next commit. */
  void markChanged(DeliveryRow row) {
    if (!row.isChanged) {
      row.isChanged = true;
      changedRows.add(row);
      partition.markChanged();
    }
  }

  public void saveChanges() {
    for (DeliveryRow row : changedRows) {
      if (row.isChanged && !row.state.isFinal()) {
        replaceContent(row, row.encodeEntry());
      }
    }
    changedRows.clear();
  }

  /** Notes that a reply will report a plain message's validity, and returns its monotonic end. */
  long reportValidity(DeliveryRow row) {
    row.revision = partition.root.getRandom().nextLong();
    markChanged(row);
    return partition.root.toMonotonicMillis(row.deadlineMillis);
  }

  /** Gives each message of {@code batch} a row in the same state, and returns those. */
  List<DeliveryRow> splitBatch(DeliveryRow batch) {
    DeliveryState state = batch.state;
    List<DeliveryRow> parts = new ArrayList<>(batch.messageCount);
    List<Entry> entries = MessageRules.splitBatch(batch.encodeEntry());
    removeRow(batch);
    for (Entry entry : entries) {
      DeliveryRow part = new DeliveryRow(entry, state);
      part.turnPriority = batch.turnPriority;
      part.chargedPriority = batch.chargedPriority;
      part.openReplyCount = batch.openReplyCount;
      insertRow(part);
      replaceContent(part, entry);
      parts.add(part);
    }
    // Only a reply that is being assembled still looks at the batch.
    batch.parts = parts;
    return parts;
  }

  void removeRow(DeliveryRow row) {
    setState(
        row, row.state == DeliveryState.UNSENT ? DeliveryState.WITHDRAWN : DeliveryState.ENDED);
  }

  void setState(DeliveryRow row, DeliveryState next) {
    checkState(
        row.state.mayPrecede(next), "a delivery cannot change from %s to %s", row.state, next);
    countRow(row, -1);
    row.timer.cancel();
    row.timer = Cancellable.NONE;
    if (!next.isReady()) {
      readyRows.remove(row);
    } else if (!row.state.isReady()) {
      readyRows.put(row.getEffectivePriority(), row);
    }
    row.state = next;
    switch (next) {
      case SELECTED, PREFETCHED, SENT -> {}
      // A higher claim number supersedes the lease, and a claim passes it to the consumer.
      case ACQUIRING, UNSENT -> row.grant = KeyReply.NO_KEY;
      case READY, BACKING_OFF, BLOCKED, WITHDRAWN, ENDED -> abandonGrant(row);
    }
    if (next.isFinal()) {
      deleteRow(row);
    } else {
      countRow(row, 1);
    }
  }

  /** Keeps an unsent {@code row} known as such, in case the commit of its end fails. */
  void recordRefund(DeliveryRow row) {
    UnsentDeliveries.Id id = getId(row);
    uncommittedRefunds.add(id);
    partition.effects.afterCommit(() -> uncommittedRefunds.remove(id));
  }

  /**
   * Frees the keys whose leases nobody can claim any more, because the root has been closed. The
   * root's next load in this process takes over the deliveries that are still unsent then.
   */
  public void abandonGrants() {
    rowsBySequence.values().forEach(this::abandonGrant);
    partition.root.getUnsentDeliveries().addSource(this::withdrawUnsent);
  }

  private Set<UnsentDeliveries.Id> withdrawUnsent() {
    Set<UnsentDeliveries.Id> ids = new LinkedHashSet<>(uncommittedRefunds);
    for (DeliveryRow row : rowsBySequence.values()) {
      if (row.state == DeliveryState.UNSENT) {
        // Only an open reply still reads the row, so the counts of the closed root do not matter.
        row.state = DeliveryState.WITHDRAWN;
        ids.add(getId(row));
      }
    }
    return ids;
  }

  private UnsentDeliveries.Id getId(DeliveryRow row) {
    return new UnsentDeliveries.Id(partition.getDeliveryKey(row.sequence), row.attempt);
  }

  void abandonGrant(DeliveryRow row) {
    if (row.grant.reply().getToken() != 0) {
      keys.abandonKey(row.key, partition.getTaskId(row.sequence), row.grant);
    }
    row.grant = KeyReply.NO_KEY;
  }

  private void insertRow(DeliveryRow row) {
    checkState(
        rowsBySequence.put(row.sequence, row) == null,
        "message %s has two deliveries",
        row.sequence);
    if (row.messageCount > 1) {
      batchesBySequence.put(row.sequence, row);
      partition.root.getMemory().addBytes((row.messageCount - 1) * SPLIT_ROW_MEMORY_BYTES);
    }
    if (row.state.isReady()) {
      readyRows.put(row.getEffectivePriority(), row);
    }
    countRow(row, 1);
  }

  private void deleteRow(DeliveryRow row) {
    rowsBySequence.remove(row.sequence);
    if (row.messageCount > 1) {
      batchesBySequence.remove(row.sequence);
      partition.root.getMemory().addBytes((1 - row.messageCount) * SPLIT_ROW_MEMORY_BYTES);
    }
    ResidentRow stored = row.stored;
    if (stored != null) {
      row.unstoredEntry = stored.getEntry();
      row.stored = null;
      partition.table.replaceResident(stored, null);
    }
  }

  /** Adds a row to the counts of its state, or with a negative sign removes it. */
  private void countRow(DeliveryRow row, int sign) {
    int count = row.isStaged ? 0 : sign * row.messageCount;
    messageCount += count;
    if (row.isInFlight()) {
      inFlightCount += count;
      return;
    }
    unclaimedCountsByPriority[row.priority.getNumber()] += count;
    if (row.state == DeliveryState.BACKING_OFF) {
      backingOffCount += count;
    } else if (row.state.isReady()) {
      readyCount += count;
      // Only a row that is not ready gains or loses its body.
      partition.root.getMemory().addBytes(row.body == null ? 0 : (long) sign * row.body.size());
    }
    if (row.state == DeliveryState.PREFETCHED) {
      prefetchedCount += count;
      partition.root.getMemory().addBytes((long) sign * keys.getStateBytes(row.grant));
    }
  }

  private Stream<DeliveryRow> streamRows() {
    return rowsBySequence.values().stream().filter(row -> !row.isStaged);
  }
}
