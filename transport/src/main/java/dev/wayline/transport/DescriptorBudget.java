package dev.wayline.transport;

import java.util.concurrent.Semaphore;

/**
 * The file descriptors that the store connections of a process may use. See
 * journal/decisions/connections.md.
 *
 * @param reservedCount the descriptors that only store connections use
 * @param clientPermits one permit for each descriptor that a client connection may still take.
 *     Store connections above {@code reservedCount} borrow from these.
 * @param minFreePermitCount the number of {@code clientPermits} that cannot be borrowed
 */
public record DescriptorBudget(int reservedCount, Semaphore clientPermits, int minFreePermitCount) {
  /** For a process without client connections. */
  public static final DescriptorBudget UNLIMITED =
      new DescriptorBudget(Integer.MAX_VALUE, new Semaphore(0), 0);
}
