package dev.wayline.core.queue.delivery;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.scaling.Coordinator;
import dev.wayline.core.queue.scaling.MatchingRules;
import dev.wayline.core.queue.scaling.QueueSizer;
import dev.wayline.core.queue.scaling.SizingRules;
import dev.wayline.core.queue.storage.Subqueues;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import java.util.List;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** Measures a partition's load, and answers the coordinator's long poll when that has changed. */
public final class LoadReporter {
  static final long WINDOW_MILLIS = Coordinator.TICK_MILLIS;

  private static final long QUIET_CHECK_MILLIS = 20;
  private static final long BUSY_CHECK_MILLIS = 200;
  private static final int BUSY_DEQUEUES_PER_SECOND = 20;

  private static final long WAKE_INTERVAL_MILLIS = 1000;

  /** A window with this many calls, enqueues or dequeues that got a task, is a burst. */
  private static final int BURST_CALL_COUNT = 512;

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final ConsumerQueue consumers;
  private final QueueSizer sizer;
  private PartitionLoad rates = PartitionLoad.getDefaultInstance();
  private @Nullable CallView poll;

  private long windowStartMillis;
  private long callCount;
  private long workCount;
  private long taskCount;
  private long dequeueCount;
  private long lastDequeueMillis = -EmptyDequeues.RETURN_MILLIS;
  private long nextWakeMillis;

  private int batchSize;
  private boolean consumersStay;
  private boolean isCheckScheduled;

  public LoadReporter(Partition partition, ConsumerQueue consumers, QueueSizer sizer) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.consumers = consumers;
    this.sizer = sizer;
  }

  public boolean isIdle() {
    return poll == null && !isCheckScheduled;
  }

  /**
   * Returns whether this partition's arrivals or its backlog exceed {@code factor} seconds of its
   * capacity.
   */
  public boolean exceedsCapacity(long factor) {
    return Longs.max(
            rates.getWorkPerSecond(),
            workCount * 1000 / WINDOW_MILLIS,
            consumers.scheduler.getSubqueues().countWaiting())
        > factor * partition.getLimits().partitionWorkPerSecond();
  }

  public void recordBatch(NewBatch batch) {
    scheduleCheck();
    workCount += SizingRules.countWork(batch);
    taskCount += SizingRules.countTasks(batch);
    callCount += Math.clamp(SizingRules.countTasks(batch), 1, 1 + consumers.getWaiterCount());
    if (callCount >= BURST_CALL_COUNT) {
      callCount = 0;
      long elapsedMillis =
          Math.clamp(root.getClockMillis() - windowStartMillis, WINDOW_MILLIS / 2, WINDOW_MILLIS);
      sizer.growForBurst(
          computeRates(elapsedMillis).setIdleConsumerCount(consumers.getWaiterCount()).build());
    }
  }

  public void recordDequeue(Command.Dequeue dequeue) {
    scheduleCheck();
    dequeueCount++;
    batchSize = dequeue.getMaxMessages();
    // A consumer that names no partition does not return here.
    consumersStay = !dequeue.getFollowsRedirects();
    if (consumersStay) {
      lastDequeueMillis = root.getClockMillis();
    }
  }

  public void awaitLoad(CallView call) {
    answerPoll();
    poll = call;

    effects.checkFreshness(call);
    effects.awaitWaitEnd(call, this::answerPoll);
    call.getCommand().getAwaitLoad().getTransfersList().forEach(consumers::applyTransfer);
    scheduleCheck();
  }

  /** Ends the poll of a coordinator that may be lost, so that its successor is unblocked. */
  public void restartCoordination() {
    answerPoll();
    nextWakeMillis = 0;
    scheduleCheck();
  }

  public void scheduleCheck() {
    if (isCheckScheduled) {
      return;
    }
    if (!hasActivity()) {
      windowStartMillis = root.getClockMillis();
    }
    isCheckScheduled = true;
    effects.scheduleTask(
        rates.getDequeuesPerSecond() > BUSY_DEQUEUES_PER_SECOND
                || partition.getQueue().getPartitionIndexLimit() <= 1
            ? BUSY_CHECK_MILLIS
            : QUIET_CHECK_MILLIS,
        this::checkLoad);
  }

  private boolean hasActivity() {
    return workCount + dequeueCount + rates.getWorkPerSecond() + rates.getDequeuesPerSecond() > 0;
  }

  private void checkLoad() {
    isCheckScheduled = false;
    sizer.announceMessages();
    PartitionLoad load = measureLoad();
    long nowMillis = root.getClockMillis();
    boolean needsCoordinator =
        partition.getQueue().getPartitionIndexLimit() > 1
            ? hasActivity() || consumers.getWaiterCount() > 0
            : sizer.computeCount(List.of(load), 1) > 1;
    if (poll != null) {
      PartitionLoad assumed = poll.getCommand().getAwaitLoad().getAssumed();
      if (MatchingRules.isDifferent(assumed, load)
          || SizingRules.hasBacklogChanged(
              assumed, load, partition.getLimits().partitionWorkPerSecond())) {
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
    CallView call = poll;
    if (call != null) {
      poll = null;
      // The coordinator polls again, unless it has been lost or finds the whole queue unused.
      nextWakeMillis =
          root.getClockMillis() + (call.getRemainingWaitMillis() > 0 ? WAKE_INTERVAL_MILLIS : 0);
      effects.sendReply(call, partition.newReply(call).setLoad(measureLoad()).build());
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
      callCount = 0;
      workCount = 0;
      taskCount = 0;
      dequeueCount = 0;
    }
    Subqueues subqueues = consumers.scheduler.getSubqueues();
    PartitionLoad.Builder load =
        rates.toBuilder()
            .setBatchSize(batchSize)
            .setConsumersStay(consumersStay)
            .setHasDeliveries(consumers.hasDeliveriesSince(nowMillis - WINDOW_MILLIS))
            .setBacklogCount(subqueues.countWaiting())
            .setHasTaskBacklog(subqueues.hasTasks());
    consumers.priorities.addToLoad(load, consumers.getWaiterCount());
    if (consumers.isThrottled()) {
      return load.setIsThrottled(true).setIdleConsumerCount(consumers.getWaiterCount()).build();
    }
    long deliverableCount =
        Math.max(
            consumers.scheduler.countDeliverable(),
            consumers.scheduler.limit.shared.needsConsumer() ? 1 : 0);
    long neededCount = Math.ceilDiv(deliverableCount, Math.max(1, batchSize));
    long expectedCount =
        nowMillis - lastDequeueMillis < EmptyDequeues.RETURN_MILLIS
            ? rates.getDequeuesPerSecond() * EmptyDequeues.RETURN_MILLIS / 1000
            : 0;
    if (neededCount > consumers.getWaiterCount() + expectedCount) {
      long unservedCount = deliverableCount - (long) consumers.getWaiterCount() * batchSize;
      return load.setUnservedCount(Ints.saturatedCast(unservedCount)).build();
    }
    int idleCount = consumers.countIdle() + consumers.empties.countReturning();
    return load.setIdleConsumerCount((int) Math.max(0, idleCount - neededCount)).build();
  }
}
