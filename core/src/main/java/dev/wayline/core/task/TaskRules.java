package dev.wayline.core.task;

import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.key.KeyRules;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.NackReason;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.proto.TaskResult;
import org.jspecify.annotations.Nullable;

/** The decisions of the task protocol, as pure functions. */
public final class TaskRules {
  public static final NackReason EXPIRY = NackReason.newBuilder().setIsExpiry(true).build();

  static final Command EXPIRY_COMMAND =
      Command.newBuilder().setRelease(Command.Release.newBuilder().setReason(EXPIRY)).build();

  private TaskRules() {}

  /** What a key tells a task's partition. */
  enum KeyAnswer {
    /** Grant a new lease, and report it. */
    GRANT,
    /** Report the present lease. */
    LEASE,
    /** Report the stored result. */
    RESULT,
    /** The key has neither for this task. */
    NONE
  }

  /** What a result does to its task. */
  public enum ResultEffect {
    COMPLETE,
    END_DELIVERY,
    NONE
  }

  static KeyAnswer answerAcquire(KeyState key, TaskResult result, Command.AcquireTask request) {
    if (result.getCompleted()) {
      return KeyAnswer.RESULT;
    }
    if (key.getLease().equals(request.getLease())) {
      return KeyAnswer.LEASE;
    }
    return !key.hasLease() || isSuperseded(key, request) ? KeyAnswer.GRANT : KeyAnswer.NONE;
  }

  static Entry assignOwner(Entry key, String owner) {
    Entry.Builder next = key.toBuilder();
    next.getKeyBuilder().getLeaseBuilder().setOwner(owner);
    return next.build();
  }

  static Entry markCancelled(Entry key) {
    Entry.Builder next = key.toBuilder();
    next.getKeyBuilder().getLeaseBuilder().setIsCancelled(true);
    return next.build();
  }

  static KeyAnswer answerCheck(KeyState key, TaskResult result, Holder holder) {
    if (KeyRules.isHolder(key, holder, true)) {
      return KeyAnswer.LEASE;
    }
    return result.getCompleted() || result.getToken() == holder.getToken()
        ? KeyAnswer.RESULT
        : KeyAnswer.NONE;
  }

  /** Describes the end of {@code key}'s task lease by {@code command}, or by its expiry if null. */
  static Command.ApplyTaskResult createResult(KeyState key, @Nullable Command command) {
    Holder holder =
        Holder.newBuilder().setToken(key.getToken()).setTask(key.getLease().getTask()).build();
    return createResult(
        key.getName(), holder, requireNonNullElse(command, Command.getDefaultInstance()));
  }

  /** Describes the end of the lease of {@code holder} on {@code key} by {@code cause}. */
  public static Command.ApplyTaskResult createResult(String key, Holder holder, Command cause) {
    TaskResult.Builder result =
        TaskResult.newBuilder()
            .setTask(holder.getTask())
            .setKey(key)
            .setToken(holder.getToken())
            .setCompleted(cause.hasComplete())
            .setDelayMs(cause.getRelease().getDelayMs());
    if (cause.getRelease().hasReason()) {
      result.setReason(cause.getRelease().getReason());
    }
    return Command.ApplyTaskResult.newBuilder()
        .setResult(result)
        .setFollowUps(cause.getComplete().getFollowUps())
        .build();
  }

  /** Includes the fingerprint, because a different request with the same ID is refused. */
  public static long hashRequest(RequestKey request) {
    return request.getHigh() ^ request.getFingerprint();
  }

  /** A server with a stale partition can acquire the key for a task that has a result already. */
  static boolean replacesResult(TaskResult existing, boolean isExpiry) {
    return !existing.hasTask() || !(isExpiry || existing.getCompleted());
  }

  /**
   * The keys are compared because an uncommitted task's sequence number can be issued again.
   *
   * @param deliveredToken that of the task's delivery, or 0 if it is not in flight
   */
  public static ResultEffect getEffect(String taskKey, long deliveredToken, TaskResult result) {
    if (!taskKey.equals(result.getKey())) {
      return ResultEffect.NONE;
    }
    if (result.getCompleted()) {
      return ResultEffect.COMPLETE;
    }
    return deliveredToken != 0 && deliveredToken == result.getToken()
        ? ResultEffect.END_DELIVERY
        : ResultEffect.NONE;
  }

  /**
   * Returns whether the key is held for an earlier attempt to deliver the same task, which was not
   * claimed and now never can be. No client knows its token, so nobody need wait for its expiry.
   */
  private static boolean isSuperseded(KeyState key, Command.AcquireTask request) {

    return key.getLease().getTask().equals(request.getLease().getTask())
        && key.getToken() > request.getDeliveredToken()
        && isEarlier(key.getLease().getClaim(), request.getLease().getClaim());
  }

  public static boolean isEarlier(ClaimId first, ClaimId second) {
    return first.getTerm() == second.getTerm()
        ? first.getNumber() < second.getNumber()
        : first.getTerm() < second.getTerm();
  }
}
