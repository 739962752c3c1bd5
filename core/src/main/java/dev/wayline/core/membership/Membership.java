package dev.wayline.core.membership;

import com.google.common.collect.Lists;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.Heartbeat.StoreStatus;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges heartbeats with the other servers, and derives this server's {@link View}. */
public final class Membership {
  public static final long TICK_MILLIS = 200;

  private static final Logger logger = LoggerFactory.getLogger(Membership.class);
  private static final int UNREACHABLE_TICK_COUNT = 7;
  private static final int MAX_REGISTRATION_TICK_COUNT = 15;
  private static final int TICKS_PER_SHARE = 8;
  private static final long WARM_UPTIME_MILLIS = 10_000;
  private static final int ABANDONED_TICK_COUNT = 600;

  private final Loop loop;
  private final String address;
  private final List<String> seedAddresses;
  private final long bucketId;
  private final long incarnation;
  private final PeerTransport transport;
  private final StoreMonitor storeMonitor;
  private final MemberRegistry registry;
  private final Consumer<View> onViewChange;
  private final Runnable onPeerViewChange;
  private final Map<String, Peer> peers = new TreeMap<>();
  private View view = View.EMPTY;
  private Phase phase = Phase.REGISTERING;
  private long viewNumber;
  private long heartbeatCount;
  private long tickCount;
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

  private static final class Peer {
    Heartbeat heartbeat = Heartbeat.getDefaultInstance();
    @Nullable Cancellable pendingCall;
    boolean isReachable;
    int silentTickCount;
    int unreachableTickCount;
  }

  public Membership(
      Storage storage,
      Format format,
      PeerTransport transport,
      Consumer<View> onViewChange,
      Runnable onPeerViewChange) {
    this.loop = storage.loop();
    this.address = storage.config().address();
    this.seedAddresses = storage.config().seedAddresses();
    this.bucketId = format.getBucketId();
    this.incarnation = loop.getRandom().nextLong();
    this.transport = transport;
    this.storeMonitor = new StoreMonitor(storage, format);
    this.registry = new MemberRegistry(storage, this::addPeers, this::isAbandoned);
    this.onViewChange = onViewChange;
    this.onPeerViewChange = onPeerViewChange;
  }

  public void start() {
    addPeers(seedAddresses);
    registry.refreshMembers(0);
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  public void leaveCluster(Runnable onLeft) {
    phase = phase == Phase.SERVING ? Phase.LEAVING : Phase.LEFT;
    peers.forEach(this::sendHeartbeat);
    loop.schedule(
        TICK_MILLIS / 10,
        () -> {
          phase = Phase.LEFT;
          updateView();
          onLeft.run();
        });
  }

  public Heartbeat exchangeHeartbeat(Heartbeat heartbeat) {
    addPeers(List.of(heartbeat.getAddress()));
    Peer peer = peers.get(heartbeat.getAddress());
    if (peer != null) {
      // Only a response proves that calls get through in this direction.
      if (!peer.isReachable && peer.pendingCall == null) {
        sendHeartbeat(heartbeat.getAddress(), peer);
      }
      acceptHeartbeat(peer, heartbeat);
    }
    return createHeartbeat();
  }

  public void markUnreachable(String peerAddress) {
    Peer peer = peers.get(peerAddress);
    if (peer != null && peer.isReachable) {
      peer.isReachable = false;
      updateView();
    }
  }

  private void runTick() {
    loop.schedule(TICK_MILLIS, this::runTick);
    tickCount++;
    storeMonitor.updateStatus(hasPeerWith(StoreStatus.SILENT));
    if (phase == Phase.DISCOVERING || phase == Phase.SERVING) {
      phase = Phase.SERVING;
      raiseShare();
    } else if (phase == Phase.REGISTERING
        && (registry.isRegistered() || tickCount > MAX_REGISTRATION_TICK_COUNT)) {
      phase = Phase.DISCOVERING;
    }
    peers
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().silentTickCount > 2 * ABANDONED_TICK_COUNT
                    && !seedAddresses.contains(entry.getKey()));
    peers.forEach(
        (peerAddress, peer) -> {
          peer.isReachable &= ++peer.silentTickCount < UNREACHABLE_TICK_COUNT;
          peer.unreachableTickCount = peer.isReachable ? 0 : peer.unreachableTickCount + 1;
          if (peer.pendingCall == null
              || peer.silentTickCount % (2 * UNREACHABLE_TICK_COUNT) == 0) {
            sendHeartbeat(peerAddress, peer);
          }
        });
    updateView();
  }

  /** Takes roots over gradually from warm servers, because this one's code is not compiled yet. */
  private void raiseShare() {
    if (peers.values().stream()
        .noneMatch(
            peer ->
                peer.isReachable
                    && peer.heartbeat.getOwning()
                    && peer.heartbeat.getUptimeMs() >= WARM_UPTIME_MILLIS)) {
      share = View.Owner.FULL_SHARE;
    } else if (share < View.Owner.FULL_SHARE && tickCount % TICKS_PER_SHARE == 0) {
      share++;
    }
  }

