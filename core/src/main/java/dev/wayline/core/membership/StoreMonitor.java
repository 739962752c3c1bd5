package dev.wayline.core.membership;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.proto.Heartbeat.StoreStatus;
import dev.wayline.core.proto.WitnessVersion;

/**
 * Detects that the store has stopped answering. It counts ticks, so a pause does not mislead it.
 */
final class StoreMonitor {
  private static final int SILENT_TICK_COUNT = 6;
  private static final int DOWN_TICK_COUNT = 18;
  private static final ByteString PING_BODY =
      Envelope.encodeObject(Envelope.Kind.WITNESS, WitnessVersion.getDefaultInstance());

  private final Storage storage;
  private long successCount;
  private long requestCount;
  private long commitCount;
  private int ticksWithoutCommit = SILENT_TICK_COUNT;
  private int ticksWithoutSuccess;
  private int unansweredTickCount;

  StoreMonitor(Storage storage) {
    this.storage = storage;
  }

  /** Returns whether calls should be refused. Until then the store may only be slow. */
  boolean isDown() {
    return unansweredTickCount >= DOWN_TICK_COUNT;
  }

  boolean hasRecentCommit() {
    return ticksWithoutCommit < SILENT_TICK_COUNT;
  }

  StoreStatus getStatus() {
    if (unansweredTickCount >= SILENT_TICK_COUNT) {
      return StoreStatus.SILENT;
    }
    return ticksWithoutSuccess < SILENT_TICK_COUNT / 2 ? StoreStatus.RESPONDING : StoreStatus.IDLE;
  }

  /** Updates the status. With {@code mustProbe}, an idle server also finds out what it is. */
  void updateStatus(boolean mustProbe) {
    Counters counters = storage.counters();
    long newCommitCount = counters.getTotal(Counter.COMMITS);
    ticksWithoutCommit =
        newCommitCount == commitCount ? Math.min(ticksWithoutCommit + 1, SILENT_TICK_COUNT) : 0;
    commitCount = newCommitCount;
    long newSuccessCount = counters.getTotal(Counter.STORE_SUCCESSES);
    long newRequestCount =
        counters.getTotal(Counter.STORE_READS) + counters.getTotal(Counter.STORE_WRITES);
    if (newSuccessCount != successCount) {
      ticksWithoutSuccess = 0;
      unansweredTickCount = 0;
      requestCount = newRequestCount;
      successCount = newSuccessCount;
    } else {
      ticksWithoutSuccess = Math.min(ticksWithoutSuccess + 1, SILENT_TICK_COUNT);
      unansweredTickCount += newRequestCount == requestCount ? 0 : 1;
    }
    if (unansweredTickCount > 1 || (mustProbe && ticksWithoutSuccess > 0)) {
      // A write, because owners need writes, and can do without reads.
      storage
          .store()
          .putObject(ObjectNames.PING, PING_BODY, new IfAbsent(), Priority.CONTROL, (_, _) -> true)
          .setTimeout(Membership.TICK_MILLIS, () -> {});
    }
  }
}
