package dev.wayline.core.group;

import static dev.wayline.core.group.GroupEvent.ADDED;
import static dev.wayline.core.group.GroupEvent.ARRIVED;
import static dev.wayline.core.group.GroupEvent.BECAME_DEAD;
import static dev.wayline.core.group.GroupEvent.DONE;
import static dev.wayline.core.group.GroupEvent.LEFT_DEAD;
import static dev.wayline.core.group.GroupEvent.MOVED;
import static dev.wayline.core.group.GroupEvent.RESERVATION_ENDED;
import static dev.wayline.core.group.GroupEvent.RESERVATION_STARTED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.GroupStatus;
import dev.wayline.core.proto.Group;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.RootRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripts the races between a group's root and its members "a", "b" and "c". */
final class GroupRulesTest {
  private final Map<String, MemberCounts.Builder> allCounts = new TreeMap<>();
  private final Map<String, MemberCounts> reportedCounts = new HashMap<>();
  private Group group = Group.newBuilder().setPhase(GroupPhase.OPEN).setIsAnnounced(true).build();
  private GroupRules.Summary summary = GroupRules.Summary.EMPTY;

  @BeforeEach
  void joinMembers() {
    for (String member : List.of("a", "b", "c")) {
      var partition = PartitionRef.newBuilder().setRootKind(RootRef.Kind.QUEUE);
      allCounts.put(member, MemberCounts.newBuilder().setMember(partition));
      reportCounts(member);
    }
  }

  @Test
  void followUpThatIsReportedDoneBeforeItIsReportedAddedEndsNothing() {
    countEvents("a", ADDED, ARRIVED, MOVED);
    closeGroup();
    // The task completes at b with two follow-ups. One is done at c, and only c reports.
    countEvents("b", ARRIVED, ADDED, ADDED, DONE);
    countEvents("c", ARRIVED, DONE);
    reportCounts("c");
    assertThat(GroupRules.needsRound(group, summary)).isTrue();

    runRound(() -> {});
    assertStatus("closed", 1, 2, 0);

    countEvents("c", ARRIVED, DONE);
    reportCounts("c");
    runRound(() -> {});
    assertStatus("finished", 0, 3, 0);
  }

  @Test
  void roundWhoseRepliesAddUpByChanceEndsNothing() {
    group = GroupRules.raisePhase(group, GroupPhase.CLOSED);
    GroupRules.Summary before = summary;
    reportCounts("b");
    // An enqueue reaches a before the round does. Its task completes at b, which has replied.
    countEvents("a", ADDED, ARRIVED, MOVED);
    countEvents("b", ARRIVED, ADDED, ADDED, DONE);
    countEvents("c", ARRIVED, DONE);
    reportCounts("a");
    reportCounts("c");

    assertThat(GroupRules.isEmpty(summary)).isTrue();
    assertThat(GroupRules.decideRound(group, before, group, summary, false))
        .isInstanceOf(GroupRules.Continue.class);
  }

  @Test
  void holdCoversAFollowUpThatOnlyItsKeyKnows() {
    countEvents("a", RESERVATION_STARTED);
    closeGroup();
    runRound(() -> {});
    assertStatus("closed", 0, 0, 0);

    countEvents("a", ADDED, RESERVATION_ENDED);
    runRound(() -> {});
    assertStatus("closed", 1, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({"REMOVED, failed", "SKIPPED, finished"})
  void deadLetterKeepsTheGroupClosedUntilItIsDeleted(GroupEvent deletion, String expectedState) {
    countEvents("a", ADDED, ARRIVED, BECAME_DEAD);
    closeGroup();
    assertStatus("closed", 0, 0, 1);
    assertThat(GroupRules.needsRound(group, summary)).isFalse();

    countEvents("a", LEFT_DEAD, deletion);
    reportCounts("a");
    runRound(() -> {});
    assertStatus(expectedState, 0, 0, 0);
  }

  @Test
  void cancelDuringTheLastRoundWins() {
    group = GroupRules.raisePhase(group, GroupPhase.CLOSED);
    runRound(() -> group = GroupRules.raisePhase(group, GroupPhase.CANCELLED));

    assertStatus("cancelled", 0, 0, 0);
    assertThat(GroupRules.decideRound(group, summary, group, summary, false))
        .isEqualTo(new GroupRules.Archive());
  }

  @Test
  void cancelDuringTheRoundOfACloseNeedsItsOwnRound() {
    countEvents("a", ADDED, ARRIVED);
    group = GroupRules.raisePhase(group, GroupPhase.CLOSED);
    runRound(() -> group = GroupRules.raisePhase(group, GroupPhase.CANCELLED));

    assertThat(GroupRules.needsRound(group, summary)).isTrue();
    assertThat(GroupRules.raisePhase(group, GroupPhase.CLOSED)).isEqualTo(group);
  }

  @Test
  void openGroupNeverEndsAndFinishedGroupStaysFinished() {
    runRound(() -> {});
    assertStatus("open", 0, 0, 0);

    closeGroup();
    group = GroupRules.raisePhase(group, GroupPhase.CANCELLED);
    assertStatus("finished", 0, 0, 0);
  }

  /** Commits {@code events}, each for one message, at {@code member}. */
  private void countEvents(String member, GroupEvent... events) {
    MemberCounts.Builder memberCounts = requireNonNull(allCounts.get(member));
    for (GroupEvent event : events) {
      event.applyTo(memberCounts.getCountsBuilder(), 1);
    }
    memberCounts.setRevision(memberCounts.getRevision() + 1);
  }

  private void reportCounts(String member) {
    MemberCounts memberCounts = requireNonNull(allCounts.get(member)).build();
    summary = summary.replaceCounts(reportedCounts.put(member, memberCounts), memberCounts);
  }

  private void closeGroup() {
    group = GroupRules.raisePhase(group, GroupPhase.CLOSED);
    runRound(() -> {});
  }

  private void runRound(Runnable concurrentStep) {
    Group announced = group;
    GroupRules.Summary before = summary;
    concurrentStep.run();
    allCounts.keySet().forEach(this::reportCounts);
    group =
        GroupRules.decideRound(announced, before, group, summary, false)
                instanceof GroupRules.Continue(Group next)
            ? next
            : GroupRules.endGroup(group, summary, /* canStoreFailure= */ true);
  }

  private void assertStatus(String state, int pendingCount, int doneCount, int deadCount) {
    assertThat(
            GroupRules.describeGroup(group, summary).toBuilder()
                .clearRemovedCount()
                .clearSkippedCount()
                .clearReason()
                .build())
        .isEqualTo(
            GroupStatus.newBuilder()
                .setState(state)
                .setPendingCount(pendingCount)
                .setDoneCount(doneCount)
                .setDeadCount(deadCount)
                .build());
  }
}