  private void addPeers(List<String> addresses) {
    for (String peerAddress : addresses) {
      if (!peerAddress.equals(address) && !peers.containsKey(peerAddress)) {
        peers.put(peerAddress, new Peer());
      }
    }
  }

  private boolean isAbandoned(String peerAddress) {
    Peer peer = peers.get(peerAddress);
    return peer != null && peer.silentTickCount > ABANDONED_TICK_COUNT;
  }

  private void sendHeartbeat(String peerAddress, Peer peer) {
    if (peer.pendingCall != null) {
      peer.pendingCall.cancel();
    }
    PeerRequest request =
        PeerRequest.newBuilder().setBucketId(bucketId).setHeartbeat(createHeartbeat()).build();
    peer.pendingCall =
        transport.call(
            peerAddress,
            request,
            new PeerTransport.Callback() {
              @Override
              public void onResponse(PeerResponse response) {
                peer.pendingCall = null;
                if (response.hasHeartbeat()) {
                  // A seed can be another name for a server.
                  addPeers(List.of(response.getHeartbeat().getAddress()));
                }
                if (response.getHeartbeat().getAddress().equals(peerAddress)) {
                  peer.isReachable = true;
                  peer.silentTickCount = 0;
                  peer.unreachableTickCount = 0;
                  acceptHeartbeat(peer, response.getHeartbeat());
                } else {
                  markUnreachable(peerAddress);
                }
              }

              @Override
              public void onConnectionFailure(boolean mayBeDelivered) {
                peer.pendingCall = null;
                markUnreachable(peerAddress);
              }
            });
  }

  private void acceptHeartbeat(Peer peer, Heartbeat heartbeat) {
    int previousShare = peer.heartbeat.getShare();
    if (heartbeat.getIncarnation() != peer.heartbeat.getIncarnation()
        || heartbeat.getSequence() > peer.heartbeat.getSequence()) {
      if (heartbeat.getViewNumber() != peer.heartbeat.getViewNumber()) {
        onPeerViewChange.run();
      }
      peer.heartbeat = heartbeat;
    }
    addPeers(heartbeat.getReachableOwnersList());
    String peerAddress = heartbeat.getAddress();
    if (peer.isReachable != view.reachableAddresses().contains(peerAddress)
        || peer.heartbeat.getShare() != previousShare
        || peer.heartbeat.getOwning() != view.isOwning(peerAddress)) {
      updateView();
    }
  }

  private Heartbeat createHeartbeat() {
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setAddress(address)
            .setIncarnation(incarnation)
            .setSequence(++heartbeatCount)
            .setOwning(phase == Phase.SERVING && canOwn())
            .setShare(share)
            .setViewNumber(viewNumber)
            .setUptimeMs(tickCount * TICK_MILLIS)
            .setStoreStatus(storeMonitor.getStatus());
    peers.forEach(
        (peerAddress, peer) -> {
          if (peer.isReachable && peer.heartbeat.getOwning()) {
            heartbeat.addReachableOwners(peerAddress);
          }
        });
    return heartbeat.build();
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
        .anyMatch(peer -> peer.isReachable && peer.heartbeat.getStoreStatus() == status);
  }

  private void updateView() {
    List<View.Owner> owners = new ArrayList<>();
    Set<String> reachableAddresses = new LinkedHashSet<>();
    if ((phase == Phase.SERVING || phase == Phase.LEAVING) && canOwn()) {
      owners.add(new View.Owner(address, address, share));
    }
    peers.forEach(
        (peerAddress, peer) -> {
          if (peer.isReachable) {
            reachableAddresses.add(peerAddress);
          }
          String nextHop = findNextHop(peerAddress, peer);
          if (nextHop != null) {
            int peerShare = peer.isReachable ? peer.heartbeat.getShare() : View.Owner.FULL_SHARE;
            owners.add(new View.Owner(peerAddress, nextHop, peerShare));
          }
        });
    View newView = new View(owners, reachableAddresses, storeMonitor.isDown());
    if (!newView.equals(view)) {
      view = newView;
      viewNumber++;
      logger.info(
          "{} sees the owners {}; the store is {}",
          address,
          Lists.transform(owners, View.Owner::address),
          storeMonitor.getStatus());
      onViewChange.accept(newView);
    }
  }

  /** Routes around a broken link, so that the servers at its ends do not compete for roots. */
  private @Nullable String findNextHop(String peerAddress, Peer peer) {
    if (peer.isReachable) {
      return peer.heartbeat.getOwning() ? peerAddress : null;
    }
    // Until the others have had time to notice a failure too, their reports are out of date.
    if (peer.unreachableTickCount > UNREACHABLE_TICK_COUNT) {
      for (Peer other : peers.values()) {
        if (other.isReachable && other.heartbeat.getReachableOwnersList().contains(peerAddress)) {
          return other.heartbeat.getAddress();
        }
      }
    }
    return null;
  }
}
