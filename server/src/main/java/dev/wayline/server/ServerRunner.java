package dev.wayline.server;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.proto.Format;
import dev.wayline.server.connection.ConnectionLimit;
import dev.wayline.server.metrics.StoreMetrics;
import dev.wayline.server.peer.PeerNetwork;
import dev.wayline.store.ProbeResult;
import dev.wayline.store.RoutingCheck;
import dev.wayline.store.S3StoreFactory;
import dev.wayline.store.StoreConfig;
import dev.wayline.store.StoreProbe;
import dev.wayline.transport.DescriptorBudget;
import dev.wayline.transport.NettyTransport;
import dev.wayline.transport.UncaughtExceptions;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/**
 * The life cycle of a server process: event loops, the store probe, the node and the shutdown hook.
 *
 * @param createNodeConfig takes the bucket's format, and whether the store's tags are MD5 digests
 */
record ServerRunner(
    ServerConfig config,
    StoreConfig storeConfig,
    Path stateDirectory,
    FormatOptions formatOptions,
    BiFunction<Format, Boolean, NodeConfig> createNodeConfig,
    String listenAddress,
    int threadCount,
    ServerHooks hooks) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerRunner.class);

  /** Returns the exit status of a server that cannot run. */
  int runServer() throws InterruptedException {
    LOGGER
        .atInfo()
        .addKeyValue("store", storeConfig.getUrl())
        .addKeyValue("threads", threadCount)
        .addKeyValue("max_connections", config.maxConnectionCount())
        .addKeyValue("tls", config.security().tls() != null)
        .addKeyValue("authentication", config.security().authenticator().isEnabled())
        .log("Starting");
    EventLoopGroup group = NettyTransport.createEventLoopGroup(threadCount, "wayline");
    EventLoopGroup controlGroup = NettyTransport.createEventLoopGroup(1, "wayline-control");
    UncaughtExceptions.setHandler(group, ServerRunner::exitAfterException);
    UncaughtExceptions.setHandler(controlGroup, ServerRunner::exitAfterException);
    DescriptorBudget descriptors = ConnectionLimit.createBudget(config.maxConnectionCount());
    try (S3StoreFactory stores = new S3StoreFactory(storeConfig, descriptors)) {
      return startNode(
          group, NettyLoop.wrapGroup(controlGroup).getFirst(), stores, descriptors.clientPermits());
    } catch (UnusableBucketException exception) {
      LOGGER.error("Cannot use the bucket {}: {}", storeConfig.getUrl(), exception.getMessage());
      return ExitCode.SOFTWARE;
    } catch (IOException exception) {
      LOGGER.error(
          "Cannot listen on {}: {}",
          listenAddress,
          Throwables.getRootCause(exception).getMessage());
      return ExitCode.SOFTWARE;
    } finally {
      for (EventLoopGroup ended : List.of(controlGroup, group)) {
        ended.shutdownGracefully(0, 2, TimeUnit.SECONDS).await(5, TimeUnit.SECONDS);
      }
    }
  }

  private int startNode(
      EventLoopGroup group,
      NettyLoop controlLoop,
      S3StoreFactory stores,
      Semaphore connectionPermits)
      throws IOException, InterruptedException, UnusableBucketException {
    List<NettyLoop> loops = NettyLoop.wrapGroup(group);
    StoreMetrics storeMetrics = new StoreMetrics();
    List<Node.LoopResources> resources = new ArrayList<>();
    PeerNetwork peers = new PeerNetwork(controlLoop.getEventLoop(), config.security());
    for (NettyLoop loop : Iterables.concat(loops, List.of(controlLoop))) {
      EventLoop eventLoop = loop.getEventLoop();
      resources.add(
          hooks.decorateResources(
              resources.size(),
              new Node.LoopResources(
                  loop,
                  stores.createStore(eventLoop, storeMetrics),
                  peers.createTransport(eventLoop))));
    }
    // First, so that nothing is written to a mistyped prefix.
    Format format = formatOptions.readFormat(loops.getFirst(), resources.getFirst().store());
    ProbeResult probe = probeUntilReachable(resources.getFirst());
    if (probe instanceof ProbeResult.Unsafe(String reason)) {
      LOGGER.error("The store is not safe to use: {}", reason);
      return ExitCode.SOFTWARE;
    }
    ProbeResult.Safe safe = (ProbeResult.Safe) probe;
    // Only `wayline init` creates a bucket, and refuses these.
    safe.risks().forEach(risk -> LOGGER.warn("The store is at risk: {}", risk.getDescription()));
    checkRouting(stores, loops.getFirst());
    NodeConfig nodeConfig = createNodeConfig.apply(format, safe.hasMd5Tags());
    Executor stateWriter =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("wayline-state").daemon().factory());
    LocalState localState = new StateDirectory(stateDirectory, storeConfig, stateWriter);
    Node node =
        hooks.decorateNode(
            new WaylineNode(
                nodeConfig, resources, FeatureLevel.LATEST, localState, config.memory()));
    peers.followStoreLatency(node::getStoreLatencyMicros);
    WaylineServer server = new WaylineServer(config, connectionPermits, group, loops, peers, node);
    server.getMetrics().addStoreMetrics(storeMetrics);
    return serveUntilSignal(server, nodeConfig);
  }

  static void checkRouting(S3StoreFactory stores, NettyLoop loop)
      throws InterruptedException, UnusableBucketException {
    Optional<String> mismatch =
        RoutingCheck.findMismatch(stores.createEndpointStores(loop.getEventLoop()));
    if (mismatch.isPresent()) {
      throw new UnusableBucketException(mismatch.get());
    }
  }

  /** Returns when the node refuses the bucket. After a signal, the shutdown hook ends the JVM. */
  private int serveUntilSignal(WaylineServer server, NodeConfig nodeConfig) throws IOException {
    CompletableFuture<String> refusal = new CompletableFuture<>();
    Thread shutdownHook = new Thread(() -> stopAndExit(server), "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      server.start(
          () ->
              LOGGER
                  .atInfo()
                  .addKeyValue("listen", listenAddress)
                  .addKeyValue("advertise", nodeConfig.address())
                  .log("Ready"),
          refusal::complete);
      String reason = refusal.join();
      // A connection that arrives while the loops stop would log stack traces after the reason.
      server.closeListener();
      LOGGER.error("Cannot use the bucket: {}", reason);
      return ExitCode.SOFTWARE;
    } finally {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  /** The loop's state is unknown, so no drain could finish. The peers take over as after a kill. */
  private static void exitAfterException(Thread thread, Throwable exception) {
    LOGGER.error("Exiting after an internal error on the thread {}", thread.getName(), exception);
    Runtime.getRuntime().halt(ExitCode.SOFTWARE);
  }

  private static void stopAndExit(WaylineServer server) {
    LOGGER.info("Shutting down");
    try {
      server.stop();
      LOGGER.info("Stopped");
      // The JVM's own status after a signal is 143, which supervisors report as a failure.
      Runtime.getRuntime().halt(ExitCode.OK);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private static ProbeResult probeUntilReachable(Node.LoopResources resources)
      throws InterruptedException {
    while (true) {
      ProbeResult result =
          StoreProbe.start(resources.store(), resources.loop()::execute).awaitResult();
      if (!(result instanceof ProbeResult.Unreachable(String reason))) {
        return result;
      }
      LOGGER.atWarn().addKeyValue("reason", reason).log("Waiting for the store");
      Thread.sleep(ThreadLocalRandom.current().nextLong(1_000, 3_000));
    }
  }
}
