package dev.wayline.core.objectstore;

/**
 * Limits the bytes of large objects in flight on one link to what it carries at a good rate for
 * each. Without it, all transfers on a slow link time out together, after they have used the link.
 * The others wait in a {@link TransferQueue}. Thread-safe.
 *
 * <p>A transfer that beats its target time raises the limit, and a slower one lowers it. The target
 * follows the duration of uncontended transfers, so only a delay that concurrency causes keeps the
 * limit low. See journal/bugs/store/concurrent-transfers-never-finish.md.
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

  // 90% of a store adapter's timeout.
  private static final double MAX_BASE_MILLIS = 2700;
  private static final double MIN_BYTES_PER_MILLI = 1111;

  private static final double TOLERATED_SLOWDOWN = 1.5;
  private static final double DURATION_WEIGHT = 0.25;

  private final TransferQueue waiting = new TransferQueue();
  private double limitBytes = INITIAL_LIMIT_BYTES;

  /** The duration of an uncontended transfer, as a multiple of that on a fast store. */
  private double baselineRatio;

  private boolean hasBaseline;
  private double meanDurationMillis;
  private long inFlightBytes;
  private long lastDeliveryMillis;

  /** Returns true if {@code transfer} may start now. Otherwise its {@code onTurn} runs later. */
  synchronized boolean startOrQueue(Transfer transfer) {
    if (!hasCapacity()) {
      waiting.addTransfer(transfer);
      return false;
    }
    addInFlight(transfer);
    return true;
  }

  /** Returns false if {@code transfer} already has its turn, and so must be ended. */
  synchronized boolean tryRemoveWaiting(Transfer transfer) {
    return waiting.removeTransfer(transfer);
  }

  /** Ends a transfer that has had its turn, without a measurement. */
  synchronized void releaseTransfer(Transfer transfer) {
    inFlightBytes -= transfer.byteCount;
    while (!waiting.isEmpty() && inFlightBytes < limitBytes) {
      Transfer next = waiting.removeNext();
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
    int byteCount = deliveredBytes > 0 ? deliveredBytes : transfer.byteCount;
    double fastMillis =
        baseLatencyMillis + TARGET_SLACK_MILLIS + byteCount / TARGET_BYTES_PER_MILLI;
    double maxMillis = MAX_BASE_MILLIS + byteCount / MIN_BYTES_PER_MILLI;
    if (deliveredBytes > 0) {
      updateBaseline(transfer, elapsedMillis / fastMillis);
    } else if (elapsedMillis > maxMillis) {
      // A baseline that includes contention may have caused this timeout.
      baselineRatio = 0;
      hasBaseline = true;
    }
    double speedRatio =
        fastMillis * Math.max(1, TOLERATED_SLOWDOWN * baselineRatio) / elapsedMillis;
    double timeoutRatio = maxMillis / elapsedMillis;
    // One round of transfers multiplies the limit by about this factor. The square doubles the
    // limit while transfers take their baseline, so that a burst starts before it is refused.
    double factor =
        Math.min(Math.min(MAX_GROWTH_FACTOR, timeoutRatio), speedRatio * Math.max(1, speedRatio));
    if (factor < 1) {
      double fraction = (double) transfer.byteCount / inFlightBytes;
      limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes * (1 - fraction * (1 - factor)));
    } else if (limitBytes < MAX_GROWTH_FACTOR * inFlightBytes) {
      // No transfer times out even if the link is full. The last one to start exceeds the limit.
      double maxLimitBytes = Math.max(limitBytes, inFlightBytes * timeoutRatio - byteCount);
      limitBytes = Math.min(maxLimitBytes, limitBytes + deliveredBytes * (factor - 1));
    }
    releaseTransfer(transfer);
  }

  /** Returns whether a further transfer would start at once. */
  synchronized boolean hasCapacity() {
    return waiting.isEmpty() && inFlightBytes < limitBytes;
  }

  /** Returns whether a further transfer would wait for several rounds of others. */
  synchronized boolean isBacklogged() {
    return waiting.getByteCount() > MAX_BACKLOG_ROUND_COUNT * limitBytes;
  }

  /** A hedge helps a transfer that is slow by itself, and harms if the link is the reason. */
  synchronized boolean isOverdue(long elapsedMillis) {
    return elapsedMillis >= 2 * meanDurationMillis;
  }

  synchronized long getLastDeliveryMillis() {
    return lastDeliveryMillis;
  }

  /**
   * The first sample counts even with contention, so that a first burst can grow. If the store gets
   * slower, the limit falls until transfers are uncontended, and one sample ends that.
   */
  private void updateBaseline(Transfer transfer, double ratio) {
    if (!hasBaseline
        || (transfer.hasStartedUncontended
            && inFlightBytes - transfer.byteCount < MIN_LIMIT_BYTES)) {
      baselineRatio = Math.max(ratio, baselineRatio + DURATION_WEIGHT * (ratio - baselineRatio));
      hasBaseline = true;
    }
  }

  private void addInFlight(Transfer transfer) {
    transfer.hasStartedUncontended = inFlightBytes < MIN_LIMIT_BYTES;
    inFlightBytes += transfer.byteCount;
  }
}
