package dev.wayline.core.cluster.health;

import static dev.wayline.core.cluster.placement.Owner.FULL_WEIGHT;

import dev.wayline.core.proto.Health;
import dev.wayline.core.proto.Heartbeat;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares a server's health with that of the peers that have roots. CPU time says little about
 * capacity, because batches shrink with the load. Queueing delay shows that a server is saturated,
 * and its throughput then is its capacity. See journal/decisions/weights-by-delay.md.
 */
record HealthComparison(Health own, List<Heartbeat> peers) {
  /**
   * Well above the tick for which an idle loop may wait. A job cycle waits about ten times, so this
   * already doubles its latency.
   */
  static final long SATURATED_DELAY_MILLIS = 50;

  private static final long OVERLOADED_DELAY_MILLIS = 150;

  /** A store that is this slow for most servers is uneven too, and a move would add to its load. */
  private static final long SLOW_STORE_MILLIS = 250;

  private static final long LAG_MARGIN_MILLIS = 20;
  private static final long STORE_MARGIN_MILLIS = 50;

  /** Below this, the moves away and back delay more calls than the round trips do. */
  private static final long ROUND_TRIP_MARGIN_MILLIS = 100;

  private static final long WRITTEN_MARGIN_BYTES = 256 << 10;
  private static final long COMMAND_MARGIN = 500;
  private static final long HALF_CPU_PERCENT = 55;

  /** For each loop and tick. A server whose code is not compiled yet carries three times this. */
  private static final long BUSY_COMMAND_COUNT = 100;

  /** Returns how long a call waits for CPU time: for its loop, and then for its admission. */
  static long getDelayMillis(Health health) {
    return health.getLoopLagMs() + health.getAdmissionDelayMs();
  }

  boolean arePeersBusy() {
    return peers.stream().mapToLong(peer -> peer.getHealth().getCommandsPerTick()).sum()
        > BUSY_COMMAND_COUNT * peers.stream().mapToLong(Heartbeat::getLoopCount).sum();
  }

  boolean isSaturated() {
    return getDelayMillis(own) >= SATURATED_DELAY_MILLIS;
  }

  boolean arePeersSaturated() {
    return peers.stream().mapToLong(peer -> getDelayMillis(peer.getHealth())).sum()
        > SATURATED_DELAY_MILLIS * peers.size();
  }

  /** Idle time understates the spare capacity, so half a server of it counts as enough. */
  boolean doPeersLackCapacity() {
    return arePeersSaturated()
        || peers.stream().mapToLong(peer -> 100 - peer.getHealth().getCpuPercent()).sum()
            < HALF_CPU_PERCENT;
  }

  /** For a saturated server: whether something else than its own work makes it slow. */
  boolean isDeniedCpuTime() {
    return own.getCpuPercent() <= HALF_CPU_PERCENT;
  }

  /** Admission keeps a saturated server's loops prompt, so lag means that the machines stall. */
  boolean doPeersLag() {
    return getPeerMedian(Health::getLoopLagMs) > SATURATED_DELAY_MILLIS;
  }

  /** Returns whether more roots would wait longer here than where they are. */
  boolean isBehindPeers() {
    return getDelayMillis(own)
        > 2 * getPeerMedian(HealthComparison::getDelayMillis) + LAG_MARGIN_MILLIS;
  }

  /** Returns whether this server is saturated by a load that most peers carry far sooner. */
  boolean isSlowerThanPeers() {
    long delayMillis = getDelayMillis(own);
    // The load balancer leaves small differences, which must not protect an overloaded server.
    long commandCount =
        own.getCommandsPerTick() * (delayMillis < OVERLOADED_DELAY_MILLIS ? 8 : 7) / 8;
    long fasterCount =
        peers.stream()
            .map(Heartbeat::getHealth)
            .filter(
                peer -> getDelayMillis(peer) < Math.min(OVERLOADED_DELAY_MILLIS, delayMillis / 4))
            .filter(peer -> peer.getCommandsPerTick() >= commandCount)
            .count();
    return isSaturated() && 2 * fasterCount > peers.size() && !hasMoreLoad();
  }

