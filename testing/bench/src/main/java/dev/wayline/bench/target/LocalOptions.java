package dev.wayline.bench.target;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.bench.workload.Fault;
import dev.wayline.bench.workload.Workload;
import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.CoreAllocator;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.cluster.ServerDistribution;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Profile;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a cluster that the bench starts itself. */
public final class LocalOptions {
  @Option(names = "--layout", description = "objects (default) or packed.")
  Layout layout = Layout.OBJECTS;

  @Option(names = "--servers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int serverCount = 3;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The shard roots of the packed layout. Default: that of wayline init.")
  int shardCount;

  @Option(
      names = "--server-cores",
      paramLabel = "N",
      description = "Pins each server to N cores of its own.")
  int coresPerServer;

  @Option(
      names = "--shared-cores",
      paramLabel = "N",
      description =
          "Pins all servers and the simulator to one set of N cores. --server-cores then only sizes each server's thread pools.")
  int sharedCoreCount;

  @Option(
      names = "--server-heap-mib",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}, as on a machine with 8 GiB.")
  int serverHeapMebibytes = 4900;

  @Option(
      names = "--server-flag",
      paramLabel = "FLAG",
      description = "An extra flag of every server, as in --server-flag=--threads=2. Repeatable.")
  List<String> serverFlags = new ArrayList<>();

  @Option(
      names = "--server-distribution",
      paramLabel = "DIRECTORY",
      description = "Runs the servers of another distribution or built checkout, for a comparison.")
  @Nullable Path serverDistribution;

  @Option(
      names = "--upgrade-from",
      paramLabel = "DIRECTORY",
      description = "Starts with older servers. A fault that restarts one upgrades it.")
  @Nullable Path initialDistribution;

  @Option(
      names = "--secure",
      description =
          "Bearer tokens, and TLS to clients, peers and the simulator, which then closes connections as S3 does.")
  boolean isSecure;

  @Option(names = "--durable-store", description = "The simulator calls fsync before it replies.")
  boolean isStoreDurable;

  @Option(
      names = "--stores",
      paramLabel = "N",
      description = "Simulator processes. Default: 4 when servers have their own cores, else 1.")
  @Nullable Integer storeCount;

  @Option(
      names = "--store-endpoint",
      paramLabel = "URL",
      split = ",",
      description =
          "A running S3 store to use instead of the simulator, with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
  List<URI> storeEndpoints = new ArrayList<>();

  @Option(
      names = "--store-bucket",
      paramLabel = "NAME",
      description =
          "An existing bucket at --store-endpoint; each run writes under a new prefix. Default: ${DEFAULT-VALUE}.")
  String storeBucket = "wayline";

  boolean usesSimulator() {
    return storeEndpoints.isEmpty();
  }

  /**
   * Returns the settings of a cluster whose store is instant and has no faults, for the preload.
   */
  ClusterOptions createClusterOptions(Workload workload, Path dataDirectory) {
    checkArgument(serverCount >= 1, "--servers is %s; it must be at least 1", serverCount);
    List<Integer> cores = CoreAllocator.getAllowedCores();
    checkArgument(
        sharedCoreCount <= cores.size(),
        "--shared-cores is %s; this process may use only %s cores",
        sharedCoreCount,
        cores.size());
    ClusterOptions cluster =
        LocalCluster.newBuilder()
            .setServerCount(serverCount)
            .setLayout(layout)
            .instrumentSockets()
            .addServerFlags(serverFlags.toArray(String[]::new))
            .setServerHeapMebibytes(serverHeapMebibytes)
            .setCoresPerServer(coresPerServer)
            .setSharedCores(cores.subList(cores.size() - sharedCoreCount, cores.size()))
            // One process spends half of its time on its lock at 30,000 requests/s.
            .setStoreCount(
                storeCount != null
                    ? storeCount
                    : coresPerServer > 0 && sharedCoreCount == 0 ? 4 : 1)
            .setSeed(workload.seed())
            .setTagKind(Profile.parse(workload.store().profile()).getTagKind());
    if (shardCount > 0) {
      cluster.addServerFlags("--shards=" + shardCount);
    }
    if (initialDistribution != null) {
      cluster.setInitialDistribution(ServerDistribution.loadDirectory(initialDistribution));
    }
    if (serverDistribution != null) {
      cluster.setDistribution(ServerDistribution.loadDirectory(serverDistribution));
    }
    if (coresPerServer > 0 || sharedCoreCount > 0) {
      // As the launcher does for a server that has a machine of its own.
      cluster.addServerJvmFlags("-Xms" + serverHeapMebibytes + "m", "-XX:+AlwaysPreTouch");
    }
    if (!usesSimulator()) {
      checkWithoutSimulator(workload);
      return cluster.setExternalStore(
          new ClusterOptions.StoreAccess(
              "s3://" + storeBucket + "/bench-" + UUID.randomUUID(),
              storeEndpoints,
              readVariable("AWS_ACCESS_KEY_ID"),
              readVariable("AWS_SECRET_ACCESS_KEY")));
    }
    return isStoreDurable ? cluster.setDataDirectory(dataDirectory) : cluster;
  }

  private void checkWithoutSimulator(Workload workload) {
    checkArgument(!isStoreDurable, "--durable-store needs the simulator; omit --store-endpoint");
    Set<Fault.Kind> storeFaults =
        Set.of(
            Fault.Kind.ISOLATE_SERVER,
            Fault.Kind.STORE_OUTAGE,
            Fault.Kind.STORE_THROTTLE,
            Fault.Kind.KILL_ALL_SERVERS);
    for (Fault fault : workload.faults()) {
      checkArgument(
          !storeFaults.contains(fault.kind()),
          "The fault %s needs the simulator; omit --store-endpoint",
          fault.kind());
    }
  }

  private static String readVariable(String name) {
    String value = System.getenv().getOrDefault(name, "");
    checkArgument(!value.isEmpty(), "--store-endpoint needs the environment variable %s", name);
    return value;
  }
}
