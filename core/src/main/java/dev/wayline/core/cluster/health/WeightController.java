package dev.wayline.core.cluster.health;

import static dev.wayline.core.cluster.placement.Owner.FULL_WEIGHT;

import dev.wayline.core.cluster.placement.PlacementPlanner;
import dev.wayline.core.port.WarmUp;
import dev.wayline.core.proto.Health;
import dev.wayline.core.proto.Heartbeat;
import java.util.List;

/**
 * Decides how many eighths of its roots a server takes. A server compares its own health with its
 * peers' and announces the result, so all of them act on one verdict.
 *
 * <p>A faulty server drops to 0, and a slower one to what it can carry. With less load it looks
 * healthy, so it stays there for a time that grows with each relapse, and then rises in steps. A
 * new or returning server rises in steps too, after a warm-up if it is new to a busy cluster.
 */
public final class WeightController {
  /** Below this, a server is moving its roots, or is too slow to count as ready. */
  private static final int MIN_USEFUL_WEIGHT = 3;

  private static final int STEP_TICK_COUNT = PlacementPlanner.PUBLICATION_TICK_COUNT;
  private static final int WARM_STEP_WEIGHT = 2;

  /** A small excess of load needs this long to show as delay. */
  private static final int PROBING_STEP_TICK_COUNT = 50;

  private static final int FAULTY_TICK_COUNT = 3;

  /** Outlasts a burst, and the moves of the previous decrease. */
  private static final int SLOWER_TICK_COUNT = 15;

  /** In a full cluster, the tick of a slower server that is denied CPU time counts as this many. */
  private static final int DENIED_CPU_STEP = 4;

  /** Outlasts the delay that the departure of this server's predecessor causes. */
  private static final int NEEDED_TICK_COUNT = 10;

  /** After the peers have lacked capacity for this long, the cluster is full. */
  private static final int FULL_TICK_COUNT = 25;

  /** Outlasts a compilation, a concurrent collection or a large value on one core. */
  private static final int MAX_FULL_EXTENSION_TICK_COUNT = 50;

  private static final int FAULTY_BACKOFF_TICK_COUNT = 25;
  private static final int SLOWER_BACKOFF_TICK_COUNT = 150;
  private static final int MAX_BACKOFF_TICK_COUNT = 1500;
  private static final int REPEATED_STALL_TICK_COUNT = 10;
  private static final int RECOVERED_TICK_COUNT = 300;

  /** Outlasts the backlog of a long stall, which the peers have too if they shared the stall. */
  private static final int RESUMED_TICK_COUNT = 25;

  /** A server is slow at first, and only load makes it faster. */
  private static final int COLD_TICK_COUNT = 100;

  private static final long WARM_PEER_UPTIME_MILLIS = 10_000;
  private static final int SERVERS_PER_MOVE = 32;

  private final WarmUp warmUp;
  private Stage stage = Stage.NEW;
  private int weight = 1;
  private String changeReason = "it is new";
  private int stepTickCount = STEP_TICK_COUNT;

  /** Without the ticks of the warm-up. */
  private long tickCount;

  private boolean arePausesGeneral;
  private boolean isStopping;
  private long leaveStartTick;
  private long leaveTickCount;
  private int stepWeight = 1;
  private int neededTickCount;
  private int faultyTickCount;
  private int slowerTickCount;
  private int fullTickCount;
  private long healthyTickCount;
  private boolean hasRisen = true;
  private int backoffTickCount;
  private long backoffEndTick;
  private long lastStallTick = -RECOVERED_TICK_COUNT;
  private long overloadEndTick;

  private enum Stage {
    NEW,
    WARMING_UP,
    TAKING_ROOTS,
    JOINED,
    LEAVING
  }

  public WeightController(WarmUp warmUp) {
    this.warmUp = warmUp;
  }

  public int getWeight() {
    return weight;
  }

  public String getChangeReason() {
    return changeReason;
  }

  /** Returns whether the cluster is busy, and this server cannot replace a peer yet. */
  public boolean isJoining() {
    return stage == Stage.WARMING_UP || stage == Stage.TAKING_ROOTS;
  }

  /** While the servers pause in turn, each looks faulty for a moment, so no weight falls. */
  public void setPausesGeneral(boolean arePausesGeneral) {
    this.arePausesGeneral = arePausesGeneral;
  }

  /** Starts again from 0, because the peers have taken this server's roots over. */
  public void recordAbsence(String reason) {
    weight = 0;
    healthyTickCount = 0;
    stepTickCount = STEP_TICK_COUNT;
    changeReason = reason;
  }

