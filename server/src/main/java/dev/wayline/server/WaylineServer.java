package dev.wayline.server;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.core.port.Node;
import dev.wayline.server.gateway.BufferBudget;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.grpc.AuthenticationInterceptor;
import dev.wayline.server.grpc.GrpcService;
import dev.wayline.server.http.HttpApi;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.security.Authenticator;
import dev.wayline.store.NettyTransport;
import io.grpc.Server;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link Node} to a listening port, and shuts both down in order. */
final class WaylineServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(WaylineServer.class);
  private static final Duration HAND_OVER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  /** The time for calls to arrive that clients sent before they learned of the drain. */
  private static final long DRAIN_IDLE_MILLIS = 500;

  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long HEALTH_INTERVAL_MILLIS = 250;

  private final Node node;
  private final ImmutableMap<EventLoop, Gateway> gateways;
  private final HealthStatusManager health = new HealthStatusManager();
  private final Server listener;
  private volatile boolean stopping;

  /** {@code loops} has the node's loops, in the order of their indexes. */
  WaylineServer(ServerConfig config, EventLoopGroup group, List<NettyLoop> loops, Node node) {
    this.node = node;
    Metrics metrics = new Metrics();
    BufferBudget buffers = new BufferBudget(config.bufferBytes());
    ImmutableMap.Builder<EventLoop, Gateway> gatewaysByLoop = ImmutableMap.builder();
    for (int index = 0; index < loops.size(); index++) {
      NettyLoop loop = loops.get(index);
      gatewaysByLoop.put(
          loop.getEventLoop(),
          new Gateway(loop, node.getService(index), metrics, buffers, config.stallTimeoutMillis()));
    }
    this.gateways = gatewaysByLoop.buildOrThrow();

    Authenticator authenticator = config.security().authenticator();
    HttpApi httpApi = new HttpApi(authenticator, config.reliesOnLoopback(), metrics, this::isReady);
    ServerInterceptor authentication = new AuthenticationInterceptor(authenticator, metrics);
    this.listener =
        NettyServerBuilder.forAddress(
                config.listenAddress(),
                new ProtocolSelector(config, gateways, httpApi, metrics).toCredentials())
            // A busy loop has long iterations, and a lost server's clients all connect at once.
            .withOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1024))
            .bossEventLoopGroup(group)
            .workerEventLoopGroup(group)
            .channelType(NettyTransport.getServerChannelClass())
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .directExecutor()
            .handshakeTimeout(30, TimeUnit.SECONDS)
            .maxInboundMessageSize(Limits.MAX_FRAME_BYTES)
            .maxConcurrentCallsPerConnection(10_000)
            // Ends the waits of a client whose host has vanished.
            .keepAliveTime(30, TimeUnit.SECONDS)
            .permitKeepAliveTime(500, TimeUnit.MILLISECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(
                ServerInterceptors.intercept(
                    new GrpcService(this::getCurrentGateway), authentication))
            .addService(
                ServerInterceptors.intercept(
                    ProtoReflectionServiceV1.newInstance(), authentication))
            .addService(health.getHealthService())
            .build();
  }

  /**
   * Binds the port and starts the node.
   *
   * @param onRefused receives the reason why this server must not use the bucket
   */
  void start(Runnable onReady, Consumer<String> onRefused) throws IOException {
    updateHealth();
    listener.start();
    var _ =
        gateways
            .keySet()
            .asList()
            .getFirst()
            .scheduleWithFixedDelay(
                this::updateHealth, 0, HEALTH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    node.start(onReady, onRefused);
  }

  int getPort() {
    return listener.getPort();
  }

  /** Shuts down without failing a call. The caller then stops the event loops. */
  void stop() throws InterruptedException {
    stopping = true;
    health.enterTerminalState();
    CountDownLatch handOver = new CountDownLatch(1);
    node.handOver(handOver::countDown);
    if (!handOver.await(HAND_OVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      LOGGER.warn("The hand-over did not finish within {} s", HAND_OVER_TIMEOUT.toSeconds());
    }
    gateways.forEach((eventLoop, gateway) -> eventLoop.execute(gateway::startDrain));
    // Closes the port and sends GOAWAY. Open streams, HTTP connections and peers continue.
    listener.shutdown();
    waitUntilDrained();
    gateways.forEach((eventLoop, gateway) -> eventLoop.execute(gateway::finishDrain));
    if (!listener.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      listener.shutdownNow();
    }
  }

  private void waitUntilDrained() throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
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

  private void updateHealth() {
    ServingStatus status = isReady() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
    health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
    health.setStatus(WaylineGrpc.SERVICE_NAME, status);
  }

  private Gateway getCurrentGateway() {
    for (Map.Entry<EventLoop, Gateway> entry : gateways.entrySet()) {
      if (entry.getKey().inEventLoop()) {
        return entry.getValue();
      }
    }
    throw new IllegalStateException(Thread.currentThread() + " is not an event loop");
  }
}
