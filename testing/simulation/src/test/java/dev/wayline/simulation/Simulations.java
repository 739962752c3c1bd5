package dev.wayline.simulation;

import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.util.function.Consumer;

/** Creates simulations for scripted tests. */
final class Simulations {
  private Simulations() {}

  static Simulation createSimulation(int serverCount) {
    return createSimulation(Layout.OBJECTS, serverCount);
  }

  static Simulation createSimulation(Layout layout, int serverCount) {
    return createSimulation(layout, serverCount, _ -> {});
  }

  /** {@code prepareCluster} runs before the servers start. */
  static Simulation createSimulation(
      Layout layout, int serverCount, Consumer<Cluster> prepareCluster) {
    return createSimulation(layout, serverCount, NodeConfig.DEFAULT_SHARD_COUNT, prepareCluster);
  }

  static Simulation createSimulation(
      Layout layout, int serverCount, int shardCount, Consumer<Cluster> prepareCluster) {
    return createSimulation(/* seed= */ 1, layout, serverCount, shardCount, prepareCluster);
  }

  static Simulation createSimulation(
      long seed, Layout layout, int serverCount, int shardCount, Consumer<Cluster> prepareCluster) {
    return createSimulation(
        new VirtualScheduler(new RandomSource(seed), null, null),
        layout,
        serverCount,
        shardCount,
        prepareCluster);
  }

  static Simulation createSimulation(
      VirtualScheduler scheduler,
      Layout layout,
      int serverCount,
      int shardCount,
      Consumer<Cluster> prepareCluster) {
    return new Simulation(
        scheduler,
        new Scenario(
            layout,
            serverCount,
            shardCount,
            Profile.S3_STANDARD,
            TagKind.MD5,
            true,
            true,
            1 << 20,
            600_000,
            NodeConfig.DEFAULT_ROOT_FLUSH_BYTES,
            NodeConfig.DEFAULT_CHUNK_BYTES,
            CoreLimits.forHeap(1 << 30)),
        prepareCluster);
  }
}
