package dev.wayline.core.runtime;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;

/** Creates the outcomes that request records hold, and the failures that every root shares. */
public final class Outcomes {
  public static final Outcome ACCEPTED = Outcome.getDefaultInstance();

  private Outcomes() {}

  public static Outcome createAcceptance(long value) {
    return Outcome.newBuilder().addValues(value).build();
  }

  public static Outcome createRefusal(FailureCode code) {
    return Outcome.newBuilder().setRefusal(code).build();
  }

  public static boolean isRefusal(Outcome outcome) {
    return outcome.getRefusal() != FailureCode.FAILURE_CODE_UNSPECIFIED;
  }

  public static Reply createNumberReply(long number) {
    return Reply.newBuilder().setNumber(number).build();
  }

  public static Reply createFailureReply(FailureCode code, String message) {
    return Reply.newBuilder().setFailure(Failures.create(code, message)).build();
  }

  static Failure createTimeFailure(FailureCode code, String predicate, long clusterTimeMillis) {
    return Failures.create(code, "The time in request_id " + predicate).toBuilder()
        .setClusterTimeMs(clusterTimeMillis)
        .build();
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
