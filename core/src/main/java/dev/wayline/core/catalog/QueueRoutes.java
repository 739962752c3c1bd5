package dev.wayline.core.catalog;

import com.google.common.primitives.UnsignedInts;
import dev.wayline.api.GrownCounts;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootRef;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Locates a queue's partitions, and selects one for a request.
 *
 * <p>A retry must meet its record although the partition count changes. So a request's first
 * partition depends only on the request and on constants of the queue. A partition that does not
 * apply the request commits a record that names the next one, and every attempt follows that chain.
 *
 * <p>In {@code packed}, the first partitions are in the format's shards. Each further <em>tier</em>
 * of as many partitions is in the next tier of shards, so no partition moves if their count
 * changes.
 *
 * @param digest of the queue's name
 */
public record QueueRoutes(Format format, QueueEntry entry, Digest digest) {
  /** The API's numbers from about here on name a shard: see {@link #toPublicNumber}. */
  private static final int SHARD_NUMBER_OFFSET = 1 << 30;

  public QueueRoutes {
    entry = addMissingCounts(entry);
  }

  /** Release 0.5.0 could store a queue without partition counts, after the loss of its catalog. */
  private static QueueEntry addMissingCounts(QueueEntry queue) {
    if (queue.getVersion() == 0 || queue.getInitialPartitionCount() > 0) {
      return queue;
    }
    QueueEntry.Builder repaired =
        queue.toBuilder()
            .setInitialPartitionCount(1)
            .setPartitionCount(Math.max(1, queue.getPartitionCount()));
    repaired.getSettingsBuilder().setPartitions(Math.max(1, queue.getSettings().getPartitions()));
    return repaired.build();
  }

  public static QueueRoutes of(Format format, QueueEntry entry) {
    return new QueueRoutes(format, entry, Digests.hashText(entry.getName()));
  }

  /** Returns the index limit that remains once the retired partitions have drained. */
  public static int getNeededIndexLimit(QueueEntry queue) {
    return queue.getDeleted() ? 0 : queue.getPartitionCount();
  }

  /** Returns whether {@code settings} need every delivery to be decided in one partition. */
  public static boolean hasOnePartition(QueueSettings settings) {
    return settings.getOrderedByKey() || settings.getMaxInFlight() != 0;
  }

  public QueueRoutes withEntry(QueueEntry other) {
    return new QueueRoutes(format, other, digest);
  }

  /** Returns the highest partition count while the bucket has the format's shard count. */
  public int getBaseCount() {
    return getMaxCount(format.getShardCount());
  }

  /** Returns the highest partition count. In {@code packed}, it gives every shard a partition. */
  public int getMaxCount(int shardCount) {
    return isPacked()
        ? entry.getRootPartitionCount() + shardCount
        : Math.max(Limits.MAX_PARTITION_COUNT, entry.getRootPartitionCount());
  }

  public int getMinCount() {
    return hasOnePartition(entry.getSettings())
        ? 1
        : Math.min(entry.getSettings().getPartitions(), getBaseCount());
  }

  public boolean isPacked() {
    return format.getShardCount() > 0;
  }

  /** Returns whether a task can be in the same root as its key, whatever that is. */
  public boolean isInEveryShard() {
    return isOnePerShard(entry.getPartitionCount());
  }

  /** Returns whether {@code count} gives each shard a partition, for some count of shards. */
  private boolean isOnePerShard(int count) {
    int shardCount = count - entry.getRootPartitionCount();
    return isPacked()
        && shardCount > 0
        && shardCount % format.getShardCount() == 0
        && Integer.bitCount(shardCount / format.getShardCount()) == 1;
  }

  public boolean isInShard(int index) {
    return isPacked() && index >= entry.getRootPartitionCount();
  }

  public PartitionRef getPartition(int index) {
    return getPartition(index, isInShard(index));
  }

  public PartitionRef getPartition(int index, boolean isInShard) {
    return getPartition(index, isInShard, isInShard ? getShardTier(index) : 0);
  }

