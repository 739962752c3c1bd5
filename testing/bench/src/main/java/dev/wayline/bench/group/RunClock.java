package dev.wayline.bench.group;

import com.google.common.primitives.Longs;
import java.util.concurrent.locks.LockSupport;

/**
 * Monotonic time from an origin that all generators share.
 *
 * @param errorMicros the bound on the origin's error against generator 0
 */
public record RunClock(long originNanos, long errorMicros) {
  public static final long MICROS_PER_SECOND = 1_000_000;
  private static final int ROUND_TRIP_COUNT = 50;

  /** Adopts generator 0's origin, from the shortest of several round trips to it. */
  public static RunClock synchronizeClock(GeneratorGroup group) {
    group.awaitBarrier();
    long originNanos = System.nanoTime();
    if (group.isCoordinator()) {
      for (int index = 1; index < group.getSize(); index++) {
        for (int round = 0; round < ROUND_TRIP_COUNT; round++) {
          group.receiveFrame(index, Topic.CONTROL);
          group.sendFrame(index, Topic.CONTROL, Longs.toByteArray(System.nanoTime() - originNanos));
        }
      }
      return new RunClock(originNanos, 0);
    }
    long shortestNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_TRIP_COUNT; round++) {
      long sentNanos = System.nanoTime();
      group.sendFrame(0, Topic.CONTROL, new byte[0]);
      long coordinatorNanos = Longs.fromByteArray(group.receiveFrame(0, Topic.CONTROL));
      long roundTripNanos = System.nanoTime() - sentNanos;
      if (roundTripNanos < shortestNanos) {
        shortestNanos = roundTripNanos;
        originNanos = sentNanos + roundTripNanos / 2 - coordinatorNanos;
      }
    }
    return new RunClock(originNanos, Math.ceilDiv(shortestNanos, 2000));
  }

  public long getMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  public int getSecond() {
    return (int) (getMicros() / MICROS_PER_SECOND);
  }

  public void sleepUntil(long deadlineMicros) {
    for (long now = getMicros(); now < deadlineMicros; now = getMicros()) {
      LockSupport.parkNanos((deadlineMicros - now) * 1000);
    }
  }

  public void sleepMillis(long millis) {
    sleepUntil(getMicros() + millis * 1000);
  }
}
