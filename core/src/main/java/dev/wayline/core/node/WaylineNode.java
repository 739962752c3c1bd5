package dev.wayline.core.node;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.api.v1.StatusSample;
import dev.wayline.core.clock.ClusterClock;
import dev.wayline.core.clock.ProcessClocks;
import dev.wayline.core.cluster.membership.ClockRecorder;
import dev.wayline.core.cluster.membership.Membership;
import dev.wayline.core.cluster.membership.View;
import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.cluster.placement.SlotLoads;
import dev.wayline.core.commitlog.ServerLogs;
import dev.wayline.core.expiry.Outage;
import dev.wayline.core.expiry.ServerStalls;
import dev.wayline.core.frontend.ChunkCache;
import dev.wayline.core.frontend.Frontend;
import dev.wayline.core.gc.Sweeper;
import dev.wayline.core.index.IndexMaintenance;
import dev.wayline.core.index.IndexWriter;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.StatusHistory;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.TransferWindows;
import dev.wayline.core.policy.PolicyCache;
import dev.wayline.core.policy.PolicyWatcher;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.port.WarmUp;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.resharding.LoopCountRule;
import dev.wayline.core.resharding.ShardCountRule;
import dev.wayline.core.resharding.ShardResizer;
import dev.wayline.core.rollback.RollbackDetector;
import dev.wayline.core.routing.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A server's logic, assembled on the host's loops. Each root lives on one loop, and loops share
 * nothing but tasks and counters. The background scans run on loop 0. Membership runs on the
 * control loop, so that load does not look like a failure.
 */
public final class WaylineNode implements Node {
  /** Lets the last writes finish, and their waiting calls reach the new owners. */
  private static final long LEAVE_DELAY_MILLIS = 600;

  /** The smallest supported heap, 1 GiB, in chunks. */
  private static final long MIN_HEAP_CHUNK_COUNT = 256;

  private final NodeConfig config;
  private final List<LoopResources> resources;
  private final LocalState localState;
  private final TransferMemory memory;
  private final WarmUp warmUp;
  private final ChunkCache chunks;
  private final int controlIndex;
  private final Loop controlLoop;
  private final RollbackDetector rollbackDetector = new RollbackDetector();
  private final PolicyCache policies = new PolicyCache();
  private final StatusHistory history = new StatusHistory();
  private final List<Storage> storages = new ArrayList<>();
  private final List<LoopService> services = new ArrayList<>();
  private final List<Router> routers = new ArrayList<>();
  private ShardCountRule shardCountRule;
  private @Nullable Membership membership;
  private @Nullable Runnable onFirstReady;
  private Cancellable confirmationTimer = Cancellable.NONE;
  private volatile View view = View.EMPTY;
  private volatile long storeLatencyMicros;
  private volatile float shedFraction;
  private volatile ServerStatus health = ServerStatus.getDefaultInstance();
  private volatile boolean isLeaving;

  public WaylineNode(NodeConfig config, List<LoopResources> resources) {
    this(config, resources, FeatureLevel.LATEST, LocalState.NONE);
  }

  /** Creates a node that acts as a release that supports up to {@code maxFeatureLevel}. */
  public WaylineNode(
      NodeConfig config,
      List<LoopResources> resources,
      int maxFeatureLevel,
      LocalState localState) {
    this(
        config,
        resources,
        maxFeatureLevel,
        localState,
        TransferMemory.createForHeap(MIN_HEAP_CHUNK_COUNT * config.chunkBytes()),
        WarmUp.NONE);
  }

  /** Creates a node that shares {@code memory} with its transports. */
  public WaylineNode(
      NodeConfig config,
      List<LoopResources> resources,
      int maxFeatureLevel,
      LocalState localState,
      TransferMemory memory,
      WarmUp warmUp) {
    this.shardCountRule = new LoopCountRule(config.limits());
    this.warmUp = warmUp;
    this.localState = localState;
    this.memory = memory;
    this.chunks = new ChunkCache(memory.chunkCacheBytes());
    this.config = config;
    this.resources = List.copyOf(resources);
    this.controlIndex = resources.size() - 1;
    this.controlLoop = resources.getLast().loop();
    Counters counters = new Counters();
    ClusterClock clusterClock = new ClusterClock();
    ProcessClocks processClocks = new ProcessClocks(controlLoop.getRandom().nextLong());
    ServerStalls stalls = new ServerStalls();
    StateMemory stateMemory = new StateMemory(config.limits().stateBytes());
    FeatureLevel featureLevel = new FeatureLevel(maxFeatureLevel);
    TransferWindows transferWindows = new TransferWindows();
    // The last third is for blocks of rows.
    long payloadCacheBytes = config.cacheBytes() * 2 / 3 / controlIndex;
    for (LoopResources loop : resources) {
      storages.add(
          Storage.create(
              loop.loop(),
              loop.store(),
              config,
              counters,
              clusterClock,
              processClocks,
              stalls,
              stateMemory,
              featureLevel,
              rollbackDetector,
              transferWindows,
              payloadCacheBytes));
      services.add(new LoopService());
    }
  }

