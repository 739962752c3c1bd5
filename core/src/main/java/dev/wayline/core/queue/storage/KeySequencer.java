package dev.wayline.core.queue.storage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyHead;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.SequencerState;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@code ordered_by_key} with paged rows. Only the first task of each key, its
 * <em>head</em>, is in the ordinary subqueues, where it has its own priority and delay. The key's
 * other tasks are <em>successors</em>, and the next one becomes the head when the head has ended.
 *
 * <p>Both steps can need a read, so new tasks and ended heads first enter a subqueue each. A key
 * has a {@link KeyHead} row exactly while it has a head, or that head is in the subqueue of ended
 * ones.
 */
public final class KeySequencer implements Subqueue.Listener {
  private static final int ROWS_PER_STEP = 128;
  private static final int MAX_ARRIVALS_PER_STEP = 1024;
  private static final int SUCCESSOR_SCAN_BYTES = 512;
  private static final long RETRY_MILLIS = 1000;

  /** Bounds the rows that one commit gets from a backlog. */
  private static final int MAX_INLINE_BYTES = 4 << 20;

  private final SubqueueContext partition;
  private final Subqueue.Listener listener;
  private final Consumer<Entry> addToSubqueues;

  /** In partition 0 of an ordered queue, the batches that have yet to become arrivals. */
  private final Supplier<Subqueue> unconverted;

  private final RowKey prefix;
  private final Subqueue arrivals;
  private final Subqueue endedHeads;
  private final OldestRowFinder oldestFinder;
  private long successorCount;
  private long delayedArrivalCount;
  private long admittedCount;
  private long replacedCount;

  /** With the order turned off, no successor is before this key. */
  private RowKey releasePosition;

  private boolean isReading;
  private boolean isAdvancing;
  private boolean isClosed;

  /** Whether the last read found damage, so that no wait for the next step would end. */
  private boolean isStalled;

  KeySequencer(
      SubqueueContext partition,
      Subqueue.Listener listener,
      Consumer<Entry> addToSubqueues,
      Supplier<Subqueue> unconverted) {
    this.unconverted = unconverted;
    this.partition = partition;
    this.listener = listener;
    this.addToSubqueues = addToSubqueues;
    prefix = partition.getSubqueuePrefix();
    SequencerState stored = partition.getState().getSequencer();
    // Nearly every step waits for a store read, and each of its lookups can hold a block.
    long maxLookupCount =
        partition.getLimits().stateBytes() / 4 / partition.getLimits().blockBytes();
    arrivals =
        new Subqueue(
            partition,
            this,
            stored.getArrivals(),
            getPrefix(SubqueueKind.ARRIVED).getPrefixEnd(),
            Math.clamp(maxLookupCount, ROWS_PER_STEP, MAX_ARRIVALS_PER_STEP));
    endedHeads =
        new Subqueue(
            partition,
            this,
            stored.getEndedHeads(),
            getPrefix(SubqueueKind.ENDED_HEAD).getPrefixEnd(),
            ROWS_PER_STEP);
    successorCount = stored.getSuccessorCount();
    delayedArrivalCount = stored.getDelayedArrivalCount();
    releasePosition = prefix;
    oldestFinder = new OldestRowFinder(partition, this::getSuccessorRange);
  }

  public long getArrivalCount() {
    return arrivals.getMessageCount();
  }

  /** Returns how many arrivals have a delay, which may have ended or turn out not to matter. */
  public long getDelayedArrivalCount() {
    boolean isConverting =
        partition.getIndex() == 0
            && partition.getState().getQueue().getSettings().getOrderedByKey();
    return delayedArrivalCount + (isConverting ? unconverted.get().getDeferredDelayCount() : 0);
  }

  public long getSuccessorCount() {
    return successorCount;
  }

  public RowRange getArrivalRange() {
    return arrivals.getRange();
  }

