package dev.wayline.core.commitlog;

import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.RootVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** What a server's loops share: the IDs of their logs, and the readers of any log. Thread-safe. */
public final class ServerLogs {
  /** The loads of one failover start within about this time, and share a reader. */
  private static final long READER_CHECK_MILLIS = 250;

  private final List<Storage> storages;

  /** A reader is used only on the loop that its log's ID selects. */
  private final Map<Long, LogReader> readersByLogId = new HashMap<>();

  /** The IDs count up from the random process ID, so that the process recognizes its logs. */
  private final long firstId;

  private final Set<Long> openIds = new HashSet<>();
  private long openedCount;

  public ServerLogs(List<Storage> storages) {
    this.storages = List.copyOf(storages);
    this.firstId = storages.getFirst().processClocks().getLocalProcessId();
  }

  public long getFirstId() {
    return firstId;
  }

  public synchronized boolean hasOpenedLog() {
    return openedCount > 0;
  }

  /** Returns whether this process wrote {@code logId}, and will acknowledge nothing more of it. */
  public synchronized boolean hasClosed(long logId) {
    return Long.compareUnsigned(logId - firstId, openedCount) < 0 && !openIds.contains(logId);
  }

  /**
   * Fences the log that {@code checkpoint} names, and replays it. The callbacks run on {@code
   * loop}. Like the checkpoint, the result may be stale until a CAS on the checkpoint has
   * succeeded.
   */
  public Cancellable replayLog(
      Loop loop,
      int shardIndex,
      RootVersion checkpoint,
      Consumer<LogReplay.Result> onResult,
      Runnable onFailedRequest) {
    long logId = checkpoint.getLogPosition().getLogId();
    Storage storage = storages.get(Math.floorMod(logId, storages.size()));
    LogReplay replay = new LogReplay(loop, shardIndex, checkpoint, onResult, onFailedRequest);
    storage.loop().execute(() -> getReader(storage, logId).addReplay(replay));
    return replay;
  }

  synchronized long allocateId() {
    long logId = firstId + openedCount++;
    openIds.add(logId);
    return logId;
  }

  synchronized void recordClose(long logId) {
    openIds.remove(logId);
  }

  private synchronized LogReader getReader(Storage storage, long logId) {
    return readersByLogId.computeIfAbsent(
        logId,
        _ -> {
          storage.loop().schedule(READER_CHECK_MILLIS, () -> dropIfIdle(storage, logId));
          return new LogReader(storage, logId);
        });
  }

  private synchronized void dropIfIdle(Storage storage, long logId) {
    if (getReader(storage, logId).tryClose()) {
      readersByLogId.remove(logId);
    } else {
      storage.loop().schedule(READER_CHECK_MILLIS, () -> dropIfIdle(storage, logId));
    }
  }
}
