package dev.wayline.core.queue;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.PartitionLoad;
import java.util.List;

/** How many partitions a queue needs, as a pure function of its load. */
final class SizingRules {
  /** A unit of work is one plain message. */
  private static final int WORK_PER_RUN = 1;

  private static final int EXTRA_WORK_PER_TASK = 4;
  private static final int BYTES_PER_WORK_UNIT = 2048;
  private static final double HEADROOM_FACTOR = 1.25;

  /** The tasks of a queue with this fraction of a partition's capacity go to their keys' shards. */
  private static final double SPREAD_TASK_FRACTION = 0.05;

  private static final int MIN_CONSUMERS_PER_SHARD = 4;

  private SizingRules() {}

  /** Tasks of one key run one at a time, so more partitions would not help them. */
  static int countTasks(NewRun run) {
    return !run.getHasTasks() ? 0 : run.getCommonKey().isEmpty() ? run.getMessageCount() : 1;
  }

  static int countWork(NewRun run) {
    int messageCount = run.getCommonKey().isEmpty() ? run.getMessageCount() : 1;
    return WORK_PER_RUN
        + messageCount
        + EXTRA_WORK_PER_TASK * countTasks(run)
        + run.getData().size() / BYTES_PER_WORK_UNIT;
  }

  /** Returns the partition count for {@code factor} times the given loads. */
  static int computeCount(
      QueueRoutes routes, List<PartitionLoad> loads, double factor, int workPerPartition) {
    double work = factor * loads.stream().mapToLong(PartitionLoad::getWorkPerSecond).sum();
    double tasks = factor * loads.stream().mapToLong(PartitionLoad::getTasksPerSecond).sum();
    // A few consumers would spend their time moving between the shards.
    double consumers =
        factor
            * loads.stream()
                .mapToLong(load -> load.getIdleConsumerCount() + load.getDequeuesPerSecond())
                .sum();
    if (routes.isPacked()
        && tasks >= SPREAD_TASK_FRACTION * workPerPartition
        && consumers >= MIN_CONSUMERS_PER_SHARD * routes.getMaxCount()) {
      return routes.getMaxCount();
    }
    int count = routes.entry().getPartitionCount();
    long neededCount = (long) Math.ceil(HEADROOM_FACTOR * work / workPerPartition);
    return Math.clamp(
        work > (double) count * workPerPartition ? neededCount : Math.min(count, neededCount),
        routes.getMinCount(),
        routes.getMaxCount());
  }
}
