package dev.wayline.client;

import dev.wayline.api.v1.Response;

/** Sees every attempt, retries included. It runs on the client's event loop and must not block. */
public interface AttemptObserver {
  /** Called before the attempt is transmitted. */
  default void onSent(Attempt attempt) {}

  /**
   * Called exactly once for each sent attempt. When the server did not answer, {@code response} is
   * an {@code OUTCOME_UNKNOWN} failure that the client created.
   */
  default void onReceived(Attempt attempt, Response response) {}
}