  /**
   * In a busy cluster, gives up the roots and the clients gradually within {@code maxTickCount}.
   * Otherwise the clients leave at once, and the roots stay until the server does.
   */
  public void startLeaving(long maxTickCount, List<Heartbeat> owners) {
    warmUp.stop();
    isStopping = true;
    if (maxTickCount > 0
        && stage == Stage.JOINED
        && compareHealth(Health.getDefaultInstance(), owners).arePeersBusy()) {
      stage = Stage.LEAVING;
      leaveTickCount = maxTickCount;
      leaveStartTick = tickCount;
      changeReason = "it is shutting down";
    }
  }

  /** Returns the fraction of its clients that a joining or slow server leaves to the others. */
  public float getShedFraction() {
    float fraction = backoffTickCount > 0 || isJoining() ? 1 - (float) weight / FULL_WEIGHT : 0;
    if (stage == Stage.LEAVING) {
      return Math.clamp((float) (tickCount - leaveStartTick) / leaveTickCount, fraction, 1);
    }
    return isStopping ? 1 : fraction;
  }

  /** Returns whether this server is so short of CPU time that its peers probably are too. */
  public boolean isOverloaded(Health health) {
    return HealthComparison.getDelayMillis(health) > HealthComparison.SATURATED_DELAY_MILLIS
        || tickCount < overloadEndTick;
  }

  /** {@code owners} has the heartbeats of the other owners. */
  public void countTick(Health health, List<Heartbeat> owners) {
    HealthComparison comparison = compareHealth(health, owners);
    List<Heartbeat> peers = comparison.peers();
    boolean hasWarmPeer =
        peers.stream().anyMatch(peer -> peer.getUptimeMs() >= WARM_PEER_UPTIME_MILLIS);
    if (stage == Stage.NEW && hasWarmPeer && comparison.arePeersBusy()) {
      stage = Stage.WARMING_UP;
      recordAbsence("it is warming up");
      warmUp.start();
    } else if (stage == Stage.NEW) {
      stage = Stage.JOINED;
    }
    if (stage == Stage.WARMING_UP && !tryEndWarmUp(comparison, hasWarmPeer)) {
      return;
    }
    tickCount++;
    if (stage == Stage.LEAVING) {
      long stepCount = Math.ceilDiv(leaveTickCount, STEP_TICK_COUNT);
      long remainingCount = stepCount - Math.ceilDiv(tickCount - leaveStartTick, STEP_TICK_COUNT);
      weight = Math.clamp(FULL_WEIGHT * remainingCount / stepCount, 0, weight);
      return;
    }
    // If most servers look slow, the cause is general.
    if (!hasWarmPeer || (2 * peers.size() <= owners.size() && !isJoining())) {
      weight = FULL_WEIGHT;
      changeReason = "too few peers are warm and healthy";
    } else {
      adjustWeight(comparison, owners);
    }
    // A slower machine never reaches the full weight.
    if (weight == FULL_WEIGHT || (tickCount > COLD_TICK_COUNT && weight >= MIN_USEFUL_WEIGHT)) {
      stage = Stage.JOINED;
    }
  }

  private boolean tryEndWarmUp(HealthComparison comparison, boolean hasWarmPeer) {
    neededTickCount = Math.max(0, neededTickCount + (comparison.arePeersSaturated() ? 1 : -1));
    if (!warmUp.isRunning()) {
      stepWeight = WARM_STEP_WEIGHT;
    } else if (hasWarmPeer && neededTickCount < NEEDED_TICK_COUNT) {
      return false;
    }
    warmUp.stop();
    stage = Stage.TAKING_ROOTS;
    weight = stepWeight;
    changeReason = neededTickCount < NEEDED_TICK_COUNT ? "it is new" : "its peers are saturated";
    return true;
  }

  private void adjustWeight(HealthComparison comparison, List<Heartbeat> owners) {
    String fault = comparison.findFault(weight);
    faultyTickCount = fault == null ? 0 : faultyTickCount + 1;
    countFullTick(comparison, fault == null && !comparison.isSlowerThanPeers());
    boolean mayLower =
        tickCount > COLD_TICK_COUNT && !arePausesGeneral && fullTickCount <= FULL_TICK_COUNT;
    boolean mayGiveUp = mayLower && hasFewMoves(owners);
    slowerTickCount = Math.max(0, slowerTickCount + (comparison.isSlowerThanPeers() ? 1 : -1));
    if (fault != null && faultyTickCount >= FAULTY_TICK_COUNT && mayGiveUp) {
      lowerWeight(0, fault);
    } else if (slowerTickCount >= SLOWER_TICK_COUNT
        && (mayGiveUp || (mayLower && weight > MIN_USEFUL_WEIGHT))) {
      int estimate = Math.max(comparison.estimateWeight(), MIN_USEFUL_WEIGHT);
      lowerWeight(Math.clamp(weight - 1, 0, estimate), comparison.describeDelay());
    } else if (fault != null) {
      healthyTickCount = 0;
    } else if (tryRelievePeers(comparison)) {
      changeReason = "its peers are saturated";
    } else if (tickCount > backoffEndTick && !comparison.isBehindPeers()) {
      raiseWeight();
    }
    slowerTickCount = Math.min(slowerTickCount, SLOWER_TICK_COUNT);
  }

