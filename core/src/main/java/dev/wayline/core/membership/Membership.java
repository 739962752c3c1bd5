package dev.wayline.core.membership;

import com.google.common.collect.Lists;
import dev.wayline.core.objectstore.Counters.Counter;
import dev.wayline.core.objectstore.ProcessClocks;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.Heartbeat.StoreStatus;
import dev.wayline.core.proto.Members.Member;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges heartbeats with the other servers, and derives this server's {@link View}. */
public final class Membership {
  public static final long TICK_MILLIS = 200;

  /**
   * The highest feature level that this release supports. A release that stores or sends something
   * new raises it, and does so only once {@link View#featureLevel} has followed.
   */
  public static final int MAX_FEATURE_LEVEL = 1;

  private static final Logger logger = LoggerFactory.getLogger(Membership.class);
  private static final int MAX_REGISTRATION_TICK_COUNT = 15;
  private static final int MAX_STARTUP_TICK_COUNT = 50;
  private static final int TICKS_PER_SHARE = 8;
  private static final long WARM_UPTIME_MILLIS = 10_000;
  private static final int RECENT_GRANT_TICK_COUNT = 300;

  private final Storage storage;
  private final Loop loop;
  private final String address;
  private final List<String> seedAddresses;
  private final long bucketId;
  private final long processId;
  private final PeerTransport transport;
  private final StoreMonitor storeMonitor;
  private final MemberRegistry registry;
  private final PeerAdmission admission;
  private final ClockRecorder clockRecorder;
  private final Listener listener;
  private final Map<String, Peer> peers = new TreeMap<>();
  private View view = View.EMPTY;
  private Phase phase = Phase.REGISTERING;
  private long viewNumber;
  private long heartbeatCount;
  private long tickCount;
  private long grantCount;
  private long recentGrantEndTick;
  private int share = 1;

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

