package dev.wayline.core.resharding;

/** Decides when the shard count changes. */
public interface ShardCountRule {
  /**
   * Runs once a second while the count is stable. Returns {@code count}, or twice or half of it.
   * The caller ignores a result outside the bucket's bounds.
   *
   * @param loopCount of the servers that take shards, so not of those that warm up
   * @param commandsPerSecond of all shards
   */
  int selectCount(int count, int loopCount, long commandsPerSecond, long nowMillis);
}
