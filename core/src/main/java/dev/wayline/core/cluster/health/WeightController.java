package dev.wayline.core.cluster.health;

import static dev.wayline.core.cluster.placement.Owner.FULL_WEIGHT;

import com.google.common.collect.Lists;
import dev.wayline.core.proto.Health;
import dev.wayline.core.proto.Heartbeat;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many eighths of its roots a server takes. A server compares its own health with its
 * peers' and announces the result, so all of them act on one verdict.
 *
 * <p>A slow server drops to 0. Without load it may look healthy, so it stays there for a time that
 * grows with each relapse, and then rises in steps. A new server rises in the same steps while its
 * code is compiled, and a returning one while its caches fill.
 */
public final class WeightController {
  private static final int TICKS_PER_STEP = 8;
  private static final int SLOW_TICK_COUNT = 4;
  private static final int MIN_BACKOFF_TICK_COUNT = 25;
  private static final int MAX_BACKOFF_TICK_COUNT = 1500;
  private static final int REPEATED_STALL_TICK_COUNT = 10;
  private static final int RECOVERED_TICK_COUNT = 300;

  /** A server is slow at first, and only load makes it faster. */
  private static final int WARM_UP_TICK_COUNT = 100;

  private static final long WARM_PEER_UPTIME_MILLIS = 10_000;

  /** Above this lag, the peers have no capacity for more roots. */
  private static final long MAX_PEER_LAG_MILLIS = 50;

  /** New owners need CPU time to load the roots, and to clear the backlog of the move. */
  private static final long MAX_PEER_CPU_PERCENT = 66;

  private static final long OVERLOADED_CPU_PERCENT = 90;
  private static final long LAG_MARGIN_MILLIS = 80;
  private static final long LATENCY_MARGIN_MILLIS = 50;
  private static final long WRITTEN_MARGIN_BYTES = 256 << 10;
  private static final long COMMAND_MARGIN = 500;
  private static final int SERVERS_PER_MOVE = 32;

  private final WeightLimit limit = new WeightLimit();
  private int weight = 1;
  private String changeReason = "it is new";
  private long tickCount;
  private int slowTickCount;
  private long healthyTickCount;
  private int backoffTickCount;
  private long backoffEndTick;
  private long lastStallTick = -RECOVERED_TICK_COUNT;

  public int getWeight() {
    return Math.min(weight, limit.getMaxWeight());
  }

  public String getChangeReason() {
    return weight > limit.getMaxWeight() ? "it is saturated, and its peers are not" : changeReason;
  }

  /** Starts again from 0, because the peers have taken this server's roots over. */
  public void recordAbsence(String reason) {
    weight = 0;
    healthyTickCount = 0;
    changeReason = reason;
  }

  /** Returns the fraction of its clients that a server gives up because it was found slow. */
  public float getShedFraction() {
    return backoffTickCount == 0 ? 0 : 1 - (float) weight / FULL_WEIGHT;
  }

  /** Returns whether this server is so short of CPU time that its peers probably are too. */
  public boolean isOverloaded(Health health) {
    return health.getLoopLagMs() > MAX_PEER_LAG_MILLIS
        || health.getCpuPercent() > OVERLOADED_CPU_PERCENT
        || tickCount - lastStallTick < RECOVERED_TICK_COUNT;
  }

  /** {@code owners} has the heartbeats of the other owners. */
  public void countTick(Health health, List<Heartbeat> owners) {
    tickCount++;
    List<Heartbeat> peers = selectSharing(owners);
    limit.countTick(health, Lists.transform(peers, Heartbeat::getHealth));
    // If most servers look slow, the cause is general.
    if (2 * peers.size() <= owners.size()
        || peers.stream().noneMatch(peer -> peer.getUptimeMs() >= WARM_PEER_UPTIME_MILLIS)) {
      weight = FULL_WEIGHT;
      changeReason = "too few peers are warm and healthy";
      return;
    }
    String slowness = findSlowness(health, peers);
    if (slowness != null) {
      healthyTickCount = 0;
      if (++slowTickCount >= SLOW_TICK_COUNT
          && tickCount > WARM_UP_TICK_COUNT
          && hasFewMoves(owners)) {
        dropWeight(slowness);
      }
    } else {
      slowTickCount = 0;
      raiseWeight();
    }
  }

