package dev.wayline.core.commitlog;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Checks that the store still has a log's entries. A create succeeds on a store that has lost the
 * preceding ones, and no replay would get past that hole.
 *
 * <p>A rollback undoes all writes after some time. So one check of an entry suffices, if it starts
 * after a later entry was stored: that one cannot survive without it, and is checked in turn.
 */
final class EntryVerifier {
  private final StoreClient store;
  private final Runnable onPassed;
  private final Runnable onMissing;

  /** The entries whose last check has not started. */
  private final List<WrittenEntry> newestEntries = new ArrayList<>();

  /** By their numbers, in ascending order. */
  private final SequencedMap<Long, Cancellable> openChecks = new LinkedHashMap<>();

  private long startedCheckCount;

  record WrittenEntry(long index, String name, ByteString body, String tag) {}

  EntryVerifier(StoreClient store, Runnable onPassed, Runnable onMissing) {
    this.store = store;
    this.onPassed = onPassed;
    this.onMissing = onMissing;
  }

  /** Returns the {@code predecessors} of an entry that is about to be sent. */
  List<WrittenEntry> listNewestEntries() {
    return List.copyOf(newestEntries);
  }

  void recordStored(WrittenEntry entry, List<WrittenEntry> predecessors) {
    for (WrittenEntry predecessor : predecessors) {
      if (newestEntries.removeIf(newest -> newest.index == predecessor.index)) {
        startCheck(predecessor);
      }
    }
    newestEntries.add(entry);
  }

  /** No replay needs the entries before {@code endIndex}, so they may be missing. */
  void removeEntriesBefore(long endIndex) {
    newestEntries.removeIf(entry -> entry.index < endIndex);
  }

  long getStartedCheckCount() {
    return startedCheckCount;
  }

  boolean hasPassedChecks(long checkCount) {
    return openChecks.isEmpty() || openChecks.firstEntry().getKey() >= checkCount;
  }

  void cancelChecks() {
    openChecks.values().forEach(Cancellable::cancel);
    openChecks.clear();
    newestEntries.clear();
  }

  void startCheck(WrittenEntry entry) {
    long checkNumber = startedCheckCount++;
    openChecks.put(
        checkNumber,
        store.findVersion(
            entry.name,
            entry.tag,
            () -> passCheck(checkNumber),
            () -> openChecks.put(checkNumber, repeatCreate(entry, checkNumber))));
  }

  /** The reads may be stale, but a precondition is judged against the newest version. */
  private Cancellable repeatCreate(WrittenEntry entry, long checkNumber) {
    return store.putObject(
        entry.name,
        entry.body,
        new IfAbsent(),
        Priority.RENEWAL,
        (result, _) -> {
          if (result instanceof Failed failed && failed.cause() != Failed.Cause.PERMANENT) {
            return false;
          }
          if (result instanceof PreconditionFailed) {
            passCheck(checkNumber);
          } else {
            onMissing.run();
          }
          return true;
        });
  }

  private void passCheck(long checkNumber) {
    openChecks.remove(checkNumber);
    onPassed.run();
  }
}
