package dev.wayline.core.objectstore;

import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.RootRef;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a root object.
 *
 * @param high with {@code low}, the digest of a key or a queue name; otherwise 0
 * @param index the number of a shard or a partition; otherwise 0
 */
public record RootId(RootRef.Kind kind, long high, long low, int index) {
  public static final RootId CATALOG = new RootId(RootRef.Kind.CATALOG, 0, 0, 0);

  /**
   * Returns the first root of {@code key}, which also names its chunks. This function is what
   * distinguishes the layouts' keys. {@link ShardMap} has the present root.
   */
  public static RootId forKey(Format format, String key) {
    return forKey(format, Digests.hashText(key));
  }

  public static RootId forKey(Format format, Digest digest) {
    return format.getShardCount() == 0
        ? new RootId(RootRef.Kind.KEY, digest.high(), digest.low(), 0)
        : forShard(Math.floorMod(digest.high(), format.getShardCount()));
  }

  public static RootId forPartition(Format format, PartitionRef partition) {
    if (partition.getRootKind() != RootRef.Kind.SHARD) {
      return new RootId(
          RootRef.Kind.QUEUE, partition.getHigh(), partition.getLow(), partition.getIndex());
    }
    int shardCount = format.getShardCount();
    return forShard(
        partition.getShardTier() * shardCount
            + (Math.floorMod(partition.getHigh(), shardCount) + partition.getIndex()) % shardCount);
  }

  public static RootId forShard(int index) {
    return new RootId(RootRef.Kind.SHARD, 0, 0, index);
  }

  public static RootId forIndex(int index) {
    return new RootId(RootRef.Kind.INDEX, 0, 0, index);
  }

  public static RootId fromRef(RootRef ref) {
    return new RootId(ref.getKind(), ref.getHigh(), ref.getLow(), ref.getIndex());
  }

  public RootRef toRef() {
    return RootRef.newBuilder().setKind(kind).setHigh(high).setLow(low).setIndex(index).build();
  }

  /** Returns the one of the format's {@code shardCount} shards from which a shard descends. */
  public RootId getBaseRoot(int shardCount) {
    return kind == RootRef.Kind.SHARD && shardCount > 0 ? forShard(index % shardCount) : this;
  }

  /** Returns whether the root holds a single key, so that there may be millions like it. */
  public boolean isSingleKey() {
    return kind == RootRef.Kind.KEY;
  }

  public boolean mayHavePartitions() {
    return kind == RootRef.Kind.SHARD || kind == RootRef.Kind.QUEUE;
  }

  /** Returns a hash that is part of the storage format. */
  public long getStableHash() {
    return Digests.mixBits(high + ((long) kind.getNumber() << 32) + index);
  }

  // An enum's own hash differs between processes, which would make iteration orders differ.
  @Override
  public int hashCode() {
    return Long.hashCode(getStableHash());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RootId id
        && kind == id.kind
        && high == id.high
        && low == id.low
        && index == id.index;
  }

  @Override
  public String toString() {
    return formatName('/');
  }

  /** Returns the part of an object's name that identifies this root. */
  String formatName(char separator) {
    Digest digest = new Digest(high, low);
    return switch (kind) {
      case KEY -> "key" + separator + digest.toHex();
      case SHARD -> "shard" + separator + index;
      case INDEX -> "index" + separator + index;
      case QUEUE -> "queue" + separator + digest.toHex() + '.' + index;
      case CATALOG -> "catalog" + separator + index;
      case UNRECOGNIZED -> throw new IllegalArgumentException("unrecognized root kind");
    };
  }
}
