package dev.wayline.core.objectstore;

import dev.wayline.core.clock.ClockChecks;
import dev.wayline.core.clock.ClusterClock;
import dev.wayline.core.clock.ProcessClocks;
import dev.wayline.core.expiry.ServerStalls;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.ObjectStore;

/** One loop and everything that its code needs to reach the store. */
public record Storage(
    Loop loop,
    NodeConfig config,
    Counters counters,
    ClusterClock clusterClock,
    ProcessClocks processClocks,
    ServerStalls stalls,
    StateMemory stateMemory,
    FeatureLevel featureLevel,
    long cacheBytes,
    StoreClient store,
    PayloadReader reader,
    Deleter deleter) {

  public static Storage create(
      Loop loop,
      ObjectStore objectStore,
      NodeConfig config,
      Counters counters,
      ClusterClock clusterClock,
      ProcessClocks processClocks,
      ServerStalls stalls,
      StateMemory stateMemory,
      FeatureLevel featureLevel,
      StoreGuard guard,
      TransferWindows windows,
      long cacheBytes) {
    StoreClient store = new StoreClient(loop, objectStore, counters, guard, windows);
    return new Storage(
        loop,
        config,
        counters,
        clusterClock,
        processClocks,
        stalls,
        stateMemory,
        featureLevel,
        cacheBytes,
        store,
        new PayloadReader(store, cacheBytes),
        new Deleter(loop, store));
  }

  public ClockChecks.Reading readClocks() {
    return new ClockChecks.Reading(
        clusterClock.getTimeMillis(loop), loop.getWallMillis(), store.getWallMillis());
  }

  /**
   * Returns whether the server's load limit lets {@code root} take {@code byteCount} more bytes.
   */
  public boolean hasMemoryFor(RootId root, long byteCount) {
    return stateMemory.getLoadLimit().hasSpace(byteCount, !root.mayHavePartitions());
  }
}
