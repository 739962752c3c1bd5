package dev.wayline.core.cluster.health;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoreRequest;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.proto.Heartbeat.StoreStatus;
import dev.wayline.core.proto.RollbackMarkerVersion;
import java.util.function.Consumer;

/**
 * Detects that the store has stopped answering. It counts ticks, so a pause does not mislead it.
 */
public final class StoreMonitor {
  private static final int SILENT_TICK_COUNT = 6;
  private static final int DOWN_TICK_COUNT = 18;
  private static final ByteString PING_BODY =
      Envelope.encodeObject(
          Envelope.Kind.ROLLBACK_MARKER, RollbackMarkerVersion.getDefaultInstance());

  private final Storage storage;
  private final Progress requests = new Progress();

  /** A store that answers only reads lets nothing commit either. */
  private final Progress writes = new Progress();

  private long commitCount;
  private long otherPingSuccessCount;
  private int ticksWithoutOtherPing = DOWN_TICK_COUNT;
  private int ticksWithoutCommit = SILENT_TICK_COUNT;
  private int unansweredTickCount;

  public StoreMonitor(Storage storage) {
    this.storage = storage;
  }

  /** Returns whether calls should be refused, because no endpoint accepts writes. */
  public boolean isEveryEndpointDown() {
    return isDown() && ticksWithoutOtherPing >= DOWN_TICK_COUNT;
  }

  /** Returns whether the silence is too long for a store that is only slow. */
  boolean isDown() {
    return unansweredTickCount >= DOWN_TICK_COUNT;
  }

  /** Returns whether no request has succeeded for half of the time that counts as silence. */
  boolean isSuspected() {
    return requests.unansweredTickCount >= SILENT_TICK_COUNT / 2;
  }

  /** Returns for how long the store has not answered, or 0 unless it counts as silent. */
  public long getSilentMillis() {
    return getStatus() == StoreStatus.SILENT
        ? (unansweredTickCount + 1) * LatencyMonitor.TICK_MILLIS
        : 0;
  }

  public boolean hasRecentCommit() {
    return ticksWithoutCommit < SILENT_TICK_COUNT;
  }

  public StoreStatus getStatus() {
    if (unansweredTickCount >= SILENT_TICK_COUNT) {
      return StoreStatus.SILENT;
    }
    return writes.ticksWithoutSuccess < SILENT_TICK_COUNT / 2
        ? StoreStatus.RESPONDING
        : StoreStatus.IDLE;
  }

  /** Updates the status. With {@code mustProbe}, an idle server also finds out what it is. */
  public void updateStatus(boolean mustProbe) {
    Counters counters = storage.counters();
    long newCommitCount = counters.getTotal(Counter.COMMITS);
    ticksWithoutCommit =
        newCommitCount == commitCount ? Math.min(ticksWithoutCommit + 1, SILENT_TICK_COUNT) : 0;
    commitCount = newCommitCount;
    long writeCount = counters.getTotal(Counter.STORE_WRITES);
    // A server that alone loses the first endpoint must stay silent, so that its peers take over.
    writes.countTick(
        writeCount, counters.getTotal(Counter.STORE_WRITE_SUCCESSES) - otherPingSuccessCount);
    requests.countTick(
        writeCount + counters.getTotal(Counter.STORE_READS),
        counters.getTotal(Counter.STORE_SUCCESSES));
    unansweredTickCount = Math.max(writes.unansweredTickCount, requests.unansweredTickCount);
    if (unansweredTickCount > 1 || (mustProbe && writes.ticksWithoutSuccess > 0)) {
      sendPing(0, _ -> {});
    }
    ticksWithoutOtherPing = Math.min(ticksWithoutOtherPing + 1, DOWN_TICK_COUNT);
    int otherEndpointCount = storage.store().getEndpointCount() - 1;
    if (otherEndpointCount > 0 && getStatus() == StoreStatus.SILENT) {
      // One endpoint for each tick: even 15 take fewer than DOWN_TICK_COUNT ticks.
      sendPing(1 + unansweredTickCount % otherEndpointCount, this::recordOtherPing);
    }
  }

  /** A write, because owners need writes, and can do without reads. */
  private void sendPing(int endpointIndex, Consumer<PutResult> onResult) {
    StoreRequest<PutResult> ping =
        storage
            .store()
            .putObject(
                ObjectNames.getPingName(endpointIndex),
                PING_BODY,
                new IfAbsent(),
                Priority.CONTROL,
                (result, _) -> {
                  onResult.accept(result);
                  return true;
                });
    ping.setLateResultHandler(onResult);
    ping.setTimeout(LatencyMonitor.TICK_MILLIS, () -> {});
  }

  private void recordOtherPing(PutResult result) {
    if (!(result instanceof Failed)) {
      otherPingSuccessCount++;
      ticksWithoutOtherPing = 0;
    }
  }

  /** Follows the totals of one kind of request. */
  private static final class Progress {
    int ticksWithoutSuccess;
    int unansweredTickCount;
    private long successCount;
    private long requestCountAtSuccess;

    void countTick(long requestCount, long newSuccessCount) {
      if (newSuccessCount != successCount) {
        ticksWithoutSuccess = 0;
        unansweredTickCount = 0;
        requestCountAtSuccess = requestCount;
        successCount = newSuccessCount;
      } else {
        ticksWithoutSuccess = Math.min(ticksWithoutSuccess + 1, SILENT_TICK_COUNT);
        unansweredTickCount += requestCount == requestCountAtSuccess ? 0 : 1;
      }
    }
  }
}
