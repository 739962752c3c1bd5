package dev.wayline.core.queue;

import com.google.common.primitives.Ints;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** Measures a partition's load, and answers the coordinator's long poll when that has changed. */
final class LoadReporter {
  static final long WINDOW_MILLIS = 500;

  private static final long QUIET_CHECK_MILLIS = 20;
  private static final long BUSY_CHECK_MILLIS = 200;
  private static final int BUSY_DEQUEUES_PER_SECOND = 20;

  /** How long a message may wait for one of this partition's own consumers to return. */
  private static final long RETURN_MILLIS = 200;

  private static final long WAKE_INTERVAL_MILLIS = 1000;
  private static final int BURST_RUN_COUNT = 512;

  private final Partition partition;
  private final Root root;
  private final ConsumerQueue consumers;
  private final Consumer<PartitionLoad> onBurst;
  private PartitionLoad rates = PartitionLoad.getDefaultInstance();
  private @Nullable Call poll;
  private long pollMillis;
  private long windowStartMillis;
  private long runCount;
  private long workCount;
  private long taskCount;
  private long dequeueCount;
  private long lastDequeueMillis = -RETURN_MILLIS;
  private long nextWakeMillis;
  private long announcedVersion;
  private int batchSize;
  private boolean isCheckScheduled;

  LoadReporter(Partition partition, ConsumerQueue consumers, Consumer<PartitionLoad> onBurst) {
    this.partition = partition;
    this.root = partition.root;
    this.consumers = consumers;
    this.onBurst = onBurst;
  }

  boolean isIdle() {
    return poll == null && !isCheckScheduled;
  }

  boolean isOverloaded() {
    return rates.getWorkPerSecond() > partition.getLimits().partitionWorkPerSecond()
        || workCount * 1000 / WINDOW_MILLIS > partition.getLimits().partitionWorkPerSecond();
  }

  void recordRun(NewRun run) {
    scheduleCheck();
    workCount += SizingRules.countWork(run);
    taskCount += SizingRules.countTasks(run);
    if (++runCount % BURST_RUN_COUNT == 0) {
      long elapsedMillis =
          Math.clamp(root.getClockMillis() - windowStartMillis, WINDOW_MILLIS / 2, WINDOW_MILLIS);
      onBurst.accept(
          computeRates(elapsedMillis).setIdleConsumerCount(consumers.getWaiterCount()).build());
    }
  }

  void recordDequeue(Command.Dequeue dequeue) {
    scheduleCheck();
    dequeueCount++;
    batchSize = dequeue.getMaxMessages();
    // A consumer that names no partition does not return here.
    if (!dequeue.getFollowsRedirects()) {
      lastDequeueMillis = root.getClockMillis();
    }
  }

  void awaitLoad(Call call) {
    answerPoll();
    poll = call;
    pollMillis = root.getClockMillis();
    root.checkFreshness(call);
    call.awaitWaitEnd(() -> partition.scope.runTask(this::answerPoll));
    call.getCommand().getAwaitLoad().getTransfersList().forEach(consumers::applyTransfer);
    scheduleCheck();
  }

  /** Ends the poll of a coordinator that may be lost, so that its successor is woken. */
  void restartCoordination() {
    answerPoll();
    nextWakeMillis = 0;
    scheduleCheck();
  }

  void scheduleCheck() {
    if (isCheckScheduled) {
      return;
    }
    if (!hasActivity()) {
      windowStartMillis = root.getClockMillis();
    }
    isCheckScheduled = true;
    partition.scope.scheduleTask(
        rates.getDequeuesPerSecond() > BUSY_DEQUEUES_PER_SECOND
                || partition.getQueue().getSpan() <= 1
            ? BUSY_CHECK_MILLIS
            : QUIET_CHECK_MILLIS,
        this::checkLoad);
  }

  private boolean hasActivity() {
    return workCount + dequeueCount + rates.getWorkPerSecond() + rates.getDequeuesPerSecond() > 0;
  }

  /**
   * Has partition 0 commit an entry whose span covers this partition's messages. Consumers start
   * there, and after a restart its entry and their cached ones could all be older.
   */
  void announceMessages() {
    long version = partition.getQueue().getVersion();
    if (partition.getIndex() == 0
        || version == announcedVersion
        || consumers.backlog.countStored() == 0) {
      return;
    }
    announcedVersion = version;
    partition.sendCommand(
        partition.getRoutes().getRoot(0),
        Command.newBuilder().setUpdateQueue(Command.Empty.getDefaultInstance()),
        reply -> {
          if (reply.hasFailure()) {
            announcedVersion = 0;
            partition.scope.scheduleTask(WAKE_INTERVAL_MILLIS, this::announceMessages);
          }
        });
  }

