package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The health of one address across its connections. Confined to the event loop.
 *
 * <p>The address can be a load balancer or a name of several servers. A <i>candidate</i> is a
 * further connection that replaces the present one if it reaches a better server. See
 * journal/decisions/leaving-a-bad-server.md.
 */
final class Endpoint {
  private static final long MIN_RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** After an outage, servers give holders only 3 s more to renew. */
  private static final long MAX_RECONNECT_DELAY_NANOS = SECONDS.toNanos(1);

  /** Keeps background reconnections out of a failover, and spreads them at the server's return. */
  private static final long MAX_RECONNECTION_DEFERRAL_NANOS = SECONDS.toNanos(10);

  private static final int FAILURES_BEFORE_EJECTION = 3;
  private static final int FAILURES_BEFORE_SUSPICION = 2;
  private static final int MAX_CANDIDATE_COUNT = 3;
  private static final long EJECTION_NANOS = SECONDS.toNanos(2);
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long MAX_RETURN_DELAY_NANOS = SECONDS.toNanos(14);

  final String address;
  private final Dispatcher dispatcher;
  private final float shedThreshold = ThreadLocalRandom.current().nextFloat();
  private final Queue<Connection> candidates = new ArrayDeque<>();
  private boolean isShed;
  private @Nullable UncachedResolver resolver;
  private boolean bypassesDnsCache;
  private boolean hasBeenReady;
  private @Nullable ResumableSession session;
  private @Nullable Connection connection;
  private String lastError = "no response";
  private int disconnectionCount;
  private int consecutiveFailureCount;
  private long reconnectAtNanos;
  private long deferredUntilNanos;
  private long ejectedUntilNanos;
  private long returnAtNanos = System.nanoTime();
  private long lastUsedNanos;

  Endpoint(Dispatcher dispatcher, String address) {
    this.dispatcher = dispatcher;
    this.address = address;
  }

  /** Returns the connection if it is ready. Otherwise starts one, unless the backoff forbids it. */
  @Nullable Connection acquireConnection(long nowNanos) {
    lastUsedNanos = nowNanos;
    if (connection == null
        && (disconnectionCount == 0 || nowNanos - reconnectAtNanos >= 0)
        && dispatcher.mayStartHandshake(nowNanos)) {
      connection = dispatcher.openConnection(this);
    }
    return connection != null && connection.isReady() ? connection : null;
  }

  @Nullable Connection getHealthyConnection(long nowNanos) {
    return connection != null && connection.isReady() && isHealthy(nowNanos) ? connection : null;
  }

  /** Returns whether calls should use this endpoint, or wait for its handshake. */
  boolean isHealthy(long nowNanos) {
    return !hasFailed()
        && !isShed
        && !isSilent()
        && !hasSlowLink()
        && !isEjected(nowNanos)
        && nowNanos - returnAtNanos >= 0;
  }

  boolean hasFailed() {
    return disconnectionCount > 0 || (connection != null && connection.isHandshakeOverdue());
  }

  /** Returns whether the server answers but fails every call, as an isolated server does. */
  boolean isEjected(long nowNanos) {
    return consecutiveFailureCount >= FAILURES_BEFORE_EJECTION && nowNanos - ejectedUntilNanos < 0;
  }

  /** Returns whether the server has asked this client to prefer another one. */
  boolean isShed() {
    return isShed;
  }

  /** Returns whether calls go to another server now, so that this one's overload is irrelevant. */
  boolean isReplaced() {
    return isShed && dispatcher.hasUnsuspectedEndpoint();
  }

  boolean isSilent() {
    return connection != null && connection.silence.isSilent();
  }

  /** Returns whether the client is leaving a server that it had reached here. */
  boolean isAbandoned() {
    return hasBeenReady && isSuspect();
  }

  /**
   * Returns the authority under which a connection to {@code target} resumes this endpoint's TLS
   * session, or else its address. Each session is offered once, because a router that reads the TLS
   * server name would lead back here.
   */
  String takeAuthority(Endpoint target) {
    ResumableSession taken = session;
    session = null;
    return taken != null && taken.coversHost(target.getHost()) ? taken.authority() : target.address;
  }

  boolean hasSession() {
    return session != null;
  }

  String getHost() {
    return address.substring(0, address.lastIndexOf(':'));
  }

  /** Returns the connection if this call has opened it. */
  @Nullable Connection openIfAbsent(long nowNanos) {
    Connection previous = connection;
    acquireConnection(nowNanos);
    return previous == null ? connection : null;
  }

  /** Closes {@code unneeded} once it is idle, which counts as no failure. */
  void cancelConnection(Connection unneeded) {
    if (unneeded.equals(connection)) {
      connection = null;
    }
    unneeded.startDrain();
  }

  /** Returns whether a reconnection that no call needs must still wait. */
  boolean isReconnectionDeferred(long nowNanos) {
    return disconnectionCount > 0 && nowNanos - deferredUntilNanos < 0;
  }

  private boolean hasSlowLink() {
    return connection != null && connection.link.isSlow;
  }

