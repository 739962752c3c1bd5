package dev.wayline.server.connection;

import dev.wayline.api.Limits;
import dev.wayline.core.port.Loop;
import java.util.function.LongConsumer;

/**
 * Bounds how long input may have waited in a loop's sockets. The loop reads its sockets between any
 * two ticks, so unread input arrived after the tick before the last but one.
 *
 * <p>A short pause, such as a collection or an overload, only shortens the timeouts of the calls
 * that are read after it. A pause as long as an attempt's timeout is a stall: the callers have
 * given up, and may have repeated their calls elsewhere.
 */
final class PauseDetector {
  static final long TICK_MILLIS = 100;
  static final long STALL_MILLIS = Limits.ATTEMPT_TIMEOUT_MILLIS;

  private final Loop loop;
  private final LongConsumer onStall;
  private long lastTickMillis;
  private long lastTickWallMillis;
  private long previousTickMillis;
  private long earliestInputMillis;
  private long stallEndMillis = Long.MIN_VALUE;

  /** {@code onStall} receives the stall's duration in milliseconds. */
  PauseDetector(Loop loop, LongConsumer onStall) {
    this.loop = loop;
    this.onStall = onStall;
    this.lastTickWallMillis = loop.getWallMillis();
    this.lastTickMillis = loop.getMonotonicMillis();
    this.previousTickMillis = lastTickMillis;
    this.earliestInputMillis = lastTickMillis;
    loop.execute(this::runTick);
  }

  long getEarliestInputMillis() {
    return earliestInputMillis;
  }

  /** Reports a new stall, and returns whether input from before a stall's end may be unread. */
  boolean detectStall(long nowMillis) {
    // The monotonic clock stops while a machine is suspended.
    long wallMillis = loop.getWallMillis();
    long pauseMillis = Math.max(nowMillis - lastTickMillis, wallMillis - lastTickWallMillis);
    if (pauseMillis >= STALL_MILLIS) {
      stallEndMillis = loop.getMonotonicMillis();
      lastTickMillis = stallEndMillis;
      lastTickWallMillis = wallMillis;
      onStall.accept(pauseMillis);
    }
    return earliestInputMillis < stallEndMillis;
  }

  private void runTick() {
    // Read before the check, so that a pause in between is not taken for a tick.
    long wallMillis = loop.getWallMillis();
    long nowMillis = loop.getMonotonicMillis();
    detectStall(nowMillis);
    if (nowMillis > lastTickMillis) {
      earliestInputMillis = previousTickMillis;
      previousTickMillis = lastTickMillis;
      lastTickMillis = nowMillis;
      lastTickWallMillis = wallMillis;
    }
    loop.schedule(TICK_MILLIS, this::runTick);
  }
}
