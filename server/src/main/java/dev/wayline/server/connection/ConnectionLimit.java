package dev.wayline.server.connection;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.wayline.transport.DescriptorBudget;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;

/** Divides the file descriptors and the heap of a process between client and store connections. */
public final class ConnectionLimit {
  /** A connection takes a quarter of this on the heap, and with TLS as much again outside it. */
  private static final long HEAP_BYTES_PER_CONNECTION = 32 << 10;

  private static final int MAX_EXCESS_COUNT = 512;
  private static final long MIN_RESERVED_DESCRIPTOR_COUNT = 1024 + MAX_EXCESS_COUNT;

  /** For jars, event loops, credential files and the connections between servers. */
  private static final int OTHER_DESCRIPTOR_COUNT = 512;

  private ConnectionLimit() {}

  public static int computeDefault() {
    return computeLimit(readDescriptorLimit(), Runtime.getRuntime().maxMemory());
  }

  /** Returns how many connections a server keeps above its limit. See {@link ConnectionManager}. */
  public static int computeExcessCount() {
    return computeExcessCount(readDescriptorLimit());
  }

  static int computeExcessCount(long descriptorCount) {
    return (int) Math.min(descriptorCount / 8, MAX_EXCESS_COUNT);
  }

  /** Returns what {@code maxClientCount} client connections leave for the store. */
  public static DescriptorBudget createBudget(int maxClientCount) {
    return createBudget(readDescriptorLimit(), maxClientCount);
  }

  static DescriptorBudget createBudget(long descriptorCount, int maxClientCount) {
    long unusedCount =
        descriptorCount
            - maxClientCount
            - computeExcessCount(descriptorCount)
            - OTHER_DESCRIPTOR_COUNT;
    return new DescriptorBudget(
        Ints.saturatedCast(Math.max(unusedCount, descriptorCount / 16)),
        new Semaphore(maxClientCount),
        Math.ceilDiv(maxClientCount, 32));
  }

  private static long readDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  /** Leaves an eighth of the descriptors for the store, for peers and for excess connections. */
  static int computeLimit(long descriptorCount, long heapBytes) {
    long reservedCount = Math.max(descriptorCount / 8, MIN_RESERVED_DESCRIPTOR_COUNT);
    long availableCount = Math.max(descriptorCount - reservedCount, descriptorCount / 4);
    return (int) Math.min(availableCount, heapBytes / HEAP_BYTES_PER_CONNECTION);
  }
}