    /** The server must stop using the bucket. */
    void onRefused(String reason);
  }

  public Membership(
      Storage storage,
      Format format,
      int maxFeatureLevel,
      PeerTransport transport,
      Listener listener) {
    this.storage = storage;
    this.loop = storage.loop();
    this.address = storage.config().address();
    this.seedAddresses = storage.config().seedAddresses();
    this.bucketId = format.getBucketId();
    this.processId = storage.processClocks().getLocalProcessId();
    this.transport = transport;
    this.storeMonitor = new StoreMonitor(storage);
    Member self =
        Member.newBuilder()
            .setAddress(address)
            .setProcessId(processId)
            .setMaxFeatureLevel(maxFeatureLevel)
            .build();
    this.admission = new PeerAdmission(storage, self);
    this.registry =
        new MemberRegistry(storage, self, this::addMember, this::isAbandoned, listener::onRefused);
    this.clockRecorder = new ClockRecorder(storage);
    this.listener = listener;
  }

  public void start() {
    seedAddresses.forEach(this::addPeer);
    admission.publishProcess();
    registry.start();
    clockRecorder.loadReadings();
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  public void leaveCluster(Runnable onLeft) {
    phase = phase == Phase.SERVING ? Phase.LEAVING : Phase.LEFT;
    peers.values().forEach(this::sendHeartbeat);
    clockRecorder.saveReadings();
    loop.schedule(
        TICK_MILLIS / 10,
        () -> {
          phase = Phase.LEFT;
          updateView();
          onLeft.run();
        });
  }

  public PeerResponse answerHeartbeat(Heartbeat heartbeat) {
    if (!admission.tryAdmit(heartbeat.getProcessId())) {
      return PeerResponse.newBuilder().setNotAdmitted(Empty.getDefaultInstance()).build();
    }
    addPeer(heartbeat.getAddress());
    Peer peer = peers.get(heartbeat.getAddress());
    if (peer != null) {
      // Only a response proves that calls get through in this direction, and to which process.
      boolean isKnownProcess = heartbeat.getProcessId() == peer.heartbeat.getProcessId();
      if (!(isKnownProcess && peer.isReachable()) && peer.pendingCall == null) {
        sendHeartbeat(peer);
      }
      if (isKnownProcess) {
        acceptHeartbeat(peer, heartbeat);
      }
    }
    Heartbeat.Builder response = createHeartbeat();
    if (heartbeat.getIsHandshake()) {
      response.setClockReadings(storage.processClocks().exportReadings(loop));
    }
    return PeerResponse.newBuilder().setHeartbeat(response).build();
  }

  public void markUnreachable(String peerAddress) {
    Peer peer = peers.get(peerAddress);
    if (peer != null && peer.isReachable()) {
      peer.markUnreachable();
      updateView();
    }
  }

  private void runTick() {
    loop.schedule(TICK_MILLIS, this::runTick);
    tickCount++;
    storeMonitor.updateStatus(hasPeerWith(StoreStatus.SILENT));
    advancePhase();
    peers.values().removeIf(peer -> peer.mayBeForgotten() && !seedAddresses.contains(peer.address));
    for (Peer peer : peers.values()) {
      peer.countTick();
      if (phase != Phase.REGISTERING && peer.isHeartbeatDue()) {
        sendHeartbeat(peer);
      }
    }
    updateView();
    saveClocks();
  }

  private void advancePhase() {
    boolean isOverdue = tickCount > MAX_STARTUP_TICK_COUNT;
    boolean isPrepared =
        registry.isRegistered() && clockRecorder.isLoaded() && !admission.isPublishing();
    if (phase == Phase.REGISTERING && (isPrepared || tickCount > MAX_REGISTRATION_TICK_COUNT)) {
      phase = Phase.DISCOVERING;
    } else if (phase == Phase.DISCOVERING
        && (isOverdue || peers.values().stream().noneMatch(Peer::isAwaitingAdmission))) {
      phase = Phase.SERVING;
    }
    if (phase == Phase.SERVING) {
      raiseShare();
    }
  }

  /** One server writes for all, and only soon after a grant, so an idle cluster writes nothing. */
  private void saveClocks() {
    long newGrantCount = storage.counters().getTotal(Counter.LEASE_CALLS);
    if (newGrantCount != grantCount) {
      grantCount = newGrantCount;
      recentGrantEndTick = tickCount + RECENT_GRANT_TICK_COUNT;
    }
    if (view.isOwner(address, RootId.CATALOG)
        && (tickCount < recentGrantEndTick
            || peers.values().stream()
                .anyMatch(peer -> peer.isReachable() && peer.heartbeat.getHasRecentGrant()))) {
      clockRecorder.saveReadingsIfDue();
    }
  }

  /** Takes roots over gradually from warm servers, because this one's code is not compiled yet. */
  private void raiseShare() {
    if (peers.values().stream()
        .noneMatch(peer -> peer.isOwning() && peer.heartbeat.getUptimeMs() >= WARM_UPTIME_MILLIS)) {
      share = View.Owner.FULL_SHARE;
    } else if (share < View.Owner.FULL_SHARE && tickCount % TICKS_PER_SHARE == 0) {
      share++;
    }
  }

  private void addMember(Member member) {
    addPeer(member.getAddress());
    // Saves a round of refused heartbeats.
    var _ = admission.tryAdmit(member.getProcessId());
  }

  private void addPeer(String peerAddress) {
    if (!peerAddress.equals(address)) {
      peers.computeIfAbsent(peerAddress, Peer::new);
    }
  }

  private boolean isAbandoned(Member member) {
    Peer peer = peers.get(member.getAddress());
    return peer != null && peer.isAbandoned();
  }

  private void sendHeartbeat(Peer peer) {
    if (peer.pendingCall != null) {
      peer.pendingCall.cancel();
    }
    Heartbeat.Builder heartbeat = createHeartbeat().setIsHandshake(!peer.isReachable());
    PeerRequest request =
        PeerRequest.newBuilder().setBucketId(bucketId).setHeartbeat(heartbeat).build();
    peer.pendingCall =
        transport.call(
            peer.address,
            request,
            new PeerTransport.Callback() {
              @Override
              public void onResponse(PeerResponse response) {
                peer.pendingCall = null;
                acceptResponse(peer, response);
              }

              @Override
              public void onConnectionFailure(boolean mayBeDelivered) {
                peer.pendingCall = null;
                markUnreachable(peer.address);
              }
            });
  }

  private void acceptResponse(Peer peer, PeerResponse response) {
    Heartbeat heartbeat = response.getHeartbeat();
    if (response.hasHeartbeat() && admission.tryAdmit(heartbeat.getProcessId())) {
      if (heartbeat.getAddress().equals(peer.address)) {
        peer.markReachable();
        acceptHeartbeat(peer, heartbeat);
        return;
      }
      // A seed can be another name for a server.
      addPeer(heartbeat.getAddress());
      peer.clearRefusals();
    } else if (response.hasHeartbeat() || response.hasNotAdmitted()) {
      admission.publishProcess();
      if (peer.countRefusal()) {
        logger.warn(
            "{} does not cooperate with {}: their buckets have the same ID but different content, so one is a copy or the store's reads are stale",
            address,
            peer.address);
      }
    }
    markUnreachable(peer.address);
  }

  private void acceptHeartbeat(Peer peer, Heartbeat heartbeat) {
    if (heartbeat.getHasRecentCommit()) {
      storage.store().getRollbackDetector().recordPeerCommit();
    }
    ProcessClocks clocks = storage.processClocks();
    clocks.importReadings(loop, heartbeat.getClockReadings());
    clocks.recordReading(
        heartbeat.getProcessId(), heartbeat.getMonotonicMs(), loop.getMonotonicMillis());
    // Without the 1 ms for truncation, each exchange could push the cluster's time ahead.
    storage.clusterClock().advanceTo(loop, heartbeat.getClusterTimeMs() - 1);
    int previousShare = peer.heartbeat.getShare();
    if (heartbeat.getProcessId() != peer.heartbeat.getProcessId()
        || heartbeat.getSequence() > peer.heartbeat.getSequence()) {
      if (heartbeat.getViewNumber() != peer.heartbeat.getViewNumber()) {
        listener.onPeerViewChange();
      }
      peer.heartbeat = heartbeat;
    }
    heartbeat.getReachableOwnersList().forEach(this::addPeer);
    long reachableProcessId = peer.isReachable() ? peer.heartbeat.getProcessId() : 0;
    if (reachableProcessId != view.getProcessId(peer.address)
        || peer.heartbeat.getShare() != previousShare
        || peer.heartbeat.getOwning() != view.isOwning(peer.address)) {
      updateView();
    }
  }

  private Heartbeat.Builder createHeartbeat() {
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setAddress(address)
            .setProcessId(processId)
            .setSequence(++heartbeatCount)
            .setOwning(phase == Phase.SERVING && canOwn())
            .setShare(share)
            .setViewNumber(viewNumber)
            .setUptimeMs(tickCount * TICK_MILLIS)
            .setMonotonicMs(loop.getMonotonicMillis())
            .setClusterTimeMs(storage.clusterClock().getTimeMillis(loop))
            .setHasRecentGrant(tickCount < recentGrantEndTick)
            .setHasRecentCommit(storeMonitor.hasRecentCommit())
            .setStoreStatus(storeMonitor.getStatus());
    peers.values().stream()
        .filter(Peer::isOwning)
        .forEach(peer -> heartbeat.addReachableOwners(peer.address));
    return heartbeat;
  }

  /** In an outage that peers share, moving roots gains nothing and loses caches and waiters. */
  private boolean canOwn() {
    return storeMonitor.getStatus() != StoreStatus.SILENT
        || peers.isEmpty()
        || (!hasPeerWith(StoreStatus.RESPONDING)
            && (hasPeerWith(StoreStatus.SILENT) || hasPeerWith(StoreStatus.IDLE)));
  }

  private boolean hasPeerWith(StoreStatus status) {
    return peers.values().stream()
        .anyMatch(peer -> peer.isReachable() && peer.heartbeat.getStoreStatus() == status);
  }

  private void updateView() {
    List<View.Owner> owners = new ArrayList<>();
    Map<String, Long> processIds = new LinkedHashMap<>();
    if ((phase == Phase.SERVING || phase == Phase.LEAVING) && canOwn()) {
      owners.add(new View.Owner(address, address, share));
    }
    peers.forEach(
        (peerAddress, peer) -> {
          if (peer.isReachable()) {
            processIds.put(peerAddress, peer.heartbeat.getProcessId());
          }
          String nextHop = findNextHop(peerAddress, peer);
          if (nextHop != null) {
            int peerShare = peer.isReachable() ? peer.heartbeat.getShare() : View.Owner.FULL_SHARE;
            owners.add(new View.Owner(peerAddress, nextHop, peerShare));
          }
        });
    View newView = new View(owners, processIds, storeMonitor.isDown(), registry.getFeatureLevel());
    if (!newView.equals(view)) {
      view = newView;
      viewNumber++;
      logger.info(
          "{} sees the owners {}; the store is {}",
          address,
          Lists.transform(owners, View.Owner::address),
          storeMonitor.getStatus());
      listener.onViewChange(newView);
    }
  }

  /** Routes around a broken link, so that the servers at its ends do not compete for roots. */
  private @Nullable String findNextHop(String peerAddress, Peer peer) {
    if (peer.isReachable()) {
      return peer.heartbeat.getOwning() ? peerAddress : null;
    }
    if (peer.mayBeRelayed()) {
      for (Peer other : peers.values()) {
        if (other.isReachable() && other.heartbeat.getReachableOwnersList().contains(peerAddress)) {
          return other.heartbeat.getAddress();
        }
      }
    }
    return null;
  }
}
