package dev.wayline.core.runtime;

import dev.wayline.api.Failures;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.migration.stored.Format1Records;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.table.RequestRecords;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies each request at most once, by committing a record with its effect. A generated request ID
 * carries a time. Once the record of such a request is dropped, every request without a record and
 * with that time or an earlier one is answered as unknown, which is safe under any clocks.
 */
public final class Deduplicator {
  private final Storage storage;
  private final RequestRecords records;
  private final RootClock clock;
  private final Effects effects;

  /** The modulus of {@code Outcome.key_tag}, or 0 in a root whose records never move. */
  private final int maxShardCount;

  Deduplicator(
      Storage storage,
      RequestRecords records,
      RootClock clock,
      Effects effects,
      int maxShardCount) {
    this.maxShardCount = maxShardCount;
    this.storage = storage;
    this.records = records;
    this.clock = clock;
    this.effects = effects;
  }

  public boolean hasRecord(CallView call) {
    return findOutcome(call.getCommand()) != null;
  }

  public boolean hasAccepted(RequestKey request) {
    Outcome outcome = records.findOutcome(request);
    return outcome != null && !Outcomes.isRefusal(outcome);
  }

  /** Returns the latest time in the ID of a request that has a record, or had one. */
  public long getMaxRequestTimeMillis() {
    return records.getMaxRequestTimeMillis();
  }

  /** Returns whether {@link #applyOnce} would now run its rule. After false, it runs none. */
  public boolean isNew(CallView call) {
    return call.isLive() && !hasRecord(call) && findTimeFailure((Call) call, false) == null;
  }

  /**
   * Runs {@code rule} and records its outcome, unless the request has a record already. Either way
   * the caller builds the reply from the outcome, so a replay needs no code of its own.
   *
   * @return null if the call needs no reply from the caller
   */
  public @Nullable Outcome applyOnce(CallView call, Supplier<Outcome> rule) {
    return applyOnce(call, /* isNewerThanWrites= */ false, rule);
  }

  /** {@code isNewerThanWrites} says that no write of the key's lease is an attempt of this one. */
  public @Nullable Outcome applyOnce(
      CallView call, boolean isNewerThanWrites, Supplier<Outcome> rule) {
    if (!call.isLive()) {
      return null;
    }
    RequestKey request = call.getCommand().getRequest();
    Outcome recorded = findOutcome(call.getCommand());
    if (recorded != null) {
      return replayOutcome(call, recorded);
    }
    Failure failure = findTimeFailure((Call) call, isNewerThanWrites);
    if (failure != null) {
      effects.sendFailure(call, failure);
      return null;
    }
    Outcome outcome = rule.get();
    if (Outcomes.isRefusal(outcome) && records.isBelowHorizon(request)) {
      effects.sendFailure(call, createLateFailure());
      return null;
    }
    // A refusal is recorded too, since a proxy can have copied even a first attempt.
    outcome = addCondition(outcome, call.getCommand());
    records.addRecord(request, addKeyTag(outcome, call.getCommand().getKey()), clock.getMillis());
    return outcome;
  }

  /**
   * Records {@code outcome}, which has no effect, for a request that is not here. Returns the
   * request's recorded outcome, or the default one if its time permits no record.
   */
  public Outcome recordOutcome(RequestKey request, Outcome outcome) {
    Outcome recorded = records.findOutcome(request);
    if (recorded != null) {
      return recorded;
    }
    if (hasFutureTime(request) || records.isBelowHorizon(request)) {
      return Outcome.getDefaultInstance();
    }
    records.addRecord(request, addKeyTag(outcome, ""), clock.getMillis());
    return outcome;
  }

  private Outcome addKeyTag(Outcome outcome, String key) {
    if (maxShardCount == 0 || !storage.featureLevel().isActive(FeatureLevel.RELEASE_0_6)) {
      return outcome;
    }
    int tag = key.isEmpty() ? 0 : 1 + Math.floorMod(Digests.hashText(key).high(), maxShardCount);
    return outcome.toBuilder().setKeyTag(tag).build();
  }

  /** A refusal for a write's conditions would be false for the same write with other conditions. */
  private static Outcome addCondition(Outcome outcome, Command command) {
    boolean dependsOnCondition =
        outcome.getRefusal() == FailureCode.VERSION_MISMATCH
            || outcome.getRefusal() == FailureCode.INVALID_ARGUMENT;
    return command.hasWriteState() && dependsOnCondition
        ? outcome.toBuilder().setConditionFingerprint(computeConditionFingerprint(command)).build()
        : outcome;
  }

  private static int computeConditionFingerprint(Command command) {
    return Digests.computeCrc32c(command.getWriteState().toByteString());
  }

  /**
   * The catalog has accepted the ID of a request on a whole queue before its steps reach the
   * partitions. A conflict in one of them would leave the request applied in part.
   */
  private @Nullable Outcome findOutcome(Command command) {
    Outcome recorded = records.findOutcome(command.getRequest(), !command.getKey().isEmpty());
    boolean isStep =
        command.hasPurge()
            || command.hasRedrive()
            || command.hasRedriveMessages()
            || command.hasDeleteMessages();
    return isStep && RequestRecords.CONFLICT.equals(recorded) ? null : recorded;
  }

  private @Nullable Outcome replayOutcome(CallView call, Outcome stored) {
    Command command = call.getCommand();
    Outcome recorded =
        Format1Records.upgradeOutcome(
            stored, records.findCommandFingerprint(command.getRequest()), command);
    if (recorded.equals(Format1Records.UNVERIFIED)) {
      String message =
          "The request_id has a record from release 0.1.0, which may be that of another request on "
              + call.describeSubject();
      effects.confirmReply(call, Outcomes.createFailureReply(FailureCode.OUTCOME_UNKNOWN, message));
      return null;
    }
    if (recorded.getRefusal() == FailureCode.REQUEST_ID_CONFLICT
        || (recorded.hasConditionFingerprint()
            && recorded.getConditionFingerprint() != computeConditionFingerprint(command))) {
      String message =
          "The request_id was used for a different request on "
              + call.describeSubject()
              + "; use a new one";
      effects.confirmReply(
          call, Outcomes.createFailureReply(FailureCode.REQUEST_ID_CONFLICT, message));
      return null;
    }
    return recorded;
  }

  private @Nullable Failure findTimeFailure(Call call, boolean isNewerThanWrites) {
    RequestKey request = call.getCommand().getRequest();
    // The verdict stays, because the clock can pass the limit between isNew and applyOnce.
    call.hasFutureId |= hasFutureTime(request);
    if (call.hasFutureId) {
      return createTimeFailure(FailureCode.UNAVAILABLE, "is ahead of the cluster time");
    }
    return records.isBelowHorizon(request) && !call.isSelfOrdering(isNewerThanWrites)
        ? createLateFailure()
        : null;
  }

  private boolean hasFutureTime(RequestKey request) {
    return request.getTimeMs() > getClusterTimeMillis() + RequestIds.MAX_LEAD_MILLIS;
  }

  private Failure createLateFailure() {
    return createTimeFailure(
        FailureCode.OUTCOME_UNKNOWN,
        "is so old that the record of an earlier attempt may have been dropped");
  }

  private Failure createTimeFailure(FailureCode code, String predicate) {
    return Failures.create(code, "The time in request_id " + predicate).toBuilder()
        .setClusterTimeMs(getClusterTimeMillis())
        .build();
  }

  private long getClusterTimeMillis() {
    return storage.clusterClock().getTimeMillis(storage.loop());
  }
}
