package dev.wayline.client;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import io.grpc.Metadata;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Reads responses, and creates the failures that do not arrive in a {@code ResponseBatch}. */
final class Responses {

  private Responses() {}

  static Response createFailure(FailureCode code, String message) {
    return Response.newBuilder().setFailure(Failures.create(code, message)).build();
  }

  /** Returns the deliveries and the hint of a dequeue, or of a call with {@code next}. */
  static DequeueResponse getDequeued(Response response) {
    return switch (response.getResultCase()) {
      case ACK -> response.getAck().getNext();
      case COMPLETE -> response.getComplete().getNext();
      default -> response.getDequeue();
    };
  }

  /** Converts the end of an RPC. Without the server's trailer, the outcome is unknown. */
  static Response fromStatus(Status status, @Nullable Metadata trailers) {
    Failure failure = trailers == null ? null : trailers.get(Failures.TRAILER);
    return failure == null
        ? createFailure(FailureCode.OUTCOME_UNKNOWN, describeStatus(status))
        : Response.newBuilder().setFailure(failure).build();
  }

  static String describeStatus(Status status) {
    if (status.getCause() != null && status.getCause().getMessage() != null) {
      return status.getCause().getMessage();
    }
    return status.getDescription() == null
        ? "the stream ended with status " + status.getCode()
        : status.getDescription();
  }
}
