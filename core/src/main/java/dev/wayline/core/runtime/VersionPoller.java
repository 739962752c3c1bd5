package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.expiry.RootConflicts;
import dev.wayline.core.expiry.ServiceClock;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.RootVersion;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Reads one loop's awaited roots while the view is split, because only the store then shows the
 * other owner's releases, writes and enqueues. A commit would make that owner lose a CAS.
 */
final class VersionPoller {
  private static final int INTERVAL_TICK_COUNT = 2;
  private static final long INTERVAL_MILLIS = INTERVAL_TICK_COUNT * ServiceClock.TICK_MILLIS;
  private static final int MAX_READ_COUNT = 4;

  private final Storage storage;
  private final Map<RootId, RootCache> caches;
  private final SequencedSet<RootId> dueRoots = new LinkedHashSet<>();
  private long tickCount;
  private int readCount;

  VersionPoller(Storage storage, Map<RootId, RootCache> caches) {
    this.storage = storage;
    this.caches = caches;
  }

  void countTick() {
    if (++tickCount % INTERVAL_TICK_COUNT != 0) {
      return;
    }
    if (!storage.stalls().getConflicts().isViewSplit(storage.loop().getMonotonicMillis())) {
      dueRoots.clear();
      return;
    }
    dueRoots.retainAll(caches.keySet());
    caches.forEach(
        (id, cache) -> {
          // Its calls may have arrived before the split was known.
          cache.getOpenCalls().reportCalls();
          if (recordWaits(cache)) {
            dueRoots.add(id);
          }
        });
    startReads();
  }

  /** Records the queues that consumers wait for, and returns whether a client awaits the root. */
  private boolean recordWaits(RootCache cache) {
    RootConflicts conflicts = storage.stalls().getConflicts();
    long expiryMillis = storage.loop().getMonotonicMillis() + 2 * INTERVAL_MILLIS;
    boolean isAwaited = false;
    for (Call call : cache.getOpenCalls().getCalls()) {
      Command command = call.getCommand();
      if (command.hasDequeue()) {
        conflicts.recordAwaitedQueue(command.getQueue().getName(), expiryMillis);
      }
      isAwaited |=
          switch (command.getOperationCase()) {
            case ACQUIRE, GET_STATE, DEQUEUE, AWAIT_RELEASE -> true;
            // A consumer waits at one partition for the messages of all.
            case AWAIT_LOAD -> conflicts.isQueueAwaited(command.getQueue().getName());
            default -> false;
          };
    }
    return isAwaited;
  }

  private static void compareVersion(RootCache cache, ByteString body) {
    RootVersion version;
    try {
      version = Envelope.decodeObject(body, Envelope.Kind.ROOT, RootVersion.parser());
    } catch (CorruptObjectException e) {
      return; // The root's next load reports it.
    }
    ByteString content =
        version.getResident().toByteString().concat(version.getPaged().toByteString());
    cache.reloadIfChanged(version.getSequence(), Digests.computeMd5Hex(content));
  }

  private void startReads() {
    while (readCount < MAX_READ_COUNT && !dueRoots.isEmpty()) {
      RootId id = dueRoots.removeFirst();
      RootCache cache = caches.get(id);
      if (cache != null && cache.isReady()) {
        readVersion(id, cache);
      }
    }
  }

  private void readVersion(RootId id, RootCache cache) {
    readCount++;
    storage
        .store()
        .getObject(
            ObjectNames.getRootName(id),
            Priority.NORMAL,
            (result, _) -> {
              readCount--;
              if (result instanceof Found found) {
                compareVersion(cache, found.body());
              }
              startReads();
              return true;
            });
  }
}