  public RowRange getSuccessorRange() {
    RowKey start = getPrefix(SubqueueKind.SUCCESSOR);
    return new RowRange(start, successorCount == 0 ? start : start.getPrefixEnd());
  }

  /** Returns whether a task may be about to enter the ordinary subqueues. */
  public boolean hasWork() {
    return getArrivalCount() + endedHeads.getMessageCount() > 0 || isReleasing();
  }

  /** Returns a condition that holds once the present arrivals and ended heads are processed. */
  public BooleanSupplier createBarrier() {
    long admittedTarget = admittedCount + getArrivalCount();
    long replacedTarget = replacedCount + endedHeads.getMessageCount();
    return () ->
        isClosed
            || isStalled
            || !hasWork()
            || (admittedCount >= admittedTarget
                && replacedCount >= replacedTarget
                && !isReleasing());
  }

  /** Stores a new task. Its sequence number must be above those of all earlier ones. */
  public void addTask(Entry task) {
    arrivals.addRow(
        getPrefix(SubqueueKind.ARRIVED).withLong(task.getMessage().getSequence()), task);
    countDelayedArrival(task, 1);
  }

  /** Has the next commit replace {@code message}, if it is a head. It changes no message's row. */
  public void endHead(Entry message) {
    if (message.getMessage().getIsKeyHead()) {
      addEndedHead(
          KeyHead.newBuilder()
              .setKey(message.getMessage().getKey())
              .setSequence(message.getMessage().getSequence())
              .build());
    }
  }

  /** Stores the row of a head that has outlasted a purge. */
  public void restoreHead(Entry delivery) {
    if (delivery.getMessage().getIsKeyHead()) {
      long sequence = delivery.getMessage().getSequence();
      putHeadRow(delivery.getMessage().getKey(), null, createHeadRow(sequence, sequence));
    }
  }

  /** Processes rows until a read is needed. The caller must hold no row of the subqueues. */
  public void advance() {
    if (isAdvancing || !hasWork()) {
      return;
    }
    isAdvancing = true;
    while (!isReading && !isClosed) {
      if (endedHeads.peekEntry() != null) {
        runStep(this::findSuccessions, successions -> successions.forEach(this::replaceHead));
      } else if (arrivals.peekEntry() != null) {
        runStep(this::findHeadRows, this::admitTasks);
      } else if (isReleasing()) {
        runStep(this::scanSuccessors, this::releaseSuccessors);
      } else {
        break;
      }
      if (partition.table.getInlineBytes() > MAX_INLINE_BYTES) {
        partition.effects.afterCommit(this::requestAdvance);
        break;
      }
    }
    isAdvancing = false;
  }

  /** Has the next commit call {@link #advance}, if there is work. */
  public void requestAdvance() {
    if (isOrdered()) {
      releasePosition = prefix;
    }
    if (!isClosed && hasWork()) {
      partition.markChanged();
      partition.effects.requestCommit();
    }
  }

  @Override
  public void onMessagesReady() {
    if (!isAdvancing) {
      requestAdvance();
    }
  }

  @Override
  public void onReadFailure(Failure failure) {
    isStalled = failure.getCode() == FailureCode.DATA_CORRUPTED;
    listener.onReadFailure(failure);
  }

  /** Removes {@code row} if it is an arrival or a successor, and otherwise returns false. */
  boolean tryRemoveRow(RowKey key, Entry entry) {
    if (key.startsWith(getPrefix(SubqueueKind.ARRIVED))) {
      arrivals.replaceRow(key, entry, null);
      countDelayedArrival(entry, -1);
    } else if (key.startsWith(getPrefix(SubqueueKind.SUCCESSOR))) {
      partition.table.replacePaged(key, entry, null);
      successorCount--;
      partition.markChanged();
    } else {
      return false;
    }
    return true;
  }

  SharedScan getOldestScan() {
    return oldestFinder.getScan();
  }

