package dev.wayline.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.api.v1.Response;
import dev.wayline.client.Reply;
import io.netty.util.Timeout;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Renews one lease at a third of its period, and tracks its validity by the holder's clock. */
final class Renewer {
  private final Generator generator;
  private final int periodMillis;
  private final Supplier<Reply> renewal;
  private final LongConsumer expiryListener;
  private @Nullable Timeout timeout;
  private @Nullable Thread renewingThread;
  private long validUntilNanos;
  private boolean hasLapsed;
  private boolean isStopped;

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
    expiryListener.accept(generator.clock.getMicros() + periodMillis * 1000L);
    scheduleRenewal();
  }

  synchronized void stopRenewing() {
    isStopped = true;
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
    hasLapsed |= !isStopped && System.nanoTime() - validUntilNanos > 0;
    return hasLapsed;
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
    if (!isStopped) {
      renewingThread = generator.supervisor.startVirtualThread(() -> handleReply(renewal.get()));
    }
  }

  private synchronized void handleReply(Reply reply) {
    if (isStopped) {
      return;
    }
    Response response = reply.response();
    int validForMillis =
        response.getExtend().getResultsCount() > 0
            ? response.getExtend().getResults(0).getValidForMs()
            : response.getRenew().getValidForMs();
    hasLapsed = hasLapsed();
    if (validForMillis > 0) {
      startRenewing(reply, validForMillis);
    } else if (Session.hasFailed(response)) {
      scheduleRenewal();
    } else {
      hasLapsed = true;
    }
  }
}
