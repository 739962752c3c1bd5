package dev.wayline.client;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Something held for a limited time: a {@link Lease} or a {@link ReceivedMessage}. It renews itself
 * at a third of its TTL until it is ended, closed or lost. Thread-safe.
 *
 * <p>A grant that lapses without a refusal is <i>suspended</i>: its holder must not act, its calls
 * and {@link #checkValid} wait, and a renewal within the resume timeout makes it valid again. It is
 * lost instead if the holder may have seen the lapse, through {@link #isValid}, {@link
 * #getRemainingTime}, a loss listener or a failed call.
 */
public abstract sealed class Grant implements AutoCloseable permits Lease, ReceivedMessage {
  final WaylineClient client;
  final Renewer renewer;
  private volatile boolean ended;

  Grant(WaylineClient client, Renewer renewer) {
    this.client = client;
    this.renewer = renewer;
  }

  /**
   * Returns whether nobody else can hold it now, by the local clock. Once false, it stays false, so
   * this ends a suspended grant.
   */
  public final boolean isValid() {
    return renewer.observeValidity();
  }

  /**
   * Waits while the grant is suspended.
   *
   * @throws WaylineException with {@code FENCED} if it has ended, and with {@code GROUP_CLOSED}
   *     once {@link ReceivedMessage#isCancelled}
   */
  public final void checkValid() throws InterruptedException {
    renewer.awaitResumption();
    if (peekRemainingTime().isEmpty()) {
      throw new WaylineException(Failures.create(FailureCode.FENCED, "the lease has ended"));
    }
    if (renewer.cancellation.isDone()) {
      throw new WaylineException(Renewer.CANCELLED);
    }
  }

  /**
   * Returns how long it stays valid if no further renewal succeeds. In that case it is then lost,
   * not suspended.
   */
  public final Duration getRemainingTime() {
    return renewer.observeRemainingTime();
  }

  /**
   * Returns the remaining time, zero while the grant is suspended, or empty once it has ended. This
   * permits a suspension, so it is only for a supervisor that pauses the job and never abandons it.
   */
  public final Optional<Duration> peekRemainingTime() {
    return renewer.peekRemainingTime();
  }

  /**
   * Runs {@code listener} on a thread of its own when the grant expires by the local clock or a
   * server fences it; at once if that has happened. A grant with a listener is never suspended. The
   * listener does not run once the holder ends the grant.
   */
  public final void addLossListener(Runnable listener) {
    renewer.forbidSuspension();
    addFinalLossListener(listener);
  }

  /** Like {@link #addLossListener}, but permits a suspension, and does not report one. */
  final void addFinalLossListener(Runnable listener) {
    var unused = renewer.loss.thenRun(() -> new Thread(listener, "wayline-loss-listener").start());
  }

  /**
   * Stops the renewal and gives the grant back, unless it has ended. Waits for the reply, unless
   * the thread is interrupted or the grant is lost. In an outage, the request is then retried in
   * the background for the resume timeout.
   */
  @Override
  public final void close() {
    if (ended) {
      return;
    }
    if (renewer.loss.isDone()) {
      abandonGrant();
      return;
    }
    markEnded();
    CompletableFuture<Reply> reply = client.getExchangeClient().send(createReleaseRequest());
    try {
      Response response = WaylineClient.awaitResult(reply).response();
      if (Failures.isRetryable(response.getFailure().getCode())) {
        // An outage stops the grant's clock, and an expiry would lose a nack's delay and error.
        client.openReturns.addReturn(sendReturn(createReleaseRequest()));
      }
    } catch (InterruptedException e) {
      client.openReturns.addReturn(reply);
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the request that gives the grant back. */
  abstract Request createReleaseRequest();

  /** Returns the request that gives back a grant which the holder could not use. */
  Request createAbandonRequest() {
    return createReleaseRequest();
  }

  /** Gives back a grant that is lost or was never used, without waiting for the reply. */
  final void abandonGrant() {
    client.openReturns.addReturn(sendAbandonRequest());
  }

  final CompletableFuture<Reply> sendAbandonRequest() {
    markEnded();
    return sendReturn(createAbandonRequest());
  }

  private CompletableFuture<Reply> sendReturn(Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    client.getExchangeClient().sendResumable(request, reply::complete);
    return reply;
  }

  private void markEnded() {
    ended = true;
    renewer.stop();
  }

  /** Sends the request that gives the grant back. That needs no validity, so it does not wait. */
  final Outcome<Response> releaseWith(Request request) throws InterruptedException {
    return endWith(request, /* isResumable= */ false);
  }

  /** Sends the request that commits the job's result and ends the grant. */
  final Outcome<Response> completeWith(Request request) throws InterruptedException {
    return endWith(request, renewer.awaitResumption());
  }

  private Outcome<Response> endWith(Request request, boolean isResumable)
      throws InterruptedException {
    renewer.beginEnding();
    try {
      return recordEnd(client.call(request, isResumable));
    } finally {
      renewer.stop();
    }
  }

  /** Spares {@link #close} its request if the final operation left nothing to give back. */
  final <T> Outcome<T> recordEnd(Outcome<T> outcome) {
    if (outcome instanceof Outcome.Applied || outcome.isRefusedWith(FailureCode.FENCED)) {
      ended = true;
    }
    return outcome;
  }
}