  /** Lets a simulation decide the shard count. Precedes {@link #start}. */
  public void setShardCountRule(ShardCountRule rule) {
    shardCountRule = rule;
  }

  @Override
  public void start(Runnable onReady, Consumer<String> onRefused) {
    controlLoop.execute(
        () -> {
          onFirstReady = onReady;
          LoopResources control = resources.getLast();
          RollbackGuard guard =
              new RollbackGuard(
                  storages.getLast(),
                  control.store(),
                  rollbackDetector,
                  localState,
                  this::refuseCalls,
                  onRefused);
          new BucketOpener(
                  storages.getLast(),
                  new BucketFormat(controlLoop, control.store(), onRefused),
                  format -> {
                    // The guard waits, and leases count only the time from this read on.
                    new ClockRecorder(storages.getLast()).loadReadings();
                    guard.watchBucket(format, newest -> joinCluster(newest, onRefused));
                  })
              .openBucket();
        });
  }

  @Override
  public Service getService(int loopIndex) {
    return services.get(loopIndex);
  }

  @Override
  public boolean isReady() {
    return view.isServing(config.address())
        && shedFraction < 1
        && !health.getJoining()
        && !isLeaving
        && !rollbackDetector.isAlarmed();
  }

  @Override
  public int selectLoop(PeerRequest request) {
    if (!request.hasForward()) {
      return request.hasHeartbeat() ? controlIndex : 0;
    }
    RootId root = RootId.fromRef(request.getForward().getCommand().getRoot());
    View currentView = view;
    return currentView.isOwner(config.address(), root)
        ? currentView.placement().getLoopIndex(root)
        : Math.floorMod(root.getStableHash(), controlIndex);
  }

  @Override
  public float getShedFraction() {
    return isLeaving ? 1 : shedFraction;
  }

  @Override
  public long getStoreLatencyMicros() {
    return storeLatencyMicros;
  }

  @Override
  public void addStatusSample(Function<ServerStatus, StatusSample> sampler) {
    Request.Builder request = Request.newBuilder();
    request.getGetClusterStatusBuilder().setLocalOnly(true);
    getService(0)
        .call(
            request.build(),
            response ->
                response.getGetClusterStatus().getServersList().stream()
                    .map(sampler)
                    .forEach(history::addSample));
  }

  @Override
  public void prepareToLeave(long delayMillis) {
    controlLoop.execute(
        () -> {
          if (membership != null) {
            membership.prepareToLeave(delayMillis);
          }
        });
  }

  @Override
  public void leaveCluster(Runnable onDone) {
    leaveCluster(/* isShutdown= */ true, onDone);
  }

  private void leaveCluster(boolean isShutdown, Runnable onDone) {
    isLeaving = true;
    warmUp.stop();
    controlLoop.execute(
        () -> {
          if (membership == null) {
            onDone.run();
          } else {
            membership.leaveCluster(
                isShutdown,
                () -> {
                  // The successor can then detect the loss of the last commits.
                  controlLoop.schedule(LEAVE_DELAY_MILLIS / 2, rollbackDetector::startChecks);
                  controlLoop.schedule(LEAVE_DELAY_MILLIS, onDone);
                });
          }
        });
  }

  private void refuseCalls() {
    for (int index = 0; index < resources.size(); index++) {
      LoopService service = services.get(index);
      resources
          .get(index)
          .loop()
          .execute(() -> service.refuseCalls(RollbackDetector.ALARM_MESSAGE));
    }
    leaveCluster(/* isShutdown= */ false, () -> {});
  }

  public Counters getCounters() {
    return storages.getFirst().counters();
  }

