package dev.wayline.core.commitlog;

import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.port.ObjectStore.Found;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads back the newest writes that a log's next entry depends on: entries, and root objects that
 * name the log. A create succeeds on a store that has lost them, and no replay would reach it.
 *
 * <p>A rollback undoes all writes after some time. So a write needs no further read once one has
 * found it after a later write was stored: the later one cannot survive without it.
 */
final class WriteVerifier {
  /** Stale reads are repeated promptly this often, and then count as a loss. */
  private static final int MAX_READ_COUNT = 6;

  private final StoreClient store;
  private final Set<StoredWrite> writes = new LinkedHashSet<>();

  /** An object that the store has acknowledged. */
  static final class StoredWrite {
    private final String name;
    private final String tag;
    private final Runnable onMissing;
    private boolean hasLaterWrite;

    /** {@code onMissing} must keep whatever depends on the object from being acknowledged. */
    StoredWrite(String name, String tag, Runnable onMissing) {
      this.name = name;
      this.tag = tag;
      this.onMissing = onMissing;
    }

    /** An entry that was sent after this write's acknowledgement has been stored. */
    void recordLaterWrite() {
      hasLaterWrite = true;
    }
  }

  WriteVerifier(StoreClient store) {
    this.store = store;
  }

  void addWrite(StoredWrite write) {
    writes.add(write);
  }

  /** Follows the replacement of an object, or precedes its deletion. */
  void removeWrite(String name) {
    writes.removeIf(write -> write.name.equals(name));
  }

  void removeAllWrites() {
    writes.clear();
  }

  List<StoredWrite> listWrites() {
    return List.copyOf(writes);
  }

  /** Runs {@code onDone} once a read has found {@code write}, or its {@code onMissing} has run. */
  void verifyWrite(StoredWrite write, Runnable onDone) {
    boolean isLastRead = write.hasLaterWrite;
    store.getTag(
        write.name,
        Priority.RENEWAL,
        (result, request) -> {
          if (result instanceof Found found && found.tag().equals(write.tag)) {
            if (isLastRead) {
              writes.remove(write);
            }
          } else if (request.getResultCount() < MAX_READ_COUNT && writes.contains(write)) {
            return false;
          } else if (writes.remove(write)) {
            write.onMissing.run();
          }
          onDone.run();
          return true;
        });
  }
}