  private void checkLoad() {
    isCheckScheduled = false;
    announceMessages();
    PartitionLoad load = measureLoad();
    long nowMillis = root.getClockMillis();
    boolean needsCoordinator =
        partition.getQueue().getSpan() > 1
            ? hasActivity() || consumers.getWaiterCount() > 0
            : load.getWorkPerSecond() > 0
                && SizingRules.computeCount(
                        partition.getRoutes(),
                        List.of(load),
                        1,
                        partition.getLimits().partitionWorkPerSecond())
                    > 1;
    if (poll != null) {
      PartitionLoad assumed =
          MatchingRules.extrapolateLoad(
              poll.getCommand().getAwaitLoad().getAssumed(), nowMillis - pollMillis);
      if (MatchingRules.isDifferent(assumed, load)) {
        answerPoll();
      }
    } else if (needsCoordinator && nowMillis >= nextWakeMillis) {
      nextWakeMillis = nowMillis + WAKE_INTERVAL_MILLIS;
      partition.sendCommand(
          partition.getRoutes().getRoot(0),
          Command.newBuilder().setWakeCoordinator(partition.getIndex()),
          _ -> {});
    }
    if (hasActivity() || (needsCoordinator && poll == null)) {
      scheduleCheck();
    }
  }

  private void answerPoll() {
    Call call = poll;
    if (call != null) {
      poll = null;
      // The coordinator polls again, unless it has been lost or finds the whole queue unused.
      nextWakeMillis =
          root.getClockMillis() + (call.getRemainingWaitMillis() > 0 ? WAKE_INTERVAL_MILLIS : 0);
      call.sendReply(partition.newReply(call).setLoad(measureLoad()).build());
      scheduleCheck();
    }
  }

  private PartitionLoad.Builder computeRates(long elapsedMillis) {
    LongToIntFunction toRate =
        count -> Ints.saturatedCast(Math.ceilDiv(1000 * count, elapsedMillis));
    return PartitionLoad.newBuilder()
        .setWorkPerSecond(toRate.applyAsInt(workCount))
        .setTasksPerSecond(toRate.applyAsInt(taskCount))
        .setDequeuesPerSecond(toRate.applyAsInt(dequeueCount));
  }

  private PartitionLoad measureLoad() {
    long nowMillis = root.getClockMillis();
    long elapsedMillis = nowMillis - windowStartMillis;
    if (elapsedMillis >= WINDOW_MILLIS) {
      rates = computeRates(elapsedMillis).build();
      windowStartMillis = nowMillis;
      runCount = 0;
      workCount = 0;
      taskCount = 0;
      dequeueCount = 0;
    }
    PartitionLoad.Builder load =
        rates.toBuilder()
            .setBatchSize(batchSize)
            .setHasDeliveries(consumers.hasDeliveriesSince(nowMillis - WINDOW_MILLIS));
    long deliverableCount = consumers.backlog.countDeliverable();
    if (deliverableCount == 0
        || consumers.getWaiterCount() > deliverableCount / Math.max(1, batchSize)) {
      return load.setIdleConsumerCount(
              (int)
                  Math.max(
                      0,
                      consumers.countIdle()
                          - Math.ceilDiv(deliverableCount, Math.max(1, batchSize))))
          .build();
    }
    Lanes lanes = consumers.backlog.getLanes();
    // A retried message is old without having waited, so it counts only where nobody consumes.
    boolean hasConsumers =
        nowMillis - lastDequeueMillis < RETURN_MILLIS || consumers.getWaiterCount() > 0;
    long readyWallMillis =
        hasConsumers
            ? lanes.getFirstFreshWallMillis()
            : Math.min(
                lanes.getFirstReadyWallMillis(),
                consumers.backlog.blocked.getFirstReadyWallMillis());
    int delayMillis = Math.clamp(partition.getWallMillis() - readyWallMillis, 0, Integer.MAX_VALUE);
    if (!hasConsumers
        || delayMillis > RETURN_MILLIS
        || deliverableCount > (long) rates.getDequeuesPerSecond() * batchSize) {
      load.setUnservedCount(Ints.saturatedCast(deliverableCount)).setDelayMs(delayMillis);
    }
    return load.build();
  }
}
