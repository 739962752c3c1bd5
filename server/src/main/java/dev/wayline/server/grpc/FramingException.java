package dev.wayline.server.grpc;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.security.RefusedException;
import io.grpc.Status;

/** Input that breaks gRPC itself, for which its specification fixes the status code. */
final class FramingException extends RefusedException {
  final Status.Code statusCode;

  FramingException(Status.Code statusCode, FailureCode code, String message) {
    super(code, message);
    this.statusCode = statusCode;
  }

  /** For bytes that cannot be decoded. */
  FramingException(String message) {
    this(Status.Code.INTERNAL, FailureCode.INVALID_ARGUMENT, message);
  }
}
