package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.proto.Format;
import dev.wayline.core.resharding.LoopCountRule;
import dev.wayline.core.resharding.ShardCountRule;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.Persistence;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.StoreReply;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The servers, their network and their store. */
final class Cluster {
  /**
   * The Unix time at which a directed test starts. It is too early for a time floor, so the test
   * can name its tokens and message IDs, which count from 1.
   */
  static final long WALL_ORIGIN_MILLIS = 1_600_000_000_000L;

  /** The Unix time at which a run starts after {@link #usePresentTime}. */
  static final long PRESENT_WALL_MILLIS = 1_800_000_000_000L;

  static final String OPERATOR_ADDRESS = "operator:1";

  private static final String COPY_ADDRESS = "copy:1";

  private final VirtualScheduler scheduler;
  private final List<String> addresses;
  private final Network network;
  private final Format format;
  private BucketInvariants bucket;
  private SimulatedStore store;
  private final SimulatedStore copiedStore;
  private final Map<String, ServerProcess> processesByAddress = new HashMap<>();
  private final Map<String, Long> wallOffsetsByAddress = new HashMap<>();
  private final List<Counters> serverCounters = new ArrayList<>();
  private final Map<String, Integer> maxFeatureLevelsByAddress = new HashMap<>();
  private final Map<String, Map<String, ByteString>> stateDirectoriesByMachine = new HashMap<>();
  private List<String> endpoints;
  private Scenario scenario;
  private BiPredicate<ServerProcess, StoreRequest> storeRequestFilter = (_, _) -> true;
  private BiFunction<NodeConfig, List<Node.LoopResources>, WaylineNode> nodeFactory =
      (config, resources) ->
          new WaylineNode(
              config,
              resources,
              getMaxFeatureLevel(config.address()),
              createLocalState(config.address(), resources.getLast().loop()));
  private Function<NodeConfig, ShardCountRule> shardCountRules = _ -> (count, _, _) -> count;
  private double wrongListingFraction;
  private long wallOriginMillis = WALL_ORIGIN_MILLIS;
  private long rollbackMarkerWriteCount;
  private ToLongFunction<String> writeDelayMillis = _ -> 0;
  private boolean isEverySideServing;
  private CommitLogMode commitLogMode = CommitLogMode.UNDER_LOAD;
  private boolean createsOnIfMatch;
  private int storeEndpointCount = 1;
  private int requestedShardCount;

  Cluster(VirtualScheduler scheduler, Scenario scenario) {
    this.scheduler = scheduler;
    this.scenario = scenario;
    this.addresses = scenario.getAddresses();
    this.endpoints = addresses;
    this.network = new Network(scheduler);
    this.format =
        BucketFormat.buildFormat(
            scheduler.getRandom().nextLong(), scenario.layout(), scenario.shardCount());
    this.bucket = new BucketInvariants(scheduler, format);
    this.store = createStore(bucket);
    this.copiedStore = createStore(Persistence.NONE);
    initializeBucket(format);
  }

  /** Stores what {@code wayline init} does. */
  private void initializeBucket(Format format) {
    byte[] body = Envelope.encodeObject(Envelope.Kind.FORMAT, format).toByteArray();
    store.restoreObject(
        new ObjectSummary(ObjectNames.FORMAT, body.length, "0", 0), Body.of(body), 0);
  }

  /** Gives the bucket and the servers, which must not have started, feature level 3. */
  void useRelease04() {
    useFeatureLevel(FeatureLevel.RELEASE_0_4);
  }

  /** Gives the bucket and the servers, which must not have started, feature level 4. */
  void useRelease05() {
    useFeatureLevel(FeatureLevel.RELEASE_0_5);
  }

  /** Gives the bucket, whose servers must not have started, a format as migrated from 0.1.0. */
  void useMigratedFormat() {
    initializeBucket(format.toBuilder().clearHasCompleteKeyIndex().build());
  }

  private void useFeatureLevel(int level) {
    initializeBucket(format.toBuilder().setFeatureLevel(level).build());
    addresses.forEach(address -> setMaxFeatureLevel(address, level));
  }

  /** Makes every later process run this release. */
  void useLatestRelease() {
    maxFeatureLevelsByAddress.clear();
  }

  /** Chooses the release that later processes at {@code address} run. */
  void setMaxFeatureLevel(String address, int level) {
    maxFeatureLevelsByAddress.put(address, level);
  }

  int getMaxFeatureLevel(String address) {
    return maxFeatureLevelsByAddress.getOrDefault(address, FeatureLevel.LATEST);
  }

  /** Gives later processes another bucket, which has {@code objects} and {@code newFormat}. */
  void replaceBucket(Format newFormat, Map<String, ByteString> objects) {
    bucket = new BucketInvariants(scheduler, newFormat);
    storeObjects(objects);
  }

  /** As {@link #replaceBucket}, for objects that may be damaged. */
  void replaceBucketWithoutChecks(Format newFormat, Map<String, ByteString> objects) {
    bucket = new BucketInvariants(scheduler, newFormat);
    bucket.disableChecks();
    storeObjects(objects);
  }

