package dev.wayline.bench.target;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wayline.bench.measure.Usage;
import dev.wayline.bench.workload.Fault;
import dev.wayline.bench.workload.Workload;
import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.store.StoreConfig;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;

/**
 * Servers on this machine that use a user's bucket, with the credentials of this process, within a
 * budget.
 */
public final class BucketTarget implements Target {
  private static final int SERVER_COUNT = 3;
  private static final int SERVER_HEAP_MEBIBYTES = 1024;

  private final Layout layout;
  private final Budget budget;
  private final LocalCluster cluster;
  private final FaultInjector faultInjector;
  private final Credentials credentials = Credentials.createLocal(null);
  private final ServerMonitor monitor = new ServerMonitor(credentials);

  /** Starts the servers, whose logs go in {@code outputDirectory}. */
  public BucketTarget(StoreConfig store, Layout layout, Budget budget, Path outputDirectory) {
    this.layout = layout;
    this.budget = budget;
    cluster =
        LocalCluster.newBuilder()
            .setServerCount(SERVER_COUNT)
            .setLayout(layout)
            .setServerHeapMebibytes(SERVER_HEAP_MEBIBYTES)
            .setExternalStore(
                new ClusterOptions.StoreAccess(store.getUrl(), store.endpoints(), "", ""))
            .addServerFlags(
                store.listFlags().stream()
                    .filter(flag -> !flag.matches("--store(-endpoint)?=.*"))
                    .toArray(String[]::new))
            .addServerFlags("--threads=2")
            .setLogDirectory(outputDirectory)
            .start();
    faultInjector = new FaultInjector(cluster);
  }

  /** Throws if {@code workload} has a fault that needs more than signals to the servers. */
  public static void checkFaults(Workload workload) {
    List<Fault.Kind> kinds =
        List.of(Fault.Kind.KILL_SERVER, Fault.Kind.PAUSE_SERVER, Fault.Kind.KILL_ALL_SERVERS);
    for (Fault fault : workload.faults()) {
      checkArgument(
          kinds.contains(fault.kind()),
          "The workload has the fault %s; expected only %s",
          fault.kind(),
          kinds);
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

  @Override
  public void watchKey(String label, String key) {}

  @Override
  public Usage sampleUsage() {
    Usage usage = new Usage(new HashMap<>(), new HashMap<>());
    monitor.sampleCounters(getEndpoints(), usage);
    budget.recordUsage(usage);
    monitor.sampleMetrics(getEndpoints(), usage);
    return usage;
  }

  @Override
  public void restartForTrials() {
    cluster.killServers();
    cluster.startServers();
  }

  @Override
  public void restartForAudit() {
    restartForTrials();
  }

  @Override
  public void runFault(Fault fault, int faultIndex) {
    faultInjector.runFault(fault, faultIndex % SERVER_COUNT);
  }

  @Override
  public void dumpServerThreads() {
    cluster.dumpServerThreads();
  }

  @Override
  public void describeCluster(ObjectNode report) {
    report.put("layout", layout.toString());
    report.put("servers", SERVER_COUNT);
    report.put("store_profile", "external");
    report.put("restarts_and_faults_applied", true);
  }

  @Override
  public void close() {
    cluster.close();
    monitor.close();
  }
}
