package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Renews one lease or delivery lease, and judges its validity by the {@link BootClock}.
 * Thread-safe.
 *
 * <p>Past {@code validUntilNanos} the lease is suspended: renewal continues, and a success resumes
 * it. A holder that may have seen the lapse may have given up its job, so its lease is lost
 * instead. See journal/decisions/lease-suspension.md.
 */
final class Renewer {
  static final Failure CANCELLED =
      Failures.create(FailureCode.GROUP_CLOSED, "the message's group has been cancelled");

  private enum Phase {
    HELD,
    /** The final operation is in flight. Renewal continues, but its failure is no longer a loss. */
    ENDING,
    STOPPED
  }

  /** A timer stops while the machine is suspended, so the clock is read at least this often. */
  private static final long MAX_TIMER_NANOS = MILLISECONDS.toNanos(1_000);

  /** Completes when the lease is lost while it is held. */
  final CompletableFuture<@Nullable Void> loss = new CompletableFuture<>();

  /** Completes when the lease has a useful part of its TTL left, or a renewal failed to give it. */
  final CompletableFuture<@Nullable Void> confirmation = new CompletableFuture<>();

  /** Completes when a renewal reports that the message's group has been cancelled. */
  final CompletableFuture<@Nullable Void> cancellation = new CompletableFuture<>();

  private final ExchangeClient exchange;
  private final Request renewal;
  private final long periodNanos;
  private Phase phase = Phase.HELD;
  private long validUntilNanos;
  private long renewAtNanos;
  private long renewalCount;
  private long pastSuspendedNanos;
  private boolean hasLapseListener;
  private boolean isExpiryKnownToHolder;
  private @Nullable Future<?> timer;
  private @Nullable Call openRenewal;

  private Renewer(ExchangeClient exchange, Request renewal, int ttlMillis, long validUntilNanos) {
    this.exchange = exchange;
    this.renewal = renewal;
    this.validUntilNanos = validUntilNanos;
    periodNanos = MILLISECONDS.toNanos(ttlMillis) / 3;
  }

  /** Starts to repeat {@code renewal}: a renew request, or an extend request with one receipt. */
  static Renewer start(
      ExchangeClient exchange, Request renewal, int ttlMillis, long validUntilNanos) {
    Renewer renewer = new Renewer(exchange, renewal, ttlMillis, validUntilNanos);
    if (validUntilNanos - exchange.clock.readNanos() >= renewer.periodNanos) {
      renewer.confirmGrant();
    } else {
      // A slow reply, or the drift margin of a long wait, has used the grant up.
      exchange.send(
          renewal,
          reply -> {
            renewer.applyRenewal(reply);
            renewer.confirmGrant();
          });
    }
    return renewer;
  }

  /** Returns zero while the lease is suspended, and empty once it has ended. */
  synchronized Optional<Duration> peekRemainingTime() {
    long nowNanos = detectLoss();
    return phase == Phase.HELD
        ? Optional.of(Duration.ofNanos(Math.max(0, validUntilNanos - nowNanos)))
        : Optional.empty();
  }

  /** Tells the holder whether the lease is valid, which ends a suspended one. */
  synchronized boolean observeValidity() {
    boolean isValid = !peekRemainingTime().orElse(Duration.ZERO).isZero();
    if (!isValid && phase == Phase.HELD) {
      reportLoss();
    }
    return isValid;
  }

  /** Tells the holder the remaining time, which makes a lapse at its end final. */
  synchronized Duration observeRemainingTime() {
    isExpiryKnownToHolder = true;
    return peekRemainingTime().orElse(Duration.ZERO);
  }

  /** Makes every lapse final. */
  synchronized void forbidSuspension() {
    hasLapseListener = true;
    detectLoss();
  }

  /** Waits while the lease is suspended. Returns whether it is still being renewed. */
  synchronized boolean awaitResumption() throws InterruptedException {
    while (peekRemainingTime().filter(Duration::isZero).isPresent()) {
      NANOSECONDS.timedWait(this, MAX_TIMER_NANOS);
    }
    return phase != Phase.STOPPED;
  }

  /** Returns the total duration of the lease's suspensions, the present one included. */
  synchronized long getSuspendedNanos() {
    return pastSuspendedNanos + Math.max(0, exchange.clock.readNanos() - validUntilNanos);
  }

