package dev.wayline.client;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Assigns one client's calls to connections. Confined to the event loop unless noted. */
final class Dispatcher {
  static final int TICK_MILLIS = 250;

  private static final String CLOSED_MESSAGE = "the client is closed";

  private static final int MEAN_MAINTENANCE_TICKS = 16;
  private static final int MAX_SEARCH_DOUBLINGS = 5;
  private static final long COLD_START_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final SecureRandom RANDOM = new SecureRandom();

  final ClientOptions options;
  final EventLoop loop;
  final RetryBudget budget = new RetryBudget(System.nanoTime());
  final PartitionCounts partitionCounts = new PartitionCounts();
  final EnqueueWindows enqueueWindows;
  final RequestIdSource requestIds;
  final OwnerRouter router;

  /** The polls whose completions are open too. They do not make a client busy. */
  int overlappingPollCount;

  /** Until this time, completions go without polls. Any thread may read it. */
  volatile long overlapResumeNanos = System.nanoTime();

  /** The preferred endpoint, then the others in an order that spreads the clients' failovers. */
  private final List<Endpoint> endpoints;

  /** Includes draining connections, which no endpoint refers to. */
  private final List<Connection> connections = new CopyOnWriteArrayList<>();

  private final Set<RetryingCall> waitingForConnection = new LinkedHashSet<>();
  private final Set<RetryingCall> waitingForRetry = new HashSet<>();
  private final ConcurrencyMeter concurrency = new ConcurrencyMeter();
  private final String idPrefix;
  private final AtomicLong idCounter = new AtomicLong();
  private final Future<?> ticker;
  private final long handshakeIntervalNanos =
      TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(2_000, 4_000));
  private long lastCallId;
  private long coldUntilNanos = System.nanoTime();
  private int lastUsedIndex;
  private int candidateCount;
  private int ticksUntilCandidate;
  private int ticksUntilMaintenance = drawMaintenanceTicks();
  private volatile boolean closed;

  Dispatcher(ClientOptions options) {
    this.options = options;
    loop = options.eventLoops.selectLoop();
    enqueueWindows = new EnqueueWindows(loop, this::dispatchCall);
    requestIds = new RequestIdSource(this, options.clock);
    List<String> addresses = new ArrayList<>(options.endpoints);
    Collections.shuffle(addresses);
    if (options.preferredEndpoint != null) {
      Collections.swap(addresses, 0, addresses.indexOf(options.preferredEndpoint));
    }
    endpoints = addresses.stream().map(address -> new Endpoint(this, address)).toList();
    router = new OwnerRouter(this, endpoints);
    byte[] randomBytes = new byte[12];
    RANDOM.nextBytes(randomBytes);
    idPrefix = Base64.getUrlEncoder().encodeToString(randomBytes);
    ticker =
        loop.scheduleWithFixedDelay(this::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Thread-safe. */
  String createUniqueId() {
    return idPrefix + idCounter.incrementAndGet();
  }

  /** Thread-safe. */
  Call startCall(RetryingCall call) {
    loop.execute(prepareStart(call));
    return call;
  }

  /** Starts both calls in one task, so that they share a batch. Thread-safe. */
  void startCalls(RetryingCall first, RetryingCall second, Runnable onStart) {
    List<Runnable> steps = List.of(onStart, prepareStart(first), prepareStart(second));
    loop.execute(() -> steps.forEach(Runnable::run));
  }

  private Runnable prepareStart(RetryingCall call) {
    String invalidField = RequestText.findInvalidField(call.getRequest());
    if (invalidField == null) {
      return () -> enqueueWindows.startCall(call);
    }
    String message = invalidField + " has an unpaired surrogate";
    return () -> call.failCall(Responses.createFailure(FailureCode.INVALID_ARGUMENT, message));
  }

  /** Makes a single attempt of a call that the client makes by itself. */
  void sendOnce(Connection connection, Request request, Consumer<Reply> callback) {
    RetryingCall call = RetryingCall.createInternal(this, request, callback);
    connection.sendAttempt(call, ++lastCallId);
    call.cancel();
  }

  void dispatchCall(RetryingCall call) {
    if (closed || call.isExpiredRetry()) {
      call.abandonCall(CLOSED_MESSAGE);
      return;
    }
    long nowNanos = System.nanoTime();
    Connection connection = call.isSuspended() ? null : selectConnection(call, nowNanos);
    if (connection != null && (!call.needsRequestId() || requestIds.prepareSample())) {
      call.assignRequestId();
      if (call.isRoutable()) {
        Connection usual = connection;
        connection = router.selectConnection(call.getRequest(), usual, nowNanos);
        call.isRouted = !connection.equals(usual);
      }
      connection.sendAttempt(call, ++lastCallId);
      concurrency.recordOpenCalls(countConcurrentCallers());
    } else if (call.isExpired(nowNanos)) {
      call.abandonCall(
          connection != null
              ? "no server has reported the cluster time"
              : endpoints.stream()
                  .map(Endpoint::describeError)
                  .collect(Collectors.joining("; ", "no server is reachable (", ")")));
    } else {
      waitingForConnection.add(call);
    }
  }

  /** Returns the first healthy endpoint's connection, else any ready one, or null to wait. */
  private @Nullable Connection selectConnection(RetryingCall call, long nowNanos) {
    for (Endpoint endpoint : endpoints) {
      if (endpoint.isHealthy(nowNanos) && !call.shouldAvoid(endpoint.address)) {
        return endpoint.acquireConnection(nowNanos);
      }
    }
    Connection fallback = null;
    for (Endpoint endpoint : endpoints) {
      Connection connection = endpoint.acquireConnection(nowNanos);
      if (connection != null
          && !endpoint.isEjected(nowNanos)
          && !endpoint.isShed()
          && !endpoint.isSilent()
          && !call.shouldAvoid(endpoint.address)) {
        return connection;
      }
      if (connection != null && (fallback == null || call.shouldAvoid(fallback.getAddress()))) {
        fallback = connection;
      }
    }
    return fallback;
  }

  void dispatchWaiting() {
    removeAll(waitingForConnection).forEach(this::dispatchCall);
  }

  void failWaiting(Response failure) {
    removeAll(waitingForConnection).forEach(call -> call.failCall(failure));
  }

  void addDelayed(RetryingCall call) {
    waitingForRetry.add(call);
  }

  /**
   * A slow server defers enqueues for seconds before it gives up its roots. Those would fill their
   * shrunken windows, and so block all later ones while the other servers are idle.
   */
  void forgetCongestion(String address) {
    loop.execute(
        () -> {
          List.copyOf(waitingForRetry).forEach(call -> call.skipDelayOf(address));
          enqueueWindows.resetLimits();
        });
  }

  /** Returns false if {@code call} has an open attempt or has ended. */
  boolean removeUnsent(RetryingCall call) {
    return waitingForRetry.remove(call)
        || waitingForConnection.remove(call)
        || enqueueWindows.removeCall(call);
  }

  /**
   * Returns whether to open a connection beside the handshakes in progress. When a whole fleet
   * connects at once every handshake is overdue, and further ones would only multiply the load. A
   * new client still leaves one frozen server at once.
   */
  boolean mayStartHandshake(long nowNanos) {
    long handshakeCount = connections.stream().filter(Connection::isConnecting).count();
    return connections.stream().anyMatch(Connection::isReady)
        || handshakeCount < (isClusterCold(nowNanos) ? 1 : 2)
        || connections.stream()
            .filter(Connection::isConnecting)
            .allMatch(
                open -> nowNanos - open.openedNanos >= handshakeCount * handshakeIntervalNanos);
  }

  Connection openConnection(Endpoint endpoint) {
    Connection connection = new Connection(this, endpoint);
    connections.add(connection);
    return connection;
  }

  /** Returns the endpoint that the client is leaving for {@code target}, if any. */
  @Nullable Endpoint findAbandonedEndpoint(Endpoint target) {
    return target.isSuspect()
        ? null
        : endpoints.stream()
            .filter(Endpoint::isAbandoned)
            .max(Comparator.comparing(Endpoint::hasSession))
            .orElse(null);
  }

  /**
   * Asks for a sign of life from another server, whose answer shows that a connection's silence is
   * not this client's fault. Returns the connection that it has opened for that, if any.
   */
  @Nullable Connection probeOtherServers() {
    connections.stream().filter(Connection::isReady).forEach(ready -> ready.silence.startPing());
    long nowNanos = System.nanoTime();
    for (Endpoint endpoint : endpoints) {
      if (endpoint.isHealthy(nowNanos)) {
        return endpoint.openIfAbsent(nowNanos);
      }
    }
    return null;
  }

  boolean hasHealthyConnection(long nowNanos) {
    return endpoints.stream().anyMatch(endpoint -> endpoint.getHealthyConnection(nowNanos) != null);
  }

  void leaveSilentServers() {
    connections.forEach(Connection::moveCallsIfSilent);
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  /** Returns whether every endpoint had failed within the last 20 s, as after a total crash. */
  boolean isClusterCold(long nowNanos) {
    if (endpoints.stream().allMatch(Endpoint::hasFailed)) {
      coldUntilNanos = nowNanos + COLD_START_NANOS;
    }
    return nowNanos - coldUntilNanos < 0;
  }

  private int countConcurrentCallers() {
    int openCallCount = countOpenCalls();
    return Math.max(Math.min(openCallCount, 1), openCallCount - overlappingPollCount);
  }

  int countOpenCalls() {
    int count = 0;
    for (Connection connection : connections) {
      count += connection.getOpenCallCount();
    }
    return count;
  }

  /** Thread-safe. */
  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    ticker.cancel(false);
    enqueueWindows.close();
    connections.forEach(connection -> connection.close(CLOSED_MESSAGE));
    removeAll(waitingForRetry).forEach(this::dispatchCall);
    dispatchWaiting();
  }

  private void runTick() {
    long nowNanos = System.nanoTime();
    concurrency.endTick(countConcurrentCallers());
    connections.forEach(connection -> connection.checkTimeouts(nowNanos));
    closeIdleConnections(nowNanos);
    searchForServer(nowNanos);
    compareLinks();
    router.runTick(concurrency.getPeakCount(), nowNanos);
    if (--ticksUntilMaintenance == 0) {
      maintainConnections(nowNanos);
      concurrency.resetPeak();
      ticksUntilMaintenance = drawMaintenanceTicks();
    }
    dispatchWaiting();
  }

  /** A client that needs no standby closes its substitute once it has returned. */
  private void closeIdleConnections(long nowNanos) {
    int usedIndex = 0;
    while (usedIndex < endpoints.size() && !endpoints.get(usedIndex).isInUse(nowNanos)) {
      usedIndex++;
    }
    if (usedIndex < lastUsedIndex
        && concurrency.getPeakCount() < ConcurrencyMeter.MIN_BUSY_CALL_COUNT
        && !router.isActive()) {
      endpoints.get(lastUsedIndex).skipIdleTimeout(nowNanos);
    }
    if (usedIndex < endpoints.size()) {
      lastUsedIndex = usedIndex;
    }
    for (int index = 1; index < endpoints.size(); index++) {
      endpoints.get(index).disconnectIfIdle(nowNanos);
    }
  }

  /**
   * Opens candidates while every endpoint is suspect. The interval doubles from one tick to 8 s,
   * because an outage of all servers looks the same. It starts higher with more endpoints, which
   * are then less likely to be load balancers.
   */
  private void searchForServer(long nowNanos) {
    boolean hasCalls = concurrency.getPeakCount() > 0 || !waitingForConnection.isEmpty();
    if (!hasCalls || hasUnsuspectedEndpoint()) {
      candidateCount = 0;
    } else if (--ticksUntilCandidate > 0
        || (endpoints.size() > 1 && !mayStartHandshake(nowNanos))) {
      return;
    } else {
      endpoints.get(candidateCount++ % endpoints.size()).openCandidate();
    }
    int doublingCount =
        Math.min(2 * (endpoints.size() - 1) + candidateCount / 2, MAX_SEARCH_DOUBLINGS);
    int maxTickCount = 1 << doublingCount;
    ticksUntilCandidate = ThreadLocalRandom.current().nextInt(maxTickCount / 2, maxTickCount + 1);
  }

  /** Uses no stream, because it runs in every tick of every idle client. */
  boolean hasUnsuspectedEndpoint() {
    for (Endpoint endpoint : endpoints) {
      if (!endpoint.isSuspect()) {
        return true;
      }
    }
    return false;
  }

  private void compareLinks() {
    if (connections.size() < 2 || endpoints.size() == 1 || options.channelFactory != null) {
      connections.forEach(connection -> connection.link.isSlow = false);
      return;
    }
    List<Connection> ready = connections.stream().filter(Connection::isReady).toList();
    List<LinkMonitor> links = ready.stream().map(connection -> connection.link).toList();
    for (Connection connection : ready) {
      if (connection.link.runTick(links) && ready.size() > 1) {
        sendOnce(connection, RequestIdSource.TIME_REQUEST, connection.link::recordProbe);
      }
    }
  }

  /**
   * Reconnects the failed endpoints that precede the one in use, which is how calls return to them.
   * A busy client also keeps a standby connection, because handshakes are slow just when all of a
   * lost server's clients need one.
   */
  private void maintainConnections(long nowNanos) {
    // Handshakes are limited then, and one with a frozen server would delay an untried endpoint.
    if (connections.stream().noneMatch(Connection::isReady) && hasUnsuspectedEndpoint()) {
      return;
    }
    int peakCount = concurrency.getPeakCount();
    int neededCount =
        peakCount >= ConcurrencyMeter.MIN_BUSY_CALL_COUNT ? 2 : Math.min(1, peakCount);
    for (int index = 0; index < endpoints.size() && neededCount > 0; index++) {
      Endpoint endpoint = endpoints.get(index);
      if (endpoint.isReconnectionDeferred(nowNanos) && !isClusterCold(nowNanos)) {
        continue;
      }
      Connection connection = endpoint.acquireConnection(nowNanos);
      if (connection != null && endpoint.isShed()) {
        connection.sendPing();
      }
      neededCount -= endpoint.isHealthy(nowNanos) ? 1 : 0;
    }
  }

  /** The jitter spreads the clients' handshakes. */
  private static int drawMaintenanceTicks() {
    return MEAN_MAINTENANCE_TICKS / 2 + ThreadLocalRandom.current().nextInt(MEAN_MAINTENANCE_TICKS);
  }

  private static List<RetryingCall> removeAll(Set<RetryingCall> calls) {
    List<RetryingCall> removed = List.copyOf(calls);
    calls.clear();
    return removed;
  }
}
