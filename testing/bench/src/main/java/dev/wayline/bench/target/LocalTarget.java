package dev.wayline.bench.target;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.bench.measure.Usage;
import dev.wayline.bench.workload.Fault;
import dev.wayline.bench.workload.Workload;
import dev.wayline.client.ExchangeClient;
import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.ClusterSecrets;
import dev.wayline.cluster.CoreAllocator;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.cluster.ProcessUsage;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.StoreCounters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster of child processes. */
public final class LocalTarget implements Target {

  private static final int MAX_ROOT_READ_COUNT = 10;

  private final LocalOptions options;
  private final Workload.Store store;
  private final Path dataDirectory;
  private final LocalCluster cluster;
  private final FaultInjector faultInjector;
  private final @Nullable ClusterSecrets secrets;
  private final Credentials credentials;
  private final ServerMonitor monitor;
  private final Map<String, String> watchedObjectsByLabel = new ConcurrentHashMap<>();
  private int crashedServerCount;

  /** Starts the cluster. Its logs, and a durable store's data, go in {@code outputDirectory}. */
  public LocalTarget(LocalOptions options, Workload workload, Path outputDirectory)
      throws IOException {
    this.options = options;
    store = workload.store();
    dataDirectory = outputDirectory.resolve("store-data-" + UUID.randomUUID());
    ClusterOptions settings =
        options.createClusterOptions(workload, dataDirectory).setLogDirectory(outputDirectory);
    secrets = options.isSecure ? new ClusterSecrets() : null;
    if (secrets != null) {
      settings.setSecrets(secrets);
    }
    credentials = Credentials.createLocal(secrets);
    monitor = new ServerMonitor(credentials);
    cluster = settings.start();
    faultInjector = new FaultInjector(cluster);
  }