  synchronized void beginEnding() {
    if (phase == Phase.HELD) {
      phase = Phase.ENDING;
      // A renewal beside the final operation is usually wasted, so it waits until half of the TTL.
      renewAtNanos += Math.max(0, validUntilNanos - periodNanos * 3 / 2 - renewAtNanos);
    }
  }

  synchronized void stop() {
    phase = Phase.STOPPED;
    notifyAll();
    if (timer != null) {
      timer.cancel(false);
    }
    if (openRenewal != null) {
      openRenewal.cancel();
      openRenewal = null;
    }
  }

  synchronized void reportLoss() {
    boolean wasHeld = phase == Phase.HELD;
    stop();
    if (wasHeld) {
      loss.complete(null);
    }
  }

  /**
   * Reports a loss to the holder. If the lease was held, returns a renewer that keeps it until the
   * holder's work has ended.
   */
  synchronized @Nullable Renewer handOver() {
    int ttlMillis = (int) NANOSECONDS.toMillis(3 * periodNanos);
    Renewer successor =
        peekRemainingTime().isPresent()
            ? start(exchange, renewal, ttlMillis, validUntilNanos)
            : null;
    reportLoss();
    return successor;
  }

  private void confirmGrant() {
    synchronized (this) {
      renewAtNanos = validUntilNanos - 2 * periodNanos;
      runTimer();
    }
    confirmation.complete(null);
  }

  /** Ends a lease that can no longer resume. Returns the time by which it judged. */
  private long detectLoss() {
    long nowNanos = exchange.clock.readNanos();
    boolean mayHaveSeenLapse = phase == Phase.HELD && (hasLapseListener || isExpiryKnownToHolder);
    long resumeTimeoutNanos =
        mayHaveSeenLapse || exchange.isClosed() ? 0 : exchange.resumeTimeout.toNanos();
    if (nowNanos - validUntilNanos >= resumeTimeoutNanos) {
      reportLoss();
    }
    return nowNanos;
  }

  private synchronized void runTimer() {
    long nowNanos = detectLoss();
    if (phase == Phase.STOPPED) {
      return;
    }
    if (nowNanos - renewAtNanos >= 0) {
      // A slow renewal is not waited for: it stops retrying, and its reply still counts.
      if (openRenewal != null) {
        openRenewal.cancel();
      }
      long renewalIndex = ++renewalCount;
      openRenewal = exchange.send(renewal, reply -> receiveRenewal(renewalIndex, reply));
      renewAtNanos = nowNanos + periodNanos;
    }
    long delayNanos = renewAtNanos - nowNanos;
    if (validUntilNanos - nowNanos > 0) {
      delayNanos = Math.min(delayNanos, validUntilNanos - nowNanos);
    }
    timer =
        exchange
            .getEventLoop()
            .schedule(this::runTimer, Math.min(delayNanos, MAX_TIMER_NANOS), NANOSECONDS);
  }

  private synchronized void receiveRenewal(long renewalIndex, Reply reply) {
    long nowNanos = detectLoss();
    applyRenewal(reply);
    // A failure, or a replayed result with little validity, does not wait for the next period.
    if (renewalIndex == renewalCount && validUntilNanos - nowNanos < 2 * periodNanos) {
      renewAtNanos = nowNanos + Math.min(renewAtNanos - nowNanos, MAX_TIMER_NANOS / 2);
    }
  }

  private synchronized void applyRenewal(Reply reply) {
    Response response = reply.response();
    FailureCode code = response.getFailure().getCode();
    int validForMillis = response.getRenew().getValidForMs();
    if (response.hasExtend()) {
      ReceiptResult result = response.getExtend().getResults(0);
      code = result.getError().getCode();
      validForMillis = result.getValidForMs();
      if (result.getIsCancelled()) {
        cancellation.complete(null);
      }
    }
    if (code == FailureCode.FENCED) {
      reportLoss();
    } else if (reply.getValidUntilBootNanos(validForMillis) - validUntilNanos > 0) {
      long suspendedNanos = getSuspendedNanos();
      validUntilNanos = reply.getValidUntilBootNanos(validForMillis);
      pastSuspendedNanos += suspendedNanos - getSuspendedNanos();
      isExpiryKnownToHolder = false;
      notifyAll();
    }
  }
}
