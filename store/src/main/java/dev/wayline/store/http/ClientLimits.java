package dev.wayline.store.http;

import java.time.Duration;

/**
 * The bounds on a client's time and sockets.
 *
 * @param baseTimeout applies to the wait for a connection, and then to a request without a body
 * @param idleTimeout the time after which an unused connection is closed
 * @param maxConnectionCount the limit of all pools together
 */
public record ClientLimits(Duration baseTimeout, Duration idleTimeout, int maxConnectionCount) {
  /**
   * The idle timeout is short so that the client closes first: a request that crosses the store's
   * close has an unknown outcome.
   */
  public static final ClientLimits DEFAULT =
      new ClientLimits(Duration.ofSeconds(3), Duration.ofSeconds(4), 8192);

  /** Each body byte, sent or received, extends the timeout: a transfer must average 1 MB/s. */
  static final long TIMEOUT_NANOS_PER_BYTE = 1000;

  /** Each name of a bulk delete or a listing extends the timeout. */
  static final long TIMEOUT_NANOS_PER_NAME = 20_000_000;
}
