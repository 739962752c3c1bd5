package dev.wayline.core.cluster.health;

import static dev.wayline.core.cluster.placement.Owner.FULL_WEIGHT;

import dev.wayline.core.proto.Health;
import java.util.List;

/**
 * Limits the weight of a healthy server that is saturated while its peers are not, as one on a
 * slower machine is. Consumers would otherwise accumulate in its queues, and be missing everywhere
 * else. See journal/measurements/scale.md.
 */
final class WeightLimit {
  static final int MIN_WEIGHT = FULL_WEIGHT / 2;

  private static final long SATURATED_DELAY_MILLIS = 150;
  private static final long UNSATURATED_DELAY_MILLIS = 25;
  private static final long MAX_RECEIVER_CPU_PERCENT = 80;
  private static final long SPARE_CPU_PERCENT = 60;

  /** A server as fast as its peers would use up to this much more after its last increase. */
  private static final long CPU_TOLERANCE_PERCENT = 6;

  /** Outlasts the moves of the previous step. */
  private static final int DECREASE_TICK_COUNT = 10;

  private static final int INCREASE_TICK_COUNT = 20;

  private int maxWeight = FULL_WEIGHT;
  private int saturatedTickCount;
  private int spareTickCount;

  int getMaxWeight() {
    return maxWeight;
  }

  /** {@code peers} has the health of the other servers that own roots. */
  void countTick(Health own, List<Health> peers) {
    long receiverCount =
        peers.stream()
            .filter(peer -> isUnsaturated(peer) && peer.getCpuPercent() < MAX_RECEIVER_CPU_PERCENT)
            .count();
    long fasterCount =
        peers.stream()
            .filter(peer -> 2 * peer.getAdmissionDelayMs() < own.getAdmissionDelayMs())
            .count();
    boolean shouldDecrease =
        own.getAdmissionDelayMs() >= SATURATED_DELAY_MILLIS
            && 2 * fasterCount > peers.size()
            && 4 * receiverCount > peers.size();
    long peerCpuPercent = Medians.computeMedian(peers.stream().mapToLong(Health::getCpuPercent));
    boolean shouldIncrease =
        isUnsaturated(own)
            && own.getCpuPercent() * (maxWeight + 1) / maxWeight
                <= Math.max(SPARE_CPU_PERCENT, peerCpuPercent + CPU_TOLERANCE_PERCENT);
    saturatedTickCount = Math.max(0, saturatedTickCount + (shouldDecrease ? 1 : -1));
    spareTickCount = Math.max(0, spareTickCount + (shouldIncrease ? 1 : -1));
    if (saturatedTickCount >= DECREASE_TICK_COUNT || spareTickCount >= INCREASE_TICK_COUNT) {
      maxWeight = Math.clamp(maxWeight + (shouldDecrease ? -1L : 1L), MIN_WEIGHT, FULL_WEIGHT);
      saturatedTickCount = 0;
      spareTickCount = 0;
    }
  }

  private static boolean isUnsaturated(Health health) {
    return health.hasAdmissionDelayMs() && health.getAdmissionDelayMs() < UNSATURATED_DELAY_MILLIS;
  }
}
