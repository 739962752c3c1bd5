package dev.wayline.core.commitlog;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fences one log and reads its tail, once for all the roots that a loop loads from it. A 404 proves
 * nothing, so it only decides where a fence is tried.
 */
final class LogReader {
  /** The slots that are read ahead of the last one that is known to exist. */
  private static final int READ_AHEAD_COUNT = 48;

  /** The log probably ends where this many slots in a row are missing. */
  private static final int END_MISS_COUNT = 3;

  /** A slot before the probable end is read this often before it is taken for a hole. */
  private static final int HOLE_MISS_COUNT = 4;

  /** More entries than a running writer starts during one read and one write. */
  private static final int FENCE_LEAD_COUNT = 8;

  /** Leaves half of the pool to the rows and request records of the loads that follow. */
  private static final double MAX_POOL_FRACTION = 0.5;

  private static final long POOL_RETRY_MILLIS = 10;

  private final Storage storage;
  private final long logId;
  private final MemoryPool pool;
  private final MemoryPool.Reservation memory;
  private final Map<Long, Slot> slots = new HashMap<>();
  private final Set<Replay> replays = new LinkedHashSet<>();

  /** What is known of one index. */
  private static final class Slot {
    @Nullable LogEntry content;
    @Nullable Failure damage;
    int missCount;
    boolean isReading;
    boolean isFencing;

    /** A fence has failed its precondition, and no read has shown why. */
    boolean isOccupied;

    boolean isKnown() {
      return content != null || damage != null;
    }

    boolean isFence() {
      return content != null && LogCodec.isFence(content);
    }
  }

  private static final class Replay {
    final List<LogEntry> entries = new ArrayList<>();
    final Consumer<List<LogEntry>> onEntries;
    final Consumer<Failure> onFailure;
    final Runnable onFailedRequest;
    long nextIndex;

    Replay(
        long nextIndex,
        Consumer<List<LogEntry>> onEntries,
        Consumer<Failure> onFailure,
        Runnable onFailedRequest) {
      this.nextIndex = nextIndex;
      this.onEntries = onEntries;
      this.onFailure = onFailure;
      this.onFailedRequest = onFailedRequest;
    }
  }

  LogReader(Storage storage, long logId) {
    this.storage = storage;
    this.logId = logId;
    this.pool = storage.stateMemory().getLoadLimit().getReadPool();
    this.memory = pool.openReservation();
  }

  /** Reports the entries from {@code firstIndex} up to a fence, in a later task. */
  Cancellable readTail(
      long firstIndex,
      Consumer<List<LogEntry>> onEntries,
      Consumer<Failure> onFailure,
      Runnable onFailedRequest) {
    Replay replay = new Replay(firstIndex, onEntries, onFailure, onFailedRequest);
    replays.add(replay);
    storage.loop().execute(this::reserveMemory);
    return () -> replays.remove(replay);
  }

  boolean isIdle() {
    return replays.isEmpty();
  }

  /** Ends the use of this reader, which must be idle. */
  void releaseMemory() {
    memory.releaseAll();
  }

  /** The tail's size is unknown, so this reserves that of one of this server's own logs. */
  private void reserveMemory() {
    if (isIdle()) {
      return;
    }
    long byteCount =
        Math.min(CommitLog.computeMaxTailBytes(storage.config()), pool.getCapacityBytes() / 4);
    if (memory.tryGrowTo(byteCount, MAX_POOL_FRACTION)) {
      advanceReplays();
    } else {
      storage.loop().schedule(POOL_RETRY_MILLIS, this::reserveMemory);
    }
  }

  private Slot getSlot(long index) {
    return slots.computeIfAbsent(index, _ -> new Slot());
  }

  private void advanceReplays() {
    for (Replay replay : List.copyOf(replays)) {
      if (replays.contains(replay)) {
        advanceReplay(replay);
      }
    }
  }

  private void advanceReplay(Replay replay) {
    Slot slot = getSlot(replay.nextIndex);
    while (slot.content != null && !slot.isFence()) {
      replay.entries.add(slot.content);
      slot = getSlot(++replay.nextIndex);
    }
    if (slot.damage != null) {
      replays.remove(replay);
      replay.onFailure.accept(slot.damage);
    } else if (slot.isFence()) {
      replays.remove(replay);
      replay.onEntries.accept(replay.entries);
    } else {
      startRequests(replay.nextIndex);
    }
  }

