package dev.wayline.server;

import com.google.common.base.Throwables;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.WarmUp;
import dev.wayline.core.proto.Format;
import dev.wayline.server.connection.ConnectionLimit;
import dev.wayline.store.ProbeResult;
import dev.wayline.store.RoutingCheck;
import dev.wayline.store.StoreConfig;
import dev.wayline.store.StoreFactory;
import dev.wayline.store.StoreProbe;
import dev.wayline.transport.DescriptorBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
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
    Duration warmUpTimeout,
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
    DescriptorBudget descriptors = ConnectionLimit.createBudget(config.maxConnectionCount());
    try (StoreFactory stores = new StoreFactory(storeConfig, descriptors);
        ServerLoops loops =
            new ServerLoops(
                "wayline", threadCount, config, stores, hooks, ServerRunner::exitAfterException)) {
      return startNode(loops, stores, descriptors.clientPermits());
    } catch (UnusableBucketException exception) {
      LOGGER.error("Cannot use the bucket {}: {}", storeConfig.getUrl(), exception.getMessage());
      return ExitCode.SOFTWARE;
    } catch (IOException exception) {
      LOGGER.error(
          "Cannot listen on {}: {}",
          listenAddress,
          Throwables.getRootCause(exception).getMessage());
      return ExitCode.SOFTWARE;
    }
  }

  private int startNode(ServerLoops loops, StoreFactory stores, Semaphore connectionPermits)
      throws IOException, InterruptedException, UnusableBucketException {
    // First, so that nothing is written to a mistyped prefix.
    Format format =
        formatOptions.readFormat(loops.getFirstLoop(), loops.getFirstResources().store());
    RoutingCheck routingCheck = startRoutingCheck(stores, loops.getFirstLoop());
    ProbeResult probe = probeUntilReachable(loops.getFirstResources());
    if (probe instanceof ProbeResult.Unsafe(String reason)) {
      LOGGER.error("The store is not safe to use: {}", reason);
      return ExitCode.SOFTWARE;
    }
    ProbeResult.Safe safe = (ProbeResult.Safe) probe;
    // Only `wayline init` creates a bucket, and refuses these.
    safe.risks().forEach(risk -> LOGGER.warn("The store is at risk: {}", risk.getDescription()));
    checkRouting(routingCheck);
    NodeConfig nodeConfig = createNodeConfig.apply(format, safe.hasMd5Tags());
    Executor stateWriter =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("wayline-state").daemon().factory());
    LocalState localState = new StateDirectory(stateDirectory, storeConfig, stateWriter);
    WarmUp warmUp =
        warmUpTimeout.isZero()
            ? WarmUp.NONE
            : new WarmUpCluster(
                config, nodeConfig.layout(), safe.hasMd5Tags(), hooks, warmUpTimeout);
    if (Boolean.getBoolean("wayline.recordsCache")) {
      // One cache serves both layouts and protocols, and the training run has only one of each.
      Layout otherLayout = nodeConfig.layout() == Layout.PACKED ? Layout.OBJECTS : Layout.PACKED;
      new WarmUpCluster(config, otherLayout, safe.hasMd5Tags(), hooks, warmUpTimeout).start();
    }
    return serveUntilSignal(
        loops.createServer(nodeConfig, localState, warmUp, connectionPermits), nodeConfig);
  }

  static RoutingCheck startRoutingCheck(StoreFactory stores, NettyLoop loop) {
    return new RoutingCheck(stores.createEndpointStores(loop.getEventLoop()));
  }

  static void checkRouting(RoutingCheck check)
      throws InterruptedException, UnusableBucketException {
    Optional<String> mismatch = check.findMismatch();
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
