package dev.wayline.core.cluster.placement;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.SlotLoadReport;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;

/**
 * Measures the commands a second of each slot's shards and partitions on this server. Key roots do
 * not count, because their hashes spread them evenly.
 */
public final class SlotLoads {
  static final int PERIOD_TICK_COUNT = 10;

  private final ShardMap shardMap;
  private final AtomicIntegerArray commandCounts;
  private volatile long clusterCommandsPerSecond;
  private SlotLoadReport report = SlotLoadReport.getDefaultInstance();
  private long periodStartMillis;
  private long tickCount;

  public SlotLoads(ShardMap shardMap) {
    this.shardMap = shardMap;
    commandCounts =
        new AtomicIntegerArray(
            Math.max(Placement.getSlotCount(shardMap), ShardMap.MAX_SHARD_COUNT));
  }

  /** Thread-safe. */
  public void recordCommand(RootId root) {
    if (!root.isSingleKey()) {
      commandCounts.incrementAndGet(
          Math.floorMod(Placement.getSlotHash(root), Placement.getSlotCount(shardMap)));
    }
  }

  /** Returns the loads of the last complete period. */
  public SlotLoadReport getReport() {
    return report;
  }

  /** Returns the load of all slots on all servers. Thread-safe. */
  public long getClusterCommandsPerSecond() {
    return clusterCommandsPerSecond;
  }

  /** {@code heartbeats} supplies those of all owners. */
  public void countTick(long nowMillis, Supplier<List<Heartbeat>> heartbeats) {
    if (tickCount++ % PERIOD_TICK_COUNT != 0) {
      return;
    }
    SlotLoadReport.Builder loads = SlotLoadReport.newBuilder();
    for (int slot = 0; slot < commandCounts.length(); slot++) {
      long rate =
          1000L * commandCounts.getAndSet(slot, 0) / Math.max(1, nowMillis - periodStartMillis);
      if (rate > 0) {
        loads.addSlots(slot).addCommandsPerSecond((int) rate);
      }
    }
    report = loads.build();
    periodStartMillis = nowMillis;
    clusterCommandsPerSecond =
        heartbeats.get().stream()
            .flatMap(heartbeat -> heartbeat.getSlotLoads().getCommandsPerSecondList().stream())
            .mapToLong(Integer::longValue)
            .sum();
  }
}
