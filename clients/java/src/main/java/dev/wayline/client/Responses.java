package dev.wayline.client;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Reads responses, and creates the failures that do not arrive in a {@code ResponseBatch}. */
final class Responses {
  /** grpc-java exposes the HTTP status of a response that is not gRPC only in this text. */
  private static final Pattern HTTP_REFUSAL = Pattern.compile("HTTP status code (4\\d\\d)");

  private static final String UNKNOWN_OUTCOME = "unknown";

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

  /**
   * Converts the end of an RPC. Unless a server refused it, the outcome is unknown: a proxy may
   * have forwarded the request before it answered. Its status only tells whether to retry.
   */
  static Response fromStatus(Status status, @Nullable Metadata trailers) {
    Failure failure = trailers == null ? null : trailers.get(Failures.TRAILER);
    if (failure != null) {
      return Response.newBuilder().setFailure(failure).build();
    }
    String description = describeStatus(status);
    Matcher refusal = HTTP_REFUSAL.matcher(description);
    if (!refusal.lookingAt()) {
      return createFailure(FailureCode.OUTCOME_UNKNOWN, description);
    }
    FailureCode code =
        switch (refusal.group(1)) {
          case "401" -> FailureCode.UNAUTHENTICATED;
          case "403" -> FailureCode.PERMISSION_DENIED;
          case "413" -> FailureCode.TOO_LARGE;
          case "429" -> FailureCode.OVERLOADED;
          default -> FailureCode.OUTCOME_UNKNOWN;
        };
    return createUnknownFailure(code, "a proxy answered with " + refusal.group());
  }

  static Response createUnknownFailure(FailureCode code, String message) {
    Failure.Builder failure = Failures.create(code, message).toBuilder();
    return Response.newBuilder().setFailure(failure.setOutcome(UNKNOWN_OUTCOME)).build();
  }

  static boolean hasUnknownOutcome(Failure failure) {
    return failure.getCode() == FailureCode.OUTCOME_UNKNOWN
        || failure.getOutcome().equals(UNKNOWN_OUTCOME);
  }

  /** Returns whether a server may answer so when a proxy repeats a request that was applied. */
  static boolean mayHideAppliedCopy(Failure failure) {
    return Failures.isRetryable(failure.getCode())
        || failure.getCode() == FailureCode.UNAUTHENTICATED
        || failure.getCode() == FailureCode.PERMISSION_DENIED;
  }

  static String describeStatus(Status status) {
    Throwable cause = status.getCause();
    // OpenSSL reports every refused certificate as a "General OpenSslEngine problem".
    while (cause instanceof SSLException && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause != null && cause.getMessage() != null) {
      return cause.getMessage();
    }
    return status.getDescription() == null
        ? "the stream ended with status " + status.getCode()
        : status.getDescription();
  }
}
