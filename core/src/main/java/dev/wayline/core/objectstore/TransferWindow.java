package dev.wayline.core.objectstore;

import dev.wayline.core.port.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the bytes of large objects in flight on one link to what it carries at a good rate for
 * each. Without it, all transfers on a slow link time out together, after they have used the link.
 * The others wait in order of arrival. Thread-safe.
 *
 * <p>A transfer that beats its target time raises the limit, and a slower one lowers it. See
 * journal/bugs/store/concurrent-transfers-never-finish.md.
 */
final class TransferWindow {
  /** Smaller objects bypass the window. */
  static final int MAX_BYPASS_BYTES = 64 << 10;

  /** Renewals wait for commits, so those pass the window only if they carry large batches. */
  static final int MAX_COMMIT_BYPASS_BYTES = 512 << 10;

  private static final int MAX_BACKLOG_ROUND_COUNT = 2;

  private static final double INITIAL_LIMIT_BYTES = 8 << 20;
  private static final double MIN_LIMIT_BYTES = 2 << 20;
  private static final double MAX_GROWTH_FACTOR = 4;
  private static final double TARGET_SLACK_MILLIS = 50;
  private static final double TARGET_BYTES_PER_MILLI = 8000;

  /** Above the 1 MB/s that a store adapter demands. */
  private static final double MIN_TARGET_BYTES_PER_MILLI = 1400;

  /** A shorter transfer shows the latency, and not the rate. */
  private static final int MIN_RATE_SAMPLE_BYTES = 1 << 20;

  private static final double TOLERATED_SLOWDOWN = 1.5;
  private static final double DURATION_WEIGHT = 0.25;

  private final SequencedSet<Transfer> waiting = new LinkedHashSet<>();
  private double limitBytes = INITIAL_LIMIT_BYTES;
  private double targetBytesPerMilli = TARGET_BYTES_PER_MILLI;
  private double meanDurationMillis;
  private long inFlightBytes;
  private long waitingBytes;
  private long lastDeliveryMillis;

  /** One attempt of a request. */
  static final class Transfer {
    private final int byteCount;
    private final Loop loop;
    private final Runnable onTurn;
    private boolean hasStartedAlone;

    Transfer(int byteCount, Loop loop, Runnable onTurn) {
      this.byteCount = byteCount;
      this.loop = loop;
      this.onTurn = onTurn;
    }
  }

  /** Returns true if {@code transfer} may start now. Otherwise its {@code onTurn} runs later. */
  synchronized boolean startOrQueue(Transfer transfer) {
    if (!hasCapacity()) {
      waiting.add(transfer);
      waitingBytes += transfer.byteCount;
      return false;
    }
    addInFlight(transfer);
    return true;
  }

  /** Returns false if {@code transfer} already has its turn, and so must be ended. */
  synchronized boolean tryRemoveWaiting(Transfer transfer) {
    boolean wasWaiting = waiting.remove(transfer);
    if (wasWaiting) {
      waitingBytes -= transfer.byteCount;
    }
    return wasWaiting;
  }

  /** Ends a transfer that has had its turn, without a measurement. */
  synchronized void releaseTransfer(Transfer transfer) {
    inFlightBytes -= transfer.byteCount;
    while (!waiting.isEmpty() && inFlightBytes < limitBytes) {
      Transfer next = waiting.removeFirst();
      waitingBytes -= next.byteCount;
      addInFlight(next);
      next.loop.execute(next.onTurn);
    }
  }

  /**
   * Ends a transfer, and adapts the limit.
   *
   * @param deliveredBytes 0 if the attempt failed
   * @param baseLatencyMillis the time that a small request may take
   */
  synchronized void finishTransfer(
      Transfer transfer, int deliveredBytes, long durationMillis, long baseLatencyMillis) {
    if (deliveredBytes > 0) {
      lastDeliveryMillis = transfer.loop.getMonotonicMillis();
      meanDurationMillis += DURATION_WEIGHT * (durationMillis - meanDurationMillis);
    }
    double elapsedMillis = Math.max(1, durationMillis);
    if (deliveredBytes >= MIN_RATE_SAMPLE_BYTES
        && transfer.hasStartedAlone
        && inFlightBytes == transfer.byteCount) {
      // A store may be slow for each connection, and yet carry many of them.
      targetBytesPerMilli =
          Math.clamp(
              deliveredBytes / elapsedMillis / TOLERATED_SLOWDOWN,
              MIN_TARGET_BYTES_PER_MILLI,
              TARGET_BYTES_PER_MILLI);
    }
    int byteCount = deliveredBytes > 0 ? deliveredBytes : transfer.byteCount;
    double targetMillis = baseLatencyMillis + TARGET_SLACK_MILLIS + byteCount / targetBytesPerMilli;
    // One round of transfers multiplies the limit by about this factor.
    double factor = Math.min(MAX_GROWTH_FACTOR, targetMillis / elapsedMillis);
    if (factor < 1) {
      double fraction = (double) transfer.byteCount / inFlightBytes;
      limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes * (1 - fraction * (1 - factor)));
    } else if (limitBytes < MAX_GROWTH_FACTOR * inFlightBytes) {
      limitBytes += deliveredBytes * (factor - 1);
    }
    releaseTransfer(transfer);
  }

  /** Returns whether a further transfer would start at once. */
  synchronized boolean hasCapacity() {
    return waiting.isEmpty() && inFlightBytes < limitBytes;
  }

  /** Returns whether a further transfer would wait for several rounds of others. */
  synchronized boolean isBacklogged() {
    return waitingBytes > MAX_BACKLOG_ROUND_COUNT * limitBytes;
  }

  /** A copy helps a transfer that is slow by itself, and harms if the link is the reason. */
  synchronized boolean allowsHedge(long elapsedMillis) {
    return hasCapacity() && elapsedMillis >= 2 * meanDurationMillis;
  }

  synchronized long getLastDeliveryMillis() {
    return lastDeliveryMillis;
  }

  private void addInFlight(Transfer transfer) {
    transfer.hasStartedAlone = inFlightBytes == 0;
    inFlightBytes += transfer.byteCount;
  }
}