  /** Returns whether another server behind this address might serve the calls better. */
  boolean isSuspect() {
    return hasFailed()
        || isShed
        || isSilent()
        || consecutiveFailureCount >= FAILURES_BEFORE_SUSPICION;
  }

  /**
   * Without a connection, {@link #acquireConnection} opens one, unless earlier candidates hold it
   * back: their handshakes with a frozen server never end.
   */
  void openCandidate() {
    if (connection != null || !candidates.isEmpty()) {
      if (candidates.size() == MAX_CANDIDATE_COUNT) {
        candidates.remove().startDrain();
      }
      candidates.add(dispatcher.openConnection(this));
    }
  }

  void recordShedFraction(Connection source, float shedFraction) {
    if (source.equals(connection)) {
      boolean wasShed = isShed;
      isShed = shedFraction > shedThreshold;
      if (!wasShed && isReplaced()) {
        dispatcher.forgetCongestion(address);
      }
    }
  }

  /**
   * Returns the address for a new connection, or null if gRPC must resolve the name. Every second
   * connection to a suspect name bypasses the JVM's cache; the others still suit a forward proxy.
   */
  @Nullable InetAddress selectIpAddress() {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(getHost());
    if (literal != null || !isSuspect()) {
      resolver = null;
      return literal;
    }
    if (resolver == null) {
      resolver = new UncachedResolver(getHost());
    }
    InetAddress resolved = resolver.pollAddress();
    bypassesDnsCache = resolved != null && !bypassesDnsCache;
    return bypassesDnsCache ? resolved : null;
  }

  String describeError() {
    return address + ": " + lastError;
  }

  void recordHandshake(Connection ready, float shedFraction) {
    Connection previous = connection;
    boolean isCandidate = candidates.remove(ready);
    boolean isBetter = isSuspect() && shedFraction <= shedThreshold;
    if (isCandidate && previous != null && previous.isReady() && !isBetter) {
      ready.startDrain();
      return;
    }
    long nowNanos = System.nanoTime();
    // Clients return gradually, because a restarted server's code is not compiled yet. Without a
    // warm server to stay on, the delay would only turn direct calls into forwards.
    // A deferred reconnection is spread already, unless a frozen server has held it. Waiting with
    // two connections would use up the servers' limits, which the next failover needs.
    boolean isSpread =
        ready.openedNanos - deferredUntilNanos >= 0
            && nowNanos - ready.openedNanos < MAX_RECONNECT_DELAY_NANOS;
    if (disconnectionCount > 0 && !isSpread && !dispatcher.isClusterCold(nowNanos)) {
      returnAtNanos = nowNanos + ThreadLocalRandom.current().nextLong(MAX_RETURN_DELAY_NANOS);
    }
    disconnectionCount = 0;
    connection = ready;
    hasBeenReady = true;
    session = ready.findSession();
    recordShedFraction(ready, shedFraction);
    if (isCandidate && previous != null) {
      previous.startDrain();
    }
    if (!isShed) {
      List.copyOf(candidates).forEach(Connection::startDrain);
    }
  }

  void recordDisconnection(Connection ended, String reason) {
    candidates.remove(ended);
    if (!ended.equals(connection)) {
      return;
    }
    connection = null;
    lastError = reason;
    long delayNanos = MIN_RECONNECT_DELAY_NANOS << Math.min(disconnectionCount++, 10);
    reconnectAtNanos =
        System.nanoTime() + applyJitter(Math.min(delayNanos, MAX_RECONNECT_DELAY_NANOS));
    deferredUntilNanos = System.nanoTime() + applyJitter(MAX_RECONNECTION_DEFERRAL_NANOS);
  }

  void recordResponse(Connection source, Response response) {
    // A server that is cut off from the store still answers these.
    if (response.hasGetRoutingTable()
        || response.hasGetClusterTime()
        || !source.equals(connection)) {
      return;
    }
    FailureCode code = response.getFailure().getCode();
    if (code != FailureCode.UNAVAILABLE && code != FailureCode.OUTCOME_UNKNOWN) {
      consecutiveFailureCount = 0;
    } else if (++consecutiveFailureCount >= FAILURES_BEFORE_EJECTION) {
      ejectedUntilNanos = System.nanoTime() + applyJitter(EJECTION_NANOS);
    }
  }

  /** Returns whether the server is connected, and has given no reason to leave it. */
  boolean isInUse(long nowNanos) {
    return getHealthyConnection(nowNanos) != null && !isSuspect();
  }

  /** Makes {@link #disconnectIfIdle} close the connection at once, unless it is acquired again. */
  void skipIdleTimeout(long nowNanos) {
    lastUsedNanos = nowNanos - IDLE_TIMEOUT_NANOS;
  }

  void disconnectIfIdle(long nowNanos) {
    Connection idle = connection;
    if (idle != null
        && idle.isReady()
        && idle.getOpenCallCount() == 0
        && nowNanos - lastUsedNanos >= IDLE_TIMEOUT_NANOS) {
      cancelConnection(idle);
    }
  }

  private static long applyJitter(long nanos) {
    return ThreadLocalRandom.current().nextLong(nanos / 2, nanos);
  }
}
