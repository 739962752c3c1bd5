package dev.wayline.client;

import dev.wayline.api.v1.Failure;

/** Thrown by {@link Outcome#getOrThrow} for a refused operation or an unknown outcome. */
public final class WaylineException extends RuntimeException {
  private final Failure failure;

  public WaylineException(Failure failure) {
    super(failure.getCode() + ": " + failure.getMessage());
    this.failure = failure;
  }

  /** Returns whether the call may have been applied, whatever the failure's code. */
  public boolean isOutcomeUnknown() {
    return Responses.hasUnknownOutcome(failure);
  }

  public Failure getFailure() {
    return failure;
  }
}