  private void joinCluster(Format format, Consumer<String> onRefused) {
    FeatureLevelActivator activator =
        new FeatureLevelActivator(storages.getLast(), resources.getLast().store(), onRefused);
    if (isLeaving || !activator.tryAdoptLevel(format)) {
      return;
    }
    ServerLogs serverLogs = new ServerLogs(storages.subList(0, controlIndex));
    ShardMap shardMap = new ShardMap(format);
    SlotLoads slotLoads = new SlotLoads(shardMap);
    for (int index = 0; index < controlIndex; index++) {
      Loop loop = resources.get(index).loop();
      routers.add(
          new Router(
              storages.get(index),
              serverLogs,
              shardMap,
              resources.get(index).peers(),
              routers,
              slotLoads,
              (sender, directory) ->
                  new RootMachines(
                      sender, directory, policies, new IndexWriter(loop, sender, this::isOwner)),
              this::markUnreachable));
    }
    for (int index = 0; index < controlIndex; index++) {
      int loopIndex = index;
      resources.get(index).loop().execute(() -> openService(loopIndex, format));
    }
    RootScanner scanner = new RootScanner(storages.getFirst(), format, routers.getFirst());
    PolicyWatcher policyWatcher =
        new PolicyWatcher(storages.getFirst(), routers.getFirst(), policies);
    IndexMaintenance maintenance =
        new IndexMaintenance(
            storages.getFirst(), format, routers.getFirst(), policies, this::isOwner);
    routers.getFirst().getLoop().execute(maintenance::runTick);
    if (format.getShardCount() > 0) {
      ShardResizer resizer =
          new ShardResizer(
              storages.getFirst(),
              routers.getFirst(),
              shardCountRule,
              () -> measureClusterLoad(slotLoads));
      routers.getFirst().getLoop().execute(resizer::runTick);
    }
    membership =
        new Membership(
            storages.getLast(),
            routers.stream().map(Router::getLoop).toList(),
            shardMap,
            resources.getLast().peers(),
            slotLoads,
            warmUp,
            new Membership.Listener() {
              @Override
              public void onViewChange(View newView) {
                publishView(newView);
                routers.getFirst().getLoop().execute(policyWatcher::onViewChange);
                onPeerViewChange();
              }

              @Override
              public void onPeerViewChange() {
                routers.getFirst().getLoop().execute(() -> scheduleConfirmation(scanner));
              }

              @Override
              public void onOutageChange(Outage outage) {
                routers.forEach(
                    router -> router.getLoop().execute(() -> router.getHost().setOutage(outage)));
              }

              @Override
              public void onHealthSample(
                  long newStoreLatencyMicros, float newShedFraction, ServerStatus newHealth) {
                health = newHealth;
                storeLatencyMicros = newStoreLatencyMicros;
                shedFraction = newShedFraction;
                reportFirstReadiness();
              }

              @Override
              public void onFeatureLevelAgreed(int level, boolean haveOlderServersStopped) {
                activator.scheduleActivation(format.getBucketId(), level, haveOlderServersStopped);
              }

              @Override
              public void onRefused(String reason) {
                leaveCluster(/* isShutdown= */ false, () -> onRefused.accept(reason));
              }
            });
    services.getLast().setHeartbeatHandler(membership::answerHeartbeat);
    membership.start();
    routers
        .getFirst()
        .getLoop()
        .execute(
            new Sweeper(storages.getFirst(), serverLogs, format, routers.getFirst())
                ::scheduleSweep);
  }

  /** While views differed, another server may have written what this one's calls wait for. */
  private void scheduleConfirmation(RootScanner scanner) {
    scanner.onViewChange();
    confirmationTimer.cancel();
    confirmationTimer =
        routers
            .getFirst()
            .getLoop()
            .schedule(
                RootScanner.VIEW_CHANGE_DELAY_MILLIS,
                () ->
                    routers.forEach(
                        router -> router.getLoop().execute(router.getHost()::confirmAwaitedKeys)));
  }

  private void openService(int loopIndex, Format format) {
    Storage storage = storages.get(loopIndex);
    Router router = routers.get(loopIndex);
    services
        .get(loopIndex)
        .setHandlers(
            new LoopService.Handlers(
                storage,
                new Frontend(storage, format, router, router.getDirectory(), memory, chunks),
                router,
                new StatusReporter(
                    storage,
                    router,
                    routers,
                    resources.get(loopIndex).peers(),
                    () -> health,
                    history)));
  }

  private ShardCountRule.ClusterLoad measureClusterLoad(SlotLoads slotLoads) {
    List<Owner> owners = view.owners().stream().filter(owner -> owner.weight() > 0).toList();
    return new ShardCountRule.ClusterLoad(
        owners.size(),
        owners.stream().mapToInt(Owner::loopCount).sum(),
        slotLoads.getClusterCommandsPerSecond());
  }

  private boolean isOwner(RootId root) {
    return view.isOwner(config.address(), root);
  }

  private void markUnreachable(String address) {
    controlLoop.execute(() -> requireNonNull(membership).markUnreachable(address));
  }

  private void publishView(View newView) {
    routers.forEach(router -> router.getLoop().execute(() -> router.setView(newView)));
    view = newView;
    reportFirstReadiness();
  }

  private void reportFirstReadiness() {
    if (view.isServing(config.address()) && !health.getJoining() && onFirstReady != null) {
      controlLoop.execute(onFirstReady);
      onFirstReady = null;
    }
  }
}
