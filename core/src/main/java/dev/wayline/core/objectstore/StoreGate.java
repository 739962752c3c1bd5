package dev.wayline.core.objectstore;

import dev.wayline.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Limits one loop's store requests. While many of them fail, it caps their rate near the healthy
 * rate, so that retries replace new requests and do not add to them.
 */
final class StoreGate {
  private static final int MAX_IN_FLIGHT_COUNT = 1024;
  private static final int MAX_QUEUED_COUNT = 1024;
  private static final int MAX_THROTTLED_QUEUED_COUNT = 64;
  private static final long WINDOW_MILLIS = 500;
  private static final int MIN_FAILURE_COUNT = 5;
  private static final double MIN_REQUESTS_PER_MILLI = 0.02;
  private static final double MAX_BURST_COUNT = 4;
  private static final double HEDGES_PER_REQUEST = 0.05;
  private static final double HEDGES_PER_MILLI = 0.002;
  private static final double MAX_HEDGE_TOKENS = 20;

  private final Loop loop;
  private final Queue<BooleanSupplier> urgentQueue = new ArrayDeque<>();
  private final Queue<BooleanSupplier> normalQueue = new ArrayDeque<>();
  private int inFlightCount;
  private boolean isDrainScheduled;

  private long windowStartMillis;
  private int successCount;
  private int failureCount;
  private double healthyRequestsPerMilli;

  private boolean isThrottled;
  private double allowedRequestsPerMilli;
  private double nextSendMillis;
  private double hedgeTokens = MAX_HEDGE_TOKENS;

  StoreGate(Loop loop) {
    this.loop = loop;
    this.windowStartMillis = loop.getMonotonicMillis();
    this.nextSendMillis = (double) windowStartMillis;
  }

  /** Runs {@code sender} when a request may start. It returns false if it sent none after all. */
  void submitRequest(Priority priority, BooleanSupplier sender) {
    (priority == Priority.URGENT ? urgentQueue : normalQueue).add(sender);
    drainQueues();
  }

  void recordResult(boolean isSuccess) {
    inFlightCount--;
    if (isSuccess) {
      successCount++;
      hedgeTokens = Math.min(MAX_HEDGE_TOKENS, hedgeTokens + HEDGES_PER_REQUEST);
    } else {
      failureCount++;
    }
    long elapsedMillis = loop.getMonotonicMillis() - windowStartMillis;
    if (elapsedMillis >= WINDOW_MILLIS) {
      closeWindow(elapsedMillis);
    }
    drainQueues();
  }

  boolean tryAcquireHedge() {
    if (isThrottled || hedgeTokens < 1 || getQueuedCount() > 0) {
      return false;
    }
    hedgeTokens--;
    return true;
  }

  boolean isCongested() {
    return getQueuedCount() > (isThrottled ? MAX_THROTTLED_QUEUED_COUNT : MAX_QUEUED_COUNT);
  }

  private int getQueuedCount() {
    return urgentQueue.size() + normalQueue.size();
  }

  private void closeWindow(long elapsedMillis) {
    double successesPerMilli = successCount / (double) elapsedMillis;
    isThrottled = failureCount >= MIN_FAILURE_COUNT && failureCount * 2 >= successCount;
    if (isThrottled) {
      // The factor exceeds 2, so the rate falls only when more than half of the requests fail.
      double limit = Math.min(2.5 * successesPerMilli, 1.2 * healthyRequestsPerMilli);
      allowedRequestsPerMilli = Math.max(MIN_REQUESTS_PER_MILLI, limit);
    } else {
      healthyRequestsPerMilli += 0.2 * (successesPerMilli - healthyRequestsPerMilli);
    }
    hedgeTokens = Math.min(MAX_HEDGE_TOKENS, hedgeTokens + HEDGES_PER_MILLI * elapsedMillis);
    windowStartMillis += elapsedMillis;
    successCount = 0;
    failureCount = 0;
  }

  private void drainQueues() {
    while (getQueuedCount() > 0 && inFlightCount < MAX_IN_FLIGHT_COUNT && !mustDelay()) {
      if ((urgentQueue.isEmpty() ? normalQueue : urgentQueue).remove().getAsBoolean()) {
        inFlightCount++;
        if (isThrottled) {
          double earliest = loop.getMonotonicMillis() - MAX_BURST_COUNT / allowedRequestsPerMilli;
          nextSendMillis = Math.max(nextSendMillis, earliest) + 1 / allowedRequestsPerMilli;
        }
      }
    }
  }

  private boolean mustDelay() {
    long delayMillis = isThrottled ? (long) nextSendMillis - loop.getMonotonicMillis() : 0;
    if (delayMillis > 0 && !isDrainScheduled) {
      isDrainScheduled = true;
      loop.schedule(
          delayMillis,
          () -> {
            isDrainScheduled = false;
            drainQueues();
          });
    }
    return delayMillis > 0;
  }
}