  /** Needs no more of the entry than its name. */
  public PartitionRef getPartition(int index, boolean isInShard, int shardTier) {
    return PartitionRef.newBuilder()
        .setRootKind(isInShard ? RootRef.Kind.SHARD : RootRef.Kind.QUEUE)
        .setHigh(digest.high())
        .setLow(digest.low())
        .setIndex(index)
        .setShardTier(shardTier)
        .build();
  }

  public int getShardTier(int index) {
    return isInShard(index) ? (index - entry.getRootPartitionCount()) / format.getShardCount() : 0;
  }

  /** Returns the {@code partition_count} for further enqueues. */
  public int getPublicCount() {
    int count = entry.getPartitionCount();
    return count <= getBaseCount() ? count : GrownCounts.encodeCount(count);
  }

  /** Returns the count for any {@code partition_count} of a request. Its shards may not exist. */
  public int fromPublicCount(int number) {
    int grownCount = GrownCounts.decodeCount(number);
    int maxCount = isPacked() ? getMaxCount(ShardMap.computeMaxCount(format)) : getBaseCount();
    return grownCount > 0 && grownCount <= maxCount
        ? grownCount
        : UnsignedInts.min(number, getBaseCount());
  }

  /**
   * Returns the {@code partition} by which clients name the one at {@code index}. Beyond the base
   * count, an index already means a lower partition. The number that replaces it also leads every
   * library to the right slot, which they take to be the queue's plus that number.
   */
  public int toPublicNumber(int index) {
    if (!isInShard(index) || Math.max(index + 1, entry.getPartitionCount()) <= getBaseCount()) {
      return index;
    }
    int modulus = ShardMap.computeMaxCount(format);
    return getFirstShardNumber()
        + Math.floorMod(getRoot(index).index() - Math.floorMod(digest.high(), modulus), modulus);
  }

  /** Returns the index for any {@code partition} of a request. Its shard may not exist. */
  public int fromPublicNumber(int number) {
    if (isPacked()) {
      int modulus = ShardMap.computeMaxCount(format);
      int distance = number - getFirstShardNumber();
      if (distance >= 0 && distance < modulus) {
        return getIndexIn(
            RootId.forShard((Math.floorMod(digest.high(), modulus) + distance) % modulus));
      }
    }
    return Integer.remainderUnsigned(number, getBaseCount());
  }

  private int getFirstShardNumber() {
    return SHARD_NUMBER_OFFSET - SHARD_NUMBER_OFFSET % ShardMap.computeMaxCount(format);
  }

  public RootId getRoot(int index) {
    return RootId.forPartition(format, getPartition(index));
  }

  /** Returns the roots of the partitions that can hold messages, and are not in shards. */
  public List<RootId> listPartitionRoots() {
    return IntStream.range(0, entry.getPartitionIndexLimit())
        .filter(index -> !isInShard(index))
        .mapToObj(this::getRoot)
        .toList();
  }

  /** Returns the index of the partition that a shard, or one of the queue's own roots, can hold. */
  public int getIndexIn(RootId root) {
    if (root.kind() != RootRef.Kind.SHARD) {
      return root.index();
    }
    int first = entry.getRootPartitionCount();
    return first
        + root.index() / format.getShardCount() * format.getShardCount()
        + Math.floorMod(
            root.index() - Math.floorMod(digest.high(), format.getShardCount()) - first,
            format.getShardCount());
  }

  /** Selects the partition that depends on nothing but a request's ID. */
  public int selectInitialPartition(int requestHash) {
    return selectIndex(entry.getInitialPartitionCount(), requestHash, "");
  }

  /** Selects one of the first {@code count} partitions: by {@code key}, unless that is empty. */
  public int selectIndex(int count, int selector, String key) {
    if (key.isEmpty() || count == 1) {
      return Integer.remainderUnsigned(selector, count);
    }
    Digest keyDigest = Digests.hashText(key);
    return isOnePerShard(count)
        ? getIndexIn(
            RootId.forShard(Math.floorMod(keyDigest.high(), count - entry.getRootPartitionCount())))
        : Math.floorMod(keyDigest.low() >> Integer.SIZE, count);
  }
}