  /**
   * In a full cluster, a decrease only saturates the next server. The peers seem to have capacity
   * as soon as this server is slow for a moment, because their work then waits for it.
   */
  private void countFullTick(HealthComparison comparison, boolean isHealthy) {
    int step = !isHealthy && comparison.isDeniedCpuTime() ? -DENIED_CPU_STEP : -1;
    if (isHealthy && comparison.doPeersLackCapacity()) {
      step = 1;
    }
    int maxCount = 2 * weight > FULL_WEIGHT ? FULL_TICK_COUNT + MAX_FULL_EXTENSION_TICK_COUNT : 0;
    fullTickCount = Math.clamp(fullTickCount + step, 0, maxCount);
  }

  /**
   * Drops the weight if the stall is not a single one. It may be reported again in the same tick.
   *
   * @param hasTimedOut whether it has outlasted the failure timeout of peers that are not
   *     overloaded
   * @param isLong whether no load explains it, so that it is no reason to delay later failovers
   */
  public void recordStall(List<Heartbeat> owners, boolean hasTimedOut, boolean isLong) {
    long elapsedTickCount = tickCount - lastStallTick;
    lastStallTick = tickCount;
    overloadEndTick =
        Math.max(overloadEndTick, tickCount + (isLong ? RESUMED_TICK_COUNT : RECOVERED_TICK_COUNT));
    HealthComparison comparison = compareHealth(Health.getDefaultInstance(), owners);
    // In a general overload, each server that gave up would stall the next one.
    if (elapsedTickCount == 0 || comparison.doPeersLag() || !hasFewMoves(owners)) {
      return;
    }
    if (elapsedTickCount <= REPEATED_STALL_TICK_COUNT) {
      lowerWeight(0, "it has stalled repeatedly");
    } else if (hasTimedOut && !comparison.arePeersSaturated()) {
      recordAbsence("it was paused");
    }
  }

  private static HealthComparison compareHealth(Health health, List<Heartbeat> owners) {
    return new HealthComparison(
        health, owners.stream().filter(owner -> owner.getWeight() > 0).toList());
  }

  /** Also delays the next increase if the weight is already 0. */
  private void lowerWeight(int newWeight, String reason) {
    int minBackoffTickCount =
        newWeight == 0 ? FAULTY_BACKOFF_TICK_COUNT : SLOWER_BACKOFF_TICK_COUNT;
    backoffTickCount =
        Math.clamp(
            (hasRisen ? 4L : 1L) * backoffTickCount, minBackoffTickCount, MAX_BACKOFF_TICK_COUNT);
    backoffEndTick = tickCount + backoffTickCount;
    stepTickCount = newWeight == 0 ? STEP_TICK_COUNT : PROBING_STEP_TICK_COUNT;
    weight = newWeight;
    changeReason = reason;
    hasRisen = false;
    slowerTickCount = 0;
    healthyTickCount = 0;
  }

  /**
   * A decrease follows one second's throughput, and often goes too far. While the peers lack the
   * capacity that it has left idle, the backoff does not apply.
   */
  private boolean tryRelievePeers(HealthComparison comparison) {
    boolean isNeeded =
        stepTickCount == PROBING_STEP_TICK_COUNT
            && weight < FULL_WEIGHT
            && comparison.arePeersSaturated()
            && !comparison.isSaturated();
    neededTickCount = Math.max(0, neededTickCount + (isNeeded ? 1 : -1));
    if (!isNeeded || neededTickCount < NEEDED_TICK_COUNT) {
      return false;
    }
    neededTickCount = 0;
    weight++;
    hasRisen = true;
    return true;
  }

  private void raiseWeight() {
    if (++healthyTickCount % stepTickCount == 0) {
      weight = Math.min(weight + (isJoining() ? stepWeight : 1), FULL_WEIGHT);
      changeReason = "it is healthy";
      hasRisen = true;
    }
    if (healthyTickCount > RECOVERED_TICK_COUNT && weight == FULL_WEIGHT) {
      backoffTickCount = 0;
    }
  }

  /** Each move slows the new owners for a while, so many at once would cause further ones. */
  private static boolean hasFewMoves(List<Heartbeat> owners) {
    return owners.stream().filter(owner -> owner.getWeight() < MIN_USEFUL_WEIGHT).count()
        <= 1 + owners.size() / SERVERS_PER_MOVE;
  }
}
