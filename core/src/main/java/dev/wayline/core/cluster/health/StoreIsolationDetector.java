package dev.wayline.core.cluster.health;

import dev.wayline.core.proto.Heartbeat.StoreStatus;
import java.util.Collection;

/**
 * Decides whether a server whose store is silent is cut off, or shares an outage with its peers.
 */
public final class StoreIsolationDetector {
  /** Servers notice the start of a shared outage up to this far apart, and likewise its end. */
  private static final int OUTAGE_SKEW_TICK_COUNT = 5;

  /** How long a server whose store is back waits for its peers, before it owns every root. */
  private static final int MAX_RETURN_TICK_COUNT = 25;

  /** Peers that are lost together time out up to a tick apart, and the store three ticks later. */
  private static final int JOINT_LOSS_TICK_COUNT = 4;

  private final StoreMonitor storeMonitor;
  private final Collection<Peer> peers;
  private int remainingReturnTickCount;
  private long absentTickCount;
  private long peerRespondingTickCount;
  private long ticksWithoutTwoPeers = JOINT_LOSS_TICK_COUNT;
  private boolean isSilenceWithinPeerLatency;

  public StoreIsolationDetector(StoreMonitor storeMonitor, Collection<Peer> peers) {
    this.storeMonitor = storeMonitor;
    this.peers = peers;
  }

  /** Runs once a tick from when the server has joined. */
  public void countTick() {
    peerRespondingTickCount = hasPeerWith(StoreStatus.RESPONDING) ? peerRespondingTickCount + 1 : 0;
    ticksWithoutTwoPeers =
        peers.stream().filter(Peer::isReachable).count() >= 2 ? 0 : ticksWithoutTwoPeers + 1;
    isSilenceWithinPeerLatency =
        !storeMonitor.isDown() && storeMonitor.getSilentMillis() < 2 * findMinPeerLatencyMillis();
    if (peers.isEmpty() || hasReachablePeer()) {
      remainingReturnTickCount = 0;
    } else if (storeMonitor.getStatus() == StoreStatus.SILENT) {
      remainingReturnTickCount = MAX_RETURN_TICK_COUNT;
    } else if (remainingReturnTickCount > 0) {
      remainingReturnTickCount--;
    }
    absentTickCount = canOwn() ? 0 : absentTickCount + 1;
  }

  /**
   * In an outage or a slowness that peers share, moving roots gains nothing and loses caches and
   * waiters.
   */
  public boolean canOwn() {
    return !isAwaitingPeers()
        && !hasLostNetwork()
        && (storeMonitor.getStatus() != StoreStatus.SILENT
            || peers.isEmpty()
            || ((peerRespondingTickCount < OUTAGE_SKEW_TICK_COUNT || isSilenceWithinPeerLatency)
                && hasReachablePeer()));
  }

  /**
   * Several peers and the store rarely fail at once. The peers are taking over by now, and until
   * this server refuses its clients, their calls accumulate here.
   */
  private boolean hasLostNetwork() {
    return ticksWithoutTwoPeers <= JOINT_LOSS_TICK_COUNT
        && !hasReachablePeer()
        && storeMonitor.isSuspected();
  }

  /** After an isolation, the store can answer before the peers do, who have the roots. */
  public boolean isAwaitingPeers() {
    return remainingReturnTickCount > 0;
  }

  /** Returns whether the absence exceeds the skews at both ends of a shared outage. */
  public boolean isLongAbsence() {
    return absentTickCount > 2 * OUTAGE_SKEW_TICK_COUNT;
  }

  public boolean hasPeerWith(StoreStatus status) {
    return peers.stream().anyMatch(peer -> hasStatus(peer, status));
  }

  /** Returns the write latency of the fastest responding peer, or 0 if it is unknown. */
  private long findMinPeerLatencyMillis() {
    return peers.stream()
        .filter(peer -> hasStatus(peer, StoreStatus.RESPONDING))
        .mapToLong(peer -> peer.heartbeat.getHealth().getStoreLatencyUs() / 1000)
        .min()
        .orElse(0);
  }

  private static boolean hasStatus(Peer peer, StoreStatus status) {
    return peer.isReachable() && peer.heartbeat.getStoreStatus() == status;
  }

  private boolean hasReachablePeer() {
    return peers.stream().anyMatch(Peer::isReachable);
  }
}
