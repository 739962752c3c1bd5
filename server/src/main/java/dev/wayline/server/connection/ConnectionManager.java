package dev.wayline.server.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.port.Loop;
import dev.wayline.server.metrics.Metrics;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client connections of one loop. It is used only on that loop.
 *
 * <p>At the server's limit, a new connection replaces an idle one. If none is idle, it becomes an
 * excess connection, which serves only operators, peers and urgent calls. The newest excess
 * connection replaces the oldest, if possible one without an open call, so no number of clients can
 * lock an operator out.
 */
public final class ConnectionManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionManager.class);
  private static final long SWEEP_INTERVAL_MILLIS = 1000;

  /**
   * The loop's other connections wait for these: 0.3 ms for each resumed one, and 1 ms for a full
   * one. 64 made clients suspect a busy loop, and 16 limited it to 250 handshakes a second.
   */
  private static final int HANDSHAKES_PER_ITERATION = 32;

  /** Several times what one connection can hold. */
  private static final long MIN_INPUT_BUDGET_BYTES = 1 << 20;

  private final Loop loop;
  private final Semaphore permits;
  private final int maxExcessCount;
  private final long maxInputBytes;
  private final long meanMaxAgeMillis;
  private final Metrics metrics;
  private final PauseDetector pauseDetector;
  private final Set<ClientConnection> connections = new LinkedHashSet<>();
  private final SequencedSet<ClientConnection> excessConnections = new LinkedHashSet<>();
  private final SequencedMap<ClientConnection, Runnable> pendingHandshakes = new LinkedHashMap<>();

  /** The connections whose decoders hold memory, least recently active first. */
  private final SequencedMap<ClientConnection, Integer> inputBytesByConnection =
      new LinkedHashMap<>();

  private long inputBytes;
  private long refusalBytes;
  private long reservedInputBytes;
  private @Nullable Iterator<ClientConnection> evictionCandidates;
  private long nextSweepMillis;
  private int startedHandshakeCount;

  /**
   * {@code permits} has one permit for each connection that all loops together may admit, and their
   * decoders may hold {@code inputBudgetBytes}.
   */
  public ConnectionManager(
      Loop loop,
      int loopCount,
      Semaphore permits,
      int maxExcessCount,
      long inputBudgetBytes,
      long meanMaxAgeMillis,
      Metrics metrics) {
    this.loop = loop;
    this.permits = permits;
    this.maxExcessCount = Math.ceilDiv(maxExcessCount, loopCount);
    this.maxInputBytes = Math.max(inputBudgetBytes / loopCount, MIN_INPUT_BUDGET_BYTES);
    this.meanMaxAgeMillis = meanMaxAgeMillis;
    this.metrics = metrics;
    this.pauseDetector = new PauseDetector(loop, this::abortConnections);
    loop.execute(this::sweepConnections);
  }

  /** Returns whether a connection that arrives now may have waited through a stall. */
  public boolean detectStall() {
    return pauseDetector.detectStall(loop.getMonotonicMillis());
  }

  /** Manages {@code channel} until it closes. */
  public ClientConnection addConnection(Channel channel) {
    // The jitter keeps clients that connected together from reconnecting together.
    long maxAgeMillis = meanMaxAgeMillis / 2 + loop.getRandom().nextLong(meanMaxAgeMillis);
    ClientConnection connection =
        new ClientConnection(this, channel, loop.getMonotonicMillis(), maxAgeMillis);
    connections.add(connection);
    metrics.addConnections(1);
    if (!tryAdmit(connection)) {
      // Until its request has been read, only the AcceptFilter counts it, and nothing replaces it.
      runAfterPoll(() -> addExcessConnection(connection));
    }
    EventLoop eventLoop = channel.eventLoop();
    channel
        .closeFuture()
        .addListener(
            _ -> {
              metrics.addConnections(-1);
              releasePermit(connection);
              // Only a peer's channel moves to another loop, and it has been removed before.
              if (eventLoop.inEventLoop()) {
                removeConnection(connection);
              }
            });
    return connection;
  }

  /** Runs {@code task} after the loop has polled its sockets again. */
  public void runAfterPoll(Runnable task) {
    loop.schedule(1, task);
  }

  /** Runs {@code handshake} in its turn, so that a reconnect storm delays no open call. */
  public void queueHandshake(ClientConnection connection, Runnable handshake) {
    pendingHandshakes.put(connection, handshake);
    startHandshakes();
  }

  /** Returns for how long the oldest queued handshake has waited. */
  public long getHandshakeDelayMillis() {
    return pendingHandshakes.isEmpty()
        ? 0
        : loop.getMonotonicMillis() - pendingHandshakes.firstEntry().getKey().openedMillis;
  }

  long getMonotonicMillis() {
    return loop.getMonotonicMillis();
  }

  /** Returns an upper bound of the time that costs no clock reading. */
  long getNextSweepMillis() {
    return nextSweepMillis;
  }

  long getEarliestInputMillis(long nowMillis) {
    pauseDetector.detectStall(nowMillis);
    return pauseDetector.getEarliestInputMillis();
  }

  boolean tryAdmit(ClientConnection connection) {
    if (connection.getChannel().isOpen()
        && (permits.tryAcquire() || (evictIdleConnection() && permits.tryAcquire()))) {
      connection.isAdmitted = true;
      excessConnections.remove(connection);
    }
    return connection.isAdmitted;
  }

  /** Closes the least recently active holders of input, so that stalled ones block no other. */
  void chargeInput(ClientConnection connection, int byteCount) {
    inputBytes -= requireNonNullElse(inputBytesByConnection.remove(connection), 0);
    if (byteCount > 0) {
      inputBytesByConnection.put(connection, byteCount);
      inputBytes += byteCount;
      while (inputBytes > maxInputBytes - reservedInputBytes) {
        abortForMemory(requireNonNull(inputBytesByConnection.firstEntry()).getKey());
      }
    }
  }

  /** Open calls may reserve 3/4 of the input budget. A negative {@code byteCount} releases. */
  boolean tryReserveInput(int byteCount) {
    boolean hasSpace = reservedInputBytes + byteCount <= maxInputBytes * 3 / 4;
    reservedInputBytes += hasSpace ? byteCount : 0;
    return hasSpace;
  }

  /** Refused streams have a budget of their own, because no close frees them at once. */
  void addRefusalBytes(int byteCount) {
    refusalBytes += byteCount;
  }

  boolean hasRefusalSpace() {
    return refusalBytes <= maxInputBytes;
  }

  void abortForMemory(ClientConnection connection) {
    metrics.recordDisconnections("memory", 1);
    connection.exemptInput();
    connection.abort();
    connection.discardInput();
  }

  void removeConnection(ClientConnection connection) {
    connection.exemptInput();
    connections.remove(connection);
    pendingHandshakes.remove(connection);
    excessConnections.remove(connection);
  }

  private void addExcessConnection(ClientConnection connection) {
    if (!connections.contains(connection) || connection.isAdmitted) {
      return;
    }
    if (excessConnections.size() == maxExcessCount) {
      metrics.recordDisconnections("excess", 1);
      ClientConnection replaced =
          excessConnections.stream()
              .filter(excess -> !excess.hasOpenCall())
              .findFirst()
              .orElseGet(excessConnections::getFirst);
      excessConnections.remove(replaced);
      replaced.abort();
    }
    excessConnections.add(connection);
  }

  private void releasePermit(ClientConnection connection) {
    if (connection.isAdmitted) {
      connection.isAdmitted = false;
      permits.release();
    }
  }

  private boolean evictIdleConnection() {
    long nowMillis = loop.getMonotonicMillis();
    if (evictionCandidates == null) {
      evictionCandidates =
          connections.stream()
              .filter(connection -> connection.isEvictable(nowMillis))
              .sorted(Comparator.comparingLong(ClientConnection::getEvictionRank))
              .toList()
              .iterator();
    }
    while (evictionCandidates.hasNext()) {
      ClientConnection candidate = evictionCandidates.next();
      if (candidate.isEvictable(nowMillis)) {
        metrics.recordDisconnections("evicted", 1);
        releasePermit(candidate);
        candidate.abort();
        return true;
      }
    }
    return false;
  }

  private void startHandshakes() {
    while (startedHandshakeCount < HANDSHAKES_PER_ITERATION && !pendingHandshakes.isEmpty()) {
      if (startedHandshakeCount++ == 0) {
        runAfterPoll(this::startNextIteration);
      }
      requireNonNull(pendingHandshakes.pollFirstEntry()).getValue().run();
    }
  }

  private void startNextIteration() {
    startedHandshakeCount = 0;
    startHandshakes();
  }

  private void sweepConnections() {
    long nowMillis = loop.getMonotonicMillis();
    nextSweepMillis = nowMillis + SWEEP_INTERVAL_MILLIS;
    loop.schedule(SWEEP_INTERVAL_MILLIS, this::sweepConnections);
    evictionCandidates = null;
    List.copyOf(connections).forEach(connection -> connection.enforceTimeouts(nowMillis));
  }

  private void abortConnections(long stallMillis) {
    LOGGER
        .atWarn()
        .addKeyValue("stall_ms", stallMillis)
        .addKeyValue("connections", connections.size())
        .log("An event loop has stalled; closing its client connections");
    metrics.recordDisconnections("stall", connections.size());
    List.copyOf(connections).forEach(ClientConnection::abort);
  }
}
