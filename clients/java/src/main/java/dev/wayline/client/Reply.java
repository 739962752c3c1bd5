package dev.wayline.client;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.Response;

/**
 * The final result of a call.
 *
 * @param response has a failure whose {@code outcome} is {@code unknown} if any attempt may have
 *     been applied and no retry settled it; any other failure means that no attempt was applied
 * @param requestId the ID of every attempt that may have been applied; empty for a read, and for a
 *     call that was never sent
 * @param sentNanos {@link System#nanoTime} before the last attempt was sent
 * @param sentBootNanos the same moment on the client's clock, which also counts suspensions
 * @param attemptCount 0 when no server was reachable
 */
public record Reply(
    Response response, String requestId, long sentNanos, long sentBootNanos, int attemptCount) {
  /**
   * Converts a {@code valid_for_ms} of the response to a {@link System#nanoTime} deadline. That
   * clock stops while the machine is suspended; the validity of a {@link Grant} does not.
   */
  public long getValidUntilNanos(int validForMillis) {
    return sentNanos + (long) (validForMillis * 1e6 * (1 - Limits.CLOCK_DRIFT_MARGIN));
  }

  long getValidUntilBootNanos(int validForMillis) {
    return getValidUntilNanos(validForMillis) - sentNanos + sentBootNanos;
  }

  public Outcome<Response> toOutcome() {
    if (!response.hasFailure()) {
      return new Outcome.Applied<>(response);
    }
    return Responses.hasUnknownOutcome(response.getFailure())
        ? new Outcome.Unknown<>(response.getFailure(), requestId)
        : new Outcome.Refused<>(response.getFailure());
  }
}
