package dev.wayline.client;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Something held for a limited time: a {@link Lease} or a {@link ReceivedMessage}. It renews itself
 * at a third of its TTL until it is ended, closed or lost. Thread-safe.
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
   * Returns whether nobody else can hold it now, by the local clock. Once false, it stays false.
   */
  public final boolean isValid() {
    return !getRemainingTime().isZero();
  }

  /** Returns how long it stays valid if no further renewal succeeds. */
  public final Duration getRemainingTime() {
    return renewer.getRemainingTime();
  }

  /**
   * Runs {@code listener} on a thread of its own when the grant expires by the local clock or a
   * server fences it; at once if that has happened. It does not run once the holder ends the grant.
   */
  public final void addLossListener(Runnable listener) {
    var unused = renewer.loss.thenRun(() -> new Thread(listener, "wayline-loss-listener").start());
  }

  /**
   * Stops the renewal and gives the grant back, unless it has ended. Waits for the reply, unless
   * the thread is interrupted or the grant is lost. If the request fails, the grant expires.
   */
  @Override
  public final void close() {
    if (ended) {
      return;
    }
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    sendRelease(reply::complete);
    try {
      if (!renewer.loss.isDone()) {
        WaylineClient.awaitResult(reply);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the request that gives the grant back. */
  abstract Request createReleaseRequest();

  /** Gives the grant back without waiting for the reply. */
  final void abandonGrant() {
    sendRelease(reply -> {});
  }

  private void sendRelease(Consumer<Reply> callback) {
    ended = true;
    renewer.stop();
    client.getExchangeClient().send(createReleaseRequest(), callback);
  }

  /** Sends the request that ends the grant. */
  final Outcome<Response> endWith(Request request) throws InterruptedException {
    renewer.beginEnding();
    try {
      return recordEnd(client.call(request));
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
