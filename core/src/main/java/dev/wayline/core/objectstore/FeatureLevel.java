package dev.wayline.core.objectstore;

import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bucket's active feature level, as far as this server knows it. Whatever an earlier release
 * would misread, in the store or in a forward, must wait until its level is active.
 *
 * <p>The level never falls. All loops share it, so it can rise in the middle of a task. Roots and
 * forwards carry their writer's level, which is therefore active wherever they are read.
 */
public final class FeatureLevel {

  public static final int RELEASE_0_4 = 3;
  public static final int RELEASE_0_5 = 4;

  public static final int RELEASE_0_6 = 5;

  /** Every bucket has this level before a server uses it, so no code needs to check for it. */
  public static final int OLDEST = RELEASE_0_4;

  public static final int LATEST = RELEASE_0_6;

  /** Five heartbeat intervals. */
  private static final long OLDER_PEER_TIMEOUT_MILLIS = 1000;

  private static final Logger logger = LoggerFactory.getLogger(FeatureLevel.class);

  private final int maxLevel;
  private final AtomicInteger activeLevel = new AtomicInteger(OLDEST);
  private volatile long olderPeerDeadlineMillis = Long.MIN_VALUE;

  /** {@code maxLevel} is below {@link #LATEST} only where a test imitates an earlier release. */
  public FeatureLevel(int maxLevel) {
    this.maxLevel = maxLevel;
  }

  public boolean isActive(int level) {
    return activeLevel.get() >= level;
  }

  /** Returns whether {@code level} is not active yet, although no running peer is below it. */
  public boolean isActivationPending(int level, long monotonicMillis) {
    return level <= maxLevel && !isActive(level) && monotonicMillis > olderPeerDeadlineMillis;
  }

  /** Notes a heartbeat of a peer that supports up to {@code peerMaxLevel}. */
  public void recordPeer(int peerMaxLevel, long monotonicMillis) {
    if (peerMaxLevel < maxLevel) {
      olderPeerDeadlineMillis = monotonicMillis + OLDER_PEER_TIMEOUT_MILLIS;
    }
  }

  public int getActiveLevel() {
    return activeLevel.get();
  }

  /** Returns the highest level that this server supports. */
  public int getMaxLevel() {
    return maxLevel;
  }

  /** Adopts a {@code level} that is active elsewhere, or returns false if it is unsupported. */
  public boolean tryActivate(int level) {
    if (level > maxLevel) {
      return false;
    }
    if (!isActive(level) && activeLevel.getAndAccumulate(level, Math::max) < level) {
      logger.info("The bucket has feature level {}", level);
    }
    return true;
  }

  public String describeUnsupported(int level) {
    return "The bucket has feature level %d, and this release supports up to %d; run a newer release"
        .formatted(level, maxLevel);
  }
}
