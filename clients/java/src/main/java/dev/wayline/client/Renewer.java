package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Renews one lease or delivery lease, and judges its validity by the {@link BootClock}.
 * Thread-safe.
 */
final class Renewer {
  private enum Phase {
    HELD,
    /** The final operation is in flight. Renewal continues, but its failure is no longer a loss. */
    ENDING,
    STOPPED
  }

  /** A timer does not count a suspension, so the clock is read at least this often. */
  private static final long MAX_TIMER_NANOS = MILLISECONDS.toNanos(1_000);

  /** Completes when the lease is lost while it is held. */
  final CompletableFuture<@Nullable Void> loss = new CompletableFuture<>();

  /** Completes when the lease has a useful part of its TTL left, or a renewal failed to give it. */
  final CompletableFuture<@Nullable Void> confirmation = new CompletableFuture<>();

  private final ExchangeClient exchange;
  private final Request renewal;
  private final long periodNanos;
  private Phase phase = Phase.HELD;
  private long validUntilNanos;
  private long renewAtNanos;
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

  synchronized Duration getRemainingTime() {
    long remainingNanos = validUntilNanos - exchange.clock.readNanos();
    return phase == Phase.HELD && remainingNanos > 0
        ? Duration.ofNanos(remainingNanos)
        : Duration.ZERO;
  }

  synchronized void beginEnding() {
    if (phase == Phase.HELD) {
      phase = Phase.ENDING;
    }
  }

  synchronized void stop() {
    phase = Phase.STOPPED;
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

  private void confirmGrant() {
    synchronized (this) {
      renewAtNanos = validUntilNanos - 2 * periodNanos;
      runTimer();
    }
    confirmation.complete(null);
  }

  private synchronized void runTimer() {
    long nowNanos = exchange.clock.readNanos();
    if (phase == Phase.STOPPED || nowNanos - validUntilNanos >= 0) {
      reportLoss();
      return;
    }
    if (nowNanos - renewAtNanos >= 0) {
      // A slow renewal is not waited for: it stops retrying, and its reply still counts.
      if (openRenewal != null) {
        openRenewal.cancel();
      }
      openRenewal = exchange.send(renewal, this::applyRenewalUnlessExpired);
      renewAtNanos = nowNanos + periodNanos;
    }
    long delayNanos = Math.min(renewAtNanos - nowNanos, validUntilNanos - nowNanos);
    timer =
        exchange
            .getEventLoop()
            .schedule(this::runTimer, Math.min(delayNanos, MAX_TIMER_NANOS), NANOSECONDS);
  }

  /** The holder may have seen the expiry, so a late reply must not make the lease valid again. */
  private synchronized void applyRenewalUnlessExpired(Reply reply) {
    if (exchange.clock.readNanos() - validUntilNanos < 0) {
      applyRenewal(reply);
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
    }
    if (code == FailureCode.FENCED) {
      reportLoss();
    } else if (reply.getValidUntilBootNanos(validForMillis) - validUntilNanos > 0) {
      validUntilNanos = reply.getValidUntilBootNanos(validForMillis);
    }
  }
}