  /**
   * Drops the weight if the stall is not a single one. It may be reported again in the same tick.
   */
  public void recordStall(List<Heartbeat> owners) {
    long elapsedTickCount = tickCount - lastStallTick;
    lastStallTick = tickCount;
    // In a general overload, each server that gave up would stall the next one.
    if (elapsedTickCount > 0
        && elapsedTickCount <= REPEATED_STALL_TICK_COUNT
        && hasCapacity(selectSharing(owners))
        && hasFewMoves(owners)) {
      dropWeight("it has stalled repeatedly");
    }
  }

  private static List<Heartbeat> selectSharing(List<Heartbeat> owners) {
    return owners.stream().filter(owner -> owner.getWeight() > 0).toList();
  }

  /** Gives up every root, or delays taking them back. */
  private void dropWeight(String reason) {
    changeReason = reason;
    if (weight > 0) {
      weight = 0;
      backoffTickCount =
          Math.clamp(4L * backoffTickCount, MIN_BACKOFF_TICK_COUNT, MAX_BACKOFF_TICK_COUNT);
    }
    healthyTickCount = 0;
    backoffEndTick = tickCount + backoffTickCount;
  }

  private void raiseWeight() {
    if (tickCount > backoffEndTick && ++healthyTickCount % TICKS_PER_STEP == 0) {
      weight = Math.min(weight + 1, FULL_WEIGHT);
      changeReason = "it is healthy";
    }
    if (healthyTickCount > RECOVERED_TICK_COUNT) {
      backoffTickCount = 0;
    }
  }

  /** Describes why this server counts as slow, or returns null if it does not. */
  private static @Nullable String findSlowness(Health own, List<Heartbeat> peers) {
    if (hasMoreLoad(own, peers) || !hasCapacity(peers)) {
      return null;
    }
    long peerLagMillis = computeMedian(peers, Health::getLoopLagMs);
    if (own.getLoopLagMs() > 4 * peerLagMillis + LAG_MARGIN_MILLIS) {
      return describeExcess("loop lag", own.getLoopLagMs(), peerLagMillis);
    }
    long peerRoundTripMillis = computeMedian(peers, Health::getRoundTripMs);
    // With one peer, a round trip does not show which end is slow.
    if (peers.size() > 1
        && own.getRoundTripMs() > 2 * peerRoundTripMillis + LATENCY_MARGIN_MILLIS) {
      return describeExcess("round trip", own.getRoundTripMs(), peerRoundTripMillis);
    }
    long peerStoreMicros = computeMedian(peers, Health::getStoreLatencyUs);
    if (peerStoreMicros > 0
        && own.getStoreLatencyUs() > 2 * peerStoreMicros + 1000 * LATENCY_MARGIN_MILLIS) {
      return describeExcess(
          "store latency", own.getStoreLatencyUs() / 1000, peerStoreMicros / 1000);
    }
    return null;
  }

  private static String describeExcess(String measure, long ownMillis, long peerMillis) {
    return "its %s is %d ms, and its peers' %d ms".formatted(measure, ownMillis, peerMillis);
  }

  /** Load that makes this server slow would make the next owner slow too. */
  private static boolean hasMoreLoad(Health own, List<Heartbeat> peers) {
    return own.getWrittenBytesPerTick()
            > computeMedian(peers, Health::getWrittenBytesPerTick) * 3 / 2 + WRITTEN_MARGIN_BYTES
        || own.getCommandsPerTick()
            > computeMedian(peers, Health::getCommandsPerTick) * 3 / 2 + COMMAND_MARGIN
        || (own.getCpuPercent() > MAX_PEER_CPU_PERCENT
            && own.getCpuPercent() < 2 * computeMedian(peers, Health::getCpuPercent));
  }

  /** Each move slows the new owners for a while, so many at once would cause further ones. */
  private static boolean hasFewMoves(List<Heartbeat> owners) {
    return owners.stream().filter(owner -> owner.getWeight() < WeightLimit.MIN_WEIGHT).count()
        <= 1 + owners.size() / SERVERS_PER_MOVE;
  }

  private static boolean hasCapacity(List<Heartbeat> peers) {
    return computeMedian(peers, Health::getLoopLagMs) <= MAX_PEER_LAG_MILLIS
        && computeMedian(peers, Health::getCpuPercent)
            <= Math.min(MAX_PEER_CPU_PERCENT, 100L * peers.size() / (peers.size() + 1));
  }

  private static long computeMedian(List<Heartbeat> peers, ToLongFunction<Health> field) {
    return Medians.computeMedian(peers.stream().map(Heartbeat::getHealth).mapToLong(field));
  }
}
