package dev.wayline.core.migration.stored;

import com.google.protobuf.UnknownFieldSet;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Receipt;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the request records of release 0.1.0. */
public final class Format1Records {
  /** The record may be that of another request with the same ID. */
  public static final Outcome UNVERIFIED =
      Outcome.newBuilder().setRefusal(FailureCode.OUTCOME_UNKNOWN).build();

  /** The catalog's step of a purge or redrive: field 70, {@code open_queue}, with the value 3. */
  private static final UnknownFieldSet FIND_ANY_QUEUE =
      UnknownFieldSet.newBuilder()
          .addField(70, UnknownFieldSet.Field.newBuilder().addVarint(3).build())
          .build();

  private Format1Records() {}

  /**
   * Returns the outcome of {@code command}, whose ID has the record {@code stored}, or {@link
   * #UNVERIFIED}.
   *
   * @param fingerprint of a format 1 record: the checksum of the internal command, not of the
   *     request
   */
  public static Outcome upgradeOutcome(Outcome stored, OptionalInt fingerprint, Command command) {
    Outcome outcome = nameValues(stored, command);
    if (fingerprint.isEmpty()) {
      return outcome;
    }
    FailureCode mismatch = findMismatch(command, fingerprint.getAsInt(), outcome);
    return mismatch == null ? outcome : Outcome.newBuilder().setRefusal(mismatch).build();
  }

  /** The meaning of the values depends on the operation. */
  private static Outcome nameValues(Outcome outcome, Command command) {
    List<Long> values = outcome.getV1ValuesList();
    if (values.isEmpty()) {
      return outcome;
    }
    Outcome.Builder named = Outcome.newBuilder();
    switch (command.getOperationCase()) {
      case ACQUIRE -> named.setToken(values.getFirst());
      case WRITE_STATE, COMPLETE -> named.setVersion(values.getFirst());
      case ENQUEUE -> named.setFirstSequence(values.getFirst());
      case PURGE, REDRIVE -> named.setMessageCount(values.getFirst());
      case DEQUEUE -> named.addAllDeliveries(values).setOmitsGeneration(true);
      default -> named.addAllFencedReceiptIndexes(values);
    }
    return named.build();
  }

  /**
   * Returns null if {@code command} is the request that has {@code fingerprint} and {@code
   * outcome}, a conflict if it certainly is another, and otherwise {@code OUTCOME_UNKNOWN}. It
   * omits the fields that later releases have added to the commands.
   */
  private static @Nullable FailureCode findMismatch(
      Command command, int fingerprint, Outcome outcome) {
    Command.Builder operation = Command.newBuilder();
    switch (command.getOperationCase()) {
      case ACQUIRE -> operation.setAcquire(command.getAcquire());
      case RENEW -> operation.setRenew(command.getRenew());
      case RELEASE -> operation.setRelease(command.getRelease());
      case REVOKE -> operation.setRevoke(command.getRevoke());
      case STAGE_STATE -> operation.setStageState(command.getStageState());
      case ENQUEUE -> {
        Command.Enqueue.Builder enqueue = operation.getEnqueueBuilder();
        command
            .getEnqueue()
            .getBatchesList()
            .forEach(batch -> enqueue.addBatches(batch.toBuilder().clearCommonKey()));
      }
      case DEQUEUE ->
          operation
              .getDequeueBuilder()
              .setMaxMessages(command.getDequeue().getMaxMessages())
              .setVisibilityMs(command.getDequeue().getVisibilityMs())
              .setOwner(command.getDequeue().getOwner());
      case WRITE_STATE -> {
        return isOtherWrite(command, fingerprint, outcome) ? FailureCode.REQUEST_ID_CONFLICT : null;
      }
      case COMPLETE -> operation.setComplete(command.getComplete());
      case ACK -> operation.setAck(toOldSettle(command.getAck()));
      case NACK -> operation.setNack(toOldSettle(command.getNack()));
      case EXTEND -> operation.setExtend(toOldSettle(command.getExtend()));
      case RECORD_INDEX_LIMIT -> operation.setUnknownFields(FIND_ANY_QUEUE);
      case PURGE -> operation.setPurge(command.getPurge());
      case REDRIVE -> operation.setRedrive(command.getRedrive());
      case CONFIGURE_QUEUE -> operation.setConfigureQueue(command.getConfigureQueue());
      case DELETE_QUEUE -> operation.setDeleteQueue(command.getDeleteQueue());
      default -> {}
    }
    if (computeFingerprint(operation, command) == fingerprint) {
      return null;
    }
    // For the others, a retry's command can differ: a completion names partition counts.
    boolean isEncodingCertain =
        switch (command.getOperationCase()) {
          case ACQUIRE, REVOKE, STAGE_STATE, ENQUEUE, DEQUEUE -> true;
          case RENEW -> !command.getRenew().getHolder().hasTask();
          case RELEASE -> !command.getRelease().getHolder().hasTask();
          default -> false;
        };
    return isEncodingCertain ? FailureCode.REQUEST_ID_CONFLICT : FailureCode.OUTCOME_UNKNOWN;
  }

  private static Command.Settle.Builder toOldSettle(Command.Settle settle) {
    Command.Settle.Builder old = Command.Settle.newBuilder().setDurationMs(settle.getDurationMs());
    for (Receipt receipt : settle.getReceiptsList()) {
      old.addReceiptsBuilder()
          .setPartition(receipt.getPartition())
          .setSequence(receipt.getSequence())
          .setAttempt(receipt.getAttempt())
          .setKey(receipt.getKey())
          .setToken(receipt.getToken());
    }
    return old;
  }

  /** The checksum includes {@code expected_version}, which a retry may change. */
  private static boolean isOtherWrite(Command command, int fingerprint, Outcome outcome) {
    FailureCode refusal = outcome.getRefusal();
    Command.Builder operation = Command.newBuilder().setWriteState(command.getWriteState());
    Command.WriteState.Builder write = operation.getWriteStateBuilder();
    write.clearMaxVersion();
    if (refusal != FailureCode.FAILURE_CODE_UNSPECIFIED) {
      // A retry with another expected_version gets a conflict, which is a refusal too.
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