  /** Returns the weight for which a saturated server's throughput suffices. */
  int estimateWeight() {
    long peerCommandCount = getPeerMedian(Health::getCommandsPerTick);
    return Math.clamp(
        FULL_WEIGHT * own.getCommandsPerTick() / Math.max(1, peerCommandCount), 0, FULL_WEIGHT);
  }

  /** Describes why this server should have no roots, or returns null. */
  @Nullable String findFault(int weight) {
    if (hasMoreLoad() || doPeersLag()) {
      return null;
    }
    long delayMillis = getDelayMillis(own);
    long peerDelayMillis = getPeerMedian(HealthComparison::getDelayMillis);
    if (delayMillis > 2 * (peerDelayMillis + SATURATED_DELAY_MILLIS)
        && own.getLoopLagMs() > 2 * getPeerMedian(Health::getLoopLagMs) + LAG_MARGIN_MILLIS
        && !keepsUpWithAThirdOf(weight)) {
      return describeDelay();
    }
    // Saturation adds to the other latencies, and saturated peers would add more than they do.
    if (Math.max(delayMillis, peerDelayMillis) >= OVERLOADED_DELAY_MILLIS) {
      return null;
    }
    long peerRoundTripMillis = getPeerMedian(Health::getRoundTripMs);
    // With one peer, a round trip does not show which end is slow.
    if (peers.size() > 1
        && own.getRoundTripMs() > 2 * peerRoundTripMillis + ROUND_TRIP_MARGIN_MILLIS) {
      return describeExcess("round trip", own.getRoundTripMs(), peerRoundTripMillis);
    }
    // A log has one prefix, so a slow endpoint delays some servers and not the median one.
    long peerStoreMicros =
        Medians.computeUpperQuartile(
            peers.stream().mapToLong(peer -> peer.getHealth().getStoreLatencyUs()));
    // A write's result waits for its loop too.
    long marginMillis = STORE_MARGIN_MILLIS + own.getLoopLagMs();
    if (peerStoreMicros > 0
        && peerStoreMicros < 1000 * SLOW_STORE_MILLIS
        && own.getStoreLatencyUs() > 2 * peerStoreMicros + 1000 * marginMillis) {
      return describeExcess(
          "store latency", own.getStoreLatencyUs() / 1000, peerStoreMicros / 1000);
    }
    return null;
  }

  private boolean keepsUpWithAThirdOf(int weight) {
    return 3 * FULL_WEIGHT * own.getCommandsPerTick()
        > weight * getPeerMedian(Health::getCommandsPerTick);
  }

  String describeDelay() {
    return describeExcess(
        "queueing delay", getDelayMillis(own), getPeerMedian(HealthComparison::getDelayMillis));
  }

  private static String describeExcess(String measure, long ownMillis, long peerMillis) {
    return "its %s is %d ms, and its peers' %d ms".formatted(measure, ownMillis, peerMillis);
  }

  /** Load that makes this server slow would make the next owner slow too. */
  private boolean hasMoreLoad() {
    return own.getWrittenBytesPerTick()
            > getFullShareMedian(Health::getWrittenBytesPerTick) * 3 / 2 + WRITTEN_MARGIN_BYTES
        || own.getCommandsPerTick()
            > getFullShareMedian(Health::getCommandsPerTick) * 3 / 2 + COMMAND_MARGIN;
  }

  /** Omits the peers that are still taking their roots, because any server has more load. */
  private long getFullShareMedian(ToLongFunction<Health> field) {
    int maxWeight = peers.stream().mapToInt(Heartbeat::getWeight).max().orElse(0);
    return new HealthComparison(
            own, peers.stream().filter(peer -> peer.getWeight() == maxWeight).toList())
        .getPeerMedian(field);
  }

  private long getPeerMedian(ToLongFunction<Health> field) {
    return Medians.computeMedian(peers.stream().map(Heartbeat::getHealth).mapToLong(field));
  }
}
