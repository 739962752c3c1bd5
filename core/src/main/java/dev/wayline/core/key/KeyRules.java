package dev.wayline.core.key;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyFloor;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.runtime.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * The rules of leases and state, as pure functions of a key's entry. A lease whose deadline has
 * passed is ended before any rule sees it.
 */
public final class KeyRules {
  private static final int MAX_STAGED_COUNT = 8;
  private static final int MIN_USABLE_MILLIS = 1000;

  private KeyRules() {}

  record Change(Entry entry, Outcome outcome) {}

  /**
   * Applies {@code command}. A new version is above {@code floor}, and a new token above {@code
   * timeFloor}, which is no lower.
   */
  static Change applyCommand(
      Entry entry, Command command, long clockMillis, long floor, long timeFloor) {
    return switch (command.getOperationCase()) {
      case ACQUIRE -> acquireLease(entry, command.getAcquire(), clockMillis, floor, timeFloor);
      default ->
          isHolder(entry.getKey(), getHolder(command), command.hasRevoke())
                  && !isFencedByRecovery(command, floor)
              ? applyAsHolder(entry, command, clockMillis, floor)
              : refuseCommand(entry, FailureCode.FENCED);
    };
  }

  static Holder getHolder(Command command) {
    return switch (command.getOperationCase()) {
      case RENEW -> command.getRenew().getHolder();
      case RELEASE -> command.getRelease().getHolder();
      case REVOKE -> command.getRevoke();
      case STAGE_STATE -> command.getStageState();
      case WRITE_STATE -> command.getWriteState().getHolder();
      case COMPLETE -> command.getComplete().getHolder();
      default -> throw new IllegalArgumentException("no holder in " + command.getOperationCase());
    };
  }

  public static Entry grantLease(
      Entry entry, Lease lease, long clockMillis, long floor, long timeFloor) {
    KeyState key = entry.getKey();
    // The rollback before a recovery may have removed the name from the index.
    KeyState.Builder granted =
        key.toBuilder().setIsIndexed(key.getIsIndexed() && key.getToken() > floor);
    return entry.toBuilder()
        .setKey(granted.setToken(Math.max(key.getToken(), timeFloor) + 1).setLease(lease))
        .setDeadlineMs(clockMillis + lease.getTtlMs())
        .build();
  }

  /**
   * Starts a delivery's {@code ttlMillis} again if too little is left for the consumer that is
   * about to receive it. The consumer would drop it, and the message would lose an attempt.
   */
  public static Entry renewIfDue(Entry entry, int ttlMillis, long clockMillis) {
    return isRenewalDue(entry.getDeadlineMs(), ttlMillis, clockMillis)
        ? renewLease(entry, ttlMillis, clockMillis)
        : entry;
  }

  public static boolean isRenewalDue(long deadlineMillis, int ttlMillis, long clockMillis) {
    return deadlineMillis - clockMillis < Math.min(ttlMillis / 2, MIN_USABLE_MILLIS);
  }

  static Entry endLease(Entry entry) {
    return entry.toBuilder()
        .setKey(entry.getKey().toBuilder().clearLease())
        .clearDeadlineMs()
        .clearRevision()
        .build();
  }

  /** Returns the floor of a root after the removal of {@code key}. */
  static KeyFloor raiseFloor(KeyFloor floor, KeyState key) {
    return KeyFloor.newBuilder()
        .setToken(Math.max(floor.getToken(), key.getToken()))
        .setVersion(Math.max(floor.getVersion(), key.getVersion() + 1))
        .build();
  }

  /** Returns whether the state has changed since {@code afterVersion}, where 0 means no state. */
  static boolean isModifiedAfter(KeyState key, long afterVersion) {
    return afterVersion == 0
        ? key.hasValue()
        : Long.compareUnsigned(key.getVersion(), afterVersion) > 0;
  }

  /** Returns whether {@code version} is from before a recovery, and the key has not reached it. */
  static boolean isLostVersion(KeyState key, long version, long floor) {
    return key.getVersion() < version && version <= floor;
  }

  /** Throws unless each new lease has a higher token, and each new value a higher version. */
  static void checkSuccessor(KeyState previous, KeyState next) {
    boolean isNewLease = next.hasLease() && !previous.hasLease();
    checkState(
        next.getToken() >= previous.getToken() + (isNewLease ? 1 : 0),
        "token %s would follow token %s",
        next.getToken(),
        previous.getToken());
    checkState(
        next.getVersion() > previous.getVersion()
            || (next.getVersion() == previous.getVersion()
                && next.getValue().equals(previous.getValue())),
        "version %s would follow version %s",
        next.getVersion(),
        previous.getVersion());
  }

