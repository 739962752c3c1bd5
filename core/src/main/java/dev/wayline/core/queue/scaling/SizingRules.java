package dev.wayline.core.queue.scaling;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.PartitionLoad;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** How many partitions a queue needs, as a pure function of its load. */
public final class SizingRules {
  /** The most keys that one partition acquires at a time. */
  public static final int MAX_OPEN_ACQUISITIONS = 1024;

  /** A unit of work is one plain message. */
  private static final int WORK_PER_RUN = 1;

  private static final int EXTRA_WORK_PER_TASK = 4;
  private static final int BYTES_PER_WORK_UNIT = 2048;
  private static final double HEADROOM_FACTOR = 1.25;

  /** The tasks of a queue with this fraction of a partition's capacity go to their keys' shards. */
  private static final double SPREAD_TASK_FRACTION = 0.05;

  private static final int MIN_CONSUMERS_PER_SHARD = 4;

  /** A backlog counts as the load that delivers it within this time. */
  private static final int DRAIN_SECONDS = 10;

  /** Partitions are not placed evenly on loops, so one for each would leave some loops without. */
  private static final int PARTITIONS_PER_LOOP = 2;

  private SizingRules() {}

  /** Tasks of one key run one at a time, so more partitions would not help them. */
  public static int countTasks(NewBatch run) {
    return !run.getHasTasks() ? 0 : run.getCommonKey().isEmpty() ? run.getMessageCount() : 1;
  }

  public static int countWork(NewBatch run) {
    int messageCount = run.getCommonKey().isEmpty() ? run.getMessageCount() : 1;
    return WORK_PER_RUN
        + messageCount
        + EXTRA_WORK_PER_TASK * countTasks(run)
        + run.getData().size() / BYTES_PER_WORK_UNIT;
  }

  /** Returns the number of tasks whose deliveries occupy a partition for a tenth of a second. */
  public static int getLargeBatchCount(CoreLimits limits) {
    return Math.max(2, limits.partitionWorkPerSecond() / (1 + EXTRA_WORK_PER_TASK) / 10);
  }

  /** Returns the partition count for {@code factor} times the given loads. */
  static int computeCount(
      QueueRoutes routes,
      List<PartitionLoad> loads,
      double factor,
      int workPerPartition,
      int loopCount,
      int maxCount) {
    if (QueueRoutes.hasOnePartition(routes.entry().getSettings())) {
      return 1;
    }
    ToDoubleFunction<ToLongFunction<PartitionLoad>> sum =
        term -> factor * loads.stream().mapToLong(term).sum();
    double backlogTasks =
        sum.applyAsDouble(load -> load.getHasTaskBacklog() ? load.getBacklogCount() : 0);
    // Without a backlog, a few consumers would spend their time moving between the shards.
    boolean hasManyConsumers =
        sum.applyAsDouble(load -> load.getIdleConsumerCount() + load.getDequeuesPerSecond())
            >= MIN_CONSUMERS_PER_SHARD * maxCount;
    double tasksPerSecond =
        Math.max(
            backlogTasks / DRAIN_SECONDS,
            hasManyConsumers ? sum.applyAsDouble(PartitionLoad::getTasksPerSecond) : 0);
    if (routes.isPacked() && tasksPerSecond >= SPREAD_TASK_FRACTION * workPerPartition) {
      return maxCount;
    }

    int count = routes.entry().getPartitionCount();
    double arrivalCount = sum.applyAsDouble(PartitionLoad::getWorkPerSecond) / workPerPartition;
    long countForArrivals = (long) Math.ceil(HEADROOM_FACTOR * arrivalCount);
    double backlogWork =
        sum.applyAsDouble(PartitionLoad::getBacklogCount) + EXTRA_WORK_PER_TASK * backlogTasks;
    long countForBacklog = (long) Math.ceil(backlogWork / DRAIN_SECONDS / workPerPartition);
    long neededCount =
        Math.max(
            countForBacklog,
            arrivalCount > count ? countForArrivals : Math.min(count, countForArrivals));
    // Idle consumers spread before the next burst, in which each move would compete for CPU time.
    double stayingCount =
        sum.applyAsDouble(load -> load.getConsumersStay() ? load.getIdleConsumerCount() : 0);
    long countForConsumers =
        routes.isPacked() ? 0 : Math.min(loopCount, (long) stayingCount / MAX_OPEN_ACQUISITIONS);
    long usefulCount =
        Math.min(Math.max(neededCount, countForConsumers), (long) PARTITIONS_PER_LOOP * loopCount);
    // A partition that is retired with a backlog would get no new consumers.
    return Math.clamp(
        countForBacklog > 1 ? Math.max(count, usefulCount) : usefulCount,
        routes.getMinCount(),
        maxCount);
  }

  /** Returns whether a backlog differs so much from {@code assumed} that the count may change. */
  public static boolean hasBacklogChanged(
      PartitionLoad assumed, PartitionLoad load, int workPerPartition) {
    long assumedCount =
        assumed.getHasTaskBacklog() == load.getHasTaskBacklog() ? assumed.getBacklogCount() : 0;
    long toleranceCount =
        Math.max(assumedCount / 4, (long) (SPREAD_TASK_FRACTION * workPerPartition));
    return Math.abs(load.getBacklogCount() - assumedCount) > toleranceCount
        || (load.getBacklogCount() == 0
            && assumed.getBacklogCount() > 0
            && load.getWorkPerSecond() == 0);
  }
}
