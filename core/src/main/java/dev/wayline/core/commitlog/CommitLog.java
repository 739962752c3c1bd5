package dev.wayline.core.commitlog;

import com.google.protobuf.ByteString;
import dev.wayline.core.commitlog.EntryVerifier.WrittenEntry;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoreGuard;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Writes one log, from its first checkpoint until it closes. Its ID is never used again. */
public final class CommitLog {
  private static final int MAX_IN_FLIGHT_COUNT = 16;

  /** An entry takes no further delta beyond this size, and none starts while this is in flight. */
  private static final int MAX_IN_FLIGHT_BYTES = 32 << 20;

  /** Checkpoints that fall this many times behind close the log, which bounds a replay. */
  private static final int MAX_TAIL_FACTOR = 4;

  /**
   * A log that fills its usual tail sooner than this gets a longer one. Most messages have left by
   * then, and so are never flushed. See journal/decisions/log-tail.md.
   */
  private static final long MIN_TAIL_MILLIS = 2000;

  /** An entry that takes this long beyond the usual latency closes the log. */
  private static final long ENTRY_TIMEOUT_MILLIS = 1500;

  private static final int TIMEOUT_INTERVAL_COUNT = 8;

  /** At most twice as many entries lie between two writes of the rollback marker. */
  private static final int MARKER_INTERVAL_COUNT = LogReplay.MAX_HOLE_COUNT / 4;

  /** A log is busy for this long after two entries have overlapped, unless it has a gap. */
  private static final long BUSY_MILLIS = 500;

  private static final long MAX_BUSY_GAP_MILLIS = 100;

  private final Storage storage;
  private final ServerLogs serverLogs;
  private final Loop loop;
  private final LongSupplier intervalMillis;
  private final EntryVerifier verifier;
  private final long id;

  /** A replay's work is measured in bytes, and each entry counts for this many more. */
  private final long entryOverheadBytes;

  private final long usualTailBytes;

  /** In the order of their positions. */
  private final SequencedSet<Pin> pins = new LinkedHashSet<>();

  private final SequencedSet<Member> waitingMembers = new LinkedHashSet<>();
  private final Deque<PendingEntry> pendingEntries = new ArrayDeque<>();
  private long nextIndex;
  private long acknowledgedCount;
  private long deletedCount;
  private long initialOutageCount;

  /** The checks that the next entry awaits. Later ones would delay it whenever a read is stale. */
  private long dueCheckCount;

  private long totalBytes;
  private long inFlightBytes;
  private long lastEntryMillis;
  private long lastStoredMillis;
  private long busyEndMillis = Long.MIN_VALUE;
  private long nextStartMillis;
  private long markerRequestMillis;
  private double dueCheckpointCount;
  private @Nullable Cancellable entryTimer;
  private boolean isEntryScheduled;
  private boolean isClosing;
  private boolean isClosed;

  /** The encoded changes that lead to the version {@code sequence} of a shard. */
  public record Delta(int shardIndex, long sequence, ByteString body) {}

  /** A root that commits through the log. */
  public interface Member {
    /** Builds the root's next version, or returns null if the root has left {@code log}. */
    @Nullable Delta buildDelta(CommitLog log);

    /** The log has the root's version {@code sequence}, and no fence precedes it. */
    void onAcknowledged(CommitLog log, long sequence);

    /** Starts to move the root's pin forward, or returns false if that is in progress. */
    boolean tryStartCheckpoint();

    void onLogClosed(CommitLog log);
  }

  /** Keeps the entries that one version of a root object needs, if that may be the stored one. */
  public final class Pin {
    private final Member member;
    private final long index = nextIndex;
    private final long precedingBytes = totalBytes;

    private Pin(Member member) {
      this.member = member;
    }

    public CommitLog getLog() {
      return CommitLog.this;
    }

    public LogPosition getPosition() {
      return LogPosition.newBuilder().setLogId(id).setIndex(index).build();
    }

    /** Follows a successful CAS of a later version. */
    public void release() {
      pins.remove(this);
      deleteUnpinnedEntries();
    }
  }

  private record LoggedVersion(Member member, long sequence) {}

  private static final class PendingEntry {
    final List<LoggedVersion> versions = new ArrayList<>();
    Cancellable writer = Cancellable.NONE;
    Cancellable timeout = Cancellable.NONE;
    long requiredCheckCount;
    int byteCount;
    boolean isStored;
  }

