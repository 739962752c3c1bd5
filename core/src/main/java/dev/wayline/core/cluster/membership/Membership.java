package dev.wayline.core.cluster.membership;

import static dev.wayline.core.cluster.health.LatencyMonitor.TICK_MILLIS;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.clock.ClockChecks;
import dev.wayline.core.cluster.health.LatencyMonitor;
import dev.wayline.core.cluster.health.LoopProbes;
import dev.wayline.core.cluster.health.Peer;
import dev.wayline.core.cluster.health.StoreIsolationDetector;
import dev.wayline.core.cluster.health.StoreMonitor;
import dev.wayline.core.cluster.health.WeightController;
import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.cluster.placement.PlacementPlanner;
import dev.wayline.core.cluster.placement.SlotLoads;
import dev.wayline.core.expiry.Outage;
import dev.wayline.core.expiry.OutageTracker;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.port.WarmUp;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.Heartbeat.StoreStatus;
import dev.wayline.core.proto.Members.Member;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a server into and out of the cluster, and derives its {@link View} from heartbeats. */
public final class Membership {

  public static final long MEMBERS_REFRESH_MILLIS = MemberRegistry.REFRESH_MILLIS;

  private static final Logger logger = LoggerFactory.getLogger(Membership.class);
  private static final int MAX_REGISTRATION_TICK_COUNT = 15;
  private static final int MAX_STARTUP_TICK_COUNT = 50;

  private final Storage storage;
  private final Loop loop;
  private final String address;
  private final int loopCount;
  private final Listener listener;
  private final HeartbeatExchange heartbeats;
  private final Collection<Peer> peers;
  private final MemberRegistry registry;
  private final ClockRecorder clockRecorder;
  private final ServingQuorum quorum;
  private final ClocksWriter clocksWriter;
  private final StoreMonitor storeMonitor;
  private final StoreIsolationDetector isolationDetector;
  private final LoopProbes probes;
  private final LatencyMonitor latencyMonitor;
  private final OutageTracker outages;
  private final PlacementPlanner planner;
  private final SlotLoads slotLoads;
  private final ShardMap shardMap;
  private final WeightController weights;
  private View view = View.EMPTY;
  private @Nullable Outage outage;
  private Phase phase = Phase.REGISTERING;

  /** Whether this server, which has left, commits its own open calls while no other owns roots. */
  private boolean isFallbackOwner;

  private boolean isExcluded;
  private long viewNumber;
  private long ownersDigest;
  private long tickCount;
  private long startupTickCount;
  private int loggedWeight = -1;

  private enum Phase {
    REGISTERING,
    /** The first heartbeats are in flight; owning now would take over every root. */
    DISCOVERING,
    SERVING,
    /** Peers are told first, so that they do not send the handed-over calls back. */
    LEAVING,
    LEFT
  }

  /** Receives the changes, on the membership's loop. */
  public interface Listener {
    void onViewChange(View view);

    void onPeerViewChange();

    /** Precedes the view change that the start or the end of {@code outage} causes. */
    void onOutageChange(Outage outage);

    /** Runs once a tick. {@code shedFraction} of the clients should use another server. */
    void onHealthSample(long storeLatencyMicros, float shedFraction, ServerStatus health);

    /**
     * Runs after each read of the member list, which excludes servers below {@code level}. With
     * {@code haveOlderServersStopped}, this process has taken the address of the last such server.
     */
    void onFeatureLevelAgreed(int level, boolean haveOlderServersStopped);

    /** The server must stop using the bucket. */
    void onRefused(String reason);
  }

  /** {@code storage} belongs to the control loop, and the roots live on {@code loops}. */
  public Membership(
      Storage storage,
      List<Loop> loops,
      ShardMap shardMap,
      PeerTransport transport,
      SlotLoads slotLoads,
      WarmUp warmUp,
      Listener listener) {
    this.storage = storage;
    this.loop = storage.loop();
    this.address = storage.config().address();
    this.listener = listener;
    Member self =
        Member.newBuilder()
            .setAddress(address)
            .setProcessId(storage.processClocks().getLocalProcessId())
            .setMaxFeatureLevel(storage.featureLevel().getMaxLevel())
            .build();
    this.probes = new LoopProbes(loop, loops);
    this.heartbeats =
        new HeartbeatExchange(
            storage, self, shardMap.getFormat().getBucketId(), transport, probes, new ViewGossip());
    this.peers = heartbeats.getPeers();
    this.clockRecorder = new ClockRecorder(storage);
    this.quorum = new ServingQuorum(address, heartbeats::isPortClosed);
    this.registry =
        new MemberRegistry(
            storage,
            self,
            heartbeats::addMember,
            heartbeats::isAbandoned,
            // Before the first read, the serving list is empty, and any server has its quorum.
            () -> clockRecorder.isLoaded() && quorum.hasQuorum(),
            listener::onFeatureLevelAgreed,
            listener::onRefused);
    this.clocksWriter =
        new ClocksWriter(storage, clockRecorder, quorum, heartbeats, this::updateQuorum);
    this.storeMonitor = new StoreMonitor(storage);
    this.isolationDetector = new StoreIsolationDetector(storeMonitor, peers);
    this.latencyMonitor = new LatencyMonitor(loop, probes, storage.counters());
    this.outages = new OutageTracker(loop);
    this.planner = new PlacementPlanner(address, shardMap);
    this.shardMap = shardMap;
    this.slotLoads = slotLoads;
    this.weights = new WeightController(warmUp);
    this.loopCount = loops.size();
  }

