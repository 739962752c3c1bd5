package dev.wayline.core.frontend;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;

/** Ends the validation of a request, before anything has been sent. */
final class InvalidRequestException extends RuntimeException {
  private final FailureCode code;

  InvalidRequestException(FailureCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  Failure toFailure() {
    return Failures.create(code, requireNonNull(getMessage()));
  }
}
