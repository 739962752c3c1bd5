package dev.wayline.backup;

import dev.wayline.core.commitlog.LogReplay;
import dev.wayline.core.commitlog.StoredEntry;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootReplay;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Reads the versions that follow a shard's checkpoint in a commit log. */
final class StoredLog {
  private static final int CONCURRENCY = 8;

  private final BlockingStore store;
  private final long logId;

  /** The highest that an entry after a fence has shown. */
  private long acknowledgedCount;

  private StoredLog(BlockingStore store, long logId) {
    this.store = store;
    this.logId = logId;
  }

  /**
   * Returns the newest version of a root whose confirmed object is {@code checkpoint}. As a server
   * does, it ends the log with a fence, since a 404 would not prove the end.
   *
   * @param onLoss receives the error of each damaged or lost entry. If it returns, the replay
   *     continues, and applies the later deltas unless one of this shard is missing.
   */
  static RootVersion replayLog(
      BlockingStore store, RootId root, RootVersion checkpoint, Consumer<BackupException> onLoss) {
    StoredLog log = new StoredLog(store, checkpoint.getLogPosition().getLogId());
    RootReplay replay = new RootReplay(root.index(), checkpoint);
    for (long index = checkpoint.getLogPosition().getIndex(); ; index++) {
      try {
        if (!log.tryApplyEntry(index, replay)) {
          return replay.buildVersion();
        }
      } catch (BackupException e) {
        if (!e.isDamage()) {
          throw e;
        }
        onLoss.accept(e);
      }
    }
  }

  /** Returns false if the log ends at {@code index}. */
  private boolean tryApplyEntry(long index, RootReplay replay) {
    String name = ObjectNames.getLogEntryName(logId, index);
    try {
      StoredEntry entry = readOrFence(name);
      if (entry.isFence() && wasAcknowledged(index)) {
        throw new CorruptObjectException("the store has lost it; run `wayline recover`");
      }
      entry.applyTo(replay);
      return !entry.isFence();
    } catch (CorruptObjectException e) {
      throw new BackupException(name, e);
    }
  }

  private StoredEntry readOrFence(String name) throws CorruptObjectException {
    Found found = store.findObject(name);
    return StoredEntry.decodeEntry(
        found != null ? found.body() : store.createObject(name, StoredEntry.FENCE_BODY));
  }

  private boolean wasAcknowledged(long index) {
    if (index >= acknowledgedCount) {
      var indexes = LongStream.rangeClosed(index + 1, index + LogReplay.MAX_HOLE_COUNT).boxed();
      acknowledgedCount =
          Collections.max(
              Parallel.mapAll(indexes.toList(), CONCURRENCY, this::readAcknowledgedCount));
    }
    return index < acknowledgedCount;
  }

  /** Returns 0 if the slot at {@code index} has a fence, or is damaged. */
  private long readAcknowledgedCount(long index) {
    try {
      return readOrFence(ObjectNames.getLogEntryName(logId, index)).acknowledgedCount();
    } catch (CorruptObjectException e) {
      return 0;
    } catch (BackupException e) {
      if (e.isDamage()) {
        return 0;
      }
      throw e;
    }
  }
}