  /** Returns whether a blob is not referenced, and its token has ended. */
  public static boolean isBlobGarbage(KeyState key, long token, long nonce) {
    boolean hasTokenEnded = token < key.getToken() || (token == key.getToken() && !key.hasLease());
    return hasTokenEnded && key.getValue().getBlob().getNonce() != nonce;
  }

  /** Returns whether a blob is not referenced, and its lease refuses {@code writeSequence}. */
  public static boolean isBlobSuperseded(KeyState key, long token, long nonce, long writeSequence) {
    return token == key.getToken()
        && isSuperseded(key, writeSequence)
        && key.getValue().getBlob().getNonce() != nonce;
  }

  private static boolean isSuperseded(KeyState key, long writeSequence) {
    return writeSequence != 0 && writeSequence <= key.getLease().getWriteSequence();
  }

  public static boolean isHolder(KeyState key, Holder holder, boolean allowsRevoked) {
    return key.hasLease()
        && key.getToken() == holder.getToken()
        && (allowsRevoked || !key.getLease().getRevoked())
        && (!holder.hasTask() || holder.getTask().equals(key.getLease().getTask()))
        && !hasOtherNonce(key.getLease(), holder);
  }

  /** Only a receipt gives a holder a nonce, and a lease from before feature level 4 has none. */
  private static boolean hasOtherNonce(Lease lease, Holder holder) {
    return holder.getDeliveryNonce() != 0
        && lease.getDeliveryNonce() != 0
        && holder.getDeliveryNonce() != lease.getDeliveryNonce();
  }

  /**
   * A rollback may have undone later grants, so a lease from before a recovery can only be ended.
   */
  private static boolean isFencedByRecovery(Command command, long floor) {
    return getHolder(command).getToken() <= floor && !command.hasRelease() && !command.hasRevoke();
  }

  private static Change acquireLease(
      Entry entry, Command.Acquire request, long clockMillis, long floor, long timeFloor) {
    if (entry.getKey().hasLease()) {
      return refuseCommand(entry, FailureCode.LEASE_HELD);
    }
    Lease lease =
        Lease.newBuilder().setOwner(request.getOwner()).setTtlMs(request.getTtlMs()).build();
    Entry granted = grantLease(entry, lease, clockMillis, floor, timeFloor);
    return new Change(granted, Outcome.newBuilder().setToken(granted.getKey().getToken()).build());
  }

  private static Change applyAsHolder(Entry entry, Command command, long clockMillis, long floor) {
    return switch (command.getOperationCase()) {
      case RENEW ->
          new Change(
              renewLease(entry, command.getRenew().getTtlMs(), clockMillis), Outcomes.ACCEPTED);
      case RELEASE -> new Change(endLease(entry), Outcomes.ACCEPTED);
      // The key stays held, because the holder relies on the validity that it was told.
      case REVOKE ->
          new Change(
              withLease(entry, entry.getKey().getLease().toBuilder().setRevoked(true)),
              Outcomes.ACCEPTED);
      case WRITE_STATE -> writeState(entry, command, floor);
      case STAGE_STATE -> new Change(stageValue(entry, command.getNewState()), Outcomes.ACCEPTED);
      default -> completeTask(entry, command, floor);
    };
  }

  private static Entry stageValue(Entry entry, NewState value) {
    Lease.Builder lease = entry.getKey().getLease().toBuilder().addStagedValues(value);
    return withLease(
        entry,
        lease.getStagedValuesCount() > MAX_STAGED_COUNT ? lease.removeStagedValues(0) : lease);
  }

  private static Change completeTask(Entry entry, Command command, long floor) {
    String stagedSha256 = command.getComplete().getStagedSha256();
    if (stagedSha256.isEmpty()) {
      return acceptVersion(
          endLease(
              command.hasNewState()
                  ? withNextVersion(entry, command.getNewState(), floor)
                  : entry));
    }
    for (NewState value : entry.getKey().getLease().getStagedValuesList()) {
      if (Digests.formatHex(value.getValue().getSha256()).equals(stagedSha256)) {
        return acceptVersion(endLease(withNextVersion(entry, value, floor)));
      }
    }
    return refuseCommand(entry, FailureCode.INVALID_ARGUMENT);
  }

  private static Entry renewLease(Entry entry, int ttlMillis, long clockMillis) {
    long deadlineMillis =
        clockMillis + (ttlMillis != 0 ? ttlMillis : entry.getKey().getLease().getTtlMs());
    return entry.toBuilder().setDeadlineMs(Math.max(entry.getDeadlineMs(), deadlineMillis)).build();
  }

