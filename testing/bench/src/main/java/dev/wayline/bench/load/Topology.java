package dev.wayline.bench.load;

import dev.wayline.api.Limits;
import dev.wayline.bench.workload.RootSizing;
import dev.wayline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * The names of a run's keys and queues, and the partition count of each queue.
 *
 * @param namePrefix keeps runs on one cluster apart, because the checker needs unused keys
 */
public record Topology(
    String namePrefix, List<QueueSpec> taskQueues, List<QueueSpec> followUpQueues) {
  public record QueueSpec(String name, int partitionCount) {}

  /**
   * The counts given on the command line; 0 lets {@link #planTopology} choose.
   *
   * @param taskQueueCount in all; rounded up so that each generator has the same number
   * @param taskPartitionCount over all task queues
   * @param followUpPartitionCount of each follow-up queue
   */
  public record Overrides(int taskQueueCount, int taskPartitionCount, int followUpPartitionCount) {}

  public static Topology planTopology(
      String namePrefix,
      Workload workload,
      int serverCount,
      int generatorCount,
      Overrides overrides) {
    RootSizing sizing = RootSizing.chooseSizing(workload.store(), serverCount);
    int taskQueueCount =
        generatorCount * Math.max(1, Math.ceilDiv(overrides.taskQueueCount, generatorCount));
    int taskPartitionCount =
        overrides.taskPartitionCount > 0
            ? overrides.taskPartitionCount
            : sizing.taskPartitionCount();
    List<QueueSpec> taskQueues = new ArrayList<>();
    for (int index = 0; workload.workers() > 0 && index < taskQueueCount; index++) {
      taskQueues.add(
          createSpec(namePrefix + "tasks-" + index, (double) taskPartitionCount / taskQueueCount));
    }

    Workload.Queues queues = workload.queues();
    int fixedCount =
        overrides.followUpPartitionCount > 0
            ? overrides.followUpPartitionCount
            : queues.partitions();
    double messageRate =
        workload.getPeakCyclesPerSecond() * workload.job().messagesPerCycle().getMean()
            + queues.enqueuesPerSecond();
    List<QueueSpec> followUpQueues = new ArrayList<>();
    for (double share : queues.createDistribution().computeProbabilities()) {
      followUpQueues.add(
          createSpec(
              namePrefix + "queue-" + followUpQueues.size(),
              fixedCount > 0
                  ? fixedCount
                  : share * messageRate / sizing.messagesPerSecondPerPartition()));
    }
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

  private static QueueSpec createSpec(String name, double partitionCount) {
    return new QueueSpec(
        name, Math.clamp((long) Math.ceil(partitionCount), 1, Limits.MAX_PARTITION_COUNT));
  }
}