  /** Works on the slots from {@code firstIndex}, which is unknown, to the probable end. */
  private void startRequests(long firstIndex) {
    long endIndex = firstIndex;
    for (long index = firstIndex; index < endIndex + READ_AHEAD_COUNT; index++) {
      Slot slot = getSlot(index);
      if (slot.isFence()) {
        break;
      } else if (slot.isKnown() || slot.isOccupied) {
        endIndex = index + 1;
      } else if (slot.missCount == 0) {
        startRead(index, slot);
      }
    }
    for (long index = firstIndex; index < endIndex + END_MISS_COUNT; index++) {
      Slot slot = getSlot(index);
      if (slot.isFence()) {
        break;
      }
      startRead(index, slot);
      if (index < endIndex ? slot.missCount >= HOLE_MISS_COUNT : isProbableEnd(index, endIndex)) {
        startFence(index, slot);
      }
    }
  }

  private boolean isProbableEnd(long index, long endIndex) {
    for (long next = index; next < endIndex + END_MISS_COUNT && !getSlot(next).isFence(); next++) {
      if (getSlot(next).missCount == 0) {
        return false;
      }
    }
    return index == endIndex;
  }

  private void startRead(long index, Slot slot) {
    if (slot.isKnown() || slot.isReading) {
      return;
    }
    slot.isReading = true;
    String name = ObjectNames.getLogEntryName(logId, index);
    storage
        .store()
        .getObject(
            name,
            Priority.RENEWAL,
            (result, _) -> {
              if (result instanceof Failed) {
                reportFailedRequest();
                slot.isReading = !isIdle();
                return isIdle();
              }
              handleRead(name, slot, result);
              advanceReplays();
              return true;
            });
  }

  private void handleRead(String name, Slot slot, GetResult result) {
    slot.isReading = false;
    if (result instanceof Found found) {
      try {
        slot.content = slot.isKnown() ? slot.content : LogCodec.decodeEntry(found.body());
      } catch (CorruptObjectException e) {
        slot.damage = storage.store().reportCorruption(name, e.getMessage());
      }
    } else if (++slot.missCount > HOLE_MISS_COUNT) {
      slot.isReading = true;
      Backoff.scheduleRetry(
          storage.loop(),
          slot.missCount - HOLE_MISS_COUNT,
          () -> {
            slot.isReading = false;
            // A replay from a stale version can meet an entry that is deleted meanwhile.
            slot.isOccupied = false;
            advanceReplays();
          });
    }
  }

  private void startFence(long index, Slot slot) {
    if (slot.isKnown() || slot.isFencing || slot.isOccupied) {
      return;
    }
    slot.isFencing = true;
    storage
        .store()
        .putObject(
            ObjectNames.getLogEntryName(logId, index),
            LogCodec.FENCE,
            new IfAbsent(),
            Priority.RENEWAL,
            (result, _) -> {
              if (result instanceof Failed) {
                reportFailedRequest();
                slot.isFencing = !isIdle();
                return isIdle();
              }
              handleFence(slot, result);
              return true;
            });
  }

  private void handleFence(Slot slot, PutResult result) {
    slot.isFencing = false;
    if (result instanceof Written) {
      storage.counters().incrementCounter(Counter.LOG_FENCES);
      slot.content = slot.isKnown() ? slot.content : LogEntry.getDefaultInstance();
    } else if (result instanceof PreconditionFailed && !slot.isFence()) {
      slot.isOccupied = true;
      fenceAheadOfWriter();
    }
    advanceReplays();
  }

  /** A running writer would always be ahead of a fence at the end that the reads have shown. */
  private void fenceAheadOfWriter() {
    long lastIndex = -1;
    long lastFenceIndex = -1;
    for (Map.Entry<Long, Slot> entry : slots.entrySet()) {
      Slot slot = entry.getValue();
      if (slot.isFence()) {
        lastFenceIndex = Math.max(lastFenceIndex, entry.getKey());
      } else if (slot.isKnown() || slot.isOccupied) {
        lastIndex = Math.max(lastIndex, entry.getKey());
      }
    }
    if (lastFenceIndex < lastIndex && !isIdle()) {
      startFence(lastIndex + FENCE_LEAD_COUNT, getSlot(lastIndex + FENCE_LEAD_COUNT));
    }
  }

  private void reportFailedRequest() {
    replays.forEach(replay -> replay.onFailedRequest.run());
  }
}
