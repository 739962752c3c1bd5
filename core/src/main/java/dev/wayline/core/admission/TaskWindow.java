package dev.wayline.core.admission;

/**
 * Limits a partition's tasks in flight while their completions wait for its loop. Every delivery
 * causes a completion, so without this all workers would gather in the slowest loop's queue, where
 * their calls time out. They wait in long polls instead, and move to other partitions. See
 * journal/decisions/goodput-under-overload.md.
 */
public final class TaskWindow {
  /** Below the libraries' attempt timeouts. At 500 ms the loop was sometimes idle. */
  private static final long TARGET_DELAY_MILLIS = 1000;

  private static final long PERIOD_MILLIS = 250;
  private static final int MIN_SIZE = 64;

  /** Small, because a change of the size shows in the delay only after a job's duration. */
  private static final double STEP_FRACTION = 0.02;

  private static final double MAX_STEP_COUNT = 2;

  /** A call waits for about this long while a busy loop keeps up. */
  private static final long IDLE_DELAY_MILLIS = 100;

  private static final double IDLE_STEP_FRACTION = 0.2;

  private double size = Double.POSITIVE_INFINITY;
  private long previousDelayMillis;
  private long periodEndMillis = Long.MIN_VALUE;

  /** {@code delayMillis} is {@link CallScheduler#getCompletionDelayMillis} of the queue. */
  public boolean isFull(int inFlightCount, long delayMillis, long nowMillis) {
    if (nowMillis >= periodEndMillis) {
      periodEndMillis = nowMillis + PERIOD_MILLIS;
      adaptSize(inFlightCount, delayMillis);
    }
    return inFlightCount >= size;
  }

  private void adaptSize(int inFlightCount, long delayMillis) {
    double excess = Math.min((double) delayMillis / TARGET_DELAY_MILLIS - 1, MAX_STEP_COUNT);
    if (excess > 0) {
      // A falling delay shows that earlier steps are taking effect.
      if (delayMillis >= previousDelayMillis) {
        size = Math.max(MIN_SIZE, Math.min(size, inFlightCount) * (1 - STEP_FRACTION * excess));
      }
    } else if (size > 2.0 * inFlightCount) {
      size = Double.POSITIVE_INFINITY;
    } else {
      size +=
          1
              + size
                  * (delayMillis < IDLE_DELAY_MILLIS
                      ? IDLE_STEP_FRACTION
                      : -STEP_FRACTION * excess);
    }
    previousDelayMillis = delayMillis;
  }
}
