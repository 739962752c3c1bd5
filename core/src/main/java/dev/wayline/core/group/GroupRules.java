package dev.wayline.core.group;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Group;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.GroupTotals;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.runtime.NumberFloors;
import dev.wayline.core.runtime.Outcomes;
import java.util.Collection;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** When a group ends, as pure functions of its row and its members' count records. */
public final class GroupRules {
  static final String CANCEL_REASON = "The group was cancelled";
  static final String IDLE_REASON = "The group was open, empty and unchanged for 14 days";
  static final String LOSS_REASON =
      "The bucket was recovered after a rollback, which can have lost messages of the group";
  private static final String REMOVAL_REASON =
      "Messages of the group were removed, or a group that it waits for did not finish";

  private GroupRules() {}

  /** What the group root knows of all members at one time. */
  record Summary(int memberCount, long revisionSum, GroupTotals counts) {
    static final Summary EMPTY = new Summary(0, 0, GroupTotals.getDefaultInstance());

    /** {@code previous} is null for a new member. */
    Summary replaceCounts(@Nullable MemberCounts previous, MemberCounts memberCounts) {
      MemberCounts removed = requireNonNullElse(previous, MemberCounts.getDefaultInstance());
      GroupTotals newTotals = getTotals(memberCounts);
      GroupTotals oldTotals = getTotals(removed);
      ToLongFunction<ToLongFunction<GroupTotals>> update =
          field ->
              field.applyAsLong(counts)
                  + field.applyAsLong(newTotals)
                  - field.applyAsLong(oldTotals);
      return new Summary(
          memberCount + (previous == null ? 1 : 0),
          revisionSum + memberCounts.getRevision() - removed.getRevision(),
          GroupTotals.newBuilder()
              .setAddedCount(update.applyAsLong(GroupTotals::getAddedCount))
              .setDoneCount(update.applyAsLong(GroupTotals::getDoneCount))
              .setRemovedCount(update.applyAsLong(GroupTotals::getRemovedCount))
              .setSkippedCount(update.applyAsLong(GroupTotals::getSkippedCount))
              .setStoredCount(update.applyAsLong(GroupTotals::getStoredCount))
              .setDeadCount(update.applyAsLong(GroupTotals::getDeadCount))
              .setReservationCount(update.applyAsLong(GroupTotals::getReservationCount))
              .setRedrivingCount(update.applyAsLong(GroupTotals::getRedrivingCount))
              .build());
    }
  }

  /**
   * Release 0.4.0 ended a cancelled stage's reservation without counting a removal. A stage that
   * finishes adds a message, so counts that have changed and are all 0 prove such a cancel.
   */
  private static GroupTotals getTotals(MemberCounts memberCounts) {
    GroupTotals totals = memberCounts.getCounts();
    boolean isCancelledStage =
        !memberCounts.getIsInherited()
            && GroupIds.isGroup(memberCounts.getMember())
            && memberCounts.getRevision() > 0
            && totals.getAddedCount() + totals.getReservationCount() == 0;
    return isCancelledStage
        ? totals.toBuilder().setAddedCount(1).setRemovedCount(1).build()
        : totals;
  }

  /**
   * Returns {@code kept} with the counts of {@code retired}, whose partition has no message. A
   * record with another nonce belongs to another group of that name, and adds nothing.
   */
  public static MemberCounts mergeCounts(MemberCounts kept, MemberCounts retired) {
    if (kept.getNonce() != retired.getNonce()) {
      return kept;
    }
    return kept.toBuilder()
        .setCounts(Summary.EMPTY.replaceCounts(null, kept).replaceCounts(null, retired).counts)
        .setPhase(mergePhases(kept.getPhase(), retired.getPhase()))
        .setRevision(Math.max(kept.getRevision(), retired.getRevision()))
        .setRemovalReason((kept.getRemovalReason().isEmpty() ? retired : kept).getRemovalReason())
        .build();
  }

  /** What follows a round. */
  sealed interface Decision {}

  /** The group's row becomes {@code next}. */
  record Continue(Group next) implements Decision {}

  /** No message is left, and none can be added. */
  record End() implements Decision {}

