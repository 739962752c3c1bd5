package dev.wayline.core.node;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.frontend.ChunkCache;
import dev.wayline.core.frontend.Frontend;
import dev.wayline.core.gc.Sweeper;
import dev.wayline.core.membership.Membership;
import dev.wayline.core.membership.View;
import dev.wayline.core.objectstore.ClusterClock;
import dev.wayline.core.objectstore.Counters;
import dev.wayline.core.objectstore.ProcessClocks;
import dev.wayline.core.objectstore.RollbackDetector;
import dev.wayline.core.objectstore.StateMemory;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.core.routing.LoopSelector;
import dev.wayline.core.routing.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A server's logic, assembled on the host's loops. Each root lives on one loop, and loops share
 * nothing but tasks and counters. Membership and the background scans run on loop 0.
 */
public final class WaylineNode implements Node {
  /** Lets the last writes finish, and their waiting calls reach the new owners. */
  private static final long HAND_OVER_MILLIS = 600;

  /** The smallest supported heap, 1 GiB, in chunks. */
  private static final long MIN_HEAP_CHUNK_COUNT = 256;

  private final NodeConfig config;
  private final int maxFeatureLevel;
  private final List<LoopResources> resources;
  private final TransferMemory memory;
  private final ChunkCache chunks;
  private final Loop mainLoop;
  private final List<Storage> storages = new ArrayList<>();
  private final List<LoopService> services = new ArrayList<>();
  private final List<Router> routers = new ArrayList<>();
  private @Nullable Membership membership;
  private @Nullable Runnable onFirstReady;
  private Cancellable confirmationTimer = Cancellable.NONE;
  private volatile boolean isServing;
  private volatile boolean isLeaving;

  public WaylineNode(NodeConfig config, List<LoopResources> resources) {
    this(config, resources, Membership.MAX_FEATURE_LEVEL);
  }

  /** Creates a node that acts as a release that supports up to {@code maxFeatureLevel}. */
  public WaylineNode(NodeConfig config, List<LoopResources> resources, int maxFeatureLevel) {
    this(
        config,
        resources,
        maxFeatureLevel,
        TransferMemory.createForHeap(MIN_HEAP_CHUNK_COUNT * config.chunkBytes()));
  }

  /** Creates a node that shares {@code memory} with its transports. */
  public WaylineNode(
      NodeConfig config,
      List<LoopResources> resources,
      int maxFeatureLevel,
      TransferMemory memory) {
    this.memory = memory;
    this.chunks = new ChunkCache(memory.chunkCacheBytes());
    this.config = config;
    this.maxFeatureLevel = maxFeatureLevel;
    this.resources = List.copyOf(resources);
    this.mainLoop = resources.getFirst().loop();
    Counters counters = new Counters();
    ClusterClock clusterClock = new ClusterClock();
    clusterClock.advanceTo(mainLoop, Math.max(1, mainLoop.getWallMillis()));
    ProcessClocks processClocks = new ProcessClocks(mainLoop.getRandom().nextLong());
    StateMemory stateMemory = new StateMemory(config.limits().stateBytes());
    RollbackDetector rollbackDetector = new RollbackDetector();
    // The last third is for blocks of rows.
    long payloadCacheBytes = config.cacheBytes() * 2 / 3 / resources.size();
    for (LoopResources loop : resources) {
      storages.add(
          Storage.create(
              loop.loop(),
              loop.store(),
              config,
              counters,
              clusterClock,
              processClocks,
              stateMemory,
              rollbackDetector,
              payloadCacheBytes));
      services.add(new LoopService());
    }
  }

  @Override
  public void start(Runnable onReady, Consumer<String> onRefused) {
    mainLoop.execute(
        () -> {
          onFirstReady = onReady;
          LoopResources main = resources.getFirst();
          RollbackGuard guard =
              new RollbackGuard(storages.getFirst(), main.store(), this::refuseCalls, onRefused);
          new BucketOpener(
                  storages.getFirst(),
                  main.peers(),
                  new BucketFormat(mainLoop, main.store(), onRefused),
                  format -> guard.watchBucket(format, () -> joinCluster(format, onRefused)))
              .openBucket();
        });
  }

  @Override
  public Service getService(int loopIndex) {
    return services.get(loopIndex);
  }

  @Override
  public boolean isReady() {
    return isServing && !isLeaving;
  }

  @Override
  public void handOver(Runnable onDone) {
    isLeaving = true;
    mainLoop.execute(
        () -> {
          if (membership == null) {
            onDone.run();
          } else {
            membership.leaveCluster(() -> mainLoop.schedule(HAND_OVER_MILLIS, onDone));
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
    handOver(() -> {});
  }

  private void joinCluster(Format format, Consumer<String> onRefused) {
    if (isLeaving) {
      return;
    }
    LoopSelector<Router> selector = new LoopSelector<>(routers);
    for (int index = 0; index < resources.size(); index++) {
      routers.add(
          new Router(
              storages.get(index),
              format,
              resources.get(index).peers(),
              selector,
              RootMachines::new,
              this::markUnreachable));
    }
    for (int index = 0; index < resources.size(); index++) {
      int loopIndex = index;
      resources.get(index).loop().execute(() -> openService(loopIndex, format));
    }
    RootScanner scanner = new RootScanner(storages.getFirst(), format, routers.getFirst());
    membership =
        new Membership(
            storages.getFirst(),
            format,
            maxFeatureLevel,
            resources.getFirst().peers(),
            new Membership.Listener() {
              @Override
              public void onViewChange(View view) {
                publishView(view);
                scheduleConfirmation(scanner);
              }

              @Override
              public void onPeerViewChange() {
                scheduleConfirmation(scanner);
              }

              @Override
              public void onRefused(String reason) {
                handOver(() -> onRefused.accept(reason));
              }
            });
    membership.start();
    new Sweeper(storages.getFirst(), routers.getFirst()).scheduleSweep();
  }

  /** While views differed, another server may have written what this one's calls wait for. */
  private void scheduleConfirmation(RootScanner scanner) {
    scanner.onViewChange();
    confirmationTimer.cancel();
    confirmationTimer =
        mainLoop.schedule(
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
                format.getBucketId(),
                storage,
                new Frontend(storage, router, router.getDirectory(), memory, chunks),
                router,
                new StatusReporter(storage, router, routers, resources.get(loopIndex).peers()),
                (heartbeat, callback) ->
                    mainLoop.execute(
                        () -> {
                          PeerResponse response =
                              requireNonNull(membership).answerHeartbeat(heartbeat);
                          storage.loop().execute(() -> callback.accept(response));
                        })));
  }

  private void markUnreachable(String address) {
    mainLoop.execute(() -> requireNonNull(membership).markUnreachable(address));
  }

  private void publishView(View view) {
    routers.forEach(router -> router.getLoop().execute(() -> router.setView(view)));
    isServing = view.isServing(config.address());
    if (isServing && onFirstReady != null) {
      mainLoop.execute(onFirstReady);
      onFirstReady = null;
    }
  }
}
