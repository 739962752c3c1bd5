package dev.wayline.core.objectstore;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.wayline.core.async.Priority;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore.Failed;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts one loop's reads, or its writes: in order of priority, paced by a {@link
 * CongestionController}, and within limits on the count and the bytes in flight.
 */
final class RequestScheduler {
  private static final int MAX_IN_FLIGHT_COUNT = 1024;
  private static final long MAX_IN_FLIGHT_BYTES = 32 << 20;

  /** Larger requests have their own queues and byte limit, so they block no small one. */
  private static final int MAX_SMALL_BYTES = 1 << 20;

  /** Small requests, small transfers, which may wait for their window, and large requests. */
  private static final int SIZE_CLASS_COUNT = 3;

  /** About 8 MB, without the bodies of writes. */
  private static final int MAX_QUEUED_COUNT = 16_384;

  private static final int MAX_CONGESTED_COUNT = 1024;
  private static final int MIN_CONGESTED_COUNT = 32;
  private static final double MAX_QUEUED_SECONDS = 0.5;
  private static final double BURST_SECONDS = 0.05;
  private static final double MIN_BURST_COUNT = 4;
  private static final long PACING_MEMORY_MILLIS = 5000;
  private static final double HEDGES_PER_REQUEST = 0.05;
  private static final double HEDGES_PER_MILLI = 0.002;
  private static final double MAX_HEDGE_TOKENS = 20;

  private final Loop loop;
  private final CongestionController controller;
  private final PrefixMonitor monitor;
  private final boolean isShared;

  /** A queue of each size class for each priority, the highest first. */
  private final List<SequencedSet<Request>> queues =
      Stream.<SequencedSet<Request>>generate(LinkedHashSet::new)
          .limit((long) SIZE_CLASS_COUNT * Priority.COUNT)
          .toList();

  private int queuedCount;
  private long queuedBytes;
  private int inFlightCount;
  private final long[] inFlightBytesBySizeClass = new long[SIZE_CLASS_COUNT];
  private double sendTokens = Double.POSITIVE_INFINITY;
  private double hedgeTokens = MAX_HEDGE_TOKENS;
  private long refillMillis;
  private long pacedUntilMillis;
  private boolean isDrainScheduled;

  /** A request whose attempts wait for their turn. */
  abstract static class Request {
    abstract String getName();

    abstract Priority getPriority();

    abstract int getByteCount();

    /** Returns whether its attempts also pass a {@link TransferWindow}. */
    abstract boolean isTransfer();

    abstract void sendAttempt();
  }

  RequestScheduler(Loop loop, PrefixMonitor monitor, boolean isShared) {
    this.monitor = monitor;
    this.isShared = isShared;
    this.loop = loop;
    this.refillMillis = loop.getMonotonicMillis();
    this.pacedUntilMillis = refillMillis;
    this.controller = new CongestionController(refillMillis);
  }

  /** Sends an attempt of {@code request} when it may start. */
  void submitRequest(Request request) {
    if (queuedCount == 0 && hasCapacity(request) && tryAcquireToken()) {
      sendRequest(request);
    } else if (getQueue(request).add(request)) {
      queuedCount++;
      queuedBytes += request.getByteCount();
      drainQueues();
    }
  }

  /** Makes {@code request}, if it is queued, the next of its priority to start. */
  void moveToFront(Request request) {
    if (getQueue(request).contains(request)) {
      getQueue(request).addFirst(request);
    }
  }

  /** Returns whether {@code request} was queued. */
  @CanIgnoreReturnValue
  boolean removeRequest(Request request) {
    boolean wasQueued = queuedCount > 0 && getQueue(request).remove(request);
    if (wasQueued) {
      queuedCount--;
      queuedBytes -= request.getByteCount();
    }
    return wasQueued;
  }

