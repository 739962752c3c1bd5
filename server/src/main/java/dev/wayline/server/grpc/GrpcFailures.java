package dev.wayline.server.grpc;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/** Converts a {@link Failure} to a gRPC status and trailer. */
final class GrpcFailures {

  /**
   * Clients refuse over 8 KiB of trailers, which hold the message percent-encoded and in base64.
   */
  private static final int MAX_MESSAGE_BYTES = 1700;

  private GrpcFailures() {}

  static StatusRuntimeException toException(Failure failure) {
    ByteString fullMessage = failure.getMessageBytes();
    String message =
        fullMessage.substring(0, Math.min(fullMessage.size(), MAX_MESSAGE_BYTES)).toStringUtf8();
    Metadata trailers = new Metadata();
    trailers.put(Failures.TRAILER, failure.toBuilder().setMessage(message).build());
    return getStatus(failure.getCode())
        .withDescription(failure.getCode() + ": " + message)
        .asRuntimeException(trailers);
  }

  private static Status getStatus(FailureCode code) {
    return switch (code) {
      case LEASE_HELD, VERSION_MISMATCH, SUPERSEDED -> Status.ABORTED;
      case FENCED -> Status.FAILED_PRECONDITION;
      case REQUEST_ID_CONFLICT -> Status.ALREADY_EXISTS;
      case NOT_FOUND -> Status.NOT_FOUND;
      case INVALID_ARGUMENT, TOO_LARGE -> Status.INVALID_ARGUMENT;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
      case UNAVAILABLE -> Status.UNAVAILABLE;
      case OUTCOME_UNKNOWN -> Status.DEADLINE_EXCEEDED;
      case DATA_CORRUPTED -> Status.DATA_LOSS;
      case FAILURE_CODE_UNSPECIFIED, UNRECOGNIZED -> Status.UNKNOWN;
    };
  }
}
