package dev.wayline.core.index;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Collects the key of every task that one root holds at any time from the scan's start until it is
 * closed: it reads the stored rows once, and observes each new one. It never drops a key.
 */
final class TaskKeyScan {
  private static final int PAGE_BYTES = 32 << 10;
  private static final int MAX_READ_COUNT = 16;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int MAX_UNREAD_COUNT = 100_000;

  /** A larger set does not grow while the server's memory is under pressure. */
  private static final long MAX_UNRESERVED_BYTES = 32 << 10;

  private static final long MAX_SET_BYTES = 64 << 20;

  private final Root root;
  private final TaskScope scope;
  private final Cancellable observer;
  private final Queue<Entry> unreadEntries = new ArrayDeque<>(0);
  private final long startMillis;
  private HashedKeySet keys = new HashedKeySet();
  private @Nullable RowKey position = RowKind.SUBQUEUE.toKey();
  private @Nullable Failure failure;
  private long id;
  private long addedEntryCount;
  private long readEntryCount;
  private long durationMillis = -1;
  private boolean isBusy = true;
  private boolean isClosed;

  TaskKeyScan(Root root) {
    this.root = root;
    scope = root.getScope();
    id = root.getLoop().getRandom().nextLong();
    startMillis = root.getLoop().getMonotonicMillis();
    observer = root.getTable().addRowObserver(this::observeRow);
    root.getTable().forEachResident((_, entry) -> addEntry(entry));
    scope.executeTask(this::runStep);
  }

  /** In the catalog, it also changes with the list of partition roots. */
  long getId() {
    return id;
  }

  @Nullable Failure getFailure() {
    return failure;
  }

  /** Returns whether the rows from before the start have been read. */
  boolean isComplete() {
    return durationMillis >= 0;
  }

  /** Returns whether the scan is complete, and older than {@code minAgeMillis} and its own cost. */
  boolean isOlderThan(long minAgeMillis) {
    long ageMillis = root.getLoop().getMonotonicMillis() - startMillis;
    return isComplete() && ageMillis > minAgeMillis + 10 * durationMillis;
  }

  /** Returns the value that {@link #getReadCount} has once all rows so far have been read. */
  long getAddedCount() {
    return addedEntryCount;
  }

  long getReadCount() {
    return readEntryCount;
  }

  List<Long> selectMatches(List<Long> keyHashes) {
    return keyHashes.stream().filter(keys::containsHash).toList();
  }

  void close() {
    isClosed = true;
    scope.executeTask(observer::cancel);
    unreadEntries.clear();
    root.getMemory().addBytes(-keys.getMemoryBytes());
    keys = new HashedKeySet();
  }

  private void observeRow(RowKey key, @Nullable Entry previous, Entry entry) {
    if (RowKind.fromKey(key) == RowKind.ROOT_QUEUE) {
      id++;
    }
    // A run only loses messages, and the rows of the other kinds have their tasks in the payload.
    boolean hasKnownKeys =
        previous != null
            && TaskKeyRules.needsPayload(entry)
            && previous.getValueCase() == entry.getValueCase()
            && (entry.hasEnqueuedBatch() || previous.getPayload().equals(entry.getPayload()));
    if (!hasKnownKeys) {
      addEntry(entry);
    }
  }

  private void addEntry(Entry entry) {
    if (isClosed) {
      return;
    }
    if (!TaskKeyRules.needsPayload(entry)) {
      addKey(TaskKeyRules.getCommonKey(entry));
    } else if (!entry.getPayload().hasObject() && !entry.getPayload().getIsDamaged()) {
      TaskKeyRules.visitKeys(entry, entry.getPayload().getData(), this::addKey);
    } else if (unreadEntries.size() == MAX_UNREAD_COUNT) {
      failForMemory();
    } else {
      unreadEntries.add(entry);
      addedEntryCount++;
      if (!isBusy) {
        isBusy = true;
        scope.executeTask(this::runStep);
      }
    }
  }

  private void addKey(String key) {
    if (isClosed || key.isEmpty()) {
      return;
    }
    long byteCount = keys.getMemoryBytes();
    long maxBytes =
        root.getStorage().stateMemory().isUnderPressure() ? MAX_UNRESERVED_BYTES : MAX_SET_BYTES;
    if (keys.isFull() && byteCount >= maxBytes) {
      failForMemory();
    } else {
      keys.addHash(HashedKeySet.hashKey(key));
      root.getMemory().addBytes(keys.getMemoryBytes() - byteCount);
    }
  }

  private void runStep() {
    if (isClosed) {
      return;
    }
    if (!unreadEntries.isEmpty()) {
      readPayloads();
    } else if (position != null) {
      readPage(position);
    } else {
      isBusy = false;
      if (!isComplete()) {
        durationMillis = root.getLoop().getMonotonicMillis() - startMillis;
      }
    }
  }

  private void readPage(RowKey start) {
    root.getTable()
        .readPaged(
            reader -> reader.scanRows(start, RowKind.SUBQUEUE.toKey().getPrefixEnd(), PAGE_BYTES),
            page -> {
              page.rows().forEach(row -> addEntry(row.getEntry()));
              position = page.next();
              scope.scheduleTask(
                  root.getCleanupLimiter().allocateDelayMillis(page.rows().size()), this::runStep);
            },
            this::failScan);
  }

  private void readPayloads() {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    while (!unreadEntries.isEmpty()
        && entries.size() < MAX_READ_COUNT
        && byteCount < MAX_READ_BYTES) {
      entries.add(unreadEntries.remove());
      byteCount += entries.getLast().getPayload().getLength();
    }
    Join.<Entry, Entry>runAll(
        entries,
        (entry, onRead, onFailure) ->
            root.readPayload(
                entry.getPayload(),
                scope.guardCallback(
                    payload -> {
                      TaskKeyRules.visitKeys(entry, payload, this::addKey);
                      onRead.accept(entry);
                    }),
                scope.guardCallback(onFailure)),
        _ -> {
          readEntryCount += entries.size();
          scope.scheduleTask(1, this::runStep);
        },
        this::failScan);
  }

  private void failForMemory() {
    failScan(
        Failures.create(
            FailureCode.OVERLOADED,
            "The keys of the tasks in " + root.getId() + " exceed the server's memory for them"));
  }

  private void failScan(Failure cause) {
    failure = cause;
    close();
  }
}
