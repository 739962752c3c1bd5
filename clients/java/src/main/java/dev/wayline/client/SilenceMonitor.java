package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Notices within about half a second that a connection may be dead. That is too early to close it,
 * but not to try another server. Confined to the event loop. See
 * journal/decisions/fleet-failover.md.
 */
final class SilenceMonitor {
  /** Most calls end sooner, and so cost no ping. */
  private static final long MIN_PING_DELAY_NANOS = MILLISECONDS.toNanos(250);

  /** Outlasts a busy server's garbage collection. */
  private static final long MIN_PING_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  private static final long MAX_TIMER_LAG_NANOS = MILLISECONDS.toNanos(100);

  private final ScheduledExecutorService loop;
  private final Runnable sendPing;
  private final Runnable onSilence;
  private @Nullable Future<?> timer;
  private long pingDelayNanos = MIN_PING_DELAY_NANOS;
  private long pingTimeoutNanos = MIN_PING_TIMEOUT_NANOS;
  private long pingSentNanos;
  private boolean hasOpenPing;
  private boolean isSilent;

  SilenceMonitor(ScheduledExecutorService loop, Runnable sendPing, Runnable onSilence) {
    this.loop = loop;
    this.sendPing = sendPing;
    this.onSilence = onSilence;
  }

  boolean isSilent() {
    return isSilent;
  }

  /** Call this after sending a request that the server answers without a wait. */
  void expectResponse() {
    if (timer == null) {
      timer = loop.schedule(this::startPing, pingDelayNanos, NANOSECONDS);
    }
  }

  /** In an overload every call is slow, and a ping for each would add to it. */
  void recordLatency(long latencyNanos) {
    pingDelayNanos = Math.max(MIN_PING_DELAY_NANOS, latencyNanos + latencyNanos / 4);
  }

  /** Does nothing while an earlier ping is unanswered. */
  void startPing() {
    if (hasOpenPing) {
      return;
    }
    cancelTimer();
    hasOpenPing = true;
    pingSentNanos = System.nanoTime();
    sendPing.run();
    // The transport writes the ping in a task of its own, and the timeout starts behind that.
    timer = loop.submit(this::startTimeout);
  }

  private void startTimeout() {
    long dueNanos = System.nanoTime() + pingTimeoutNanos;
    timer = loop.schedule(() -> handleTimeout(dueNanos), pingTimeoutNanos, NANOSECONDS);
  }

  /** The timeout follows the answers, so that a busy or distant server is rarely suspected. */
  void recordActivity() {
    if (hasOpenPing) {
      long delayNanos = System.nanoTime() - pingSentNanos;
      pingTimeoutNanos =
          Math.max(MIN_PING_TIMEOUT_NANOS, Math.max(2 * delayNanos, pingTimeoutNanos / 2));
    }
    hasOpenPing = false;
    isSilent = false;
    cancelTimer();
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  /** A late timer shows that this process is short of CPU time, which connections would worsen. */
  private void handleTimeout(long dueNanos) {
    if (System.nanoTime() - dueNanos > MAX_TIMER_LAG_NANOS) {
      startTimeout();
    } else {
      isSilent = true;
      onSilence.run();
    }
  }
}
