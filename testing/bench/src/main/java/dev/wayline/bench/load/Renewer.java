package dev.wayline.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.client.Reply;
import io.netty.util.Timeout;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Renews one lease at a third of its period, and tracks its validity by the holder's clock. As in
 * the libraries, a lease that lapses is suspended until a renewal succeeds or is refused.
 */
final class Renewer {
  /** The libraries' default. */
  static final Duration RESUME_TIMEOUT = Duration.ofMinutes(5);

  private enum Phase {
    HELD,
    /** The call that ends the lease is open. Renewal continues, but a lapse no longer counts. */
    ENDING,
    STOPPED,
    LOST
  }

  private final Generator generator;
  private final int periodMillis;
  private final Supplier<Reply> renewal;
  private final LongConsumer expiryListener;
  private @Nullable Timeout timeout;
  private @Nullable Thread renewingThread;
  private Phase phase = Phase.HELD;
  private long validUntilNanos;
  private boolean hasLapsed;

  /**
   * Creates a renewer.
   *
   * @param renewal makes a renew call, or an extend call for one receipt
   * @param expiryListener gets the lease's latest possible expiry, on the run's clock, after each
   *     grant or renewal
   */
  Renewer(
      Generator generator, int periodMillis, Supplier<Reply> renewal, LongConsumer expiryListener) {
    this.generator = generator;
    this.periodMillis = periodMillis;
    this.renewal = renewal;
    this.expiryListener = expiryListener;
  }

  synchronized void startRenewing(Reply grant, int validForMillis) {
    validUntilNanos = grant.getValidUntilNanos(validForMillis);
    if (phase == Phase.HELD) {
      expiryListener.accept(generator.clock.getMicros() + periodMillis * 1000L);
    }
    scheduleRenewal();
  }

  synchronized void beginEnding() {
    if (phase == Phase.HELD) {
      phase = Phase.ENDING;
    }
  }

  synchronized void stopRenewing() {
    phase = Phase.STOPPED;
    if (timeout != null) {
      timeout.cancel();
    }
  }

  /** Stops, and waits for a renewal in flight, whose result belongs in the history. */
  void awaitTermination() {
    Thread thread;
    synchronized (this) {
      stopRenewing();
      thread = renewingThread;
    }
    if (thread != null) {
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }

  /** Returns whether the holder has at any time been unable to rely on the lease. */
  synchronized boolean hasLapsed() {
    hasLapsed |=
        phase == Phase.LOST || (phase == Phase.HELD && System.nanoTime() - validUntilNanos >= 0);
    return hasLapsed;
  }

  /**
   * Blocks while the lease is suspended. Returns the nanoseconds for which the holder may then act:
   * 0 if the lease is lost, and {@link Long#MAX_VALUE} if the holder has ended it.
   */
  synchronized long awaitValidity() {
    while (phase == Phase.HELD) {
      long remainingNanos = validUntilNanos - System.nanoTime();
      if (remainingNanos > 0) {
        return remainingNanos;
      }
      long timeoutNanos = remainingNanos + RESUME_TIMEOUT.toNanos();
      if (timeoutNanos <= 0) {
        phase = Phase.LOST;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos);
      } catch (InterruptedException e) {
        throw new IllegalStateException("A suspended worker was interrupted", e);
      }
    }
    return phase == Phase.LOST ? 0 : Long.MAX_VALUE;
  }

  private boolean isRenewing() {
    return phase == Phase.HELD || phase == Phase.ENDING;
  }

  private void scheduleRenewal() {
    long periodNanos = periodMillis * 1_000_000L;
    long delayNanos = validUntilNanos - System.nanoTime() - periodNanos * 2 / 3;
    timeout =
        generator.timer.newTimeout(
            _ -> startRenewal(),
            Math.clamp(delayNanos, periodNanos / 30, periodNanos / 3),
            TimeUnit.NANOSECONDS);
  }

  private synchronized void startRenewal() {
    if (isRenewing()) {
      renewingThread = generator.supervisor.startVirtualThread(() -> handleReply(renewal.get()));
    }
  }

  private synchronized void handleReply(Reply reply) {
    if (!isRenewing()) {
      return;
    }
    Response response = reply.response();
    int validForMillis =
        response.getExtend().getResultsCount() > 0
            ? response.getExtend().getResults(0).getValidForMs()
            : response.getRenew().getValidForMs();
    FailureCode code =
        response.getExtend().getResultsCount() > 0
            ? response.getExtend().getResults(0).getError().getCode()
            : response.getFailure().getCode();
    hasLapsed = hasLapsed();
    if (validForMillis > 0 && reply.getValidUntilNanos(validForMillis) - validUntilNanos > 0) {
      startRenewing(reply, validForMillis);
    } else if (code == FailureCode.FENCED) {
      phase = phase == Phase.HELD ? Phase.LOST : Phase.STOPPED;
    } else {
      scheduleRenewal();
    }
    notifyAll();
  }
}
