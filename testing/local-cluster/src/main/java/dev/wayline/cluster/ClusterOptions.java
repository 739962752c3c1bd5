package dev.wayline.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The builder of a {@link LocalCluster}. The defaults are three servers on free ports, the {@code
 * objects} layout, and one simulator process in memory with no latency and no faults.
 */
public final class ClusterOptions {
  int serverCount = 3;
  int firstPort;
  Layout layout = Layout.OBJECTS;
  boolean hasSeeds = true;
  boolean waitsUntilReady = true;
  final List<String> serverFlags = new ArrayList<>();
  final List<String> serverJvmFlags = new ArrayList<>();
  final List<String> storeJvmFlags = new ArrayList<>();
  int storeCount = 1;
  Profile profile = Profile.INSTANT;
  @Nullable TagKind tagKind;
  Faults faults = Faults.NONE;
  long seed = 1;
  @Nullable Path dataDirectory;
  @Nullable Path logDirectory;
  @Nullable StoreAccess externalStore;
  int coresPerServer;
  int coresPerStore;
  List<Integer> sharedCores = List.of();
  ServerDistribution distribution = ServerDistribution.loadCurrent();
  @Nullable ServerDistribution initialDistribution;
  @Nullable ClusterSecrets secrets;
  boolean instrumentsSockets;

  /**
   * How to reach a store.
   *
   * @param url {@code s3://bucket/prefix}
   * @param accessKeyId empty to let servers use the AWS settings of this process
   */
  public record StoreAccess(
      String url, List<URI> endpoints, String accessKeyId, String secretAccessKey) {}

  ClusterOptions() {}

  /** Starts the cluster, and returns when every server is ready. */
  public LocalCluster start() {
    return LocalCluster.startCluster(this);
  }

  /** Sets the number of servers; 0 starts only the store. */
  @CanIgnoreReturnValue
  public ClusterOptions setServerCount(int serverCount) {
    checkArgument(serverCount >= 0, "serverCount is %s; expected at least 0", serverCount);
    this.serverCount = serverCount;
    return this;
  }

  /** Makes server {@code i} listen on {@code firstPort + i}; 0 chooses free ports. */
  @CanIgnoreReturnValue
  public ClusterOptions setFirstPort(int firstPort) {
    this.firstPort = firstPort;
    return this;
  }

  @CanIgnoreReturnValue
  public ClusterOptions setLayout(Layout layout) {
    this.layout = layout;
    return this;
  }

  /** Sets whether servers get each other's addresses as {@code --seeds}; true by default. */
  @CanIgnoreReturnValue
  public ClusterOptions setSeedsEnabled(boolean hasSeeds) {
    this.hasSeeds = hasSeeds;
    return this;
  }

  /** With false, starting a server waits for its port instead of a plaintext {@code /readyz}. */
  @CanIgnoreReturnValue
  public ClusterOptions setWaitUntilReady(boolean waitsUntilReady) {
    this.waitsUntilReady = waitsUntilReady;
    return this;
  }

  /** Adds flags of {@code wayline server}, before those in {@code WAYLINE_SERVER_FLAGS}. */
  @CanIgnoreReturnValue
  public ClusterOptions addServerFlags(String... flags) {
    serverFlags.addAll(List.of(flags));
    return this;
  }

  /**
   * Adds JVM flags, before those in {@code WAYLINE_SERVER_JVM_FLAGS}. In both, <code>{name}</code>
   * is replaced by the process's name, such as {@code server-0}.
   */
  @CanIgnoreReturnValue
  public ClusterOptions addServerJvmFlags(String... flags) {
    serverJvmFlags.addAll(List.of(flags));
    return this;
  }

  /** Adds JVM flags of the simulator, before those in {@code WAYLINE_STORE_JVM_FLAGS}. */
  @CanIgnoreReturnValue
  public ClusterOptions addStoreJvmFlags(String... flags) {
    storeJvmFlags.addAll(List.of(flags));
    return this;
  }

