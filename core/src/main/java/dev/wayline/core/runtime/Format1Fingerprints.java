package dev.wayline.core.runtime;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import java.util.stream.LongStream;

/** Release 0.1.0 recorded the checksum of its internal command, and not of the public request. */
final class Format1Fingerprints {
  private Format1Fingerprints() {}

  /**
   * Returns true only if {@code command} is certainly not the request that has {@code fingerprint}
   * and {@code outcome}. Only the commands of leases and state still have that release's encoding.
   */
  static boolean isOtherRequest(Command command, int fingerprint, Outcome outcome) {
    Command.Builder operation = Command.newBuilder();
    switch (command.getOperationCase()) {
      case ACQUIRE -> operation.setAcquire(command.getAcquire());
      case RENEW -> operation.setRenew(command.getRenew());
      case RELEASE -> operation.setRelease(command.getRelease());
      case REVOKE -> operation.setRevoke(command.getRevoke());
      case STAGE_STATE -> operation.setStageState(command.getStageState());
      case WRITE_STATE -> {
        return isOtherWrite(command, fingerprint, outcome);
      }
      default -> {
        return false;
      }
    }
    boolean hasReceipt =
        command.getRenew().getHolder().hasTask() || command.getRelease().getHolder().hasTask();
    return !hasReceipt && computeFingerprint(operation, command) != fingerprint;
  }

  /** The checksum includes {@code expected_version}, which a retry may change. */
  private static boolean isOtherWrite(Command command, int fingerprint, Outcome outcome) {
    FailureCode refusal = outcome.getRefusal();
    if (refusal == FailureCode.FENCED || refusal == FailureCode.SUPERSEDED) {
      return false; // The refused write can have had any expected_version.
    }
    Command.Builder operation = Command.newBuilder().setWriteState(command.getWriteState());
    Command.WriteState.Builder write = operation.getWriteStateBuilder();
    write.clearMaxVersion();
    if (Outcomes.isRefusal(outcome)) {
      // A refusal for a write's conditions answers only a write with the same ones.
      return computeFingerprint(operation, command) != fingerprint;
    }
    write.clearExpectedVersion();
    if (computeFingerprint(operation, command) == fingerprint) {
      return false;
    }
    // The applied write expected no state, or the version before its own.
    return LongStream.of(0, outcome.getVersion() - 1)
        .noneMatch(
            expectedVersion -> {
              write.setExpectedVersion(expectedVersion);
              return computeFingerprint(operation, command) == fingerprint;
            });
  }

  private static int computeFingerprint(Command.Builder operation, Command command) {
    return Digests.computeCrc32c(
        operation.setKey(command.getKey()).build().toByteString(),
        command.getNewState().getValue().getSha256());
  }
}
