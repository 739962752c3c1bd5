package dev.wayline.core.queue.delivery;

import java.util.List;

/** How partition 0 divides {@code max_in_flight} among the partitions, as pure functions. */
final class QuotaRules {
  private QuotaRules() {}

  /**
   * What partition 0 knows of one partition.
   *
   * @param maxInFlightCount the most deliveries that it can have, now or under a quota that was
   *     sent
   */
  record Usage(long maxInFlightCount, boolean hasDemand) {
    /** Of a partition that has not yet answered this owner at this version of the queue. */
    static final Usage UNKNOWN = new Usage(Integer.MAX_VALUE, false);

    /** A quota counts from when it is sent, because it can be applied without a reply. */
    Usage recordSentQuota(int quota) {
      return new Usage(Math.max(maxInFlightCount, quota), hasDemand);
    }
  }

  /**
   * Returns each partition's next quota: an equal share for those with demand, as far as the others
   * have freed it. {@code rotation} selects the partitions that get the remainder of the division.
   */
  static int[] computeQuotas(int limit, List<Usage> usages, int rotation) {
    int demandCount = (int) usages.stream().filter(Usage::hasDemand).count();
    long freeCount = limit - usages.stream().mapToLong(Usage::maxInFlightCount).sum();
    int[] quotas = new int[usages.size()];
    if (freeCount < 0) {
      return quotas;
    }
    int rank = rotation;
    for (int index = 0; index < quotas.length; index++) {
      Usage usage = usages.get(index);
      if (usage.hasDemand) {
        int share =
            limit / demandCount
                + (Math.floorMod(rank++, demandCount) < limit % demandCount ? 1 : 0);
        quotas[index] = (int) Math.min(share, usage.maxInFlightCount + freeCount);
        freeCount -= Math.max(0, quotas[index] - usage.maxInFlightCount);
      }
    }
    return quotas;
  }
}
