package dev.wayline.core.cluster.membership;

import com.google.common.collect.Sets;
import dev.wayline.core.clock.ProcessClocks;
import dev.wayline.core.cluster.health.LoopProbes;
import dev.wayline.core.cluster.health.PauseHistory;
import dev.wayline.core.cluster.health.Peer;
import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.expiry.InputProgress;
import dev.wayline.core.expiry.PeerProgress;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.Members.Member;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges heartbeats with every known address, and keeps what they say in {@link Peer}s. It sends
 * and accepts a response only between processes that {@link PeerAdmission} has admitted.
 */
final class HeartbeatExchange {
  private static final Logger logger = LoggerFactory.getLogger(HeartbeatExchange.class);

  /** A connection attempt that fails later has timed out. */
  private static final long MAX_REFUSAL_MILLIS = 1000;

  private final Storage storage;
  private final Loop loop;
  private final Member self;
  private final long bucketId;
  private final PeerTransport transport;
  private final LoopProbes probes;
  private final PeerAdmission admission;
  private final Listener listener;
  private final PauseHistory pauses = new PauseHistory();
  private final Map<String, Peer> peers = new TreeMap<>();
  private long heartbeatCount;
  private long lossMillis = Long.MIN_VALUE;

  /** Supplies and consumes the content of heartbeats. */
  interface Listener {
    /** Returns this server's state; {@code request} is the heartbeat that it answers, if any. */
    Heartbeat.Builder describeServer(@Nullable Heartbeat request);

    /** Receives a peer's newest heartbeat, once. */
    void onHeartbeat(Heartbeat heartbeat);

    /** Runs when a peer's heartbeat or reachability has been set. */
    void onPeerUpdate(Peer peer, Heartbeat previous);
  }

  HeartbeatExchange(
      Storage storage,
      Member self,
      long bucketId,
      PeerTransport transport,
      LoopProbes probes,
      Listener listener) {
    this.storage = storage;
    this.loop = storage.loop();
    this.self = self;
    this.bucketId = bucketId;
    this.transport = transport;
    this.probes = probes;
    this.admission = new PeerAdmission(storage, self);
    this.listener = listener;
  }

  void start() {
    storage.config().seedAddresses().forEach(this::addPeer);
    admission.publishProcess();
    storage.stalls().enablePeerChecks(() -> loop.execute(this::checkPeers));
  }

  /** Obtains the proof for which an expiry waits: that no server holds an earlier renewal. */
  private void checkPeers() {
    probes.refreshProgress(this::publishEvidence);
    for (Peer peer : peers.values()) {
      if (peer.isReachable() && peer.pendingCall == null) {
        sendHeartbeat(peer, /* requestsHeartbeat= */ true);
      }
    }
  }

  /** Returns whether peers can admit this server. */
  boolean isPublished() {
    return !admission.isPublishing();
  }

  boolean hasEverPublished() {
    return admission.hasEverPublished();
  }

  /** Returns the peers in the order of their addresses. */
  Collection<Peer> getPeers() {
    return peers.values();
  }

  void addMember(Member member) {
    addPeer(member.getAddress());
    Peer peer = peers.get(member.getAddress());
    if (peer != null && !peer.isReachable() && peer.processId != member.getProcessId()) {
      peer.setListedProcess(member.getProcessId());
    }
    // Saves a round of refused heartbeats.
    var _ = admission.tryAdmit(member.getProcessId());
  }

  /** Returns this server and those with which calls pass in both directions, or through a relay. */
  Set<String> findConnectedAddresses() {
    Set<String> addresses = Sets.newHashSet(self.getAddress());
    for (Peer peer : peers.values()) {
      if (peer.isReachable() && !peer.hasNoRoute) {
        addresses.add(peer.address);
        peer.reportedOwners.stream()
            .map(Heartbeat.Owner::getAddress)
            .filter(address -> !isReachable(address))
            .forEach(addresses::add);
      }
    }
    return addresses;
  }

