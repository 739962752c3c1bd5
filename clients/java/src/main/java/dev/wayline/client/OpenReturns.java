package dev.wayline.client;

import dev.wayline.api.Limits;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The grants that a client gives back in the background, and the interrupted calls that may still
 * bring one. A process that exited before they end would use an attempt of a message that no
 * handler saw, or keep a key for its TTL. Thread-safe.
 */
final class OpenReturns {
  private final Set<CompletableFuture<?>> returns = ConcurrentHashMap.newKeySet();

  /**
   * Tracks {@code result} for the timeout of one attempt, so that an outage delays no exit more.
   */
  @SuppressWarnings("UndefinedEquals") // A CompletableFuture is equal only to itself.
  void addReturn(CompletableFuture<?> result) {
    CompletableFuture<?> bounded =
        result
            .handle((value, failure) -> true)
            .completeOnTimeout(false, Limits.ATTEMPT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    returns.add(bounded);
    var unused = bounded.thenRun(() -> returns.remove(bounded));
  }

  /** Ignores interrupts, because an interrupt is the usual reason for a return. */
  void awaitReturns() {
    CompletableFuture.allOf(returns.toArray(CompletableFuture<?>[]::new)).join();
  }
}
