package dev.wayline.store.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import dev.wayline.core.port.ObjectStore.Failed;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The keep-alive connections from one event loop to one endpoint. Only that loop may use it.
 *
 * <p>An exchange takes one of the {@link IdleConnections}. If there is none, it waits for whichever
 * comes first: a new connection or a released one.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's futures return themselves, for chaining.
public final class ConnectionPool {
  /** One periodic scan enforces every timeout, so that a request needs no timer. */
  private static final long SCAN_INTERVAL_MILLIS = 100;

  /** Keeps a burst from filling the loop with TLS handshakes, which would prolong the burst. */
  private static final int MAX_CONNECTING_COUNT = 128;

  private static final long REUSE_DELAY_MILLIS = 250;

  public static final int MAX_WAITER_COUNT = 16_384;

  private record Waiter(Exchange exchange, long startNanos) {}

  private final EventLoop loop;
  private final Connector connector;
  private final RequestSigner signer;
  private final ClientLimits limits;
  private final ConnectionQuota quota;

  private final Set<Connection> connections = new HashSet<>();
  private final IdleConnections idleConnections;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private int connectingCount;
  private boolean isScanScheduled;

  ConnectionPool(
      EventLoop loop,
      Connector connector,
      RequestSigner signer,
      ClientLimits limits,
      ConnectionQuota quota) {
    this.loop = loop;
    this.connector = connector;
    this.signer = signer;
    this.limits = limits;
    this.quota = quota;
    this.idleConnections = new IdleConnections(limits.idleTimeout());
  }

  Endpoint getEndpoint() {
    return connector.getEndpoint();
  }

  /** Sends the request at most once. No callback runs before this call has returned. */
  void submitExchange(Exchange exchange) {
    String credentialsError = signer.findCredentialsError();
    if (credentialsError != null) {
      rejectExchange(exchange, credentialsError);
    } else if (waiters.size() >= MAX_WAITER_COUNT) {
      rejectExchange(exchange, MAX_WAITER_COUNT + " requests are waiting for a connection");
    } else {
      waiters.addLast(new Waiter(exchange, System.nanoTime()));
      scheduleScan();
      dispatchWaiters();
    }
  }

  void releaseConnection(Connection connection) {
    connection.startTimeout(limits.idleTimeout().toNanos());
    addIdleConnection(connection);
  }

  /**
   * For a connection that carried an error other than the 404 of a read: MinIO then closes it
   * without notice. Closing it here would cost a TLS handshake for every 412, so the pool waits for
   * that close instead.
   */
  void releaseConnectionAfterDelay(Connection connection) {
    connection.startTimeout(limits.idleTimeout().toNanos());
    loop.schedule(() -> addIdleConnection(connection), REUSE_DELAY_MILLIS, MILLISECONDS);
  }

  private void addIdleConnection(Connection connection) {
    if (quota.mustShrink()) {
      connection.close();
      return;
    }
    idleConnections.addConnection(connection);
    dispatchWaiters();
  }

  private void dispatchWaiters() {
    while (!waiters.isEmpty() && !idleConnections.isEmpty()) {
      Connection connection = idleConnections.removeNext(waiters.getFirst().startNanos());
      if (connection.isActive()) {
        Exchange exchange = waiters.removeFirst().exchange();
        byte[] head = signer.buildSignedHead(exchange.request());
        connection.sendRequest(exchange, head, limits.baseTimeout().toNanos());
      }
    }
    while (connectingCount < Math.min(waiters.size(), MAX_CONNECTING_COUNT) && quota.tryAcquire()) {
      openConnection();
    }
  }

  private void openConnection() {
    idleConnections.recordShortage(System.nanoTime());
    connectingCount++;
    Connection connection = new Connection(this);
    Future<Channel> opened = connector.openChannel(loop, connection);
    opened.addListener(
        _ -> {
          connectingCount--;
          if (opened.isSuccess()) {
            addConnection(connection, opened.getNow());
            return;
          }
          quota.release();
          if (waiters.size() > connectingCount) {
            Throwable cause = Throwables.getRootCause(opened.cause());
            rejectExchange(waiters.removeFirst().exchange(), "cannot connect: " + cause);
            dispatchWaiters();
          }
        });
  }

  private void addConnection(Connection connection, Channel channel) {
    connections.add(connection);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              connections.remove(connection);
              quota.release();
              dispatchWaiters();
            });
    scheduleScan();
    releaseConnection(connection);
  }

  /** Fails an exchange of which no byte was sent. */
  private void rejectExchange(Exchange exchange, String reason) {
    Failed failure = new Failed(false, connector.getEndpoint().hostHeader() + ": " + reason);
    loop.execute(() -> exchange.reportFailure(failure));
  }

  private void scheduleScan() {
    if (!isScanScheduled) {
      isScanScheduled = true;
      loop.schedule(this::enforceTimeouts, SCAN_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  private void enforceTimeouts() {
    isScanScheduled = false;
    long nowNanos = System.nanoTime();
    while (!waiters.isEmpty()
        && nowNanos - waiters.getFirst().startNanos() >= limits.baseTimeout().toNanos()) {
      rejectExchange(
          waiters.removeFirst().exchange(),
          "no connection within " + limits.baseTimeout().toMillis() + " ms");
    }
    List.copyOf(connections).forEach(connection -> connection.closeIfTimedOut(nowNanos));
    idleConnections.removeClosed();
    if (!connections.isEmpty() || !waiters.isEmpty()) {
      scheduleScan();
    }
  }
}