  /** Omits the servers that have not been heard since the last loss, and so may be lost too. */
  Set<String> findConfirmedAddresses() {
    Set<String> addresses = Sets.newHashSet(self.getAddress());
    for (Peer peer : peers.values()) {
      if (peer.isReachable()
          ? !peer.hasNoRoute && peer.answeredRequestMillis >= lossMillis
          : peer.findRoute(peers.values()).isPresent()) {
        addresses.add(peer.address);
      }
    }
    return addresses;
  }

  /** An overloaded server tolerates a longer silence, but must not offer itself as a relay. */
  boolean isSilent(String address) {
    Peer peer = peers.get(address);
    return peer != null && peer.isSilent();
  }

  private boolean isReachable(String address) {
    Peer peer = peers.get(address);
    return peer != null && peer.isReachable();
  }

  boolean isPortClosed(String address) {
    Peer peer = peers.get(address);
    return peer != null && peer.isPortClosed();
  }

  boolean isAbandoned(Member member) {
    Peer peer = peers.get(member.getAddress());
    return peer != null && peer.processId == member.getProcessId() && peer.isAbandoned();
  }

  boolean arePausesGeneral() {
    return pauses.isGeneral();
  }

  void countTick(boolean isOverloaded) {
    pauses.countTick(peers.size());
    List<String> seedAddresses = storage.config().seedAddresses();
    peers.values().removeIf(peer -> peer.mayBeForgotten() && !seedAddresses.contains(peer.address));
    for (Peer peer : peers.values()) {
      boolean wasReachable = peer.isReachable();
      peer.countTick(isOverloaded, pauses);
      if (wasReachable && !peer.isReachable()) {
        recordLoss(peer);
      }
    }
    publishEvidence();
  }

  /** With {@code hasChanged}, it does not wait for the response to a peer's previous heartbeat. */
  void sendHeartbeats(boolean hasChanged) {
    for (Peer peer : peers.values()) {
      if (peer.isHeartbeatDue() || (hasChanged && peer.isReachable())) {
        sendHeartbeat(peer, /* requestsHeartbeat= */ false);
      }
    }
  }

  PeerResponse answerHeartbeat(PeerRequest request) {
    Heartbeat heartbeat = request.getHeartbeat();
    if (request.getBucketId() != bucketId || !tryMatchFeatureLevel(heartbeat)) {
      return PeerResponse.getDefaultInstance();
    }
    if (!admission.tryAdmit(heartbeat.getProcessId())) {
      return PeerResponse.newBuilder().setNotAdmitted(Empty.getDefaultInstance()).build();
    }
    addPeer(heartbeat.getAddress());
    Peer peer = peers.get(heartbeat.getAddress());
    if (peer != null) {
      // Only a response proves that calls get through in this direction, and to which process.
      boolean isKnownProcess = heartbeat.getProcessId() == peer.heartbeat.getProcessId();
      if (!(isKnownProcess && peer.isReachable())) {
        sendHeartbeatUnlessPending(peer);
      } else if (heartbeat.getRequestsHeartbeat()) {
        probes.refreshProgress(() -> sendHeartbeatUnlessPending(peer));
      }
      if (isKnownProcess) {
        acceptHeartbeat(peer, heartbeat);
      }
      recordRequest(peer, heartbeat, isKnownProcess);
    }
    Heartbeat.Builder response = createHeartbeat(heartbeat.getAddress(), heartbeat);
    response.setHasNoRoute(peer != null && peer.isUnroutable(peers.values()));
    if (heartbeat.getIsHandshake()) {
      response.setClockReadings(storage.processClocks().exportReadings(loop));
    }
    return PeerResponse.newBuilder().setHeartbeat(response).build();
  }

  void markUnreachable(String address) {
    Peer peer = peers.get(address);
    if (peer != null && peer.isReachable()) {
      peer.markUnreachable();
      recordLoss(peer);
      listener.onPeerUpdate(peer, peer.heartbeat);
    }
  }

  void addPeer(String address) {
    if (!address.equals(self.getAddress())) {
      peers.computeIfAbsent(address, _ -> new Peer(address, storage.stalls()));
    }
  }

  private void sendHeartbeatUnlessPending(Peer peer) {
    if (peer.pendingCall == null) {
      sendHeartbeat(peer, /* requestsHeartbeat= */ false);
    }
  }

