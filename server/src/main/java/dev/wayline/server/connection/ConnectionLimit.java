package dev.wayline.server.connection;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The number of client connections that a process can afford. */
public final class ConnectionLimit {
  /** A connection takes a quarter of this on the heap, and with TLS as much again outside it. */
  private static final long HEAP_BYTES_PER_CONNECTION = 32 << 10;

  private static final long MIN_RESERVED_DESCRIPTOR_COUNT =
      1024 + ConnectionManager.MAX_EXCESS_COUNT;

  private ConnectionLimit() {}

  public static int computeDefault() {
    long descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return computeLimit(descriptorCount, Runtime.getRuntime().maxMemory());
  }

  /** Leaves an eighth of the descriptors for the store, for peers and for excess connections. */
  static int computeLimit(long descriptorCount, long heapBytes) {
    long reservedCount = Math.max(descriptorCount / 8, MIN_RESERVED_DESCRIPTOR_COUNT);
    long availableCount = Math.max(descriptorCount - reservedCount, descriptorCount / 4);
    return (int) Math.min(availableCount, heapBytes / HEAP_BYTES_PER_CONNECTION);
  }
}
