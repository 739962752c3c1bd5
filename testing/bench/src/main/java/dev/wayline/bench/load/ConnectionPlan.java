package dev.wayline.bench.load;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.wayline.bench.group.GeneratorGroup;
import java.lang.management.ManagementFactory;

/**
 * How many library clients carry the logical clients' calls, and how many sockets they may open.
 *
 * @param connectionCount the sockets that stay open; with HTTP, 0 means only those of open calls
 * @param otherClientCount the consumers and the contenders for hot leases
 */
public record ConnectionPlan(
    Protocol protocol, int connectionCount, int workerCount, int otherClientCount) {
  private static final int MIN_WORKERS_PER_ROUTED_CONNECTION = 3;

  /** A client opens a socket for each of its HTTP calls, so more clients only add idle sockets. */
  private static final int HTTP_CLIENTS_PER_SERVER = 8;

  /** For jars, logs, selectors, pipes and the connections between generators. */
  private static final int RESERVED_FILE_COUNT = 1000;

  /** Returns the most sockets that the clients of one process may have open. */
  public static int getSocketLimit() {
    int fileLimit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? Ints.saturatedCast(unix.getMaxFileDescriptorCount())
            : Integer.MAX_VALUE;
    return fileLimit - Math.min(RESERVED_FILE_COUNT, fileLimit / 2);
  }

  /** Returns how many processes of {@code socketLimit} sockets the clients need in a fault. */
  public int countProcesses(int serverCount, int socketLimit) {
    long callerCount = countClients(serverCount);
    if (protocol == Protocol.HTTP) {
      callerCount = Math.max(callerCount, (long) workerCount + otherClientCount);
    }
    // A client without a healthy endpoint connects to all. A drained connection outlasts its
    // successor's start.
    long socketCount = Math.max(callerCount * serverCount, 2L * connectionCount);
    return (int) Math.ceilDiv(socketCount, socketLimit);
  }

  /** Returns the part of this plan that belongs to this generator of {@code group}. */
  public ConnectionPlan selectShare(GeneratorGroup group) {
    return new ConnectionPlan(
        protocol,
        connectionCount == 0 ? 0 : Math.max(1, group.countOwned(connectionCount)),
        group.countOwned(workerCount),
        group.countOwned(otherClientCount));
  }

  int countClients(int serverCount) {
    return connectionCount == 0
        ? HTTP_CLIENTS_PER_SERVER * serverCount
        : connectionCount - countRoutingClients(serverCount) * (serverCount - 1);
  }

  /**
   * Counts the clients that keep a connection to every server, as a busy client does by default.
   */
  int countRoutingClients(int serverCount) {
    return protocol == Protocol.GRPC
            && workerCount >= (long) MIN_WORKERS_PER_ROUTED_CONNECTION * connectionCount
        ? connectionCount / serverCount
        : 0;
  }
}
