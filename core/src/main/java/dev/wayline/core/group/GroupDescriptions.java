package dev.wayline.core.group;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupQueueCounts;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Group;
import dev.wayline.core.proto.GroupTotals;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.RootView;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collector;

/** What an operator is shown of a group, as functions of its row and its members' count records. */
public final class GroupDescriptions {
  /** Applies to the queues, and to the awaited groups, of one description. */
  private static final int MAX_NAME_COUNT = 100;

  private static final int MAX_AWAITED_MEMBER_COUNT = 4;
  private static final int MAX_STATUS_GROUP_COUNT = 50;

  private GroupDescriptions() {}

  /** Selects the groups of a server's status: those with dead letters, and then the oldest. */
  public static Collector<GroupDescription, ?, List<GroupDescription>> selectMostUrgent() {
    return Comparators.least(
        MAX_STATUS_GROUP_COUNT,
        Comparator.comparing((GroupDescription group) -> group.getStatus().getDeadCount() == 0)
            .thenComparing(group -> !group.hasCreatedTimeMs())
            .thenComparingLong(GroupDescription::getCreatedTimeMs));
  }

  /** Returns the cluster time, or 0 below feature level 4. */
  static long readStorableTime(RootView root) {
    return root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5)
        ? root.getClusterTimeMillis()
        : 0;
  }

  /** Returns the fields that a listing has. */
  static GroupDescription summarizeGroup(Group group, GroupRules.Summary summary, long wallMillis) {
    GroupDescription.Builder description =
        GroupDescription.newBuilder().setStatus(GroupRules.describeGroup(group, summary));
    if (group.getCreatedWallMs() != 0) {
      description
          .setCreatedTimeMs(group.getCreatedWallMs())
          .setAgeMs(getAgeMillis(group, wallMillis));
    }
    if (group.getClosedWallMs() != 0) {
      description.setClosedTimeMs(group.getClosedWallMs());
    }
    if (group.getEndedWallMs() != 0) {
      description.setEndedTimeMs(group.getEndedWallMs());
    }
    return description.build();
  }

  /** A group from before feature level 4 counts as created at the epoch. */
  static long getAgeMillis(Group group, long wallMillis) {
    return Math.max(0, wallMillis - group.getCreatedWallMs());
  }

  /** Returns the description if {@code command} asks for it, and otherwise the status. */
  static Reply createReply(
      RootView root,
      Command command,
      Group group,
      GroupRules.Summary summary,
      Collection<MemberCounts> members) {
    if (!command.hasDescribeGroup()) {
      return Reply.newBuilder().setGroupStatus(GroupRules.describeGroup(group, summary)).build();
    }
    GroupDescription.Builder description =
        summarizeGroup(group, summary, root.getClusterTimeMillis()).toBuilder();
    if (group.hasFinalCounts()) {
      return Reply.newBuilder()
          .setGroupDescription(description.addAllQueues(group.getFinalQueueCountsList()))
          .build();
    }
    members.stream()
        .filter(
            member ->
                GroupIds.isGroup(member.getMember())
                    && member.getCounts().getReservationCount() > 0)
        .map(MemberCounts::getMemberName)
        .collect(Comparators.least(MAX_NAME_COUNT, GroupIds.NAME_ORDER))
        .forEach(description::addAwaitedGroups);
    return Reply.newBuilder()
        .setGroupDescription(description.addAllQueues(countByQueue(members)))
        .addAllAwaitedMembers(selectAwaitedMembers(members))
        .build();
  }

  static List<GroupQueueCounts> countByQueue(Collection<MemberCounts> members) {
    Map<String, GroupQueueCounts.Builder> countsByQueue = new HashMap<>();
    for (MemberCounts member : Iterables.filter(members, GroupDescriptions::isNamedPartition)) {
      GroupTotals counts = member.getCounts();
      long deadCount = GroupRules.countDead(counts);
      GroupQueueCounts.Builder sum =
          countsByQueue.computeIfAbsent(
              member.getMemberName(), queue -> GroupQueueCounts.newBuilder().setQueue(queue));
      sum.setPendingCount(sum.getPendingCount() + counts.getStoredCount() - deadCount)
          .setDoneCount(sum.getDoneCount() + counts.getDoneCount())
          .setDeadCount(sum.getDeadCount() + deadCount)
          .setRemovedCount(sum.getRemovedCount() + counts.getRemovedCount())
          .setSkippedCount(sum.getSkippedCount() + counts.getSkippedCount());
    }
    return countsByQueue.values().stream()
        .map(GroupQueueCounts.Builder::build)
        .collect(
            Comparators.least(
                MAX_NAME_COUNT,
                Comparator.comparing((GroupQueueCounts queue) -> queue.getDeadCount() == 0)
                    .thenComparing(queue -> queue.getPendingCount() == 0)
                    .thenComparing(GroupQueueCounts::getQueue, GroupIds.NAME_ORDER)));
  }

  private static List<MemberCounts> selectAwaitedMembers(Collection<MemberCounts> members) {
    return members.stream()
        .filter(member -> isNamedPartition(member) && member.getCounts().getStoredCount() > 0)
        .collect(
            Comparators.greatest(
                MAX_AWAITED_MEMBER_COUNT,
                Comparator.comparingLong(
                        (MemberCounts member) -> GroupRules.countDead(member.getCounts()))
                    .thenComparingLong(member -> member.getCounts().getStoredCount())));
  }

  /** A partition that has joined the group and has had none of its messages has no name. */
  private static boolean isNamedPartition(MemberCounts member) {
    return !GroupIds.isGroup(member.getMember()) && !member.getMemberName().isEmpty();
  }
}