  private void storeObjects(Map<String, ByteString> objects) {
    store = createStore(bucket);
    // A root's invariants involve the catalog and the objects that it references.
    Comparator<String> order =
        Comparator.<String, Boolean>comparing(name -> ObjectNames.parseRootName(name) != null)
            .thenComparing(name -> !name.contains("/catalog/"));
    for (String name : objects.keySet().stream().sorted(order).toList()) {
      byte[] body = Objects.requireNonNull(objects.get(name)).toByteArray();
      ObjectSummary object = new ObjectSummary(name, body.length, "0", 0);
      store.restoreObject(object, bucket.recordPut(object, Body.of(body), null), 0);
    }
  }

  /** Starts a process at {@code address}, unless one is running. */
  void startServer(String address) {
    ServerProcess previous = processesByAddress.get(address);
    if (previous == null || !previous.isAlive()) {
      var process =
          new ServerProcess(scheduler, scenario.createNodeConfig(address, commitLogMode), this);
      processesByAddress.put(address, process);
      process.start();
    }
  }

  void startAllServers() {
    addresses.forEach(this::startServer);
  }

  /**
   * Copies the bucket and starts a server on the copy, as in a restore drill. No client calls it.
   */
  ServerProcess startServerOnCopy() {
    for (ObjectSummary object : store.listObjects("")) {
      Body body = Body.of(Objects.requireNonNull(store.readObject(object.name())));
      copiedStore.restoreObject(object, body, scheduler.getMicros());
    }
    startServer(COPY_ADDRESS);
    return getProcess(COPY_ADDRESS);
  }

  private SimulatedStore createStore(Persistence persistence) {
    return new SimulatedStore(
        scenario.storeProfile(), scenario.tagKind(), scheduler.getRandom(), "", 1, persistence);
  }

  void killAllServers() {
    getProcesses().forEach(ServerProcess::kill);
  }

  Node.LoopResources createResources(VirtualLoop loop) {
    return new Node.LoopResources(
        loop,
        new StoreConnection(scheduler, this, loop),
        new PeerConnection(scheduler, this, loop));
  }

  /** Returns a loop and a store for an operator's command, in a process that runs no server. */
  Node.LoopResources createOperatorResources() {
    return createResources(
        new ServerProcess(
                scheduler, scenario.createNodeConfig(OPERATOR_ADDRESS, commitLogMode), this)
            .drawLoop());
  }

  /** Returns the newest process at {@code address}, which may have terminated. */
  ServerProcess getProcess(String address) {
    return Objects.requireNonNull(processesByAddress.get(address), address);
  }

  List<ServerProcess> getProcesses() {
    return addresses.stream().map(this::getProcess).toList();
  }

  ServerProcess drawProcess() {
    return getProcess(scheduler.getRandom().drawElement(endpoints));
  }

  /** Makes clients call only {@code address}, as the libraries do once the others refuse them. */
  void restrictClientsTo(String address) {
    endpoints = List.of(address);
  }

  void submitStoreRequest(
      ServerProcess caller, StoreRequest request, Consumer<StoreReply> callback) {
    if (request.isWrite() && request.names().getFirst().contains("/witness/")) {
      rollbackMarkerWriteCount++;
    }
    // Before the filter, so that a pause which the filter injects follows the request.
    long delayMicros =
        caller.getLocalMicros()
            - scheduler.getMicros()
            + network.drawHoldMicros()
            + (request.isWrite() ? 1000 * writeDelayMillis.applyAsLong(caller.getAddress()) : 0);
    if (caller.isAlive() && storeRequestFilter.test(caller, request)) {
      SimulatedStore target = caller.getAddress().equals(COPY_ADDRESS) ? copiedStore : store;
      scheduler.runAfterMicros(
          delayMicros,
          () -> target.submitRequest(caller.getAddress(), request, scheduler, callback));
    }
  }

  /** Lets a directed test see each store request, and lose it by returning false. */
  void setStoreRequestFilter(BiPredicate<ServerProcess, StoreRequest> storeRequestFilter) {
    this.storeRequestFilter = storeRequestFilter;
  }

  /**
   * Hides the serving list, so that no side of a partition gives way, as below feature level 4.
   * Every promise but a holder's survival must hold with any number of owners.
   */
  void setEverySideServing(boolean isEverySideServing) {
    this.isEverySideServing = isEverySideServing;
  }

  boolean isEverySideServing() {
    return isEverySideServing;
  }

  /** Blocks every link between two servers. */
  void blockPeerLinks(long durationMillis) {
    for (String source : addresses) {
      addresses.forEach(
          destination -> network.blockLink(new Network.Link(source, destination), durationMillis));
    }
  }

  void setWriteDelayMillis(long writeDelayMillis) {
    setWriteDelayMillis(_ -> writeDelayMillis);
  }

