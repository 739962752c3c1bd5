package dev.wayline.api;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import io.grpc.Metadata;
import io.grpc.protobuf.ProtoUtils;

/** Creates and classifies {@link Failure} messages. */
public final class Failures {
  /** The gRPC trailer that carries a serialized {@link Failure}. */
  public static final Metadata.Key<Failure> TRAILER =
      Metadata.Key.of(
          "wayline-failure-bin", ProtoUtils.metadataMarshaller(Failure.getDefaultInstance()));

  private static final int RETRY_AFTER_MILLIS = 100;
  private static final int OVERLOADED_RETRY_AFTER_MILLIS = 500;

  private Failures() {}

  /** Creates a failure whose outcome and retry hint follow from {@code code}. */
  public static Failure create(FailureCode code, String message) {
    int retryAfterMillis =
        code == FailureCode.OVERLOADED ? OVERLOADED_RETRY_AFTER_MILLIS : RETRY_AFTER_MILLIS;
    return Failure.newBuilder()
        .setCode(code)
        .setMessage(message)
        .setOutcome(code == FailureCode.OUTCOME_UNKNOWN ? "unknown" : "not_applied")
        .setRetryAfterMs(isRetryable(code) ? retryAfterMillis : 0)
        .build();
  }

  /**
   * Returns the failure of a mutation that was not sent, because the {@code read} that prepares it
   * failed. That does not settle an earlier call with the caller's {@code requestId}, if any.
   */
  public static Failure toMutationFailure(Failure read, String requestId) {
    boolean isVerdict =
        read.getCode() == FailureCode.INVALID_ARGUMENT || read.getCode() == FailureCode.NOT_FOUND;
    return requestId.isEmpty() || isVerdict
        ? read
        : create(FailureCode.OUTCOME_UNKNOWN, read.getMessage());
  }

  /** Returns whether another attempt with the same request ID can have a different result. */
  public static boolean isRetryable(FailureCode code) {
    return code == FailureCode.OVERLOADED
        || code == FailureCode.UNAVAILABLE
        || code == FailureCode.OUTCOME_UNKNOWN;
  }
}
