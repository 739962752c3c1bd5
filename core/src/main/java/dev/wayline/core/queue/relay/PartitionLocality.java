package dev.wayline.core.queue.relay;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.runtime.Topology;

/**
 * Selects partitions that share a server with a key or a client, which saves forwards. Owners
 * change, so no request's first partition may depend on this. See
 * journal/decisions/partition-locality.md.
 */
public final class PartitionLocality {
  /** With fewer partitions for each server, their loads would differ too much. */
  private static final int MIN_PARTITIONS_PER_SERVER = 2;

  /** For each server. A server with its share of the partitions is missed once in 3,000 times. */
  private static final int MAX_DRAW_COUNT = 8;

  private PartitionLocality() {}

  /**
   * Returns a selector, which modulo the partition count is a partition of the server at {@code
   * address} if the queue has enough partitions. {@code seed} chooses among them.
   */
  public static int computeSelector(
      Topology topology, QueueRoutes routes, String address, long seed) {
    int partitionCount = routes.entry().getPartitionCount();
    int serverCount = topology.getServerCount();
    if (partitionCount >= MIN_PARTITIONS_PER_SERVER * serverCount) {
      for (int draw = 0; draw < MAX_DRAW_COUNT * serverCount; draw++) {
        int index = Math.floorMod(Digests.mixBits(seed + draw), partitionCount);
        if (topology.getOwnerAddress(routes.getRoot(index)).equals(address)) {
          return index;
        }
      }
    }
    return (int) seed;
  }

  /**
   * Returns the partition for a task of {@code key}: in its shard, or on its root's server. For an
   * empty {@code key}, {@code plainSelector} decides.
   */
  static int selectIndex(Topology topology, QueueRoutes routes, int plainSelector, String key) {
    int partitionCount = routes.entry().getPartitionCount();
    if (key.isEmpty() || (routes.isPacked() && !routes.isInEveryShard())) {
      return routes.selectIndex(partitionCount, plainSelector, key);
    }
    RootId keyRoot = topology.getKeyRoot(key);
    if (routes.isPacked()) {
      // While the shard count changes, only the server's map says which keys have moved.
      int index = routes.getIndexIn(keyRoot);
      return index < partitionCount ? index : routes.selectIndex(partitionCount, 0, key);
    }
    int selector =
        computeSelector(topology, routes, topology.getOwnerAddress(keyRoot), keyRoot.low());
    return routes.selectIndex(partitionCount, selector, "");
  }
}
