package dev.wayline.core.commitlog;

import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.RootRef;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps a log open while one loop's shards are busy. */
public final class CommitLogs {
  private static final long PERIOD_MILLIS = 1000;

  /** Each log that the store does not take stalls its roots until it closes. */
  private static final long BACKOFF_MILLIS = 30_000;

  /** A log has about this many entries in flight. */
  private static final int PIPELINE_DEPTH = 2;

  /** An entry takes a write and a read of the rollback marker, and a busy root's CAS no read. */
  private static final int REQUESTS_PER_ENTRY = 2;

  /**
   * Up to this latency, a second entry in flight costs more CPU time than the wait that it saves.
   */
  private static final int FAST_WRITE_MILLIS = 10;

  /** A single shard gains from the pipeline too, once it is being written most of the time. */
  private static final double BUSY_SHARD_FRACTION = 0.8;

  /** An open log stays down to this part of the load that opens one, since each change costs. */
  private static final double CLOSE_LOAD_FRACTION = 0.75;

  private static final double LATENCY_WEIGHT = 1 / 64.0;

  private final Storage storage;
  private final ServerLogs serverLogs;
  private final Loop loop;
  private final LongSupplier minIntervalMillis;
  private final BitSet committedShards = new BitSet();
  private @Nullable CommitLog log;
  private long nextOpenMillis;
  private long periodStartMillis;
  private long periodCommitMillis;
  private double latencyMillis;

  /** {@code minIntervalMillis} is the least time between two commits that the CPU time allows. */
  public CommitLogs(Storage storage, ServerLogs serverLogs, LongSupplier minIntervalMillis) {
    this.serverLogs = serverLogs;
    this.storage = storage;
    this.loop = storage.loop();
    this.minIntervalMillis = minIntervalMillis;
  }

  /** Returns the log that the next CAS of {@code root} should name, if any. */
  public @Nullable CommitLog findOpenLog(RootId root) {
    return root.kind() == RootRef.Kind.SHARD && log != null && !log.isClosed() ? log : null;
  }

  /** Counts a confirmed commit, by CAS or through the log. */
  public void recordCommit(RootId root, long durationMillis) {
    if (root.kind() != RootRef.Kind.SHARD
        || !storage.featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      return;
    }
    if (committedShards.isEmpty() && log == null) {
      startPeriod();
    }
    committedShards.set(root.index());
    periodCommitMillis += durationMillis;
    // A stall says little about the next write.
    double sampleMillis = Math.min((double) durationMillis, 2 * latencyMillis + 1);
    latencyMillis =
        latencyMillis == 0
            ? durationMillis
            : latencyMillis + LATENCY_WEIGHT * (sampleMillis - latencyMillis);
  }

  public ServerLogs getServerLogs() {
    return serverLogs;
  }

  private void startPeriod() {
    periodStartMillis = loop.getMonotonicMillis();
    loop.schedule(PERIOD_MILLIS, this::endPeriod);
  }

  private void endPeriod() {
    boolean needsLog = needsLog();
    committedShards.clear();
    periodCommitMillis = 0;
    if (log != null && (!needsLog || log.isClosed())) {
      log.closeAfterPendingEntries();
      if (log.hasFailedFirstEntry()) {
        nextOpenMillis = loop.getMonotonicMillis() + BACKOFF_MILLIS;
      }
      log = null;
    }
    if (needsLog && log == null && loop.getMonotonicMillis() >= nextOpenMillis) {
      log = new CommitLog(storage, serverLogs, this::computeIntervalMillis);
    }
    if (log != null) {
      startPeriod();
    }
  }

  private boolean needsLog() {
    long nowMillis = loop.getMonotonicMillis();
    if (committedShards.isEmpty()) {
      return false;
    }
    double meanInFlightCount = (double) periodCommitMillis / (nowMillis - periodStartMillis);
    double minCount =
        Math.min(
            PIPELINE_DEPTH * REQUESTS_PER_ENTRY,
            BUSY_SHARD_FRACTION * committedShards.cardinality());
    return storage.config().commitLogMode() == CommitLogMode.ALWAYS
        || meanInFlightCount >= (log == null ? minCount : CLOSE_LOAD_FRACTION * minCount);
  }

  /** Returns the least time between the starts of two entries. */
  public long computeIntervalMillis() {
    double intervalMillis =
        Math.max(latencyMillis / PIPELINE_DEPTH, Math.min(latencyMillis, FAST_WRITE_MILLIS));
    return Math.max(minIntervalMillis.getAsLong(), (long) intervalMillis);
  }
}
