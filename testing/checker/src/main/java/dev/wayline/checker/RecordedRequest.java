package dev.wayline.checker;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.List;

/** What all attempts of one request have shown. */
final class RecordedRequest {
  static final long NEVER = Long.MAX_VALUE;

  final Request request;

  /** The deliveries of the request's receipts. */
  final List<Delivery> deliveries;

  long firstSendMicros = NEVER;

  /** When the first success was received, or {@link #NEVER}. */
  long confirmationMicros = NEVER;

  Response response = Response.getDefaultInstance();
  private boolean hasUnknownOutcome;

  RecordedRequest(Request request, List<Delivery> deliveries) {
    this.request = request;
    this.deliveries = deliveries;
  }

  void addAttempt(long sendMicros, long receiveMicros, Response attemptResponse) {
    firstSendMicros = Math.min(firstSendMicros, sendMicros);
    hasUnknownOutcome |= attemptResponse.getFailure().getCode() == FailureCode.OUTCOME_UNKNOWN;
    if (!attemptResponse.hasFailure() && !isConfirmed()) {
      confirmationMicros = receiveMicros;
      response = attemptResponse;
    }
  }

  boolean isConfirmed() {
    return confirmationMicros != NEVER;
  }

  boolean mayBeApplied() {
    return isConfirmed() || hasUnknownOutcome;
  }

  boolean precedes(RecordedRequest other) {
    return confirmationMicros < other.firstSendMicros;
  }
}
