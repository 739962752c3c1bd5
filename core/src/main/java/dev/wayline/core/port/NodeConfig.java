package dev.wayline.core.port;

import java.util.List;

/**
 * The settings of a {@link Node}.
 *
 * @param address the {@code host:port} at which other servers reach this one
 * @param seedAddresses servers to contact in addition to those that the bucket names
 * @param shardCount the number of shared key roots of a {@code packed} bucket
 * @param hasMd5Tags whether the store's tag of an object is the hexadecimal MD5 of its body
 * @param cacheBytes the memory for cached roots and payloads, over all loops
 * @param cleanupIntervalMillis the time between searches for orphans; also their minimum age
 * @param rootFlushBytes the size of a root's inline changes from which they may be flushed
 * @param chunkBytes the size of a state blob's chunks
 */
public record NodeConfig(
    String address,
    List<String> seedAddresses,
    Layout layout,
    int shardCount,
    boolean hasMd5Tags,
    long cacheBytes,
    long cleanupIntervalMillis,
    int rootFlushBytes,
    int chunkBytes,
    CoreLimits limits,
    CommitLogMode commitLogMode) {
  public static final int DEFAULT_SHARD_COUNT = 64;
  public static final long DEFAULT_CLEANUP_INTERVAL_MILLIS = 600_000;
  public static final int DEFAULT_ROOT_FLUSH_BYTES = 96 << 10;
  public static final int DEFAULT_CHUNK_BYTES = 4 << 20;
}
