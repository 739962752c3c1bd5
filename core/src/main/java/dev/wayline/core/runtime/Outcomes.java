package dev.wayline.core.runtime;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;

/** Creates the outcomes that request records hold, and the failures that every root shares. */
public final class Outcomes {
  public static final Outcome ACCEPTED = Outcome.getDefaultInstance();

  /** Ends a partition's watch of a key that is still held or reserved. */
  public static final Reply KEY_HELD =
      Reply.newBuilder().setLease(GetLeaseResponse.newBuilder().setHeld(true)).build();

  private Outcomes() {}

  public static Outcome createRefusal(FailureCode code) {
    return Outcome.newBuilder().setRefusal(code).build();
  }

  public static boolean isRefusal(Outcome outcome) {
    return outcome.getRefusal() != FailureCode.FAILURE_CODE_UNSPECIFIED;
  }

  public static Reply createReply(Outcome outcome) {
    return Reply.newBuilder().setOutcome(outcome).build();
  }

  public static Reply createFailureReply(FailureCode code, String message) {
    return Reply.newBuilder().setFailure(Failures.create(code, message)).build();
  }

  /** Restates {@code failure} for a request that may have been applied, wholly or in part. */
  public static Failure toUnknown(Failure failure) {
    if (failure.getCode() == FailureCode.OUTCOME_UNKNOWN) {
      return failure;
    }
    return Failures.create(
        FailureCode.OUTCOME_UNKNOWN,
        failure.getMessage()
            + ". It may have been applied, so a retry must use the same request_id");
  }
}
