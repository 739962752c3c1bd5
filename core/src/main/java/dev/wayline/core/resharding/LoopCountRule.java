package dev.wayline.core.resharding;

import dev.wayline.core.port.CoreLimits;

/**
 * Gives each loop of a busy or large cluster 2 to 5 shards. With fewer, the loops' loads would
 * differ by a factor of 2 or more. With more, each task queue would send more and smaller relays.
 */
public final class LoopCountRule implements ShardCountRule {
  private static final int MIN_SHARDS_PER_LOOP = 2;
  private static final int MAX_SHARDS_PER_LOOP = 5;

  /** So many servers are started for a high load, and a step costs least before that arrives. */
  private static final int LARGE_SERVER_COUNT = 8;

  private static final long IDLE_GROWTH_DELAY_MILLIS = 1000;

  /** After a longer gap, another server may have decided, or keys have moved. */
  private static final long MAX_INTERVAL_MILLIS = 5000;

  private final long minCommandsPerShard;
  private final long growthDelayMillis;
  private final long shrinkDelayMillis;
  private int proposedCount;
  private int selectedDirection;
  private int highestLoopCount;
  private long proposalMillis;
  private long lastCallMillis;

  /** The defaults are 300 commands a second, 10 s and 2 minutes. */
  public LoopCountRule(CoreLimits limits) {
    minCommandsPerShard = limits.partitionWorkPerSecond() / 20;
    growthDelayMillis = limits.shrinkDelayMillis() / 6;
    shrinkDelayMillis = 2L * limits.shrinkDelayMillis();
  }

  @Override
  public int selectCount(int count, ClusterLoad load, long nowMillis) {
    int loopCount = load.loopCount();
    int neededCount = count;
    if (count < MIN_SHARDS_PER_LOOP * loopCount) {
      boolean isBusy = load.commandsPerSecond() >= minCommandsPerShard * count;
      neededCount = isBusy || load.serverCount() >= LARGE_SERVER_COUNT ? 2 * count : count;
    } else if (count > MAX_SHARDS_PER_LOOP * loopCount) {
      neededCount = count / 2;
    }
    // A cluster that has grown or shrunk by more than one step has already waited.
    if (count == proposedCount && Integer.signum(neededCount - count) == selectedDirection) {
      proposedCount = neededCount;
    } else if (neededCount != proposedCount
        || loopCount > highestLoopCount
        || nowMillis - lastCallMillis > MAX_INTERVAL_MILLIS) {
      proposedCount = neededCount;
      proposalMillis = nowMillis;
      // Each server that joins is cold, and has to load its shards first.
      highestLoopCount = loopCount;
    }
    lastCallMillis = nowMillis;
    long delayMillis =
        neededCount <= count
            ? shrinkDelayMillis
            : load.isIdle() ? IDLE_GROWTH_DELAY_MILLIS : growthDelayMillis;
    int selectedCount = nowMillis - proposalMillis >= delayMillis ? neededCount : count;
    selectedDirection = Integer.signum(selectedCount - count);
    return selectedCount;
  }
}
