package dev.wayline.store.http;

import dev.wayline.transport.DescriptorBudget;
import java.util.function.IntSupplier;

/**
 * One pool's share of the connection limit and of the {@link DescriptorBudget}. Equal shares keep
 * an endpoint that hangs from taking the other endpoints' connections. Confined to the pool's loop.
 */
final class ConnectionQuota {
  private final int maxTotalCount;
  private final DescriptorBudget budget;
  private final IntSupplier poolCount;
  private int usedCount;
  private int borrowedCount;

  ConnectionQuota(int maxTotalCount, DescriptorBudget budget, IntSupplier poolCount) {
    this.maxTotalCount = maxTotalCount;
    this.budget = budget;
    this.poolCount = poolCount;
  }

  /** Returns whether a connection may be opened. It counts until {@link #release}. */
  boolean tryAcquire() {
    if (usedCount >= computeShare(maxTotalCount)) {
      return false;
    }
    if (usedCount - borrowedCount >= computeShare(budget.reservedCount())) {
      if (budget.clientPermits().availablePermits() <= budget.minFreePermitCount()
          || !budget.clientPermits().tryAcquire()) {
        return false;
      }
      borrowedCount++;
    }
    usedCount++;
    return true;
  }

  void release() {
    usedCount--;
    if (borrowedCount > 0) {
      borrowedCount--;
      budget.clientPermits().release();
    }
  }

  /** Returns whether new clients need a descriptor that the pool has borrowed. */
  boolean mustShrink() {
    return borrowedCount > 0
        && 2L * budget.clientPermits().availablePermits() < budget.minFreePermitCount();
  }

  private int computeShare(int totalCount) {
    return Math.max(1, totalCount / Math.max(1, poolCount.getAsInt()));
  }
}
