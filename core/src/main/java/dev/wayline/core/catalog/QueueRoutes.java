package dev.wayline.core.catalog;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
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
 * @param digest of the queue's name
 */
public record QueueRoutes(Format format, QueueEntry entry, Digest digest) {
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

  /** Returns the highest partition count. In {@code packed}, it gives every shard a partition. */
  public int getMaxCount() {
    return isPacked()
        ? entry.getRootPartitionCount() + format.getShardCount()
        : Math.max(Limits.MAX_PARTITION_COUNT, entry.getRootPartitionCount());
  }

  public int getMinCount() {
    return hasOnePartition(entry.getSettings())
        ? 1
        : Math.min(entry.getSettings().getPartitions(), getMaxCount());
  }

  public boolean isPacked() {
    return format.getShardCount() > 0;
  }

  /** Returns whether a task can be in the same root as its key, whatever that is. */
  public boolean isInEveryShard() {
    return isPacked() && entry.getPartitionCount() == getMaxCount();
  }

  public boolean isInShard(int index) {
    return isPacked() && index >= entry.getRootPartitionCount();
  }

  public PartitionRef getPartition(int index) {
    return getPartition(index, isInShard(index));
  }

  public PartitionRef getPartition(int index, boolean isInShard) {
    return PartitionRef.newBuilder()
        .setRootKind(isInShard ? RootRef.Kind.SHARD : RootRef.Kind.QUEUE)
        .setHigh(digest.high())
        .setLow(digest.low())
        .setIndex(index)
        .build();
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
    return isPacked() && count == getMaxCount()
        ? getIndexIn(RootId.forKey(format, keyDigest))
        : Math.floorMod(keyDigest.low() >> Integer.SIZE, count);
  }
}
