package dev.wayline.core.runtime;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.PartitionRef;

/** Where entities are stored, and which servers own them now. */
public interface Topology {
  ShardMap getShardMap();

  /** Returns the root that probably has {@code key}. Any other shard passes its commands on. */
  default RootId getKeyRoot(String key) {
    return getShardMap().findKeyRoot(Digests.hashText(key));
  }

  /** Returns the root in the names of the chunks of {@code key}, which never changes. */
  default RootId getChunkRoot(String key) {
    return RootId.forKey(getShardMap().getFormat(), key);
  }

  RootId getPartitionRoot(PartitionRef partition);

  /** Returns the empty string while no server owns roots. */
  String getOwnerAddress(RootId root);

  int getServerCount();

  /** Returns the number of loops of all servers that own roots. */
  int getLoopCount();

  /** Returns how long the completions of {@code queue} wait for this loop's CPU time. */
  default long getCompletionDelayMillis(String queue) {
    return 0;
  }

  /** Returns how long the dequeue requests of {@code queue} wait for this loop's CPU time. */
  default long getPollDelayMillis(String queue) {
    return 0;
  }
}
