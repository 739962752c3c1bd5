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

  /** Whether the client has cancelled an attempt, whose empty reply then proves nothing. */
  boolean isCancelled;

  Response response = Response.getDefaultInstance();
  boolean hasUnknownOutcome;
  boolean isInvalid;

  /** Whether an attempt got a refusal that holds for every attempt. */
  private boolean isRefused;

  RecordedRequest(Request request, List<Delivery> deliveries) {
    this.request = request;
    this.deliveries = deliveries;
  }

  void addAttempt(long sendMicros, long receiveMicros, Response attemptResponse) {
    firstSendMicros = Math.min(firstSendMicros, sendMicros);
    FailureCode code = attemptResponse.getFailure().getCode();
    hasUnknownOutcome |= code == FailureCode.OUTCOME_UNKNOWN;
    isInvalid |= code == FailureCode.INVALID_ARGUMENT;
    isRefused |= code == FailureCode.LEASE_HELD || code == FailureCode.FENCED;
    if (!attemptResponse.hasFailure() && !isConfirmed()) {
      confirmationMicros = receiveMicros;
      response = attemptResponse;
    }
  }

  boolean isConfirmed() {
    return confirmationMicros != NEVER;
  }

  boolean mayBeApplied() {
    return isConfirmed() || (hasUnknownOutcome && !isRefused);
  }

  /** Returns how many messages of {@code queue} the dequeue or its {@code next} may take. */
  int getMaxDeliveryCount(String queue) {
    if (request.getDequeue().getQueue().equals(queue)) {
      return Math.max(1, request.getDequeue().getMaxMessages());
    }
    if (request.getAck().hasNext() && request.getAck().getQueue().equals(queue)) {
      return Math.max(1, request.getAck().getNext().getMaxMessages());
    }
    return request.getComplete().hasNext() && request.getComplete().getQueue().equals(queue)
        ? Math.max(1, request.getComplete().getNext().getMaxMessages())
        : 0;
  }

  boolean precedes(RecordedRequest other) {
    return confirmationMicros < other.firstSendMicros;
  }
}