  private void sendHeartbeat(Peer peer, boolean requestsHeartbeat) {
    if (peer.pendingCall != null) {
      peer.pendingCall.cancel();
    }
    Heartbeat.Builder heartbeat =
        createHeartbeat(peer.address, null)
            .setIsHandshake(!peer.isReachable())
            .setRequestsHeartbeat(requestsHeartbeat)
            .addAllRelayedAddresses(listAddressesBehind(peer));
    streamRelayedPeers(peer.address)
        .mapToLong(PeerProgress::getRequestMillis)
        .min()
        .ifPresent(millis -> heartbeat.setRelayedRequestAgeMs(heartbeat.getMonotonicMs() - millis));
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
                peer.roundTripMillis = loop.getMonotonicMillis() - heartbeat.getMonotonicMs();
                peer.recordHeartbeatResult(/* isImmediateFailure= */ false);
                acceptResponse(peer, response, heartbeat.getMonotonicMs());
                publishEvidence();
              }

              @Override
              public void onConnectionFailure(boolean mayBeDelivered) {
                peer.pendingCall = null;
                long elapsedMillis = loop.getMonotonicMillis() - heartbeat.getMonotonicMs();
                peer.recordHeartbeatResult(!mayBeDelivered && elapsedMillis < MAX_REFUSAL_MILLIS);
                markUnreachable(peer.address);
              }
            });
    publishEvidence();
  }

  private List<String> listAddressesBehind(Peer relay) {
    return peers.values().stream()
        .filter(peer -> !peer.isReachable())
        .flatMap(peer -> peer.findRoute(peers.values()).stream())
        .filter(route -> route.nextHop().equals(relay.address))
        .map(Owner::address)
        .toList();
  }

  /** Returns the peers that send their calls for {@code ownerAddress} through this server. */
  private Stream<PeerProgress> streamRelayedPeers(String ownerAddress) {
    return peers.values().stream()
        .filter(peer -> peer.relayedAddresses.contains(ownerAddress))
        .map(peer -> peer.progress)
        .filter(progress -> progress.isCalling(loop.getMonotonicMillis()));
  }

  private void acceptResponse(Peer peer, PeerResponse response, long requestMillis) {
    Heartbeat heartbeat = response.getHeartbeat();
    if (response.hasHeartbeat() && !tryMatchFeatureLevel(heartbeat)) {
      peer.clearRefusals();
    } else if (response.hasHeartbeat() && admission.tryAdmit(heartbeat.getProcessId())) {
      if (heartbeat.getAddress().equals(peer.address)) {
        boolean isKnownProcess = heartbeat.getProcessId() == peer.heartbeat.getProcessId();
        peer.progress.recordResponse(isKnownProcess, loop.getMonotonicMillis());
        if (isKnownProcess) {
          pauses.recordResponse(peer.address, peer.getSilentTickCount());
        }
        peer.markReachable();
        if (heartbeat.getHasNoRoute() && !peer.hasNoRoute && isKnownProcess) {
          recordLoss(peer);
        }
        peer.answeredRequestMillis = requestMillis;
        peer.hasNoRoute = heartbeat.getHasNoRoute();
        peer.reportedOwners = heartbeat.getOwnersList();
        peer.reportedOwners.forEach(owner -> addPeer(owner.getAddress()));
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
            self.getAddress(),
            peer.address);
      }
    }
    markUnreachable(peer.address);
  }

  private void recordLoss(Peer peer) {
    lossMillis = loop.getMonotonicMillis();
    peer.progress.recordLoss(lossMillis);
    publishEvidence();
  }

  private void recordRequest(Peer peer, Heartbeat request, boolean isKnownProcess) {
    long nowMillis = loop.getMonotonicMillis();
    boolean isSameCaller = request.getProcessId() == peer.callerProcessId;
    peer.progress.recordRequest(isKnownProcess || isSameCaller, nowMillis);
    if (!isSameCaller || request.getSequence() > peer.callerSequence) {
      peer.callerProcessId = request.getProcessId();
      peer.callerSequence = request.getSequence();
      peer.relayedAddresses = request.getRelayedAddressesList();
      if (request.hasRelayedRequestAgeMs()) {
        peer.progress.recordRelayedRequest(request.getRelayedRequestAgeMs(), nowMillis);
      } else {
        peer.progress.clearRelayedRequest();
      }
      if (!isKnownProcess) {
        // A process that this server cannot call has holders too.
        recordInput(peer, request);
      }
    }
    publishEvidence();
  }

  /** Release 0.4.0 reports no progress, and only the lag of its least busy loop. */
  private void recordInput(Peer peer, Heartbeat heartbeat) {
    peer.progress.setInput(
        heartbeat.hasInputAgeMs()
            ? new InputProgress(
                loop.getMonotonicMillis() - heartbeat.getInputAgeMs(), heartbeat.getInputLagMs())
            : new InputProgress(Long.MAX_VALUE, heartbeat.getHealth().getLoopLagMs()));
  }

  /** Delays deadlines until each peer is heard after them, since it may hold a renewal. */
  private void publishEvidence() {
    long nowMillis = loop.getMonotonicMillis();
    long startMillis = Long.MAX_VALUE;
    InputProgress input = probes.getProgress();
    for (Peer peer : peers.values()) {
      boolean isResponseDue = peer.isReachable() && peer.pendingCall != null;
      startMillis =
          Math.min(startMillis, peer.progress.getSilenceStartMillis(isResponseDue, nowMillis));
      if (peer.isReachable() || peer.progress.isCalling(nowMillis)) {
        input = input.combineWith(peer.progress.getInput());
      }
    }
    storage.stalls().setPeerSilenceStart(startMillis);
    storage.stalls().recordInput(input, nowMillis);
  }

  /** Adopts the sender's active level, and returns whether both servers support the higher one. */
  private boolean tryMatchFeatureLevel(Heartbeat heartbeat) {
    FeatureLevel level = storage.featureLevel();
    level.recordPeer(heartbeat.getMaxFeatureLevel(), storage.loop().getMonotonicMillis());
    return level.tryActivate(heartbeat.getFeatureLevel())
        && level.getActiveLevel() <= heartbeat.getMaxFeatureLevel();
  }

  private void acceptHeartbeat(Peer peer, Heartbeat heartbeat) {
    if (heartbeat.getHasRecentCommit()) {
      storage.store().getGuard().recordPeerCommit();
    }
    ProcessClocks clocks = storage.processClocks();
    clocks.importReadings(loop, heartbeat.getClockReadings());
    clocks.recordReading(
        heartbeat.getProcessId(), heartbeat.getMonotonicMs(), loop.getMonotonicMillis());
    // Without the 1 ms for truncation, each exchange could push the cluster's time ahead.
    storage.clusterClock().advanceTo(loop, heartbeat.getClusterTimeMs() - 1);
    Heartbeat previous = peer.heartbeat;
    if (heartbeat.getProcessId() != previous.getProcessId()
        || heartbeat.getSequence() > previous.getSequence()) {
      peer.heartbeat = heartbeat;
      peer.processId = heartbeat.getProcessId();
      recordInput(peer, heartbeat);
      listener.onHeartbeat(heartbeat);
    }
    listener.onPeerUpdate(peer, previous);
  }

  private Heartbeat.Builder createHeartbeat(String receiverAddress, @Nullable Heartbeat request) {
    InputProgress input =
        streamRelayedPeers(receiverAddress)
            .map(PeerProgress::getInput)
            .reduce(probes.getProgress(), InputProgress::combineWith);
    return listener
        .describeServer(request)
        .setInputAgeMs(loop.getMonotonicMillis() - input.processedMillis())
        .setInputLagMs(input.lagMillis())
        .setAddress(self.getAddress())
        .setProcessId(self.getProcessId())
        .setSequence(++heartbeatCount)
        .setFeatureLevel(storage.featureLevel().getActiveLevel())
        .setMaxFeatureLevel(self.getMaxFeatureLevel())
        .setMonotonicMs(loop.getMonotonicMillis())
        .setClusterTimeMs(storage.clusterClock().getTimeMillis(loop));
  }
}
