package dev.wayline.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Slows a worker whose tasks keep failing. It would otherwise take most of a queue's messages,
 * because failing is faster than working. Thread-safe. See journal/decisions/bad-workers.md.
 */
public final class FailureBackoff {
  private static final int FAILURES_BEFORE_PAUSE = 3;
  private static final int MAX_DOUBLING_COUNT = 6;
  private static final long FIRST_PAUSE_MILLIS = 500;

  /** The failures since the last success. One message that fails repeatedly counts once. */
  private final Set<String> failureIds = new HashSet<>();

  public synchronized void recordSuccess() {
    failureIds.clear();
  }

  /** Records a failure, usually under its message's ID. */
  public synchronized void recordFailure(String failureId) {
    if (failureIds.size() < FAILURES_BEFORE_PAUSE + MAX_DOUBLING_COUNT) {
      failureIds.add(failureId);
    }
  }

  /** Returns the pause between a failure and the next dequeue: at most 32 s, with jitter. */
  public synchronized Duration drawPause() {
    if (failureIds.size() < FAILURES_BEFORE_PAUSE) {
      return Duration.ZERO;
    }
    long millis = FIRST_PAUSE_MILLIS << (failureIds.size() - FAILURES_BEFORE_PAUSE);
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(millis / 2, millis + 1));
  }
}
