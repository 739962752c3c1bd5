package dev.wayline.core.objectstore;

import dev.wayline.core.async.Backoff;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames.DataName;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.core.proto.Blob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Deletes objects that can never be referenced again, in bulk, one request at a time. Its delays
 * only spare slow readers a retry. What it drops or fails to delete is found later as an orphan.
 */
public final class Deleter {
  /** How long {@link #pinBlob} keeps a blob. */
  public static final long HOLD_MILLIS = 40_000;

  private static final int MAX_HOLD_COUNT = 100_000;
  private static final long BATCH_MILLIS = 2000;
  private static final long BLOB_GRACE_MILLIS = 30_000;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final long MAX_PENDING_BYTES = 8 << 20;
  private static final int NAME_OVERHEAD_BYTES = 80;
  private static final int MIN_PAGE_SIZE = 32;

  private final Loop loop;
  private final StoreClient store;
  private final Queue<Deletion> pending =
      new PriorityQueue<>(Comparator.comparingLong(Deletion::dueMillis));

  /** By the blobs' nonces, earliest first. */
  private final SequencedMap<Long, Long> holdEndMillisByNonce = new LinkedHashMap<>();

  private long pendingBytes;
  private int pageSize = ObjectStore.MAX_DELETE_COUNT;
  private boolean isRunning;

  private record Deletion(String name, long dueMillis) {}

  Deleter(Loop loop, StoreClient store) {
    this.loop = loop;
    this.store = store;
  }

  public void deleteObject(String name) {
    addDeletion(name, BATCH_MILLIS);
  }

  public void deleteBlob(RootId root, String key, Blob blob) {
    for (int index = 0; index < blob.getChunkCrc32CCount(); index++) {
      deleteChunk(ObjectNames.getChunkName(root, key, blob, index));
    }
  }

  /** Leaves the chunk's readers time to call {@link #pinBlob}, also after a change of owner. */
  public void deleteChunk(String name) {
    addDeletion(name, BLOB_GRACE_MILLIS);
  }

  /** Keeps a blob that is being read, whether or not its deletion has been requested yet. */
  public void pinBlob(long nonce) {
    holdEndMillisByNonce.putLast(nonce, loop.getMonotonicMillis() + HOLD_MILLIS);
    removeEndedHolds();
  }

  private void removeEndedHolds() {
    while (!holdEndMillisByNonce.isEmpty()
        && (holdEndMillisByNonce.size() > MAX_HOLD_COUNT
            || holdEndMillisByNonce.sequencedValues().getFirst() <= loop.getMonotonicMillis())) {
      holdEndMillisByNonce.pollFirstEntry();
    }
  }

  private @Nullable Long findHoldEndMillis(String name) {
    DataName parsed = holdEndMillisByNonce.isEmpty() ? null : ObjectNames.parseDataName(name);
    return parsed == null ? null : holdEndMillisByNonce.get(parsed.nonce());
  }

  private void addDeletion(String name, long delayMillis) {
    if (pendingBytes < MAX_PENDING_BYTES) {
      pending.add(new Deletion(name, loop.getMonotonicMillis() + delayMillis));
      pendingBytes += name.length() + NAME_OVERHEAD_BYTES;
    }
    if (!isRunning) {
      scheduleNextPage(BATCH_MILLIS);
    }
  }

  private void scheduleNextPage(long delayMillis) {
    isRunning = !pending.isEmpty();
    if (isRunning) {
      loop.schedule(delayMillis, this::startPage);
    }
  }

  /** Each name counts as a write against the store's rate limit, so cleanup yields to calls. */
  private void startPage() {
    if (store.isPacingWrites()) {
      pageSize = MIN_PAGE_SIZE;
      if (pendingBytes < MAX_PENDING_BYTES / 2) {
        scheduleNextPage(BATCH_MILLIS);
        return;
      }
    }
    removeEndedHolds();
    long nowMillis = loop.getMonotonicMillis();
    List<String> names = new ArrayList<>();
    while (names.size() < pageSize
        && !pending.isEmpty()
        && pending.element().dueMillis <= nowMillis) {
      String name = pending.remove().name;
      Long holdEndMillis = findHoldEndMillis(name);
      if (holdEndMillis != null && holdEndMillis > nowMillis) {
        pending.add(new Deletion(name, holdEndMillis));
      } else {
        names.add(name);
        pendingBytes -= name.length() + NAME_OVERHEAD_BYTES;
      }
    }
    pageSize = Math.min(pageSize + MIN_PAGE_SIZE, ObjectStore.MAX_DELETE_COUNT);
    if (names.isEmpty()) {
      scheduleNextPage(BATCH_MILLIS);
    } else {
      deletePage(names, 1);
    }
  }

  private void deletePage(List<String> names, int attemptCount) {
    store.deleteObjects(
        names,
        result -> {
          List<String> remainingNames =
              switch (result) {
                case Deleted _ -> List.of();
                case PartlyDeleted partial -> partial.remainingNames();
                case Failed _ -> names;
              };
          store.counters.addToCounter(
              Counter.DELETED_OBJECTS, names.size() - remainingNames.size());
          if (remainingNames.isEmpty()) {
            scheduleNextPage(names.size() == ObjectStore.MAX_DELETE_COUNT ? 0 : BATCH_MILLIS);
          } else if (attemptCount < MAX_ATTEMPT_COUNT) {
            Backoff.scheduleRetry(
                loop, attemptCount, () -> deletePage(remainingNames, attemptCount + 1));
          } else {
            scheduleNextPage(BATCH_MILLIS);
          }
        });
  }
}
