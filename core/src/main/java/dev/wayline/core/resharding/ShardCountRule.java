package dev.wayline.core.resharding;

/** Decides when the shard count changes. */
public interface ShardCountRule {
  /**
   * Runs once a second while the count is stable. Returns {@code count}, or twice or half of it.
   * The caller ignores a result outside the bucket's bounds.
   */
  int selectCount(int count, ClusterLoad load, long nowMillis);

  /**
   * The servers that take shards, so not those that warm up, and their load.
   *
   * @param commandsPerSecond of all shards
   */
  record ClusterLoad(int serverCount, int loopCount, long commandsPerSecond) {
    private static final int MAX_IDLE_COMMANDS_PER_LOOP = 100;

    /** Returns whether a change of the count would delay almost no call. */
    boolean isIdle() {
      return commandsPerSecond < (long) MAX_IDLE_COMMANDS_PER_LOOP * loopCount;
    }
  }
}