  /** {@code intervalMillis} is the least time between the starts of two entries. */
  CommitLog(Storage storage, ServerLogs serverLogs, LongSupplier intervalMillis) {
    this.serverLogs = serverLogs;
    this.storage = storage;
    this.loop = storage.loop();
    this.intervalMillis = intervalMillis;
    this.verifier = new EntryVerifier(storage.store(), this::acknowledgeEntries, this::close);
    this.id = serverLogs.allocateId();
    this.usualTailBytes = LogReplay.computeUsualTailBytes(storage.config());
    this.lastEntryMillis = loop.getMonotonicMillis();
    this.entryOverheadBytes = usualTailBytes / LogReplay.MAX_TAIL_COUNT;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Starts no further entry. One that is abandoned in flight would stay until the next sweep. */
  void closeAfterPendingEntries() {
    isClosing = true;
    scheduleEntry();
  }

  boolean hasFailedFirstEntry() {
    return isClosed && nextIndex > 0 && acknowledgedCount == 0;
  }

  /** Returns the position for a version that has all of the member's deltas so far. */
  public Pin addPin(Member member) {
    Pin pin = new Pin(member);
    pins.add(pin);
    return pin;
  }

  /** Gives {@code member} a part of the next entry. */
  public void requestDelta(Member member) {
    waitingMembers.add(member);
    scheduleEntry();
  }

  /**
   * Starts the next entry now, since a contended key waits for it. The entry after it keeps its
   * time, so the rate of entries does not rise.
   */
  public void expediteEntry() {
    long delayMillis = nextStartMillis - loop.getMonotonicMillis();
    if (entryTimer != null && delayMillis <= intervalMillis.getAsLong()) {
      entryTimer.cancel();
      entryTimer = null;
      loop.execute(this::startEntry);
    }
  }

  /** Stops writing and acknowledging. The entries in flight may still be applied. */
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    serverLogs.recordClose(id);
    storage.counters().incrementCounter(Counter.CLOSED_LOGS);
    for (PendingEntry entry : pendingEntries) {
      entry.writer.cancel();
      entry.timeout.cancel();
    }
    pendingEntries.clear();
    verifier.cancelChecks();
    waitingMembers.clear();
    List.copyOf(pins).forEach(pin -> pin.member.onLogClosed(this));
  }

  private void scheduleEntry() {
    if (isClosing && pendingEntries.isEmpty()) {
      close();
    }
    if (isClosing
        || isEntryScheduled
        || waitingMembers.isEmpty()
        || pendingEntries.size() >= MAX_IN_FLIGHT_COUNT
        || inFlightBytes >= MAX_IN_FLIGHT_BYTES) {
      return;
    }
    isEntryScheduled = true;
    long delayMillis = nextStartMillis - loop.getMonotonicMillis();
    if (delayMillis > 0) {
      entryTimer = loop.schedule(delayMillis, this::startEntry);
    } else {
      // The loop's queued tasks may add to it.
      loop.execute(this::startEntry);
    }
  }

  private void startEntry() {
    entryTimer = null;
    // A checkpoint that is built with a delta names the position after this entry.
    long index = nextIndex++;
    PendingEntry entry = new PendingEntry();
    Map<Integer, ByteString> deltas = new LinkedHashMap<>();
    // A member that asks again meanwhile waits for the next entry.
    for (int count = waitingMembers.size();
        count > 0 && !isClosed && entry.byteCount < MAX_IN_FLIGHT_BYTES;
        count--) {
      Member member = waitingMembers.removeFirst();
      Delta delta = member.buildDelta(this);
      if (delta != null) {
        deltas.put(delta.shardIndex, delta.body);
        entry.versions.add(new LoggedVersion(member, delta.sequence));
        entry.byteCount += delta.body.size();
      }
    }
    if (deltas.isEmpty()) {
      nextIndex = index;
    } else if (!isClosed) {
      writeEntry(index, entry, StoredEntry.encodeEntry(deltas, acknowledgedCount));
      requestCheckpoints(entry.byteCount + entryOverheadBytes);
    }
    isEntryScheduled = false;
    scheduleEntry();
  }

