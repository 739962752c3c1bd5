package dev.wayline.bench.workload;

/** The default numbers of partitions and shards. See journal/load-generator.md. */
public record RootSizing(
    int taskPartitionCount, int shardCount, int messagesPerSecondPerPartition) {
  /** Without store latency each root commits continuously, so fewer roots give larger batches. */
  public static RootSizing chooseSizing(Workload.Store store, int serverCount) {
    return store.profile().equals("instant")
        ? new RootSizing(Math.max(4, 2 * serverCount), Math.max(8, 4 * serverCount), 32_000)
        : new RootSizing(4 * serverCount, 16 * serverCount, 8000);
  }
}