  /** Moves this process, its future children and an unpinned simulator off the servers' cores. */
  public void vacateServerCores() throws IOException, InterruptedException {
    List<Integer> freeCores = cluster.getFreeCores();
    if (freeCores.isEmpty() || freeCores.equals(CoreAllocator.getAllowedCores())) {
      return;
    }
    List<Long> pids = new ArrayList<>(List.of(ProcessHandle.current().pid()));
    if (options.sharedCoreCount == 0) {
      cluster.getStoreUsage().forEach(usage -> pids.add(usage.pid()));
    }
    for (long pid : pids) {
      ProcessBuilder taskset =
          new ProcessBuilder(
                  "taskset", "-a", "-p", "-c", Joiner.on(',').join(freeCores), Long.toString(pid))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD);
      // It fails when a thread exits while it runs.
      for (int tryCount = 1; taskset.start().waitFor() != 0; tryCount++) {
        checkState(tryCount < 5, "%s failed", taskset.command());
      }
    }
  }

  @Override
  public List<String> getEndpoints() {
    return cluster.getEndpoints();
  }

  @Override
  public Credentials getCredentials() {
    return credentials;
  }

  /** Even a read of a key writes its root, so the root is the object whose tag changes. */
  @Override
  public void watchKey(String label, String key) {
    if (!options.usesSimulator()) {
      return;
    }
    try (var client = new ExchangeClient(credentials.createClientOptions(getEndpoints()).build())) {
      Set<String> names = findRootsChangedByRead(client, key);
      // Servers that have just started may write other roots too.
      for (int readCount = 1; names.size() > 1 && readCount < MAX_ROOT_READ_COUNT; readCount++) {
        names = Set.copyOf(Sets.intersection(names, findRootsChangedByRead(client, key)));
      }
      checkState(names.size() == 1, "Reads of key %s changed %s; expected one root", key, names);
      String name = Iterables.getOnlyElement(names);
      cluster.getStore().watchObject(name);
      watchedObjectsByLabel.put(label, name);
    }
  }

  private Set<String> findRootsChangedByRead(ExchangeClient client, String key) {
    Set<ObjectSummary> objectsBefore = Set.copyOf(cluster.getStore().listObjects(""));
    Request request =
        Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(key)).build();
    client.send(request).join().toOutcome().getOrThrow();
    return cluster.getStore().listObjects("").stream()
        .filter(object -> !objectsBefore.contains(object))
        .map(ObjectSummary::name)
        .filter(name -> name.matches("\\p{XDigit}/(key|shard)/.*"))
        .collect(Collectors.toSet());
  }

  @Override
  public Usage sampleUsage() {
    Usage usage = new Usage(new HashMap<>(), new HashMap<>());
    monitor.sampleCounters(getEndpoints(), usage);
    if (options.usesSimulator()) {
      sampleSimulator(usage);
    }
    List<ProcessUsage> servers =
        IntStream.range(0, cluster.getServerCount()).mapToObj(cluster::getServerUsage).toList();
    faultInjector.recordUsage(servers);
    if (System.getProperty("os.name").equals("Linux")) {
      usage.setTotal(Usage.SERVER_TCP_SEGMENTS, cluster.getSentSegmentCount());
    }
    monitor.sampleMetrics(getEndpoints(), usage);
    // Replaces the figure from the metrics, which a paused or busy server does not report in time.
    usage.setTotal(Usage.SERVER_CPU_MS, sumCpuMillis(servers));
    usage.setGauge(
        Usage.SERVER_RSS_BYTES,
        servers.stream().mapToLong(ProcessUsage::residentBytes).max().orElseThrow());
    return usage;
  }

  private void sampleSimulator(Usage usage) {
    StoreCounters counters = cluster.getStore().getCounters();
    usage.setTotal(Usage.STORE_READS, counters.reads());
    usage.setTotal(Usage.STORE_WRITES, counters.writes());
    usage.setTotal(Usage.STORE_LISTS, counters.lists());
    usage.setTotal(Usage.STORE_DELETES, counters.deletes());
    usage.setTotal(Usage.STORE_READ_BYTES, counters.readBytes());
    usage.setTotal(Usage.STORE_WRITTEN_BYTES, counters.writtenBytes());
    usage.setTotal(Usage.STORE_THROTTLED_REQUESTS, counters.throttledRequests());
    usage.setTotal(Usage.STORE_CPU_MS, sumCpuMillis(cluster.getStoreUsage()));
    usage.setGauge(Usage.STORED_BYTES, counters.storedBytes());
    usage.setGauge(Usage.STORED_OBJECTS, counters.objectCount());
    watchedObjectsByLabel.forEach(
        (label, name) ->
            usage.setTotal(
                Usage.HOT_KEY_REQUESTS_PREFIX + label,
                cluster.getStore().getWatchedRequestCount(name)));
  }

  private static long sumCpuMillis(List<ProcessUsage> processes) {
    return processes.stream().mapToLong(process -> process.cpuTime().toMillis()).sum();
  }

  @Override
  public void restartForTrials() {
    restartServers(
        Profile.parse(store.profile()),
        createLagFaults()
            .withSlowRequests(store.slowFraction(), store.slowMillis())
            .withUnknownWrites(store.unknownWriteFraction())
            .withErrors(store.errorFraction()));
  }

  /** The audit keeps the conditions that could change an answer, and drops those that cost time. */
  @Override
  public void restartForAudit() {
    cluster.saveServerCache();
    restartServers(Profile.INSTANT, createLagFaults());
  }

  private Faults createLagFaults() {
    return Faults.NONE
        .withStaleReads(store.staleReadFraction(), store.readLagMillis())
        .withListLag(store.listLagMillis());
  }

  private void restartServers(Profile profile, Faults faults) {
    // Every fault has been undone by now, so a server that is down has exited by itself.
    for (int server = 0; server < cluster.getServerCount(); server++) {
      crashedServerCount += cluster.isServerMissing(server) ? 1 : 0;
    }
    cluster.killServers();
    if (options.usesSimulator()) {
      cluster.getStore().setProfile(profile);
      cluster.getStore().setFaults(faults);
    }
    cluster.startServers();
  }

  @Override
  public void runFault(Fault fault, int faultIndex) {
    faultInjector.runFault(fault, faultIndex % options.serverCount);
  }

  @Override
  public void dumpServerThreads() {
    cluster.dumpServerThreads();
  }

  @Override
  public void describeCluster(ObjectNode report) {
    report.put("layout", options.layout.toString());
    report.put("servers", options.serverCount);
    report.put("server_cores", options.coresPerServer);
    report.put("shared_cores", options.sharedCoreCount);
    report.put("shards", options.shardCount);
    report.put("secure", options.isSecure);
    report.put("server_distribution", Objects.toString(options.serverDistribution, null));
    report.put("store_profile", options.usesSimulator() ? store.profile() : "external");
    report.put("durable_store", options.isStoreDurable);
    report.put("restarts_and_faults_applied", true);
    report.put("crashed_servers", crashedServerCount);
  }

  @Override
  public void close() throws IOException {
    monitor.close();
    cluster.close();
    if (secrets != null) {
      secrets.close();
    }
    if (Files.exists(dataDirectory)) {
      MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