  /** {@code writeDelayMillis} receives the address of the server that writes. */
  void setWriteDelayMillis(ToLongFunction<String> writeDelayMillis) {
    this.writeDelayMillis = writeDelayMillis;
  }

  /** Returns whether {@code If-Match} creates a missing object, as on MinIO. */
  boolean createsOnIfMatch() {
    return createsOnIfMatch;
  }

  void setCreatesOnIfMatch(boolean createsOnIfMatch) {
    this.createsOnIfMatch = createsOnIfMatch;
  }

  /** Sets the mode of later processes. */
  void setCommitLogMode(CommitLogMode commitLogMode) {
    this.commitLogMode = commitLogMode;
  }

  /** Makes later processes choose the shard count as in production. By default it is constant. */
  void useShardCountRule() {
    shardCountRules = config -> new LoopCountRule(config.limits());
  }

  /** Makes all processes aim at {@code count}, which is the format's times a power of two. */
  void requestShardCount(int count) {
    requestedShardCount = count;
  }

  /** Waits until the bucket has the requested count, and no key moves. */
  void awaitShardCount(int count) {
    requestShardCount(count);
    ShardInvariants shards = bucket.getShards();
    verify(
        scheduler.runUntil(
            () -> shards.getCounts().getCount() == count && shards.isSettled(), 600_000),
        "No progress: the shard count does not reach %s",
        count);
  }

  int getStoreEndpointCount() {
    return storeEndpointCount;
  }

  /** Later processes treat the store as this many endpoints, each with a share of the prefixes. */
  void setStoreEndpointCount(int storeEndpointCount) {
    this.storeEndpointCount = storeEndpointCount;
  }

  double getWrongListingFraction() {
    return wrongListingFraction;
  }

  void setWrongListingFraction(double wrongListingFraction) {
    this.wrongListingFraction = wrongListingFraction;
  }

  /** Makes tokens and message IDs jump at each load of a root, as they do in production. */
  void usePresentTime() {
    wallOriginMillis = PRESENT_WALL_MILLIS;
  }

  long getStoreWallMillis() {
    return wallOriginMillis + scheduler.getMillis() + store.getFaults().getClockOffsetMillis();
  }

  long getWallOriginMillis() {
    return wallOriginMillis;
  }

  long getWallOffsetMillis(String address) {
    return wallOffsetsByAddress.getOrDefault(address, 0L);
  }

  /** Sets the wall clock of a machine, which outlasts its processes. */
  void setWallOffsetMillis(String address, long offsetMillis) {
    scheduler.traceEvent(address, "has a wall clock offset of", offsetMillis, "ms");
    wallOffsetsByAddress.put(address, offsetMillis);
  }

  /** Lets a directed test choose the release that later processes run. */
  void setNodeFactory(BiFunction<NodeConfig, List<Node.LoopResources>, WaylineNode> nodeFactory) {
    this.nodeFactory = nodeFactory;
  }

  /** In half of the runs the servers share one. That of the bucket's copy is always separate. */
  Map<String, ByteString> getStateDirectory(String address) {
    boolean isShared = format.getBucketId() % 2 == 0 && !address.equals(COPY_ADDRESS);
    return stateDirectoriesByMachine.computeIfAbsent(isShared ? "" : address, _ -> new TreeMap<>());
  }

  /** Makes later processes start without evidence of a rollback, as on new machines. */
  void clearStateDirectories() {
    stateDirectoriesByMachine.values().forEach(Map::clear);
  }

  private LocalState createLocalState(String address, Loop loop) {
    return getMaxFeatureLevel(address) < FeatureLevel.RELEASE_0_5
        ? LocalState.NONE
        : new SimulatedLocalState(
            getStateDirectory(address),
            "file" + serverCounters.size(),
            scheduler,
            ((VirtualLoop) loop).getProcess());
  }

  WaylineNode createNode(NodeConfig config, List<Node.LoopResources> resources) {
    WaylineNode node = nodeFactory.apply(config, resources);
    ShardCountRule rule = shardCountRules.apply(config);
    node.setShardCountRule(
        (count, load, nowMillis) ->
            requestedShardCount == 0
                ? rule.selectCount(count, load, nowMillis)
                : Math.clamp(requestedShardCount, count / 2, 2 * count));
    serverCounters.add(node.getCounters());
    return node;
  }

  /** Returns the sum of {@code counter} over all processes, including the terminated ones. */
  long sumCounter(Counter counter) {
    return serverCounters.stream().mapToLong(counters -> counters.getTotal(counter)).sum();
  }

  long getRollbackMarkerWriteCount() {
    return rollbackMarkerWriteCount;
  }

  /** Sets the configuration of later processes. */
  void setScenario(Scenario scenario) {
    this.scenario = scenario;
  }

  Scenario getScenario() {
    return scenario;
  }

  Format getFormat() {
    return format;
  }

  Network getNetwork() {
    return network;
  }

  SimulatedStore getStore() {
    return store;
  }

  BucketInvariants getBucket() {
    return bucket;
  }
}