  /**
   * No task of the cancelled group runs any more, although a reservation can still delay its end.
   */
  record SendCancelFollowUps() implements Decision {}

  /** Every member has dropped its count record, so the group needs no resident row. */
  record Archive() implements Decision {}

  /** Returns the phase that members are told. */
  static GroupPhase getMemberPhase(Group group) {
    return group.hasFinalCounts() ? GroupPhase.ENDED : group.getPhase();
  }

  /** Phases only rise, so a late reply cannot open a closed count record again. */
  static GroupPhase mergePhases(GroupPhase first, GroupPhase second) {
    return first.getNumber() >= second.getNumber() ? first : second;
  }

  /** Applies a close or a cancel. */
  static Group raisePhase(Group group, GroupPhase phase) {
    return mergePhases(getMemberPhase(group), phase) == getMemberPhase(group)
        ? group
        : group.toBuilder().setPhase(phase).setIsAnnounced(false).build();
  }

  static boolean needsRound(Group group, Summary summary) {
    return !group.getIsAnnounced()
        || mayEnd(group, summary)
        || maySendCancelFollowUps(group, summary);
  }

  /**
   * Returns whether the group waits only for messages in transit, which a recovery may have lost
   * with their destination.
   */
  static boolean mayAwaitLostMessages(Group group, Summary summary, Format format) {
    return group.getPhase() != GroupPhase.OPEN
        && !group.hasFinalCounts()
        && (predatesRecovery(group, format) || group.getReason().equals(LOSS_REASON))
        && hasOnlyMessagesInTransit(summary)
        && !isEmpty(summary);
  }

  static boolean predatesRecovery(Group group, Format format) {
    return group.getRecoveryGeneration() != format.getRecoveryGeneration();
  }

  /**
   * Reports arrive in any order, so a follow-up can be reported as done before it is reported as
   * added, and their sum proves nothing. But if no count record has changed in a round, each member
   * had exactly that count record when the round started.
   *
   * @param announced the group's row when the round started
   * @param hasNoneInTransit whether an earlier round has found the counts of {@code before}, and no
   *     message of the group in any outbox. A message that is still missing is then lost.
   */
  static Decision decideRound(
      Group announced, Summary before, Group group, Summary after, boolean hasNoneInTransit) {
    if (announced.hasFinalCounts()) {
      return new Archive();
    }
    if (maySendCancelFollowUps(announced, after)) {
      return new SendCancelFollowUps();
    }
    if ((mayEnd(announced, before) || hasNoneInTransit) && before.equals(after)) {
      return new End();
    }
    boolean isAnnounced =
        getMemberPhase(group) == announced.getPhase()
            && group.getRedriveNumber() == announced.getRedriveNumber();
    return new Continue(group.toBuilder().setIsAnnounced(isAnnounced).build());
  }

  /** Returns whether the last change of {@code memberCounts} was before the last recovery. */
  static boolean predatesRecovery(MemberCounts memberCounts, long numberFloor) {
    return memberCounts.getRevision() > 0 && memberCounts.getRevision() < numberFloor;
  }

  /** Returns whether {@code sequence} was issued before the last recovery. A restore is none. */
  public static boolean predatesRecovery(long sequence, Format format) {
    return sequence < NumberFloors.getGenerationStart(format.getRecoveryGeneration());
  }

  /**
   * A group that fails gets the phase {@code CANCELLED}, from which no release sends the follow-ups
   * of a finished one.
   *
   * @param canStoreFailure whether feature level 4 is active; otherwise it ends as cancelled
   */
  static Group endGroup(Group group, Summary summary, boolean canStoreFailure) {
    Group.Builder ended =
        group.toBuilder()
            .setFinalCounts(countMissingAsRemoved(summary.counts))
            .setIsAnnounced(false)
            .clearHeldGroups()
            .clearHasFailureBatches()
            .clearHasCancelBatches();
    if (group.getPhase() == GroupPhase.CLOSED && !isComplete(group, summary)) {
      ended.setPhase(GroupPhase.CANCELLED).setHasFailed(canStoreFailure);
    }
    return ended.build();
  }

  private static GroupTotals countMissingAsRemoved(GroupTotals counts) {
    return counts.toBuilder()
        .setRemovedCount(counts.getRemovedCount() + Math.max(0, countUnfinished(counts)))
        .build();
  }