  long getFirstReadyWallMillis() {
    return Math.min(arrivals.getFirstReadyWallMillis(), oldestFinder.getReadyWallMillis());
  }

  void saveState() {
    if (hasWork() || successorCount > 0) {
      boolean isLevel4 = partition.root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5);
      partition
          .editState()
          .setSequencer(
              SequencerState.newBuilder()
                  .setArrivals(arrivals.toStored())
                  .setEndedHeads(endedHeads.toStored())
                  .setSuccessorCount(successorCount)
                  .setDelayedArrivalCount(isLevel4 ? delayedArrivalCount : 0));
    } else {
      partition.editState().clearSequencer();
    }
  }

  void close() {
    isClosed = true;
    arrivals.close();
    endedHeads.close();
  }

  private <T> void runStep(Function<TreeReader, T> query, Consumer<T> apply) {
    isReading = true;
    partition.table.readPaged(
        query,
        result -> {
          isReading = false;
          if (!isClosed) {
            apply.accept(result);
            finishStep();
          }
        },
        failure -> {
          onReadFailure(failure);
          partition.effects.scheduleTask(
              RETRY_MILLIS,
              () -> {
                isReading = false;
                requestAdvance();
              });
        });
  }

  private void finishStep() {
    isStalled = false;
    partition.markChanged();
    listener.onMessagesReady();
    if (!isAdvancing) {
      partition.effects.requestCommit();
    }
  }

  /** The first arrivals, and the head rows of their keys. */
  private record Admission(List<Entry> tasks, Map<String, Entry> headRowsByKey) {}

  private Admission findHeadRows(TreeReader reader) {
    Admission admission = new Admission(arrivals.listHead(), new HashMap<>());
    for (Entry task : admission.tasks) {
      String key = task.getMessage().getKey();
      reader.findEntry(getHeadKey(key)).ifPresent(row -> admission.headRowsByKey.put(key, row));
    }
    return admission;
  }

  private void admitTasks(Admission admission) {
    for (Entry task : admission.tasks) {
      arrivals.replaceFirst(task, null);
      countDelayedArrival(task, -1);
      admittedCount++;
      String key = task.getMessage().getKey();
      long sequence = task.getMessage().getSequence();
      Entry previous = admission.headRowsByKey.get(key);
      Entry headRow =
          createHeadRow(
              previous == null ? sequence : previous.getKeyHead().getSequence(), sequence);
      putHeadRow(key, previous, headRow);
      admission.headRowsByKey.put(key, headRow);
      if (previous == null) {
        addHead(task);
      } else {
        addSuccessor(getSuccessorPrefix(key).withLong(sequence), task);
      }
    }
  }

  /** The count can lack the arrivals that were stored below feature level 4. */
  private void countDelayedArrival(Entry task, int increment) {
    long count = delayedArrivalCount + (MessageRules.getDueWallMillis(task) == 0 ? 0 : increment);
    delayedArrivalCount = Math.clamp(count, 0, getArrivalCount());
  }

  private void addSuccessor(RowKey key, Entry task) {
    partition.table.replacePaged(key, null, task);
    successorCount++;
    releasePosition = prefix;
    oldestFinder.onRowAdded(key, task);
    partition.notifyRowObservers(key, task);
  }

  /** An ended head, its key's row, and the start of the key's successors. */
  private record Succession(Entry ended, @Nullable Entry headRow, TreeReader.RowPage successors) {}

  private List<Succession> findSuccessions(TreeReader reader) {
    return endedHeads.listHead().stream().map(ended -> findSuccession(reader, ended)).toList();
  }

  private Succession findSuccession(TreeReader reader, Entry entry) {
    KeyHead ended = entry.getKeyHead();
    Optional<Entry> headRow =
        reader
            .findEntry(getHeadKey(ended.getKey()))
            .filter(row -> row.getKeyHead().getSequence() == ended.getSequence());
    if (headRow.isEmpty() || headRow.get().getKeyHead().getLastSequence() == ended.getSequence()) {
      return new Succession(entry, headRow.orElse(null), new TreeReader.RowPage(List.of(), null));
    }
    RowKey keyPrefix = getSuccessorPrefix(ended.getKey());
    RowKey start =
        Comparators.max(
            keyPrefix.withLong(ended.getSequence()), keyPrefix.withBytes(ended.getScanPosition()));
    return new Succession(
        entry,
        headRow.get(),
        reader.scanRows(start, keyPrefix.getPrefixEnd(), SUCCESSOR_SCAN_BYTES));
  }

  private void replaceHead(Succession succession) {
    endedHeads.replaceFirst(succession.ended, null);
    replacedCount++;
    KeyHead ended = succession.ended.getKeyHead();
    Entry headRow = succession.headRow;
    RowKey next = succession.successors.next();
    if (headRow != null && !succession.successors.rows().isEmpty()) {
      Row first = succession.successors.rows().getFirst();
      tryRemoveRow(first.getKey(), first.getEntry());
      putHeadRow(
          ended.getKey(),
          headRow,
          createHeadRow(
              first.getEntry().getMessage().getSequence(), headRow.getKeyHead().getLastSequence()));
      addHead(first.getEntry());
    } else if (next != null) {
      // The page had only the tombstones of deleted successors.
      addEndedHead(
          ended.toBuilder()
              .setScanPosition(next.getSuffixAfter(getSuccessorPrefix(ended.getKey())))
              .build());
    } else if (headRow != null) {
      putHeadRow(ended.getKey(), headRow, null);
    }
  }

  private TreeReader.RowPage scanSuccessors(TreeReader reader) {
    RowKey start = getPrefix(SubqueueKind.SUCCESSOR);
    return reader.scanRows(
        Comparators.max(start, releasePosition),
        start.getPrefixEnd(),
        partition.getLimits().blockBytes());
  }

  /** The head rows stay until their heads end, so the order can be turned on again at any time. */
  private void releaseSuccessors(TreeReader.RowPage page) {
    if (!isOrdered()) {
      for (Row row : page.rows()) {
        tryRemoveRow(row.getKey(), row.getEntry());
        addToSubqueues.accept(row.getEntry());
      }
      releasePosition = requireNonNullElse(page.next(), prefix);
    }
  }

  private void addHead(Entry task) {
    QueuedMessage.Builder head = task.getMessage().toBuilder().setIsKeyHead(true);
    addToSubqueues.accept(task.toBuilder().setMessage(head).build());
  }

  private void addEndedHead(KeyHead ended) {
    endedHeads.addRow(
        getPrefix(SubqueueKind.ENDED_HEAD).withLong(partition.allocateRetryNumber()),
        Entry.newBuilder().setKeyHead(ended).build());
    partition.effects.requestCommit();
  }

  private void putHeadRow(String key, @Nullable Entry previous, @Nullable Entry row) {
    partition.table.replacePaged(getHeadKey(key), previous, row);
  }

  private static Entry createHeadRow(long sequence, long lastSequence) {
    return Entry.newBuilder()
        .setKeyHead(KeyHead.newBuilder().setSequence(sequence).setLastSequence(lastSequence))
        .build();
  }

  private boolean isReleasing() {
    return successorCount > 0 && !isOrdered();
  }

  private boolean isOrdered() {
    return partition.getState().getQueue().getSettings().getOrderedByKey();
  }

  private RowKey getHeadKey(String key) {
    return getPrefix(SubqueueKind.KEY_HEAD).withDigest(Digests.hashText(key));
  }

  private RowKey getSuccessorPrefix(String key) {
    return getPrefix(SubqueueKind.SUCCESSOR).withDigest(Digests.hashText(key));
  }

  private RowKey getPrefix(SubqueueKind kind) {
    return prefix.withByte(kind.code);
  }
}
