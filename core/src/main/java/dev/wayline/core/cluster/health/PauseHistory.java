package dev.wayline.core.cluster.health;

import java.util.HashMap;
import java.util.Map;

/**
 * Notices that the servers pause in turn, as overloaded ones do for their garbage collections. A
 * failover then only loads the next one's heap, and the moves keep the overload going. See
 * journal/decisions/general-pauses.md.
 */
public final class PauseHistory {
  /** The failure timeout while pauses are general. A longer silence is no pause. */
  static final int MAX_PAUSE_TICK_COUNT = 25;

  private static final int RETENTION_TICK_COUNT = 150;

  /** Peers that answer again at the same time were behind one broken link or network. */
  private static final int MIN_GAP_TICK_COUNT = 5;

  private static final int PEERS_PER_PAUSE = 4;
  private static final int MIN_PAUSED_COUNT = 2;
  private static final int MAX_PAUSED_COUNT = 8;

  private final Map<String, Long> pauseTicksByAddress = new HashMap<>();
  private long tickCount;
  private long lastPauseTick = -MIN_GAP_TICK_COUNT;
  private boolean isGeneral;

  public boolean isGeneral() {
    return isGeneral;
  }

  /** Notes that the known process at {@code address} has answered after a silence. */
  public void recordResponse(String address, int silentTickCount) {
    if (silentTickCount >= Peer.UNREACHABLE_TICK_COUNT
        && silentTickCount < MAX_PAUSE_TICK_COUNT
        && tickCount - lastPauseTick >= MIN_GAP_TICK_COUNT) {
      lastPauseTick = tickCount;
      pauseTicksByAddress.put(address, tickCount);
    }
  }

  public void countTick(int peerCount) {
    tickCount++;
    pauseTicksByAddress.values().removeIf(tick -> tickCount - tick > RETENTION_TICK_COUNT);
    isGeneral =
        pauseTicksByAddress.size()
            >= Math.clamp(
                Math.ceilDiv(peerCount, PEERS_PER_PAUSE), MIN_PAUSED_COUNT, MAX_PAUSED_COUNT);
  }
}
