package dev.wayline.core.cluster.health;

import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.expiry.PeerProgress;
import dev.wayline.core.expiry.ServerStalls;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Heartbeat;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a server knows of another address. Silence is counted in ticks and not in time, so that a
 * server that resumes after a pause does not take the others for dead.
 */
public final class Peer {
  static final int UNREACHABLE_TICK_COUNT = 4;
  private static final int OVERLOADED_UNREACHABLE_TICK_COUNT = 8;

  /** By then, {@link #findRoute} has found a relay if there is one. */
  private static final int NO_ROUTE_TICK_COUNT = 7;

  private static final int RESEND_TICK_COUNT = 14;
  private static final int ABANDONED_TICK_COUNT = 600;

  /** Each refusal makes both servers read the member list, so later attempts are rare. */
  private static final int PROMPT_REFUSAL_COUNT = 50;

  /** A connection that times out can also fail two calls at once. */
  private static final int CLOSED_PORT_FAILURE_COUNT = 3;

  public final String address;
  public final PeerProgress progress;

  /** The newest heartbeat of the process that last answered at this address. */
  public Heartbeat heartbeat = Heartbeat.getDefaultInstance();

  /** The owners that the peer reaches directly. It is empty if this server reaches the same. */
  public List<Heartbeat.Owner> reportedOwners = List.of();

  /** The process that a heartbeat or the member list last showed at this address, or 0. */
  public long processId;

  public long roundTripMillis;

  /** Whether the peer has reported that it cannot call this server, even through a relay. */
  public boolean hasNoRoute;

  /** When the newest heartbeat that was answered had been sent. */
  public long answeredRequestMillis = Long.MIN_VALUE;

  /** The sender of the newest request, which may never have answered, and its sequence. */
  public long callerProcessId;

  public long callerSequence;

  /** The owners whose calls the peer sends through this server. */
  public List<String> relayedAddresses = List.of();

  public @Nullable Cancellable pendingCall;
  private int immediateFailureCount;
  private boolean isReachable;
  private int silentTickCount;
  private int unreachableTickCount;
  private int refusalCount;
  private long ticksSinceListing;

  public Peer(String address, ServerStalls stalls) {
    this.address = address;
    this.progress = new PeerProgress(stalls, LatencyMonitor.TICK_MILLIS);
  }

  public boolean isReachable() {
    return isReachable;
  }

  public boolean isSilent() {
    return silentTickCount >= UNREACHABLE_TICK_COUNT;
  }

  public int getSilentTickCount() {
    return silentTickCount;
  }

  public boolean isUnroutable(Collection<Peer> relays) {
    return unreachableTickCount >= NO_ROUTE_TICK_COUNT && findRoute(relays).isEmpty();
  }

  /** A refused connection fails immediately, while one to a silent host times out. */
  public void recordHeartbeatResult(boolean isImmediateFailure) {
    immediateFailureCount =
        isImmediateFailure ? Math.min(immediateFailureCount + 1, CLOSED_PORT_FAILURE_COUNT) : 0;
  }

  public boolean isPortClosed() {
    return immediateFailureCount >= CLOSED_PORT_FAILURE_COUNT;
  }

  /** The silence of an earlier process at this address does not count against a new one. */
  public void setListedProcess(long listedProcessId) {
    processId = listedProcessId;
    ticksSinceListing = 0;
  }

  public boolean isOwning() {
    return isReachable && heartbeat.getOwning();
  }

  /**
   * Returns whether a server may be running here, with which this one cannot cooperate yet: the two
   * have not admitted each other, or its first response is late, as that of a busy server is.
   */
  public boolean isHandshakePending() {
    return refusalCount > 0
        || (!isReachable && pendingCall != null && silentTickCount < RESEND_TICK_COUNT);
  }

  /** Routes around a broken link, so that the servers at its ends do not compete for roots. */
  public Optional<Owner> findRoute(Collection<Peer> relays) {
    if (isOwning()) {
      return Optional.of(
          new Owner(address, address, heartbeat.getWeight(), heartbeat.getLoopCount()));
    }
    // Until the others have had time to notice a failure too, their reports are out of date.
    if (unreachableTickCount <= UNREACHABLE_TICK_COUNT + 1) {
      return Optional.empty();
    }
    for (Peer relay : relays) {
      for (Heartbeat.Owner owner : relay.reportedOwners) {
        if (relay.isReachable && owner.getAddress().equals(address)) {
          return Optional.of(
              new Owner(address, relay.address, owner.getWeight(), owner.getLoopCount()));
        }
      }
    }
    return Optional.empty();
  }

  public boolean isAbandoned() {
    return Math.min(silentTickCount, ticksSinceListing) > ABANDONED_TICK_COUNT;
  }

  public boolean mayBeForgotten() {
    return Math.min(silentTickCount, ticksSinceListing) > 2 * ABANDONED_TICK_COUNT;
  }

  public boolean isHeartbeatDue() {
    return (pendingCall == null && refusalCount < PROMPT_REFUSAL_COUNT)
        || silentTickCount % RESEND_TICK_COUNT == 0;
  }

  /** An overloaded server allows a longer silence, because a false failover would add load. */
  public void countTick(boolean isOverloaded, PauseHistory pauses) {
    ticksSinceListing++;
    int tickCount = isOverloaded ? OVERLOADED_UNREACHABLE_TICK_COUNT : UNREACHABLE_TICK_COUNT;
    isReachable &=
        ++silentTickCount < (pauses.isGeneral() ? PauseHistory.MAX_PAUSE_TICK_COUNT : tickCount);
    unreachableTickCount = isReachable ? 0 : unreachableTickCount + 1;
  }

  public void markReachable() {
    isReachable = true;
    silentTickCount = 0;
    unreachableTickCount = 0;
    clearRefusals();
  }

  public void clearRefusals() {
    refusalCount = 0;
  }

  public void markUnreachable() {
    isReachable = false;
  }

  /** Returns true once, when the refusals have outlasted any ordinary admission. */
  public boolean countRefusal() {
    return ++refusalCount == PROMPT_REFUSAL_COUNT;
  }
}
