package dev.wayline.cluster;

import static com.google.common.base.Preconditions.checkState;
import static dev.wayline.cluster.ChildProcess.appendEnvironmentFlags;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.simulator.control.StoreControl;
import dev.wayline.simulator.model.Faults;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * A store and servers, each in its own JVM on the loopback interface. No process outlives this JVM.
 * A server is identified by its index, and keeps its port across restarts. Methods block until they
 * have taken effect, and may be called from any thread.
 */
public final class LocalCluster implements AutoCloseable {
  private static final int PROBE_TIMEOUT_MILLIS = 5_000;

  /** Set by {@code wayline record-cache}: the file that server 0 writes when it exits. */
  private static final @Nullable String RECORDED_CACHE = System.getenv("RECORDED_SERVER_CACHE");

  private final ClusterOptions options;
  private final Path logDirectory;
  private final CoreAllocator cores;
  private final Set<Integer> removedServers = ConcurrentHashMap.newKeySet();
  private final SimulatorGroup simulators;
  private final StoreAccess storeAccess;
  private final StoreControl storeControl;
  private final List<ChildProcess> servers = new CopyOnWriteArrayList<>();
  private final Set<ChildProcess> isolatedServers = new HashSet<>();
  private final Set<ChildProcess> splitServers = new HashSet<>();
  private final List<InstrumentationFile> instrumentation = new CopyOnWriteArrayList<>();
  private boolean isClosed;
  private volatile boolean isBucketInitialized;
  private volatile boolean isUpgradeEnabled;
  private volatile Faults faultsBeforeKill;

  private LocalCluster(ClusterOptions options) {
    this.options = options;
    this.logDirectory = createLogDirectory(options);
    this.cores = new CoreAllocator(options.sharedCores);
    this.simulators = new SimulatorGroup(options, cores, logDirectory);
    this.storeAccess =
        options.externalStore == null ? simulators.getAccess() : options.externalStore;
    this.storeControl =
        new StoreControl(storeAccess.endpoints(), storeAccess.url().replace("s3://", "") + "/");
    this.faultsBeforeKill = options.faults;
  }

  public static ClusterOptions newBuilder() {
    return new ClusterOptions();
  }

