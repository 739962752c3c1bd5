package dev.wayline.core.membership;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Heartbeat;
import org.jspecify.annotations.Nullable;

/**
 * What a server knows of another address. Silence is counted in ticks and not in time, so that a
 * server that resumes after a pause does not take the others for dead.
 */
final class Peer {
  private static final int UNREACHABLE_TICK_COUNT = 7;
  private static final int RESEND_TICK_COUNT = 14;
  private static final int ABANDONED_TICK_COUNT = 600;

  /** Each refusal makes both servers read the member list, so later attempts are rare. */
  private static final int PROMPT_REFUSAL_COUNT = 50;

  final String address;

  /** The newest heartbeat of the process that last answered at this address. */
  Heartbeat heartbeat = Heartbeat.getDefaultInstance();

  @Nullable Cancellable pendingCall;
  private boolean isReachable;
  private int silentTickCount;
  private int unreachableTickCount;
  private int refusalCount;

  Peer(String address) {
    this.address = address;
  }

  boolean isReachable() {
    return isReachable;
  }

  boolean isOwning() {
    return isReachable && heartbeat.getOwning();
  }

  /** Returns whether a server answers here, but the two have not admitted each other yet. */
  boolean isAwaitingAdmission() {
    return refusalCount > 0;
  }

  /** Until the others have had time to notice a failure too, their reports are out of date. */
  boolean mayBeRelayed() {
    return unreachableTickCount > UNREACHABLE_TICK_COUNT;
  }

  boolean isAbandoned() {
    return silentTickCount > ABANDONED_TICK_COUNT;
  }

  boolean mayBeForgotten() {
    return silentTickCount > 2 * ABANDONED_TICK_COUNT;
  }

  boolean isHeartbeatDue() {
    return (pendingCall == null && refusalCount < PROMPT_REFUSAL_COUNT)
        || silentTickCount % RESEND_TICK_COUNT == 0;
  }

  void countTick() {
    isReachable &= ++silentTickCount < UNREACHABLE_TICK_COUNT;
    unreachableTickCount = isReachable ? 0 : unreachableTickCount + 1;
  }

  void markReachable() {
    isReachable = true;
    silentTickCount = 0;
    unreachableTickCount = 0;
    clearRefusals();
  }

  void clearRefusals() {
    refusalCount = 0;
  }

  void markUnreachable() {
    isReachable = false;
  }

  /** Returns true once, when the refusals have outlasted any ordinary admission. */
  boolean countRefusal() {
    return ++refusalCount == PROMPT_REFUSAL_COUNT;
  }
}
