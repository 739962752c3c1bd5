package dev.wayline.store.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A pool's unused connections. The most recently used one goes first, so that a surplus expires.
 * But bursts recur, and each would repeat its TLS handshakes. So for some time after a shortage, a
 * connection goes first well before it would expire. See journal/decisions/s3-client.md.
 */
final class IdleConnections {
  /** A surplus is kept for this many idle timeouts after a shortage. */
  private static final int RETENTION_TIMEOUT_COUNT = 15;

  /** The least recently used comes first. */
  private final Deque<Connection> connections = new ArrayDeque<>();

  private final long reuseDelayNanos;
  private final long retentionNanos;
  private long retentionEndNanos = System.nanoTime();

  IdleConnections(Duration idleTimeout) {
    this.reuseDelayNanos = idleTimeout.toNanos() / 4;
    this.retentionNanos = idleTimeout.toNanos() * RETENTION_TIMEOUT_COUNT;
  }

  boolean isEmpty() {
    return connections.isEmpty();
  }

  void addConnection(Connection connection) {
    connections.addLast(connection);
  }

  /** Records that a request needs a new connection. */
  void recordShortage(long nowNanos) {
    retentionEndNanos = nowNanos + retentionNanos;
  }

  /** Returns the connection for the next request. It may have been closed. */
  Connection removeNext(long nowNanos) {
    boolean isOldestDue =
        nowNanos - retentionEndNanos < 0
            && nowNanos - connections.getFirst().getStartNanos() >= reuseDelayNanos;
    return isOldestDue ? connections.removeFirst() : connections.removeLast();
  }

  void removeClosed() {
    connections.removeIf(connection -> !connection.isActive());
  }
}