  private static Change writeState(Entry entry, Command command, long floor) {
    Command.WriteState write = command.getWriteState();
    KeyState key = entry.getKey();
    boolean isUnordered = write.getSequence() == 0 && !write.hasExpectedVersion();
    // Nothing could tell such a write from a late one.
    if (isUnordered && hasLeaseWritten(key)) {
      return refuseCommand(entry, FailureCode.INVALID_ARGUMENT);
    }
    if (isSuperseded(key, write.getSequence())) {
      return refuseCommand(entry, FailureCode.SUPERSEDED);
    }
    if (hasVersionMismatch(key, write)) {
      return refuseCommand(entry, FailureCode.VERSION_MISMATCH);
    }
    // This lease has deleted the state, so expected_version 0 would also match a late write.
    if (hasLeaseWritten(key)
        && write.getSequence() == 0
        && write.hasExpectedVersion()
        && write.getExpectedVersion() == 0
        && !write.hasMaxVersion()) {
      return refuseCommand(entry, FailureCode.INVALID_ARGUMENT);
    }
    Entry written =
        withNextVersion(entry, command.hasNewState() ? command.getNewState() : null, floor);
    long writeSequence =
        Math.max(isUnordered ? 1 : write.getSequence(), key.getLease().getWriteSequence());
    return acceptVersion(
        write.getRelease()
            ? endLease(written)
            : withLease(
                written,
                key.getLease().toBuilder()
                    .setWriteSequence(writeSequence)
                    .setHasWritten(true)
                    .clearDeletionMaxRequestTimeMs()));
  }

  /** Returns {@code entry}, whose lease has just deleted the state, with that deletion's time. */
  static Entry recordDeletion(Entry entry, long maxRequestTimeMillis) {
    return withLease(
        entry,
        entry.getKey().getLease().toBuilder().setDeletionMaxRequestTimeMs(maxRequestTimeMillis));
  }

  /** Returns whether the lease has not written since {@code request} could first have arrived. */
  static boolean isNewerThanWrites(KeyState key, RequestKey request) {
    Lease lease = key.getLease();
    return !hasLeaseWritten(key)
        || (lease.hasDeletionMaxRequestTimeMs()
            && request.getTimeMs() > lease.getDeletionMaxRequestTimeMs());
  }

  private static boolean hasLeaseWritten(KeyState key) {
    return key.getLease().getHasWritten() || key.getLease().getWriteSequence() > 0;
  }

  static boolean hasVersionMismatch(KeyState key, Command.WriteState write) {
    boolean isExpected =
        write.getExpectedVersion() == 0
            ? !key.hasValue()
            : write.getExpectedVersion() == key.getVersion();
    return (write.hasExpectedVersion() && !isExpected) || exceedsMaxVersion(key, write);
  }

  static boolean exceedsMaxVersion(KeyState key, Command.WriteState write) {
    return write.hasMaxVersion()
        && Long.compareUnsigned(key.getVersion(), write.getMaxVersion()) > 0;
  }

  private static Entry withNextVersion(Entry entry, @Nullable NewState state, long floor) {
    KeyState.Builder key =
        entry.getKey().toBuilder().setVersion(Math.max(entry.getKey().getVersion(), floor) + 1);
    key.clearProgressTask();
    if (state == null) {
      return entry.toBuilder().setKey(key.clearValue()).clearPayload().build();
    }
    return entry.toBuilder()
        .setKey(key.setValue(state.getValue()))
        .setPayload(Payloads.createInline(state.getData()))
        .build();
  }

  /** Returns {@code entry}, whose value {@code writer} has just written, with that lease's task. */
  static Entry recordProgress(Entry entry, Lease writer) {
    return entry.getKey().hasValue() && writer.hasTask()
        ? entry.toBuilder()
            .setKey(entry.getKey().toBuilder().setProgressTask(writer.getTask()))
            .build()
        : entry;
  }

  /** Returns whether the task that holds {@code key} wrote its value, in any attempt. */
  static boolean isProgressOfHolder(KeyState key) {
    return key.hasProgressTask() && key.getProgressTask().equals(key.getLease().getTask());
  }

  private static Entry withLease(Entry entry, Lease.Builder lease) {
    return entry.toBuilder().setKey(entry.getKey().toBuilder().setLease(lease)).build();
  }

  private static Change acceptVersion(Entry entry) {
    return new Change(entry, Outcome.newBuilder().setVersion(entry.getKey().getVersion()).build());
  }

  private static Change refuseCommand(Entry entry, FailureCode code) {
    return new Change(entry, Outcomes.createRefusal(code));
  }
}
