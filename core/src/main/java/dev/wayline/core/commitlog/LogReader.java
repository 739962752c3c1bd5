package dev.wayline.core.commitlog;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.commitlog.LogReplay.Damaged;
import dev.wayline.core.commitlog.LogReplay.Hole;
import dev.wayline.core.commitlog.LogReplay.Replayed;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fences one log and reads its tail, once for all the roots that a server loads from it. A 404
 * proves nothing, so it only decides where a fence is tried.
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

  /** The reads in flight until the size of an entry is known. */
  private static final int INITIAL_READ_COUNT = 16;

  /** Damaged values are dropped, so damage in transit must be ruled out first. */
  private static final int MIN_DAMAGED_READ_COUNT = 8;

  private final Storage storage;
  private final long logId;
  private final MemoryPool.Reservation memory;

  /** The part of the reservation that is for the reads in flight. */
  private final long windowBytes;

  private final Map<Long, Slot> slots = new HashMap<>();
  private final List<LogReplay> replays = new ArrayList<>();
  private long acknowledgedCount;
  private long cachedBytes;
  private long readEntryCount;
  private long readEntryBytes;
  private int readCount;
  private boolean isAdmitted;

  /** The tail does not fit, so the entries are applied in order and then dropped. */
  private boolean isStreaming;

  /** What is known of one index. */
  private static final class Slot {
    @Nullable StoredEntry content;
    @Nullable Failure damage;
    int missCount;
    int damagedReadCount;
    boolean isReading;
    boolean isFencing;

    /** A fence has failed its precondition, and no read has shown why. */
    boolean isOccupied;

    boolean isKnown() {
      return content != null || damage != null;
    }

    boolean isFence() {
      return content != null && content.isFence();
    }
  }

  LogReader(Storage storage, long logId) {
    this.storage = storage;
    this.logId = logId;
    MemoryPool pool = storage.stateMemory().getLoadLimit().getReadPool();
    this.memory = pool.openReservation();
    this.windowBytes =
        Math.min(LogReplay.computeUsualTailBytes(storage.config()), pool.getCapacityBytes() / 4)
            / 2;
  }

  void addReplay(LogReplay replay) {
    replays.add(replay);
    reserveMemory();
  }

  /** Ends the use of this reader, unless it has a replay. */
  boolean tryClose() {
    if (!isIdle()) {
      return false;
    }
    memory.releaseAll();
    return true;
  }

  private boolean isIdle() {
    replays.removeIf(LogReplay::isCancelled);
    return replays.isEmpty();
  }

  /** The tail's size is unknown, so the reservation grows as its entries arrive. */
  private void reserveMemory() {
    if (isIdle()) {
      return;
    }
    if (memory.tryGrowTo(2 * windowBytes, MAX_POOL_FRACTION)) {
      isAdmitted = true;
      advanceReplays();
    } else {
      storage.loop().schedule(POOL_RETRY_MILLIS, this::reserveMemory);
    }
  }

  private Slot getSlot(long index) {
    return slots.computeIfAbsent(index, _ -> new Slot());
  }

  private void advanceReplays() {
    if (isIdle() || !isAdmitted) {
      return;
    }
    replays.removeIf(this::tryFinishReplay);
    long firstIndex = replays.stream().mapToLong(replay -> replay.nextIndex).min().orElse(-1);
    if (isStreaming) {
      dropEntriesBefore(firstIndex);
    }
    for (LogReplay replay : replays) {
      if (!isStreaming || replay.nextIndex == firstIndex) {
        startRequests(replay.nextIndex);
      }
    }
  }

  private boolean tryFinishReplay(LogReplay replay) {
    Slot slot = getSlot(replay.nextIndex);
    try {
      for (; slot.content != null && !slot.isFence(); slot = getSlot(++replay.nextIndex)) {
        slot.content.applyTo(replay.root);
      }
    } catch (CorruptObjectException e) {
      String name = ObjectNames.getLogEntryName(logId, replay.nextIndex);
      replay.reportResult(new Damaged(storage.store().reportCorruption(name, e.getMessage())));
      return true;
    }
    if (slot.damage != null) {
      replay.reportResult(new Damaged(slot.damage));
    } else if (slot.isFence() && replay.nextIndex < acknowledgedCount) {
      replay.reportResult(new Hole());
    } else if (slot.isFence() && tryReadBeyondFence(replay.nextIndex)) {
      replay.reportResult(new Replayed(replay.root.buildVersion()));
    } else {
      return false;
    }
    return true;
  }

  /** Returns whether each slot that could show {@code fenceIndex} to be a hole has been read. */
  private boolean tryReadBeyondFence(long fenceIndex) {
    boolean isRead = true;
    for (long index = fenceIndex + 1; index <= fenceIndex + LogReplay.MAX_HOLE_COUNT; index++) {
      Slot slot = getSlot(index);
      if (!slot.isKnown() && slot.missCount == 0) {
        isRead = false;
        startRead(index, slot);
      }
    }
    return isRead;
  }

  private void dropEntriesBefore(long endIndex) {
    slots.forEach(
        (index, slot) -> {
          if (index < endIndex && slot.content != null && !slot.isFence()) {
            cachedBytes -= slot.content.countDeltaBytes();
            slot.content = null;
            slot.missCount = 0;
            slot.isOccupied = false;
          }
        });
  }

  /** Returns how many entries of the mean size fit in {@link #windowBytes}. */
  private long computeMaxReadCount() {
    return readEntryCount == 0
        ? INITIAL_READ_COUNT
        : Math.max(END_MISS_COUNT, windowBytes * readEntryCount / readEntryBytes);
  }

  /** Works on the slots from {@code firstIndex} to the probable end. */
  private void startRequests(long firstIndex) {
    long limitIndex = isStreaming ? firstIndex + computeMaxReadCount() : Long.MAX_VALUE;
    long endIndex = firstIndex;
    for (long index = firstIndex;
        index < Math.min(endIndex + READ_AHEAD_COUNT, limitIndex);
        index++) {
      Slot slot = getSlot(index);
      if (slot.isFence()) {
        break;
      } else if (slot.isKnown() || slot.isOccupied) {
        endIndex = index + 1;
      } else if (slot.missCount == 0) {
        startRead(index, slot);
      }
    }
    for (long index = firstIndex;
        index < Math.min(endIndex + END_MISS_COUNT, limitIndex);
        index++) {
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
    if (slot.isKnown() || slot.isReading || readCount >= computeMaxReadCount()) {
      return;
    }
    slot.isReading = true;
    readCount++;
    String name = ObjectNames.getLogEntryName(logId, index);
    storage
        .store()
        .getObject(
            name,
            Priority.RENEWAL,
            (result, _) -> {
              if (result instanceof Failed) {
                reportFailedRequest();
              }
              boolean isFinished = isIdle() || tryHandleRead(name, slot, result);
              if (isFinished) {
                readCount--;
                slot.isReading = false;
                delayRepeatedRead(slot);
                advanceReplays();
              }
              return isFinished;
            });
  }

  /** Returns false if the read must be repeated. */
  private boolean tryHandleRead(String name, Slot slot, GetResult result) {
    if (!(result instanceof Found found)) {
      slot.missCount += result instanceof Failed ? 0 : 1;
      return !(result instanceof Failed);
    }
    try {
      StoredEntry entry = StoredEntry.decodeEntry(found.body());
      if (!entry.isIntact()) {
        if (++slot.damagedReadCount < MIN_DAMAGED_READ_COUNT) {
          return false;
        }
        var _ = storage.store().reportCorruption(name, "its checksum does not match");
      }
      if (!slot.isKnown()) {
        cacheEntry(slot, entry);
      }
    } catch (CorruptObjectException e) {
      slot.damage = storage.store().reportCorruption(name, e.getMessage());
    }
    return true;
  }

  private void cacheEntry(Slot slot, StoredEntry entry) {
    slot.content = entry;
    if (!entry.isFence()) {
      acknowledgedCount = Math.max(acknowledgedCount, entry.acknowledgedCount());
      readEntryCount++;
      readEntryBytes += entry.countDeltaBytes();
      cachedBytes += entry.countDeltaBytes();
      isStreaming = isStreaming || !memory.tryGrowTo(cachedBytes + windowBytes, MAX_POOL_FRACTION);
    }
  }

  private void delayRepeatedRead(Slot slot) {
    if (!slot.isKnown() && slot.missCount > HOLE_MISS_COUNT) {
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
            StoredEntry.FENCE_BODY,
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
      slot.content = slot.isKnown() ? slot.content : StoredEntry.FENCE;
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
    replays.forEach(LogReplay::reportFailedRequest);
  }
}
