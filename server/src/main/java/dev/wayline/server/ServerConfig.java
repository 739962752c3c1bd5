package dev.wayline.server;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.core.port.TransferMemory;
import dev.wayline.server.security.SecurityConfig;
import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * The settings of a {@link WaylineServer}.
 *
 * @param allowsUnauthenticated whether remote callers may use a server that has no authentication
 * @param meanConnectionAgeMillis the mean age at which a client is asked to reconnect
 * @param stallTimeoutMillis the time in which a transfer must make progress
 * @param drainDelay the time for which a server that is shutting down is unready but still serves
 */
record ServerConfig(
    InetSocketAddress listenAddress,
    SecurityConfig security,
    boolean allowsUnauthenticated,
    int maxConnectionCount,
    long meanConnectionAgeMillis,
    TransferMemory memory,
    long stallTimeoutMillis,
    Duration drainDelay) {
  static final long DEFAULT_STALL_TIMEOUT_MILLIS = 30_000;
  static final long DEFAULT_MEAN_CONNECTION_AGE_MILLIS = 600_000;

  ServerConfig {
    checkArgument(!drainDelay.isNegative(), "--drain-delay must not be negative.");
    checkArgument(
        security.authenticator().isEnabled()
            || allowsUnauthenticated
            || listenAddress.getAddress().isLoopbackAddress(),
        "--listen %s is not a loopback address, and no authentication is configured. Set --token-file or --tls-require-client-cert, or pass --allow-unauthenticated.",
        listenAddress.getHostString());
  }

  boolean reliesOnLoopback() {
    return !security.authenticator().isEnabled() && !allowsUnauthenticated;
  }
}
