package dev.wayline.core.objectstore;

import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.ShardCounts;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a server knows of the bucket's shards: the newest counts that it has heard of, and which
 * shards have keys. Both may be outdated. Only a shard itself knows its keys, and only the catalog
 * the present counts. Thread-safe.
 */
public final class ShardMap {
  public static final int MAX_SHARD_COUNT = 4096;

  private final Format format;
  private volatile ShardCounts counts;
  private volatile ActiveShards active;

  /** Never changed once published. No index is as high as {@code modulus}. */
  private record ActiveShards(BitSet indexes, int modulus) {}

  public ShardMap(Format format) {
    this.format = format;
    counts = createInitialCounts(format);
    active = createUniformShards(format.getShardCount());
  }

  public static ShardCounts createInitialCounts(Format format) {
    int count = format.getShardCount();
    return ShardCounts.newBuilder()
        .setCount(count)
        .setTargetCount(count)
        .setIndexLimit(count)
        .build();
  }

  /** Returns the highest count that a {@code packed} bucket can reach. */
  public static int computeMaxCount(Format format) {
    return format.getShardCount() * Integer.highestOneBit(MAX_SHARD_COUNT / format.getShardCount());
  }

  /** Returns a command for the catalog, after whose success this server has the present counts. */
  public static Command.Builder createQuery() {
    return Command.newBuilder().setUpdateShardCounts(ShardCounts.getDefaultInstance());
  }

  public Format getFormat() {
    return format;
  }

  public ShardCounts getCounts() {
    return counts;
  }

  /** Returns the counts, unless they are the format's, which earlier releases assume. */
  public Optional<ShardCounts> findChangedCounts() {
    return Optional.of(counts).filter(known -> known.getVersion() > 0);
  }

  /** Returns the number of shards that have keys, or are about to get some. */
  public int getUsedCount() {
    ShardCounts known = counts;
    return Math.max(known.getCount(), known.getTargetCount());
  }

  /**
   * Returns every shard that has ever been written, as of the last reply that this server has had
   * from the catalog.
   */
  public List<RootId> listShards() {
    return IntStream.range(0, counts.getIndexLimit()).mapToObj(RootId::forShard).toList();
  }

  public boolean isBeyondLimit(RootId root) {
    return root.kind() == RootRef.Kind.SHARD
        && format.getShardCount() > 0
        && root.index() >= counts.getIndexLimit();
  }

  public RootId findKeyRoot(Digest digest) {
    return format.getShardCount() == 0 ? RootId.forKey(format, digest) : findShard(digest.high());
  }

  public RootId findShard(long keyHash) {
    ActiveShards shards = active;
    int modulus = shards.modulus;
    while (modulus > format.getShardCount()
        && !shards.indexes.get(Math.floorMod(keyHash, modulus))) {
      modulus /= 2;
    }
    return RootId.forShard(Math.floorMod(keyHash, modulus));
  }

  /** Returns a number by whose remainders {@link #findShard} decides. */
  public int getModulus() {
    return active.modulus;
  }

  public void recordReply(Reply reply) {
    updateCounts(reply.getShardCounts());
    if (reply.hasKeyRange()) {
      recordRange(reply.getKeyRange());
    }
  }

  /** Adopts counts that the catalog has committed, unless newer ones are known. */
  public void updateCounts(ShardCounts committed) {
    if (committed.getVersion() > counts.getVersion()) {
      replaceCounts(committed);
    }
  }

  /** Notes that the shard with the index of {@code range} has exactly those keys. */
  public synchronized void recordRange(KeyRange range) {
    BitSet indexes = (BitSet) active.indexes.clone();
    int modulus = Math.max(active.modulus, range.getModulus());
    int index = range.getShardIndex();
    indexes.set(index, range.getModulus() > 0);
    for (int distance = format.getShardCount(); distance < modulus; distance *= 2) {
      if (distance > index) {
        indexes.set(index + distance, distance < range.getModulus());
      }
    }
    active = new ActiveShards(indexes, modulus);
  }

  private synchronized void replaceCounts(ShardCounts committed) {
    if (committed.getVersion() > counts.getVersion()) {
      active = createUniformShards(committed.getCount());
      counts = committed;
    }
  }

  private static ActiveShards createUniformShards(int count) {
    BitSet indexes = new BitSet();
    indexes.set(0, count);
    return new ActiveShards(indexes, count);
  }
}