  void recordResult(Request request, @Nullable Failed failure, long sentMillis) {
    removeInFlight(request);
    if (failure == null) {
      hedgeTokens += HEDGES_PER_REQUEST;
    }
    int prefixIndex = PrefixMonitor.getPrefixIndex(request.getName());
    monitor.recordResult(prefixIndex, failure != null && failure.cause() == Failed.Cause.THROTTLED);
    // A request from before its prefix's isolation stays here, but must not lower the shared rate.
    if (!isShared || !monitor.isIsolated(prefixIndex)) {
      controller.recordResult(failure, sentMillis, loop.getMonotonicMillis());
    }
    drainQueues();
  }

  /** Ends an attempt that had its turn here, but never reached the store. */
  void recordWithdrawal(Request request) {
    removeInFlight(request);
    drainQueues();
  }

  /** Returns whether a further large request would start at once. */
  boolean hasCapacityForLargeRequest() {
    return queuedCount == 0 && inFlightBytesBySizeClass[SIZE_CLASS_COUNT - 1] < MAX_IN_FLIGHT_BYTES;
  }

  boolean tryAcquireHedge() {
    refillTokens();
    if (hedgeTokens < 1) {
      return false;
    }
    hedgeTokens--;
    return true;
  }

  /** Returns whether the store's rate limit has delayed a request recently. */
  boolean isPacing() {
    return loop.getMonotonicMillis() < pacedUntilMillis && !controller.isCatchingUp();
  }

  boolean isCongested() {
    return queuedCount > MIN_CONGESTED_COUNT
        && queuedCount > Math.min(MAX_CONGESTED_COUNT, getRateLimit() * MAX_QUEUED_SECONDS);
  }

  boolean isFull() {
    return queuedCount >= MAX_QUEUED_COUNT;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  private double getRateLimit() {
    return controller.getRateLimit(loop.getMonotonicMillis());
  }

  private SequencedSet<Request> getQueue(Request request) {
    return queues.get(SIZE_CLASS_COUNT * request.getPriority().rank + getSizeClass(request));
  }

  private void drainQueues() {
    for (int index = 0; queuedCount > 0 && index < queues.size(); index++) {
      SequencedSet<Request> queue = queues.get(index);
      while (!queue.isEmpty() && hasCapacity(queue.getFirst())) {
        if (!tryAcquireToken()) {
          scheduleDrain();
          return;
        }
        Request request = queue.getFirst();
        removeRequest(request);
        sendRequest(request);
      }
    }
  }

  private void sendRequest(Request request) {
    inFlightCount++;
    inFlightBytesBySizeClass[getSizeClass(request)] += request.getByteCount();
    controller.recordSend();
    request.sendAttempt();
  }

  private void removeInFlight(Request request) {
    inFlightCount--;
    inFlightBytesBySizeClass[getSizeClass(request)] -= request.getByteCount();
  }

  private boolean hasCapacity(Request request) {
    return inFlightCount < MAX_IN_FLIGHT_COUNT
        && inFlightBytesBySizeClass[getSizeClass(request)] < MAX_IN_FLIGHT_BYTES;
  }

  private boolean tryAcquireToken() {
    refillTokens();
    if (sendTokens < 1) {
      return false;
    }
    sendTokens--;
    return true;
  }

  private void refillTokens() {
    long elapsedMillis = loop.getMonotonicMillis() - refillMillis;
    refillMillis += elapsedMillis;
    hedgeTokens = Math.min(MAX_HEDGE_TOKENS, hedgeTokens + HEDGES_PER_MILLI * elapsedMillis);
    double rate = controller.getRateLimit(refillMillis);
    sendTokens =
        Math.min(MIN_BURST_COUNT + rate * BURST_SECONDS, sendTokens + rate * elapsedMillis / 1000);
  }

  private void scheduleDrain() {
    pacedUntilMillis = loop.getMonotonicMillis() + PACING_MEMORY_MILLIS;
    if (!isDrainScheduled) {
      isDrainScheduled = true;
      loop.schedule(
          (long) Math.ceil(1000 * (1 - sendTokens) / getRateLimit()),
          () -> {
            isDrainScheduled = false;
            drainQueues();
          });
    }
  }

  private static int getSizeClass(Request request) {
    if (request.getByteCount() > MAX_SMALL_BYTES) {
      return SIZE_CLASS_COUNT - 1;
    }
    return request.isTransfer() ? 1 : 0;
  }
}
