package dev.wayline.core.cluster.placement;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.SlotLoadReport;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Measures the commands a second of each slot's shards and partitions on this server. Key roots do
 * not count, because their hashes spread them evenly.
 */
public final class SlotLoads {
  static final int PERIOD_TICK_COUNT = 10;

  private final AtomicIntegerArray commandCounts;
  private SlotLoadReport report = SlotLoadReport.getDefaultInstance();
  private long periodStartMillis;
  private long tickCount;

  public SlotLoads(Format format) {
    commandCounts = new AtomicIntegerArray(Placement.getSlotCount(format));
  }

  /** Thread-safe. */
  public void recordCommand(RootId root) {
    if (!root.isSingleKey()) {
      commandCounts.incrementAndGet(
          Math.floorMod(Placement.getSlotHash(root), commandCounts.length()));
    }
  }

  /** Returns the loads of the last complete period. */
  public SlotLoadReport getReport() {
    return report;
  }

  public void countTick(long nowMillis) {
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
  }
}
