package dev.wayline.server;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import dev.wayline.core.port.Node;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.grpc.GrpcApi;
import dev.wayline.server.http.HttpApi;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.metrics.StatusSampler;
import dev.wayline.server.peer.InboundConnection;
import dev.wayline.server.peer.PeerNetwork;
import dev.wayline.server.security.Authenticator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link Node} to a listening port, and shuts both down in order. */
final class WaylineServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(WaylineServer.class);
  private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(10);

  /** With the default drain delay and {@link #CLOSE_TIMEOUT}, it fits a grace period of 60 s. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(52);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  /** The time for calls to arrive that clients sent before they learned of the drain. */
  private static final long DRAIN_IDLE_MILLIS = 500;

  private static final long POLL_INTERVAL_MILLIS = 50;

  private final Node node;
  private final Duration drainDelay;
  private final ImmutableMap<EventLoop, Gateway> gateways;
  private final EventLoopGroup group;
  private final Metrics metrics;
  private final GrpcApi grpcApi;
  private final Listener listener;
  private @Nullable Channel serverChannel;
  private volatile boolean stopping;

  /** {@code loops} has the node's loops but the control loop, in the order of their indexes. */
  WaylineServer(
      ServerConfig config,
      Semaphore connectionPermits,
      EventLoopGroup group,
      List<NettyLoop> loops,
      PeerNetwork peers,
      Node node) {
    this.node = node;
    this.drainDelay = config.drainDelay();
    this.group = group;
    this.metrics = new Metrics(config.memory());
    ImmutableMap.Builder<EventLoop, Gateway> gatewaysByLoop = ImmutableMap.builder();
    for (int index = 0; index < loops.size(); index++) {
      NettyLoop loop = loops.get(index);
      gatewaysByLoop.put(
          loop.getEventLoop(),
          new Gateway(
              loop,
              node.getService(index),
              node::getShedFraction,
              metrics,
              config.memory(),
              config.stallTimeoutMillis()));
    }
    this.gateways = gatewaysByLoop.buildOrThrow();
    loops.getFirst().execute(new StatusSampler(loops.getFirst(), node, metrics)::scheduleSample);

    Authenticator authenticator = config.security().authenticator();
    HttpApi httpApi = new HttpApi(authenticator, config.reliesOnLoopback(), metrics, this::isReady);
    this.grpcApi = new GrpcApi(authenticator, metrics, this::isReady);
    this.listener =
        new Listener(
            config,
            connectionPermits,
            gateways,
            metrics,
            connection ->
                new ProtocolSelector(
                    connection,
                    () -> new InboundConnection(peers, node, gateways.values().asList()),
                    gateways,
                    httpApi,
                    grpcApi));
    loops.forEach(listener::reportHandshakeDelay);
  }

  /**
   * Binds the port and starts the node.
   *
   * @param onRefused receives the reason why this server must not use the bucket
   */
  void start(Runnable onReady, Consumer<String> onRefused) throws IOException {
    serverChannel = listener.bindPort(group);
    node.start(onReady, onRefused);
  }

  Metrics getMetrics() {
    return metrics;
  }

  int getPort() {
    return ((InetSocketAddress) requireNonNull(serverChannel).localAddress()).getPort();
  }

  /** Shuts down without failing a call. The caller then stops the event loops. */
  void stop() throws InterruptedException {
    stopping = true;
    node.prepareToLeave(drainDelay.toMillis());
    Thread.sleep(drainDelay);
    Stopwatch stopwatch = Stopwatch.createStarted();
    CountDownLatch departure = new CountDownLatch(1);
    node.leaveCluster(departure::countDown);
    if (!departure.await(LEAVE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      LOGGER.warn("Leaving the cluster did not finish within {} s", LEAVE_TIMEOUT.toSeconds());
    }
    gateways.forEach((eventLoop, gateway) -> eventLoop.execute(gateway::startDrain));
    // Open streams, HTTP connections and peers continue.
    closeListener();
    waitUntilDrained(stopwatch);
    finishDrain();
    grpcApi.awaitClosedConnections(CLOSE_TIMEOUT);
  }

  void closeListener() {
    if (serverChannel != null) {
      serverChannel.close().awaitUninterruptibly(CLOSE_TIMEOUT.toMillis());
    }
  }

  void finishDrain() {
    gateways.forEach((eventLoop, gateway) -> eventLoop.execute(gateway::finishDrain));
  }

  private void waitUntilDrained(Stopwatch stopwatch) throws InterruptedException {
    while (!gateways.values().stream().allMatch(WaylineServer::isDrained)) {
      if (stopwatch.elapsed().compareTo(DRAIN_TIMEOUT) > 0) {
        LOGGER.warn("Calls are still open after draining for {} s", DRAIN_TIMEOUT.toSeconds());
        return;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private static boolean isDrained(Gateway gateway) {
    return CompletableFuture.supplyAsync(
            () -> gateway.isDrained(DRAIN_IDLE_MILLIS), gateway.getLoop()::execute)
        .completeOnTimeout(false, 1, TimeUnit.SECONDS)
        .join();
  }

  private boolean isReady() {
    return !stopping && node.isReady();
  }
}