  static LocalCluster startCluster(ClusterOptions options) {
    LocalCluster cluster = new LocalCluster(options);
    try {
      for (int index = 0; index < options.serverCount; index++) {
        cluster.createServer();
      }
      cluster.startStore();
      cluster.startServers();
      cluster.isBucketInitialized = options.serverCount > 0;
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public int getServerCount() {
    return servers.size();
  }

  /** Returns the server's {@code host:port}. */
  public String getEndpoint(int index) {
    return servers.get(index).getAddress();
  }

  public List<String> getEndpoints() {
    return servers.stream().map(ChildProcess::getAddress).toList();
  }

  public boolean isServerRunning(int index) {
    return servers.get(index).isRunning();
  }

  /** Returns the access key ID by which the simulator knows the server as a caller. */
  public String getAccessKeyId(int index) {
    return options.externalStore == null ? servers.get(index).getName() : storeAccess.accessKeyId();
  }

  public StoreAccess getStoreAccess() {
    return storeAccess;
  }

  /** Returns the simulator's control client: faults, profile, counters and audits. */
  public StoreControl getStore() {
    checkState(options.externalStore == null, "an external store has no control API");
    return storeControl;
  }

  /** Returns the directory of {@code server-N.log} and {@code store-N.log}. */
  public Path getLogDirectory() {
    return logDirectory;
  }

  /** Returns the allowed cores to which no process of the cluster is pinned. */
  public List<Integer> getFreeCores() {
    return cores.getFreeCores();
  }

  public ProcessUsage getServerUsage(int index) {
    return servers.get(index).getUsage();
  }

  public List<ProcessUsage> getStoreUsage() {
    return simulators.getUsage();
  }

  /** Ends the use of the initial distribution, for each server at its next start. */
  public void enableUpgrade() {
    isUpgradeEnabled = true;
  }

  /** Starts one more server, and returns its index. */
  @CanIgnoreReturnValue
  public int addServer() {
    int index = createServer();
    startServer(index);
    return index;
  }

  /** Stops a server gracefully, and for good. */
  public void removeServer(int index) {
    removedServers.add(index);
    stopServer(index);
  }

  /** Returns whether a server is down without having been removed. */
  public boolean isServerMissing(int index) {
    return !isServerRunning(index) && !removedServers.contains(index);
  }

  /** Starts a server that is down, and waits until it is ready or has been stopped again. */
  public void startServer(int index) {
    ChildProcess server = servers.get(index);
    int stopCount = server.getStopCount();
    spawnServer(index);
    try {
      waitUntilReady(index);
    } catch (IllegalStateException e) {
      // Faults overlap, so another thread may stop a server that is still starting.
      if (server.getStopCount() == stopCount) {
        throw e;
      }
    }
  }

  /** Starts a server that is down, without waiting for it. */
  public synchronized void spawnServer(int index) {
    checkState(!isClosed, "the cluster is closed");
    ChildProcess server = servers.get(index);
    List<String> storeEndpoints = storeAccess.endpoints().stream().map(URI::toString).toList();
    List<String> arguments = new ArrayList<>();
    arguments.add(ChildMain.SERVER);
    arguments.add("--store=" + storeAccess.url());
    if (!storeEndpoints.isEmpty()) {
      arguments.add("--store-endpoint=" + String.join(",", storeEndpoints));
    }
    arguments.add("--listen=" + server.getAddress());
    arguments.add("--layout=" + options.layout);
    if (options.hasSeeds) {
      arguments.add("--seeds=" + String.join(",", getEndpoints()));
    }
    arguments.addAll(appendEnvironmentFlags(options.serverFlags, "WAYLINE_SERVER_FLAGS"));
    ServerDistribution distribution =
        isUpgradeEnabled || options.initialDistribution == null
            ? options.distribution
            : options.initialDistribution;
    Map<String, String> environment = new HashMap<>(getAwsVariables(index));
    environment.put(ChildMain.INITIALIZE_VARIABLE, String.valueOf(!isBucketInitialized));
    environment.put("CLASSPATH", distribution.classPath());
    environment.put(
        "WAYLINE_STATE_DIRECTORY", logDirectory.resolve("state").toAbsolutePath().toString());
    server.startProcess(arguments, environment);
    Sets.union(isolatedServers, splitServers)
        .forEach(blocked -> sendPeerCommand(server, ServerFaults.BLOCK_PEER, blocked));
  }

  private Map<String, String> getAwsVariables(int index) {
    if (storeAccess.accessKeyId().isEmpty()) {
      return Maps.filterKeys(System.getenv(), name -> name.startsWith("AWS_"));
    }
    return Map.of(
        "AWS_ACCESS_KEY_ID",
        getAccessKeyId(index),
        "AWS_SECRET_ACCESS_KEY",
        storeAccess.secretAccessKey(),
        "AWS_REGION",
        "us-east-1",
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  public void waitUntilReady(int index) {
    ChildProcess server = servers.get(index);
    if (options.waitsUntilReady) {
      server.waitUntil("become ready", () -> isServerReady(index));
    } else {
      server.waitUntilListening();
    }
  }

  /** Returns whether the server answers {@code /readyz} with 200. */
  public boolean isServerReady(int index) {
    try {
      String scheme = options.secrets == null ? "http://" : "https://";
      URI uri = URI.create(scheme + getEndpoint(index) + "/readyz");
      var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      if (options.secrets != null) {
        ((HttpsURLConnection) connection)
            .setSSLSocketFactory(options.secrets.getClientContext().getSocketFactory());
      }
      connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
      connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      int status = connection.getResponseCode();
      connection.disconnect();
      return status == 200;
    } catch (IOException e) {
      return false;
    }
  }

  /** Starts every server that is down, in parallel, and waits until those are ready. */
  public void startServers() {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < servers.size(); index++) {
      if (isServerMissing(index)) {
        spawnServer(index);
        indexes.add(index);
      }
    }
    indexes.forEach(this::waitUntilReady);
  }

  /** Sends SIGKILL. */
  public void killServer(int index) {
    servers.get(index).killProcess();
  }

  public void killServers() {
    servers.forEach(ChildProcess::sendKill);
    servers.forEach(ChildProcess::killProcess);
  }

  /** Kills every server at once, and drops the writes that the simulator has not applied yet. */
  public void killServersAndDropWrites() {
    servers.forEach(ChildProcess::sendKill);
    // Before the exits, which take longer than the writes in flight.
    if (options.externalStore == null) {
      getStore().dropPendingWrites();
    }
    killServers();
  }

  /** Sends SIGTERM, and waits until the server has handed over and exited. */
  public void stopServer(int index) {
    servers.get(index).terminateProcess();
  }

  /** Kills the server if it is running, and starts it. */
  public void restartServer(int index) {
    killServer(index);
    startServer(index);
  }

  /** Stops each server gracefully and starts it again, one at a time. */
  public void runRollingRestart() {
    for (int index = 0; index < servers.size(); index++) {
      stopServer(index);
      startServer(index);
    }
  }

  /** Sends SIGSTOP. The server's connections stay open. */
  public void pauseServer(int index) {
    servers.get(index).pauseProcess();
  }

  public void resumeServer(int index) {
    servers.get(index).resumeProcess();
  }

  /**
   * Limits the server to the CPU time of {@code coreCount} cores, and blocks for {@code duration}.
   */
  public void limitServerCpu(int index, double coreCount, Duration duration) {
    DutyCycles.limitCpu(servers.get(index), coreCount, duration);
  }

  /** Stops the server for 10 ms in every 20, and blocks for {@code duration}. */
  public void halveServerSpeed(int index, Duration duration) {
    DutyCycles.halveSpeed(servers.get(index), duration);
  }

  /** Stops the server for 1 s in every 1.33 s, and blocks for {@code duration}. */
  public void flapServer(int index, Duration duration) {
    DutyCycles.flapProcess(servers.get(index), duration);
  }

  /** Delays all that the server writes to its clients, its peers and the store. */
  public void setSendDelay(int index, Duration delay) {
    getInstrumentation().get(index).setSendDelayNanos(delay.toNanos());
  }

  /** Returns the TCP segments that all servers had sent up to a second ago. Linux only. */
  public long getSentSegmentCount() {
    return getInstrumentation().stream().mapToLong(InstrumentationFile::getSegmentCount).sum();
  }

  /** Cuts the server off from the store and, in both directions, its peers, but not its clients. */
  public synchronized void isolateServer(int index) {
    ChildProcess isolated = servers.get(index);
    isolatedServers.add(isolated);
    updatePeerBlocks(isolated);
    getStore().setCallerConnected(getAccessKeyId(index), false);
  }

  /** Reverts {@link #isolateServer}. */
  public synchronized void reconnectServer(int index) {
    ChildProcess isolated = servers.get(index);
    isolatedServers.remove(isolated);
    updatePeerBlocks(isolated);
    getStore().setCallerConnected(getAccessKeyId(index), true);
  }

  /**
   * Cuts the server off from its peers, in both directions, but not from the store or its clients.
   */
  public synchronized void splitServer(int index) {
    splitServers.add(servers.get(index));
    updatePeerBlocks(servers.get(index));
  }

  /** Reverts {@link #splitServer}. */
  public synchronized void rejoinServer(int index) {
    splitServers.remove(servers.get(index));
    updatePeerBlocks(servers.get(index));
  }

  /** Sends SIGQUIT, on which each running server writes its threads to its log. */
  public void dumpServerThreads() {
    for (ChildProcess server : servers) {
      if (server.isRunning()) {
        try (SignalShell signals = new SignalShell(server.getUsage().pid())) {
          signals.sendSignal("QUIT");
        }
      }
    }
  }

  /** Makes one of the server's loops throw, as a defect would. */
  public void injectException(int index, ExceptionSite site) {
    servers.get(index).sendLine(ServerFaults.THROW_EXCEPTION + " " + site);
  }

  /** Shifts the server's wall clock by {@code offset} from the true time, until it restarts. */
  public void setClockOffset(int index, Duration offset) {
    servers.get(index).sendLine(ServerFaults.SET_CLOCK_OFFSET + " " + offset.toMillis());
  }

  /**
   * Moves the cluster time ahead, which follows a wall clock only after all servers have stopped.
   * The store's clock moves too, because a server would correct its own by it. Release 0.4.0 reads
   * that from listings, so they fail meanwhile.
   */
  public void restartWithClockOffset(Duration offset) {
    killServers();
    Faults faults = getStore().getFaults().withClockOffset(offset.toMillis());
    getStore().setFaults(faults.withListingsDisabled(true));
    for (int index = 0; index < getServerCount(); index++) {
      spawnServer(index);
      setClockOffset(index, offset);
    }
    for (int index = 0; index < getServerCount(); index++) {
      waitUntilReady(index);
    }
    getStore().setFaults(faults);
  }

  /** Sends SIGKILL to the simulator. Without a data directory, its objects are lost. */
  public void killStore() {
    faultsBeforeKill = getStore().getFaults();
    simulators.killProcesses();
  }

  /** Starts the simulator after {@link #killStore}, with the same faults and zeroed counters. */
  public synchronized void startStore() {
    simulators.startProcesses(faultsBeforeKill);
    isolatedServers.forEach(server -> storeControl.setCallerConnected(server.getName(), false));
  }

  /**
   * Under {@code wayline record-cache}, stops server 0, which then writes its cache. Call this
   * before that server is killed: the cache has only the profiles of the process that writes it.
   */
  public void saveServerCache() {
    if (RECORDED_CACHE != null && isServerRunning(0)) {
      stopServer(0);
    }
  }

  /** Kills every process, which loses nothing durable. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    killServers();
    simulators.killProcesses();
    storeControl.close();
  }

  private synchronized int createServer() {
    int index = servers.size();
    List<String> jvmFlags = getServerJvmFlags();
    if (RECORDED_CACHE != null && index == 0) {
      jvmFlags.add("-XX:AOTCacheOutput=" + RECORDED_CACHE);
      // The cache has profiles only of methods that were compiled during the short run.
      jvmFlags.addAll(
          List.of(
              "-XX:CompileThresholdScaling=0.3", "-XX:CICompilerCount=4", "-XX:Tier3DelayOn=5"));
      jvmFlags.add("-Dwayline.recordsCache=true");
    }
    if (options.instrumentsSockets) {
      Path file = logDirectory.resolve("server-" + index + "-" + UUID.randomUUID() + ".sockets");
      instrumentation.add(new InstrumentationFile(file));
      file.toFile().deleteOnExit();
      jvmFlags.add("-Dio.netty.bootstrap.extensions=serviceload");
      jvmFlags.add("-D" + InstrumentationFile.PATH_PROPERTY + "=" + file);
    }
    servers.add(
        new ChildProcess(
            "server-" + index,
            options.firstPort == 0 ? Ports.reservePort() : options.firstPort + index,
            logDirectory,
            cores.allocateCores(options.coresPerServer),
            options.coresPerServer,
            appendEnvironmentFlags(jvmFlags, "WAYLINE_SERVER_JVM_FLAGS")));
    return index;
  }

  private List<String> getServerJvmFlags() {
    List<String> flags = new ArrayList<>(options.distribution.jvmFlags());
    if (options.secrets != null && options.externalStore == null) {
      flags.addAll(options.secrets.getServerJvmFlags());
    }
    flags.addAll(options.serverJvmFlags);
    return flags;
  }

  private List<InstrumentationFile> getInstrumentation() {
    checkState(options.instrumentsSockets, "the cluster was started without instrumentSockets()");
    return instrumentation;
  }

  private void updatePeerBlocks(ChildProcess changed) {
    boolean isBlocked = isolatedServers.contains(changed) || splitServers.contains(changed);
    String command = isBlocked ? ServerFaults.BLOCK_PEER : ServerFaults.UNBLOCK_PEER;
    servers.forEach(server -> sendPeerCommand(server, command, changed));
  }

  private static void sendPeerCommand(ChildProcess server, String command, ChildProcess isolated) {
    server.sendLine(
        command + " " + (server.equals(isolated) ? ServerFaults.ALL_PEERS : isolated.getAddress()));
  }

  private static Path createLogDirectory(ClusterOptions options) {
    try {
      return options.logDirectory == null
          ? Files.createTempDirectory("wayline-logs-")
          : Files.createDirectories(options.logDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create the log directory: " + e, e);
    }
  }
}
