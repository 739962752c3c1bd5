package dev.wayline.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.Limits;
import dev.wayline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The names of a run's keys and queues, and the partition count of each queue.
 *
 * @param namePrefix keeps runs on one cluster apart, because the checker needs unused keys
 */
public record Topology(
    String namePrefix, List<QueueSpec> taskQueues, List<QueueSpec> followUpQueues) {
  /** A {@code partitionCount} of 0 leaves the queue unconfigured. */
  public record QueueSpec(String name, int partitionCount) {}

  /**
   * The counts given on the command line; 0 where there is none.
   *
   * @param taskPartitionCount over all task queues
   * @param followUpPartitionCount of each follow-up queue
   */
  public record Overrides(int taskQueueCount, int taskPartitionCount, int followUpPartitionCount) {}

  public static Topology planTopology(String namePrefix, Workload workload, Overrides overrides) {

    int taskQueueCount = overrides.taskQueueCount;

    List<QueueSpec> taskQueues = new ArrayList<>();
    for (int index = 0; workload.workers() > 0 && index < taskQueueCount; index++) {
      taskQueues.add(
          createSpec(
              namePrefix + "tasks-" + index,
              Math.ceilDiv(overrides.taskPartitionCount, taskQueueCount)));
    }

    Workload.Queues queues = workload.queues();
    int fixedCount =
        overrides.followUpPartitionCount > 0
            ? overrides.followUpPartitionCount
            : queues.partitions();
    List<QueueSpec> followUpQueues =
        IntStream.range(0, queues.count())
            .mapToObj(index -> createSpec(namePrefix + "queue-" + index, fixedCount))
            .toList();
    return new Topology(namePrefix, taskQueues, followUpQueues);
  }

  public static int countPartitions(List<QueueSpec> queues) {
    return queues.stream().mapToInt(QueueSpec::partitionCount).sum();
  }

  public String formatHotKey(String name) {
    return namePrefix + "hot/" + name;
  }

  String formatJobKey(int keyIndex) {
    return namePrefix + "job/" + keyIndex;
  }

  private static QueueSpec createSpec(String name, int partitionCount) {
    checkArgument(
        partitionCount <= Limits.MAX_PARTITION_COUNT,
        "Queue %s would have %s partitions; the limit is %s",
        name,
        partitionCount,
        Limits.MAX_PARTITION_COUNT);
    return new QueueSpec(name, partitionCount);
  }
}
