package dev.wayline.core.resharding;

import com.google.common.primitives.Ints;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyMove;
import dev.wayline.core.proto.KeyRange;
import dev.wayline.core.proto.ShardCounts;
import dev.wayline.core.resharding.ShardCountRule.ClusterLoad;
import dev.wayline.core.runtime.CommandSender;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the shard count, on the server that owns the catalog. It has the catalog commit a target,
 * has the sources move their keys, and then commits the count. Any server may repeat any step.
 */
public final class ShardResizer {
  private static final Logger logger = LoggerFactory.getLogger(ShardResizer.class);
  private static final long TICK_MILLIS = 1000;

  /** Limits the load of the copies, and the keys whose calls wait at one time. */
  private static final int WAVE_COUNT = 4;

  private static final int MIN_CONCURRENCY = 4;

  /** An idle cluster that needs more shards moves the keys of all at once. */
  private static final int IDLE_MOVES_PER_LOOP = 2;

  private final Storage storage;
  private final CommandSender sender;
  private final ShardMap shardMap;
  private final ShardCountRule rule;
  private final Supplier<ClusterLoad> load;
  private final Set<RootId> calledRoots = new HashSet<>();

  /** The moves of {@link #plannedVersion} that are not known to have ended. */
  private final Set<KeyRange> openMoves = new LinkedHashSet<>();

  private long plannedVersion;

  public ShardResizer(
      Storage storage, CommandSender sender, ShardCountRule rule, Supplier<ClusterLoad> load) {
    this.storage = storage;
    this.sender = sender;
    this.shardMap = sender.getShardMap();
    this.rule = rule;
    this.load = load;
  }

  public void runTick() {
    storage.loop().schedule(TICK_MILLIS, this::runTick);
    if (!sender.getOwnerAddress(RootId.CATALOG).equals(storage.config().address())
        || !storage.featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      return;
    }
    ShardCounts counts = shardMap.getCounts();
    if (counts.getCount() == counts.getTargetCount()) {
      applyRule(counts);
    } else {
      moveKeys(counts);
    }
  }

  private void applyRule(ShardCounts counts) {
    int target =
        rule.selectCount(counts.getCount(), load.get(), storage.loop().getMonotonicMillis());
    if (target != counts.getCount()
        && target >= shardMap.getFormat().getShardCount()
        && target <= ShardMap.MAX_SHARD_COUNT) {
      updateCounts(
          counts.toBuilder()
              .setTargetCount(target)
              .setIndexLimit(Math.max(target, counts.getIndexLimit())));
    }
  }

  private void moveKeys(ShardCounts counts) {
    boolean isGrowth = counts.getTargetCount() > counts.getCount();
    int modulus = isGrowth ? 2 * counts.getCount() : counts.getCount();
    if (plannedVersion != counts.getVersion()) {
      plannedVersion = counts.getVersion();
      openMoves.clear();
      IntStream.range(modulus / 2, modulus)
          .forEach(index -> openMoves.add(KeyRanges.createRange(index, modulus)));
    }
    if (openMoves.isEmpty()) {
      updateCounts(counts.toBuilder().setCount(isGrowth ? modulus : modulus / 2));
    }
    ClusterLoad present = load.get();
    int minConcurrency = present.isIdle() ? IDLE_MOVES_PER_LOOP * present.loopCount() : 0;
    openMoves.stream()
        .limit(Ints.max(MIN_CONCURRENCY, minConcurrency, modulus / 2 / WAVE_COUNT))
        .forEach(range -> requestMove(range, isGrowth ? KeyRanges.getParentRange(range) : range));
  }

  private void requestMove(KeyRange range, KeyRange sourceRange) {
    RootId source = RootId.forShard(sourceRange.getShardIndex());
    KeyMove move = KeyMove.newBuilder().setVersion(plannedVersion).setRange(range).build();
    if (calledRoots.add(source)) {
      sender.sendCommand(
          source,
          Command.newBuilder().setMoveKeys(move),
          reply -> {
            calledRoots.remove(source);
            if (reply.getHasMovedKeys() && move.getVersion() == plannedVersion) {
              openMoves.remove(range);
            }
          });
    }
  }

  private void updateCounts(ShardCounts.Builder changed) {
    ShardCounts next = changed.setVersion(changed.getVersion() + 1).build();
    if (calledRoots.add(RootId.CATALOG)) {
      sender.sendCommand(
          RootId.CATALOG,
          Command.newBuilder().setUpdateShardCounts(next),
          reply -> {
            calledRoots.remove(RootId.CATALOG);
            if (reply.getShardCounts().equals(next)) {
              logger.info(
                  "The bucket has {} shards, and its target is {}",
                  next.getCount(),
                  next.getTargetCount());
            }
          });
    }
  }
}
