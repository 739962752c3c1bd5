package dev.wayline.core.limit;

import dev.wayline.api.v1.Limit;
import dev.wayline.core.proto.LimitQuota;
import dev.wayline.core.proto.StoredLimit;

/** Counts the units of one limit. A limit that does not exist has version 0, and no units. */
final class LimitAccount {
  final StoredLimit.Builder stored;

  /** The sum over all shares. */
  long reservedCount;

  LimitAccount(StoredLimit stored) {
    this.stored = stored.toBuilder();
  }

  boolean isRate() {
    return stored.getLimit().getRatePerSecond() > 0;
  }

  /** Returns the number of units that the partitions can have now. */
  int countUnits() {
    return isRate()
        ? (int) Math.min(getCapacity(), reservedCount + (long) stored.getTokenCount())
        : getCapacity();
  }

  /** A rate starts with its whole burst, and a change of it adds no token. */
  void replaceSettings(Limit settings, long version, long clockMillis) {
    boolean wasRate = isRate();
    refillTokens(clockMillis);
    stored.setLimit(settings).setVersion(version);
    addTokens(wasRate ? 0 : settings.getBurst());
  }

  void refillTokens(long clockMillis) {
    // A change of layout can set the clock back.
    long elapsedMillis = Math.max(0, clockMillis - stored.getRefillClockMs());
    addTokens(stored.getLimit().getRatePerSecond() * elapsedMillis / 1000);
    stored.setRefillClockMs(clockMillis);
  }

  /** Frees the units that the partition no longer has. It must follow {@link #refillTokens}. */
  void applyReport(Share share, LimitQuota report, int inFlightCount) {
    int previousCount = share.reservedCount;
    setReserved(
        share,
        isRate()
            ? Math.min(report.getCount(), previousCount)
            : Math.max(report.getCount(), inFlightCount));
    if (isRate()) {
      // The other missing tokens were spent, or lost with an owner that may have spent them.
      addTokens(Math.min(report.getReturnedCount(), previousCount - share.reservedCount));
    }
    boolean isCurrent = report.getCount() == 0 || report.getVersion() == stored.getVersion();
    share.version = isCurrent ? stored.getVersion() : 0;
    share.neededCount = report.getNeededCount();
    share.spareCount = report.getSpareCount();
    share.pinnedCount = isRate() ? 0 : inFlightCount;
    share.isDraining = false;
  }

  /** Frees the units of a queue that has dropped the limit, except those of its deliveries. */
  void drainShare(Share share, int inFlightCount) {
    setReserved(share, isRate() ? 0 : Math.min(share.reservedCount, inFlightCount));
    share.version = stored.getVersion();
    share.neededCount = share.reservedCount;
    share.spareCount = 0;
    share.pinnedCount = share.reservedCount;
    share.isDraining = true;
  }

  int computeQuota(Share share) {
    if (share.isDraining) {
      return 0;
    }
    // Above a lowered limit, this is negative.
    long freeCount = countUnits() - reservedCount;
    return Math.clamp(share.reservedCount + freeCount, 0, share.targetCount);
  }

  LimitQuota.Builder grantQuota(Share share) {
    share.grantedCount = computeQuota(share);
    int addedCount = Math.max(0, share.grantedCount - share.reservedCount);
    setReserved(share, share.reservedCount + addedCount);
    addTokens(-addedCount);
    return LimitQuota.newBuilder()
        .setCount(share.grantedCount)
        .setVersion(stored.getVersion())
        .setIsRate(isRate());
  }

  void setReserved(Share share, int count) {
    reservedCount += count - share.reservedCount;
    share.reservedCount = count;
  }

  private int getCapacity() {
    return isRate() ? stored.getLimit().getBurst() : stored.getLimit().getMaxConcurrent();
  }

  private void addTokens(double count) {
    double maxCount = isRate() ? Math.max(0, getCapacity() - reservedCount) : 0;
    stored.setTokenCount(Math.clamp(stored.getTokenCount() + count, 0, maxCount));
  }
}