  /** Returns whether the end of {@code group} sends a part of its payload. */
  static boolean sendsFollowUpsAtEnd(Group group, Summary summary) {
    return group.getPhase() == GroupPhase.CLOSED
        && (isComplete(group, summary) || group.getHasFailureBatches());
  }

  /** Returns whether every message that has left the group was done or skipped. */
  private static boolean isComplete(Group group, Summary summary) {
    return summary.counts.getRemovedCount() == 0 && group.getReason().isEmpty();
  }

  static boolean isFinished(Group group) {
    return group.hasFinalCounts() && group.getPhase() == GroupPhase.CLOSED;
  }

  static boolean isEmpty(Summary summary) {
    return countUnfinished(summary.counts) <= 0 && hasOnlyMessagesInTransit(summary);
  }

  /** Returns whether no member stores a message or has a reservation, which could still add one. */
  static boolean hasOnlyMessagesInTransit(Summary summary) {
    return summary.counts.getStoredCount() + summary.counts.getReservationCount() == 0;
  }

  static GroupStatus describeGroup(Group group, Summary summary) {
    GroupTotals counts = group.hasFinalCounts() ? group.getFinalCounts() : summary.counts;
    return GroupStatus.newBuilder()
        .setGroup(group.getName())
        .setState(getStateName(group))
        .setPendingCount(Math.max(0, countUnfinished(counts) - countDead(counts)))
        .setDoneCount(counts.getDoneCount())
        .setDeadCount(countDead(counts))
        .setRemovedCount(counts.getRemovedCount())
        .setSkippedCount(counts.getSkippedCount())
        .setReason(getReason(group, counts))
        .build();
  }

  /** The dead letters that are being redriven count as pending. */
  static long countDead(GroupTotals counts) {
    return Math.max(0, counts.getDeadCount() - counts.getRedrivingCount());
  }

  static String getStateName(Group group) {
    if (group.getHasFailed()) {
      return "failed";
    }
    return isFinished(group) ? "finished" : Ascii.toLowerCase(group.getPhase().name());
  }

  /** Only feature level 4 stores a reason. */
  private static String getReason(Group group, GroupTotals counts) {
    if (!group.getReason().isEmpty() || isFinished(group)) {
      return group.getReason();
    }
    if (group.getPhase() == GroupPhase.CANCELLED && !group.getHasFailed()) {
      return CANCEL_REASON;
    }
    return counts.getRemovedCount() > 0 ? REMOVAL_REASON : "";
  }

  /** Returns the outcome of adding a message from outside to a group in {@code phase}. */
  public static Outcome decideAdmission(GroupPhase phase) {
    return switch (phase) {
      case OPEN -> Outcomes.ACCEPTED;
      case ABSENT -> Outcomes.createRefusal(FailureCode.NOT_FOUND);
      default -> Outcomes.createRefusal(FailureCode.GROUP_CLOSED);
    };
  }

  /** Describes a refusal of {@link #decideAdmission}, whose record does not name the group. */
  public static Failure describeRefusal(Outcome refusal, Collection<String> groups) {
    String subject =
        (groups.size() == 1 ? "The group " : "One of the groups ")
            + Ascii.truncate(
                '"' + String.join("\", \"", groups) + '"', 2 * Limits.MAX_NAME_BYTES, "...");
    return Failures.create(
        refusal.getRefusal(),
        refusal.getRefusal() == FailureCode.NOT_FOUND
            ? subject + " does not exist; create it first"
            : subject + " is not open, so it accepts only the follow-ups of its own tasks");
  }

  private static boolean mayEnd(Group group, Summary summary) {
    return group.getPhase() != GroupPhase.OPEN && isEmpty(summary);
  }

  private static boolean maySendCancelFollowUps(Group group, Summary summary) {
    return group.getPhase() == GroupPhase.CANCELLED
        && group.getHasCancelBatches()
        && summary.counts.getStoredCount() == 0;
  }

  private static long countUnfinished(GroupTotals counts) {
    return counts.getAddedCount()
        - counts.getDoneCount()
        - counts.getRemovedCount()
        - counts.getSkippedCount();
  }
}
