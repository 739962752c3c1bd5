package dev.wayline.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.port.WarmUp;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.Tls;
import dev.wayline.server.security.TokenFile;
import dev.wayline.server.warmup.MemoryBucket;
import dev.wayline.server.warmup.SyntheticLoad;
import dev.wayline.store.StoreConfig;
import dev.wayline.store.StoreFactory;
import dev.wayline.transport.NettyTransport;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles the request path by running three private servers in this process, with a bucket in
 * memory and synthetic clients. They have their own threads, loopback ports, secrets and metrics,
 * and no state directory. See journal/decisions/warm-up.md.
 */
final class WarmUpCluster implements WarmUp {
  /** {@link Logging} omits the messages of the threads whose names begin with this. */
  static final String THREAD_NAME = "wayline-synthetic";

  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpCluster.class);
  private static final int SERVER_COUNT = 3;
  private static final int SHARD_COUNT = 6;
  private static final int MAX_WORKER_COUNT = 200;

  /** A worker takes up to 4 descriptors, which the real server's clients do not need yet. */
  private static final int CLIENT_CONNECTIONS_PER_WORKER = 8;

  /** Each private server divides this as a real one divides its heap. The bucket gets as much. */
  private static final long MEMORY_BYTES = 64 << 20;

  /** Low, so that the queues grow, and so that rows and payloads are read from the store. */
  private static final int PARTITION_WORK_PER_SECOND = 500;

  private static final long CACHE_BYTES = 4 << 20;
  private static final long POLL_MILLIS = 1000;

  /** In a poll interval. Until the code is compiled, each compiler thread works all the time. */
  private static final long SETTLED_COMPILATION_MILLIS = 300;

  private static final long MIN_CYCLE_COUNT = 5000;

  private final ServerConfig realConfig;
  private final Layout layout;
  private final boolean hasMd5Tags;
  private final ServerHooks hooks;
  private final Duration timeout;
  private final CompletableFuture<@Nullable Void> stopSignal = new CompletableFuture<>();
  private volatile boolean isRunning;
  private volatile @Nullable SyntheticLoad runningLoad;

  /** The compiled code suits only the real server's layout, TLS and wrapper classes. */
  WarmUpCluster(
      ServerConfig realConfig,
      Layout layout,
      boolean hasMd5Tags,
      ServerHooks hooks,
      Duration timeout) {
    this.realConfig = realConfig;
    this.layout = layout;
    this.hasMd5Tags = hasMd5Tags;
    this.hooks = hooks;
    this.timeout = timeout;
  }

  @Override
  public void start() {
    isRunning = true;
    Thread.ofPlatform().name("wayline-warm-up").daemon().start(this::runWarmUp);
  }

  @Override
  public boolean isRunning() {
    return isRunning;
  }

  @Override
  public void stop() {
    isRunning = false;
    stopSignal.complete(null);
  }

  /** Returns null unless the private servers are running. */
  @VisibleForTesting
  @Nullable SyntheticLoad getLoad() {
    return runningLoad;
  }

  private void runWarmUp() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (Closer closer = Closer.create()) {
      List<Runnable> killers = new ArrayList<>();
      SyntheticLoad load = startCluster(closer, killers);
      runningLoad = load;
      awaitCompilation(load, stopwatch, killers.getLast());
      LOGGER
          .atInfo()
          .addKeyValue("duration_ms", stopwatch.elapsed(MILLISECONDS))
          .addKeyValue("cycles", load.getCycleCount())
          .log("The warm-up has ended");
    } catch (Exception exception) {
      LOGGER.warn("The warm-up has failed; joining without it", exception);
    } finally {
      runningLoad = null;
      isRunning = false;
    }
  }

  private void awaitCompilation(SyntheticLoad load, Stopwatch stopwatch, Runnable killServer)
      throws InterruptedException, ExecutionException {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    long previousMillis = 0;
    boolean hasKilledServer = false;
    while (compiler != null && stopwatch.elapsed().compareTo(timeout) < 0) {
      try {
        stopSignal.get(POLL_MILLIS, MILLISECONDS);
        return;
      } catch (TimeoutException _) {
        long compilationMillis = compiler.getTotalCompilationTime() - previousMillis;
        previousMillis += compilationMillis;
        if (!hasKilledServer && load.getCycleCount() >= MIN_CYCLE_COUNT / 4) {
          // Code that was compiled without a takeover would be discarded at the first one.
          hasKilledServer = true;
          killServer.run();
        } else if (compilationMillis < SETTLED_COMPILATION_MILLIS
            && load.getCycleCount() >= MIN_CYCLE_COUNT) {
          return;
        }
      }
    }
  }

  /** Adds an action that kills each server to {@code killers}. */
  private SyntheticLoad startCluster(Closer closer, List<Runnable> killers)
      throws IOException, InterruptedException, UnusableBucketException {
    EventLoop clientLoop = NettyTransport.createEventLoopGroup(1, THREAD_NAME + "-client").next();
    closer.register(
        () -> clientLoop.shutdownGracefully(0, 2, SECONDS).awaitUninterruptibly(5, SECONDS));
    String bucketName = UUID.randomUUID().toString();
    HostAndPort bucket =
        toHostAndPort(new MemoryBucket(bucketName, MEMORY_BYTES).bindPort(clientLoop));
    StoreFactory stores =
        StoreFactory.createWithoutCredentials(
            StoreConfig.parse("s3://" + bucketName, List.of("http://" + bucket), "local"));
    closer.register(stores::close);

    String token = UUID.randomUUID().toString();
    Tls realTls = realConfig.security().tls();
    Tls tls = realTls == null ? null : realTls.createLoopbackCopy();
    SecurityConfig security = createSecurity(token, tls);
    List<HostAndPort> addresses = new ArrayList<>();
    for (int index = 0; index < SERVER_COUNT; index++) {
      ServerConfig config = createServerConfig(security);
      ServerLoops loops =
          new ServerLoops(THREAD_NAME, 1, config, stores, hooks, this::handleException);
      closer.register(loops::close);
      killers.add(loops::close);
      if (index == 0) {
        createFormat(loops.getFirstResources());
      }
      addresses.add(toHostAndPort(config.listenAddress()));
      loops
          .createServer(
              createNodeConfig(addresses.getLast()),
              LocalState.NONE,
              WarmUp.NONE,
              new Semaphore(config.maxConnectionCount()))
          .start(() -> {}, reason -> stopSignal.completeExceptionally(new IOException(reason)));
    }
    int workerCount =
        Math.min(MAX_WORKER_COUNT, realConfig.maxConnectionCount() / CLIENT_CONNECTIONS_PER_WORKER);
    SyntheticLoad load = new SyntheticLoad(clientLoop, addresses, tls, token, workerCount);
    clientLoop.execute(load::startClients);
    return load;
  }

  private void handleException(Thread thread, Throwable exception) {
    // The loops of a server that is ending reject each other's tasks.
    if (!(exception instanceof RejectedExecutionException)) {
      stopSignal.completeExceptionally(exception);
    }
  }

  private void createFormat(Node.LoopResources resources) throws UnusableBucketException {
    var _ =
        FormatOptions.awaitFormat(
            resources.loop(),
            (onFormat, onRefused) ->
                new BucketFormat(resources.loop(), resources.store(), onRefused)
                    .createFormat(layout, SHARD_COUNT, onFormat));
  }

  private static SecurityConfig createSecurity(String token, @Nullable Tls tls) {
    TokenFile tokens =
        new TokenFile(
            """
            {"tokens": [{"name": "warm-up", "token": "%s", "rights": "write",
                         "key_prefixes": [""], "queue_prefixes": [""]}]}"""
                .formatted(token));
    return new SecurityConfig(
        new Authenticator(() -> tokens, /* requiresCertificate= */ false),
        SecurityConfig.derivePeerKey(token),
        tls);
  }

  private static ServerConfig createServerConfig(SecurityConfig security) throws IOException {
    // A node needs its address before its port is bound.
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new ServerConfig(
          (InetSocketAddress) socket.getLocalSocketAddress(),
          security,
          /* allowsUnauthenticated= */ false,
          2 * MAX_WORKER_COUNT,
          ServerConfig.DEFAULT_MEAN_CONNECTION_AGE_MILLIS,
          TransferMemory.createForHeap(MEMORY_BYTES),
          ServerConfig.DEFAULT_STALL_TIMEOUT_MILLIS,
          Duration.ZERO);
    }
  }

  private NodeConfig createNodeConfig(HostAndPort address) {
    CoreLimits limits = CoreLimits.forHeap(MEMORY_BYTES);
    return new NodeConfig(
        address.toString(),
        List.of(),
        layout,
        layout == Layout.PACKED ? SHARD_COUNT : 0,
        hasMd5Tags,
        CACHE_BYTES,
        NodeConfig.DEFAULT_CLEANUP_INTERVAL_MILLIS,
        NodeConfig.DEFAULT_ROOT_FLUSH_BYTES,
        NodeConfig.DEFAULT_CHUNK_BYTES,
        new CoreLimits(
            limits.stateBytes(),
            limits.blockBytes(),
            limits.segmentBytes(),
            PARTITION_WORK_PER_SECOND,
            limits.shrinkDelayMillis()),
        CommitLogMode.UNDER_LOAD);
  }

  private static HostAndPort toHostAndPort(InetSocketAddress address) {
    return HostAndPort.fromParts(address.getAddress().getHostAddress(), address.getPort());
  }
}