  @CanIgnoreReturnValue
  public ClusterOptions setServerHeapMebibytes(int mebibytes) {
    return addServerJvmFlags("-Xmx" + mebibytes + "m");
  }

  /** Sets the number of simulator processes, each of which holds a share of the names. */
  @CanIgnoreReturnValue
  public ClusterOptions setStoreCount(int storeCount) {
    checkArgument(
        storeCount >= 1 && storeCount <= 16, "storeCount is %s; expected 1 to 16", storeCount);
    this.storeCount = storeCount;
    return this;
  }

  @CanIgnoreReturnValue
  public ClusterOptions setProfile(Profile profile) {
    this.profile = profile;
    return this;
  }

  /** Overrides the profile's kind of tags. */
  @CanIgnoreReturnValue
  public ClusterOptions setTagKind(TagKind tagKind) {
    this.tagKind = tagKind;
    return this;
  }

  /** Sets the faults that apply from the start; {@link LocalCluster#getStore} changes them. */
  @CanIgnoreReturnValue
  public ClusterOptions setFaults(Faults faults) {
    this.faults = faults;
    return this;
  }

  /** Sets the seed of the simulator's latency and faults. */
  @CanIgnoreReturnValue
  public ClusterOptions setSeed(long seed) {
    this.seed = seed;
    return this;
  }

  /** Makes the simulator durable: it keeps objects there, and calls fsync before it replies. */
  @CanIgnoreReturnValue
  public ClusterOptions setDataDirectory(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    return this;
  }

  /** Sets the directory of the processes' logs; by default a new temporary one, which is kept. */
  @CanIgnoreReturnValue
  public ClusterOptions setLogDirectory(Path logDirectory) {
    this.logDirectory = logDirectory;
    return this;
  }

  /** Uses a running store with an existing bucket instead of starting a simulator. */
  @CanIgnoreReturnValue
  public ClusterOptions setExternalStore(StoreAccess externalStore) {
    this.externalStore = externalStore;
    return this;
  }

  /**
   * Pins each server to this many cores, allocated from the highest allowed core downward; 0 pins
   * nothing. The sets are disjoint for as long as the cores suffice. Needs {@code taskset}.
   */
  @CanIgnoreReturnValue
  public ClusterOptions setCoresPerServer(int coresPerServer) {
    this.coresPerServer = coresPerServer;
    return this;
  }

  /** Like {@link #setCoresPerServer}, for each simulator process. */
  @CanIgnoreReturnValue
  public ClusterOptions setCoresPerStore(int coresPerStore) {
    this.coresPerStore = coresPerStore;
    return this;
  }

  /**
   * Pins the servers and the store together to {@code cores}. The numbers of cores per process then
   * only set the processor count that each JVM sees.
   */
  @CanIgnoreReturnValue
  public ClusterOptions setSharedCores(List<Integer> cores) {
    this.sharedCores = List.copyOf(cores);
    return this;
  }

  /** Runs the servers of another build. The simulator remains this build's. */
  @CanIgnoreReturnValue
  public ClusterOptions setDistribution(ServerDistribution distribution) {
    this.distribution = distribution;
    return this;
  }

  /** Sets the older build that servers run until {@link LocalCluster#enableUpgrade}. */
  @CanIgnoreReturnValue
  public ClusterOptions setInitialDistribution(ServerDistribution initialDistribution) {
    this.initialDistribution = initialDistribution;
    return this;
  }

  /**
   * Enables bearer tokens and TLS on every connection. The simulator then closes connections as S3
   * does.
   */
  @CanIgnoreReturnValue
  public ClusterOptions setSecrets(ClusterSecrets secrets) {
    this.secrets = secrets;
    serverFlags.addAll(secrets.getServerFlags());
    return this;
  }

  /** Enables {@link LocalCluster#setSendDelay} and {@link LocalCluster#getSentSegmentCount}. */
  @CanIgnoreReturnValue
  public ClusterOptions instrumentSockets() {
    instrumentsSockets = true;
    return this;
  }
}