  private void writeEntry(long index, PendingEntry entry, ByteString body) {
    storage.counters().incrementCounter(Counter.LOG_ENTRIES);
    long entryIntervalMillis = intervalMillis.getAsLong();
    nextStartMillis = Math.max(nextStartMillis, loop.getMonotonicMillis()) + entryIntervalMillis;
    List<WrittenEntry> predecessors = verifier.listNewestEntries();
    // An entry in flight will start these checks. Without one, the last entry may be of any age.
    if (!pendingEntries.isEmpty()) {
      busyEndMillis = loop.getMonotonicMillis() + BUSY_MILLIS;
    } else if (!isBusy()) {
      predecessors.forEach(verifier::startCheck);
      dueCheckCount = verifier.getStartedCheckCount();
    }
    entry.requiredCheckCount = dueCheckCount;
    dueCheckCount = verifier.getStartedCheckCount();
    pendingEntries.add(entry);
    inFlightBytes += entry.byteCount;
    String name = ObjectNames.getLogEntryName(id, index);
    if (index == 0) {
      initialOutageCount = getOutageCount();
    }
    if (index % MARKER_INTERVAL_COUNT == 0) {
      requestMarkerWrite(name);
    }
    Consumer<String> onStored =
        tag -> {
          verifier.recordStored(new WrittenEntry(index, name, body, tag), predecessors);
          handleStored(entry);
        };
    EntryWriter writer =
        new EntryWriter(
            storage.store(), name, body, tag -> tag.ifPresentOrElse(onStored, this::close));
    entry.writer = writer;
    // The log's prefix or endpoint may be failing, while those of its roots work.
    entry.timeout =
        loop.schedule(
            ENTRY_TIMEOUT_MILLIS + TIMEOUT_INTERVAL_COUNT * entryIntervalMillis, this::close);
    writer.start();
  }

  /** A rollback that undoes no write of the marker leaves a hole, which a replay must find. */
  private void requestMarkerWrite(String entryName) {
    StoreGuard.Barrier barrier = storage.store().getGuard().findBarrier(entryName);
    if (barrier != null) {
      barrier.requestWriteCheckSince(markerRequestMillis);
    }
    markerRequestMillis = loop.getMonotonicMillis();
  }

  /**
   * A lagging loop often starts an entry just after the last one was stored. A read before each of
   * those would delay its acks, and follow-ups would fall behind.
   */
  private boolean isBusy() {
    long nowMillis = loop.getMonotonicMillis();
    return nowMillis < busyEndMillis && nowMillis - lastStoredMillis <= MAX_BUSY_GAP_MILLIS;
  }

  private long getOutageCount() {
    return storage.store().getGuard().getOutageCount(ObjectNames.getLogEntryName(id, 0));
  }

  private void handleStored(PendingEntry entry) {
    // A store that restarts may lose its last entries, and no replay would get past that hole.
    // The CAS with which each root continues stores their deltas again.
    if (getOutageCount() != initialOutageCount) {
      close();
      return;
    }
    entry.isStored = true;
    lastStoredMillis = loop.getMonotonicMillis();
    acknowledgeEntries();
  }

  private void acknowledgeEntries() {
    while (!pendingEntries.isEmpty()
        && pendingEntries.getFirst().isStored
        && verifier.hasPassedChecks(pendingEntries.getFirst().requiredCheckCount)) {
      PendingEntry acknowledged = pendingEntries.removeFirst();
      acknowledged.timeout.cancel();
      acknowledgedCount++;
      inFlightBytes -= acknowledged.byteCount;
      acknowledged.versions.forEach(
          version -> version.member.onAcknowledged(this, version.sequence));
    }
    scheduleEntry();
  }

  /** Spreads one checkpoint of each root evenly over the tail. */
  private void requestCheckpoints(long addedBytes) {
    totalBytes += addedBytes;
    long maxTailBytes = LogReplay.computeMaxTailBytes(storage.config(), pins.size());
    if (totalBytes - pins.getFirst().precedingBytes > MAX_TAIL_FACTOR * maxTailBytes) {
      close();
      return;
    }
    long nowMillis = loop.getMonotonicMillis();
    double tailFraction =
        Math.clamp(
            (double) (nowMillis - lastEntryMillis) / MIN_TAIL_MILLIS,
            (double) addedBytes / maxTailBytes,
            (double) addedBytes / usualTailBytes);
    lastEntryMillis = nowMillis;
    dueCheckpointCount += tailFraction * pins.size();
    if (dueCheckpointCount >= 1) {
      for (Pin pin : List.copyOf(pins)) {
        if (dueCheckpointCount >= 1 && pin.member.tryStartCheckpoint()) {
          dueCheckpointCount--;
        }
      }
      dueCheckpointCount = Math.min(dueCheckpointCount, 1);
    }
  }

  /** Leaves the entries that were never acknowledged to the sweep, since a fence may be there. */
  private void deleteUnpinnedEntries() {
    long endIndex = Math.min(acknowledgedCount, pins.isEmpty() ? nextIndex : pins.getFirst().index);
    verifier.removeEntriesBefore(endIndex);
    for (; deletedCount < endIndex; deletedCount++) {
      storage.deleter().deleteObject(ObjectNames.getLogEntryName(id, deletedCount));
    }
  }
}