  public void start() {
    heartbeats.start();
    registry.start();
    clockRecorder.loadReadings(quorum::acceptRead);
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  /** Announces that {@link #leaveCluster} follows after {@code delayMillis}. */
  public void prepareToLeave(long delayMillis) {
    // The last clients need time to move too.
    weights.startLeaving(delayMillis * 4 / 5 / TICK_MILLIS, listOwningPeers());
    reportHealth();
  }

  /** Unless {@code isShutdown}, the server must not use the bucket any more. */
  public void leaveCluster(boolean isShutdown, Runnable onLeft) {
    isFallbackOwner = isShutdown && phase == Phase.SERVING;
    phase = phase == Phase.SERVING ? Phase.LEAVING : Phase.LEFT;
    heartbeats.sendHeartbeats(/* hasChanged= */ true);
    clocksWriter.writeLastReadings(listOwnerAddresses());
    loop.schedule(
        TICK_MILLIS / 10,
        () -> {
          phase = Phase.LEFT;
          updateView();
          onLeft.run();
        });
  }

  public PeerResponse answerHeartbeat(PeerRequest request) {
    // Before the late tick has run, or the peers would give the roots back for a moment.
    detectStall();
    return heartbeats.answerHeartbeat(request);
  }

  public void markUnreachable(String peerAddress) {
    heartbeats.markUnreachable(peerAddress);
  }

  private void runTick() {
    loop.schedule(TICK_MILLIS, this::runTick);
    tickCount++;
    int previousWeight = weights.getWeight();
    // A server without roots proves its store link with probes.
    storeMonitor.updateStatus(
        weights.getWeight() == 0
            || isolationDetector.hasPeerWith(StoreStatus.SILENT)
            || !quorum.hasQuorum());
    heartbeats.countTick(weights.isOverloaded(latencyMonitor.getHealth()));
    updateQuorum();
    quorum.countTick(storeMonitor.getStatus());
    advancePhase();
    if (phase == Phase.SERVING) {
      registry.countTick();
    }
    if (phase != Phase.REGISTERING && phase != Phase.DISCOVERING) {
      isolationDetector.countTick();
      // A fallback owner has closed its port, so holders cannot renew, and no lease may expire.
      boolean isUnavailable =
          isolationDetector.isAwaitingPeers() || (phase == Phase.LEFT && view.isOwning(address));
      outages.recordStoreSilence(
          Math.max(storeMonitor.getSilentMillis(), isUnavailable ? TICK_MILLIS : 0));
    }
    detectStall();
    latencyMonitor.takeSample(peers);
    updateWeight();
    reportHealth();
    updateView();
    updateTable();
    if (phase != Phase.REGISTERING) {
      heartbeats.sendHeartbeats(/* hasChanged= */ weights.getWeight() != previousWeight);
    }
    // A later reading would count a fallback owner's outage against the leases.
    if (phase != Phase.LEFT) {
      clocksWriter.countTick(
          phase == Phase.SERVING,
          view.owners().isEmpty() || view.isOwner(address, RootId.CATALOG),
          listOwnerAddresses());
    }
  }

  private boolean canOwn() {
    return isolationDetector.canOwn() && !quorum.isExcluded();
  }

  private List<String> listOwnerAddresses() {
    return Lists.transform(view.owners(), Owner::address);
  }

  private void updateQuorum() {
    quorum.getList().getAddressesList().forEach(heartbeats::addPeer);
    quorum.setConnectedAddresses(heartbeats.findConnectedAddresses());
    storage.stalls().recordQuorum(quorum.hasQuorum(), loop.getMonotonicMillis());
    if (isExcluded != quorum.isExcluded()) {
      isExcluded = quorum.isExcluded();
      logger.info(
          "{} {}; the serving servers are {}",
          address,
          isExcluded ? "is cut off from the quorum and stops serving" : "is in the quorum again",
          quorum.getList().getAddressesList());
      updateView();
    }
  }

  private void updateTable() {
    slotLoads.countTick(loop.getMonotonicMillis(), this::listOwnerHeartbeats);
    planner.countTick(loop.getRandom(), this::listOwnerHeartbeats);
    if (planner.hasMovedSlots()) {
      logger.info("{} swaps slots between loops, because their loads differ", address);
    }
    if (planner.hasMovedSlots() || planner.hasNewSlotCount()) {
      updateView();
    }
  }

  private List<Heartbeat> listOwnerHeartbeats() {
    List<Heartbeat> owners = new ArrayList<>(listOwningPeers());
    owners.add(new ViewGossip().describeServer(null).setAddress(address).build());
    return owners;
  }

  private void advancePhase() {
    // Neither a peer nor the store could check the wall clock yet, so no timeout may run.
    if (!heartbeats.hasEverPublished() || !(registry.isRegistered() || clockRecorder.isLoaded())) {
      return;
    }
    startupTickCount += storeMonitor.getStatus() == StoreStatus.SILENT ? 0 : 1;
    boolean isPrepared =
        registry.isRegistered() && clockRecorder.isLoaded() && heartbeats.isPublished();
    if (phase == Phase.REGISTERING
        && (isPrepared || startupTickCount > MAX_REGISTRATION_TICK_COUNT)) {
      phase = Phase.DISCOVERING;
    } else if (phase == Phase.DISCOVERING
        && (startupTickCount > MAX_STARTUP_TICK_COUNT
            || peers.stream().noneMatch(Peer::isHandshakePending))) {
      startServing();
    }
  }

  private void startServing() {
    phase = Phase.SERVING;
    ClockChecks.Reading saved = clockRecorder.getSavedReading();
    ClockChecks.Reading now = storage.readClocks();
    long startMillis =
        storage.clusterClock().isSet()
            ? Math.max(saved.clusterMillis(), now.wallMillis())
            : ClockChecks.computeStartMillis(saved, now.wallMillis(), now.storeMillis());
    long roundTripMillis =
        peers.stream()
            .filter(Peer::isReachable)
            .mapToLong(peer -> peer.roundTripMillis)
            .min()
            .orElse(0);
    storage.clusterClock().adoptWallTime(loop, startMillis, roundTripMillis);
  }

  private void detectStall() {
    if (phase == Phase.SERVING && latencyMonitor.isStalled() && !heartbeats.arePausesGeneral()) {
      weights.recordStall(
          listOwningPeers(),
          latencyMonitor.hasExceededFailureTimeout(),
          latencyMonitor.hasLongStall());
      if (latencyMonitor.hasResumedFromLongPause()) {
        weights.recordAbsence("it was paused");
      }
    }
  }

  private void updateWeight() {
    if (phase == Phase.SERVING && isolationDetector.isLongAbsence()) {
      weights.recordAbsence("the store does not answer it");
    } else if (phase == Phase.SERVING && isExcluded) {
      weights.recordAbsence("another side serves");
    } else if (phase == Phase.SERVING) {
      weights.setPausesGeneral(heartbeats.arePausesGeneral());
      weights.countTick(latencyMonitor.getHealth(), listOwningPeers());
    }
  }

  private void reportHealth() {
    if (weights.getWeight() != loggedWeight) {
      loggedWeight = weights.getWeight();
      logger.info(
          "{} takes {}/{} of its roots, because {}",
          address,
          loggedWeight,
          Owner.FULL_WEIGHT,
          weights.getChangeReason());
    }
    ServerStatus.Builder health =
        ServerStatus.newBuilder().addAllLoopLagsMs(probes.listLagsMillis());
    peers.stream()
        .filter(Peer::isReachable)
        .forEach(peer -> health.putPeerRoundTripsMs(peer.address, peer.roundTripMillis));
    health
        .setShareEighths(weights.getWeight())
        .setJoining(weights.isJoining())
        .setStoreWriteLatencyUs(latencyMonitor.getHealth().getStoreLatencyUs());
    listener.onHealthSample(
        latencyMonitor.getBusyStoreLatencyMicros(),
        canOwn() ? weights.getShedFraction() : 1,
        health.build());
  }

  private List<Heartbeat> listOwningPeers() {
    return peers.stream().filter(Peer::isOwning).map(peer -> peer.heartbeat).toList();
  }

  private void publishOutage() {
    Outage newOutage = outages.getOutage();
    if (!newOutage.equals(outage)) {
      outage = newOutage;
      listener.onOutageChange(newOutage);
    }
  }

  private void updateView() {
    publishOutage();
    List<Owner> owners = new ArrayList<>();
    Map<String, Long> processIds = new LinkedHashMap<>();
    if ((phase == Phase.SERVING || phase == Phase.LEAVING) && canOwn()) {
      owners.add(new Owner(address, address, weights.getWeight(), loopCount));
    }
    for (Peer peer : peers) {
      if (peer.isReachable()) {
        processIds.put(peer.address, peer.heartbeat.getProcessId());
      }
      peer.findRoute(peers).ifPresent(owners::add);
    }
    if (owners.isEmpty() && isFallbackOwner && canOwn()) {
      owners.add(new Owner(address, address, weights.getWeight(), loopCount));
    }
    owners.sort(Comparator.comparing(Owner::address));
    View newView =
        new View(
            owners, planner.planPlacement(owners), processIds, storeMonitor.isEveryEndpointDown());
    if (!newView.equals(view)) {
      view = newView;
      viewNumber++;
      ownersDigest = Digests.hashText(owners.toString()).high();
      logger.info(
          "{} sees the owners {}; the store is {}", address, owners, storeMonitor.getStatus());
      listener.onViewChange(newView);
    }
  }

  /** Sends a digest of the view, and the details only to a peer whose digest differs. */
  private final class ViewGossip implements HeartbeatExchange.Listener {
    @Override
    public Heartbeat.Builder describeServer(@Nullable Heartbeat request) {
      Heartbeat.Builder heartbeat =
          Heartbeat.newBuilder()
              .setOwning(phase == Phase.SERVING && canOwn())
              .setWeight(weights.getWeight())
              .setLoopCount(loopCount)
              .setViewNumber(viewNumber)
              .setOwnersDigest(ownersDigest)
              .setTableVersion(planner.getTable().getVersion())
              .setUptimeMs(tickCount * TICK_MILLIS)
              .setHasRecentCommit(storeMonitor.hasRecentCommit())
              .setHealth(latencyMonitor.getHealth())
              .setSlotLoads(slotLoads.getReport())
              .setOutage(outages.createReport())
              .setStoreStatus(storeMonitor.getStatus());
      if (request != null && request.getOwnersDigest() != ownersDigest) {
        view.listDirectOwners().stream()
            .filter(owner -> !heartbeats.isSilent(owner.getAddress()))
            .forEach(heartbeat::addOwners);
      }
      if (request == null
          ? planner.hasMovedSlots()
          : request.getTableVersion() < heartbeat.getTableVersion()) {
        heartbeat.setTable(planner.getTable());
      }
      shardMap.findChangedCounts().ifPresent(heartbeat::setShardCounts);
      clocksWriter.describeState(heartbeat, request);
      return heartbeat;
    }

    @Override
    public void onHeartbeat(Heartbeat heartbeat) {
      outages.acceptReport(heartbeat.getOutage());
      if (heartbeat.hasClocksVersion() || !quorum.hasQuorum()) {
        // The sender may be what connects this server to the new list.
        updateQuorum();
      }
      clocksWriter.acceptHeartbeat(heartbeat);
    }

    @Override
    public void onPeerUpdate(Peer peer, Heartbeat previous) {
      Heartbeat heartbeat = peer.heartbeat;
      if (heartbeat.getViewNumber() != previous.getViewNumber()) {
        listener.onPeerViewChange();
      }
      if (phase == Phase.DISCOVERING
          && peer.isOwning()
          && peers.stream().allMatch(Peer::isReachable)) {
        // Until the next tick, a peer that has just started would load this server's roots too.
        startServing();
        weights.countTick(latencyMonitor.getHealth(), listOwningPeers());
        reportHealth();
        updateView();
        heartbeats.sendHeartbeats(/* hasChanged= */ true);
      }
      long reachableProcessId = peer.isReachable() ? heartbeat.getProcessId() : 0;
      shardMap.updateCounts(heartbeat.getShardCounts());
      if (planner.acceptTable(heartbeat.getTable())
          || planner.hasNewSlotCount()
          || reachableProcessId != view.getProcessId(peer.address)
          || heartbeat.getWeight() != previous.getWeight()
          || heartbeat.getOwning() != previous.getOwning()) {
        updateView();
      }
    }
  }
}
