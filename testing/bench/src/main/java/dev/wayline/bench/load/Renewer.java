package dev.wayline.bench.load;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.client.Call;
import dev.wayline.client.Reply;
import io.netty.util.Timeout;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Renews one lease at a third of its period, and tracks its validity by the holder's clock. As in
 * the libraries, a lease that lapses is suspended until a renewal succeeds or is refused. Confined
 * to the session's event loop.
 */
final class Renewer {
  /** A result of {@link #getValidNanos}. */
  static final long SUSPENDED = -1;

  /** The libraries' default. */
  private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(5);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private enum Phase {
    HELD,
    /**
     * The call that ends the lease is open. Renewal waits until half of the period, and a lapse no
     * longer counts.
     */
    ENDING,
    STOPPED,
    LOST
  }

  private final Generator generator;
  private final Session session;
  private final int periodMillis;
  private final Function<Consumer<Reply>, Call> renewal;
  private final LongConsumer expiryListener;
  private @Nullable Timeout timeout;
  private Call newestCall = () -> {};
  private int openCallCount;
  private @Nullable Runnable replyListener;
  private long renewAtNanos;
  private Phase phase = Phase.HELD;
  private long validUntilNanos;
  private boolean hasLapsed;

  /**
   * Creates a renewer.
   *
   * @param renewal starts a renew call, or an extend call for one receipt
   * @param expiryListener gets the lease's latest possible expiry, on the run's clock, after each
   *     grant or renewal
   */
  Renewer(
      Generator generator,
      Session session,
      int periodMillis,
      Function<Consumer<Reply>, Call> renewal,
      LongConsumer expiryListener) {
    this.generator = generator;
    this.session = session;
    this.periodMillis = periodMillis;
    this.renewal = renewal;
    this.expiryListener = expiryListener;
  }

  void startRenewing(Reply grant, int validForMillis) {
    setValidity(grant.getValidUntilNanos(validForMillis));
    scheduleRenewal(validUntilNanos - 2 * getIntervalNanos());
  }

  void beginEnding() {
    if (phase == Phase.HELD) {
      phase = Phase.ENDING;
    }
  }

  void stopRenewing() {
    phase = Phase.STOPPED;
    newestCall.cancel();
    if (timeout != null) {
      timeout.cancel();
    }
  }

  /** Stops, and waits for the renewals in flight, whose results belong in the history. */
  void awaitTermination(Runnable callback) {
    stopRenewing();
    if (openCallCount == 0) {
      callback.run();
    } else {
      replyListener = () -> awaitTermination(callback);
    }
  }

  /** Returns whether the holder has at any time been unable to rely on the lease. */
  boolean hasLapsed() {
    hasLapsed |=
        phase == Phase.LOST || (phase == Phase.HELD && System.nanoTime() - validUntilNanos >= 0);
    return hasLapsed;
  }

  /**
   * Returns the nanoseconds for which the holder may act: 0 if the lease is lost, {@link
   * Long#MAX_VALUE} if the holder has ended it, or {@link #SUSPENDED}.
   */
  long getValidNanos() {
    if (phase == Phase.HELD) {
      long remainingNanos = validUntilNanos - System.nanoTime();
      if (remainingNanos > 0) {
        return remainingNanos;
      } else if (remainingNanos + RESUME_TIMEOUT.toNanos() > 0) {
        return SUSPENDED;
      }
      phase = Phase.LOST;
    }
    return phase == Phase.LOST ? 0 : Long.MAX_VALUE;
  }

  /**
   * Passes this renewer to {@code callback} after the next reply, or when the suspended lease is
   * lost.
   */
  void awaitResumption(Consumer<Renewer> callback) {
    long timeoutNanos = validUntilNanos + RESUME_TIMEOUT.toNanos() - System.nanoTime();
    Future<?> resumeTimer =
        session.scheduleAt(generator.clock.getMicros() + timeoutNanos / 1000, this::notifyListener);
    replyListener =
        () -> {
          resumeTimer.cancel(false);
          callback.accept(this);
        };
  }

  private boolean isRenewing() {
    return phase == Phase.HELD || phase == Phase.ENDING;
  }

  private long getIntervalNanos() {
    return periodMillis * 1_000_000L / 3;
  }

  private void notifyListener() {
    Runnable listener = replyListener;
    replyListener = null;
    if (listener != null) {
      listener.run();
    }
  }

  private void setValidity(long untilNanos) {
    validUntilNanos = untilNanos;
    if (phase == Phase.HELD) {
      expiryListener.accept(generator.clock.getMicros() + periodMillis * 1000L);
    }
  }

  private void scheduleRenewal(long atNanos) {
    if (timeout != null) {
      timeout.cancel();
    }
    renewAtNanos = atNanos;
    timeout =
        generator.timer.newTimeout(
            expired -> session.execute(() -> startRenewal(expired)),
            atNanos - System.nanoTime(),
            TimeUnit.NANOSECONDS);
  }

  /** A slow renewal is not waited for: it stops retrying, and its reply still counts. */
  private void startRenewal(Timeout expired) {
    // A reply may have replaced the timer after it expired.
    if (!expired.equals(timeout)) {
      return;
    }
    long halfValidityNanos = validUntilNanos - getIntervalNanos() * 3 / 2;
    if (phase == Phase.ENDING && halfValidityNanos - renewAtNanos > 0) {
      scheduleRenewal(halfValidityNanos);
    } else if (isRenewing()) {
      newestCall.cancel();
      openCallCount++;
      newestCall = renewal.apply(this::handleReply);
      scheduleRenewal(System.nanoTime() + getIntervalNanos());
    }
  }

  private void handleReply(Reply reply) {
    openCallCount--;
    if (isRenewing()) {
      applyReply(reply);
    }
    notifyListener();
  }

  private void applyReply(Reply reply) {
    Response response = reply.response();
    FailureCode code = response.getFailure().getCode();
    int validForMillis = response.getRenew().getValidForMs();
    if (response.hasExtend()) {
      code = response.getExtend().getResults(0).getError().getCode();
      validForMillis = response.getExtend().getResults(0).getValidForMs();
    }
    hasLapsed = hasLapsed();
    if (code == FailureCode.FENCED) {
      phase = phase == Phase.HELD ? Phase.LOST : Phase.STOPPED;
      return;
    }
    if (validForMillis > 0 && reply.getValidUntilNanos(validForMillis) - validUntilNanos > 0) {
      setValidity(reply.getValidUntilNanos(validForMillis));
    }
    long nowNanos = System.nanoTime();
    if (openCallCount == 0 && validUntilNanos - nowNanos < 2 * getIntervalNanos()) {
      scheduleRenewal(nowNanos + Math.min(renewAtNanos - nowNanos, RETRY_DELAY_NANOS));
    }
  }
}
