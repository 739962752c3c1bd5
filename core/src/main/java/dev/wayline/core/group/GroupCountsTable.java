package dev.wayline.core.group;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.GroupTotals;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.MemberCountsOrBuilder;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The count records of one root's members. They are resident, so counting needs no read, and a
 * count record's row changes once for each commit.
 *
 * <p>A round can overtake the reply to a join, and finds no count record then. Its phase is merged
 * into the open join. If the round reached another load of this root, its commit has fenced this
 * one.
 */
public final class GroupCountsTable implements StateMachine {
  private static final long CLEANUP_INTERVAL_MILLIS = 2000;

  private final Root root;
  private final CommandSender sender;
  private final GroupCountsReporter reporter;
  private final Map<PartitionRef, Map<String, GroupCounts>> countsByMember = new LinkedHashMap<>(0);
  private final Map<RowKey, OpenJoin> openJoins = new HashMap<>(0);
  private final Set<GroupCounts> changedCounts = new LinkedHashSet<>(0);
  private final Set<PartitionRef> membersToClean = new LinkedHashSet<>(0);
  private Consumer<PartitionRef> cleanupListener = _ -> {};
  private @Nullable LongFunction<BooleanSupplier> relayTracker;
  private Cancellable cleanupTimer = Cancellable.NONE;

  private static final class GroupCounts {
    final RowKey key;
    final RootId groupRoot;
    final MemberCounts.Builder state;

    /** Whether a rollback may have lost the group at its group root, and freed its name. */
    boolean predatesRecovery;

    /** Whether the messages that the member had sent at this revision have arrived. */
    @Nullable BooleanSupplier relayCheck;

    GroupCounts(Format format, MemberCounts stored) {
      key = GroupIds.toRowKey(RowKind.MEMBER_COUNTS, stored);
      groupRoot = GroupIds.getGroupRoot(format, stored.getGroup());
      state = stored.toBuilder();
    }

    boolean isRedriving() {
      return state.getCountsOrBuilder().getRedrivingCount() > 0;
    }
  }

  private static final class OpenJoin {
    final List<Consumer<Reply>> callbacks = new ArrayList<>();
    GroupPhase phase = GroupPhase.ABSENT;
    long redriveNumber;
  }

  public GroupCountsTable(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
    reporter = new GroupCountsReporter(root, sender, this::onReported);
    for (Row row : root.getTable().listResident(RowKind.MEMBER_COUNTS.toKey())) {
      MemberCounts stored = row.getEntry().getMemberCounts();
      GroupCounts groupCounts = addCounts(stored);
      groupCounts.predatesRecovery = stored.getReportedRevision() < root.getNumberFloor();
      if (GroupRules.predatesRecovery(stored, root.getNumberFloor())) {
        // The group root can have a later revision that the store has lost, and ignores this one.
        changedCounts.add(groupCounts);
        root.getScope().executeTask(root::requestCommit);
      } else if (stored.getRevision() > stored.getReportedRevision()) {
        reporter.reportCounts(groupCounts.groupRoot, groupCounts.key, stored);
      }
    }
  }

  /** {@code listener} is called regularly for each member with messages to cancel or to redrive. */
  public void setCleanupListener(Consumer<PartitionRef> listener) {
    cleanupListener = listener;
  }

  /** {@code tracker} returns a check of whether what a source has sent so far has arrived. */
  public void setRelayTracker(LongFunction<BooleanSupplier> tracker) {
    relayTracker = tracker;
  }

  /** Returns {@code ABSENT} if {@code member} has no count record of {@code group}. */
  public GroupPhase getPhase(PartitionRef member, String group) {
    GroupCounts groupCounts = getCountsByGroup(member).get(group);
    return groupCounts == null ? GroupPhase.ABSENT : groupCounts.state.getPhase();
  }

  /** Returns a view of the count record, or an empty one if {@code member} has none. */
  public MemberCountsOrBuilder getRecord(PartitionRef member, String group) {
    GroupCounts groupCounts = getCountsByGroup(member).get(group);
    return groupCounts == null ? MemberCounts.getDefaultInstance() : groupCounts.state;
  }

  /** Returns the {@code redrive_number} of each group that may have dead letters to redrive. */
  public Map<String, Long> listOpenRedrives(PartitionRef member) {
    Map<String, Long> numbersByGroup = new LinkedHashMap<>(0);
    getCountsByGroup(member)
        .forEach(
            (group, groupCounts) -> {
              if (groupCounts.isRedriving()) {
                numbersByGroup.put(group, groupCounts.state.getRedriveNumber());
              }
            });
    return numbersByGroup;
  }

  /** Returns whether {@code member} has a count record of the present group named {@code group}. */
  public boolean hasJoined(PartitionRef member, String group) {
    GroupCounts groupCounts = getCountsByGroup(member).get(group);
    return groupCounts != null && !groupCounts.predatesRecovery;
  }

  /** Makes {@code group} fail, unless it has ended: it relies on work from before a recovery. */
  public void recordLoss(PartitionRef member, String group) {
    GroupCounts groupCounts = getCountsByGroup(member).get(group);
    if (groupCounts != null && groupCounts.state.getRemovalReason().isEmpty()) {
      groupCounts.state.setRemovalReason(GroupRules.LOSS_REASON);
      changedCounts.add(groupCounts);
    }
  }

  /** Returns whether the follow-ups of the tasks of {@code group} join it by default. */
  public boolean isInherited(PartitionRef member, String group) {
    GroupCounts groupCounts = getCountsByGroup(member).get(group);
    return groupCounts != null && groupCounts.state.getIsInherited();
  }

  /**
   * Joins {@code groups}, and reports those that cannot have a message which {@code member} added
   * below feature level 4: a newer or absent group, or one to which it has added none.
   */
  public void findGroupsWithoutOlderMessages(
      PartitionRef member,
      Collection<String> groups,
      Consumer<Set<String>> onFound,
      Consumer<Failure> onFailure) {
    Set<String> found = new HashSet<>();
    Join.<String, MemberCounts>runAll(
        List.copyOf(groups),
        (group, onDone, onJoinFailure) ->
            joinGroup(
                member,
                group,
                memberCounts -> {
                  if (memberCounts.getIsInherited()
                      || (memberCounts.getPhase() != GroupPhase.ENDED
                          && memberCounts.getCounts().getAddedCount() == 0)) {
                    found.add(group);
                  }
                  onDone.accept(memberCounts);
                },
                onJoinFailure),
        _ -> onFound.accept(found),
        onFailure);
  }

  /** Returns a copy of the counts of each group of {@code member}. */
  public ImmutableMap<String, GroupTotals> getCounts(PartitionRef member) {
    return ImmutableMap.copyOf(
        Maps.transformValues(
            getCountsByGroup(member), groupCounts -> groupCounts.state.getCounts()));
  }

  public long countCancelledMessages(PartitionRef member) {
    return getCountsByGroup(member).values().stream()
        .filter(groupCounts -> groupCounts.state.getPhase() == GroupPhase.CANCELLED)
        .mapToLong(groupCounts -> groupCounts.state.getCountsOrBuilder().getStoredCount())
        .sum();
  }

  /**
   * Returns whether the group roots have committed every change of the count records of {@code
   * member}.
   */
  public boolean isReported(PartitionRef member) {
    return Iterables.all(
        getCountsByGroup(member).values(),
        groupCounts ->
            !changedCounts.contains(groupCounts)
                && groupCounts.state.getRevision() == groupCounts.state.getReportedRevision());
  }

  /**
   * Makes {@code member} a member of those of {@code groups} that have not ended. The callback gets
   * a refusal if a group then is not open. A group can close before the callback runs, so {@link
   * #areOpen} still decides.
   */
  public void joinGroups(
      PartitionRef member,
      Collection<String> groups,
      Consumer<Outcome> onJoined,
      Consumer<Failure> onFailure) {
    Join.<String, MemberCounts>runAll(
        List.copyOf(groups),
        (group, onCounts, onJoinFailure) -> joinGroup(member, group, onCounts, onJoinFailure),
        joined ->
            onJoined.accept(
                joined.stream()
                    .map(MemberCounts::getPhase)
                    .map(GroupRules::decideAdmission)
                    .filter(Outcomes::isRefusal)
                    .findFirst()
                    .orElse(Outcomes.ACCEPTED)),
        onFailure);
  }

  public boolean areOpen(PartitionRef member, Collection<String> groups) {
    return Iterables.all(
        groups, group -> hasJoined(member, group) && getPhase(member, group) == GroupPhase.OPEN);
  }

  /** Does nothing without a count record, which a recovery can have lost. */
  public void countEvent(PartitionRef member, String group, GroupEvent event, long count) {
    GroupCounts groupCounts = getCountsByGroup(member).get(group);
    if (groupCounts != null && count > 0) {
      event.applyTo(groupCounts.state.getCountsBuilder(), count);
      changedCounts.add(groupCounts);
    }
  }

  /** Counts messages as removed, and keeps the first {@code reason} for the group's status. */
  public void countRemoval(PartitionRef member, String group, long count, Supplier<String> reason) {
    GroupCounts groupCounts = getCountsByGroup(member).get(group);
    if (groupCounts != null
        && count > 0
        && groupCounts.state.getRemovalReason().isEmpty()
        && groupCounts.state.getPhase() != GroupPhase.CANCELLED
        && root.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      groupCounts.state.setRemovalReason(reason.get());
    }
    countEvent(member, group, GroupEvent.REMOVED, count);
  }

  /** Counts the follow-ups that name a group, from their serialized {@link FollowUps}. */
  public void countFollowUps(PartitionRef member, ByteString followUps) {
    for (FollowUps.GroupShare share :
        Envelope.parseVerified(followUps, FollowUps.parser()).getGroupSharesList()) {
      countEvent(member, share.getGroup(), GroupEvent.ADDED, share.getMessageCount());
    }
  }

  /** Applies the phase of a round, and returns the count record once that is committed. */
  @Override
  public void applyCall(Call call) {
    MemberCounts announced = call.getCommand().getSyncCounts();
    OpenJoin join = openJoins.get(GroupIds.toRowKey(RowKind.MEMBER_COUNTS, announced));
    if (join != null) {
      join.phase = GroupRules.mergePhases(join.phase, announced.getPhase());
      join.redriveNumber = Math.max(join.redriveNumber, announced.getRedriveNumber());
    }
    Reply.Builder reply = Reply.newBuilder();
    GroupCounts groupCounts = findCounts(announced);
    if (groupCounts != null && announced.getPhase() == GroupPhase.ENDED) {
      removeCounts(groupCounts);
    } else if (groupCounts != null) {
      groupCounts.state.setPhase(
          GroupRules.mergePhases(groupCounts.state.getPhase(), announced.getPhase()));
      startRedrive(groupCounts, announced.getRedriveNumber());
      requestCleanup(groupCounts);
      if (groupCounts.state.getRevision() > 0 && tryAddMemberName(groupCounts.state)) {
        changedCounts.add(groupCounts);
      }
      reply.setMemberCounts(
          changedCounts.remove(groupCounts) ? saveRevision(groupCounts) : putRow(groupCounts));
    }
    if (call.getCommand().getChecksOutbox()) {
      reply.setHasRelayedMessages(groupCounts == null || hasRelayedMessages(groupCounts));
    }
    root.confirmReply(call, reply.build());
  }

  /** Each follow-up or move of the group changes the count record, and so starts a new check. */
  private boolean hasRelayedMessages(GroupCounts groupCounts) {
    if (groupCounts.relayCheck == null) {
      groupCounts.relayCheck =
          requireNonNull(relayTracker).apply(groupCounts.state.getMember().getHigh());
    }
    return groupCounts.relayCheck.getAsBoolean();
  }

  @Override
  public void prepareCommit() {
    if (!changedCounts.isEmpty()) {
      changedCounts.forEach(this::saveRevision);
      changedCounts.clear();
    }
  }

  /**
   * Loads the moved roots of closed groups, whose previous owners may have been about to end them.
   */
  @Override
  public void onOwnersChanged(Predicate<RootId> hasMoved) {
    countsByMember.values().stream()
        .flatMap(allCounts -> allCounts.values().stream())
        .filter(groupCounts -> groupCounts.state.getPhase() != GroupPhase.OPEN)
        .map(groupCounts -> groupCounts.groupRoot)
        .distinct()
        .filter(hasMoved)
        .forEach(sender::requestLoad);
  }

  @Override
  public boolean hasBackgroundWork() {
    return reporter.isReporting() || !membersToClean.isEmpty();
  }

  /** A join that was already open may have reached the group root before the group's creation. */
  private void joinGroup(
      PartitionRef member,
      String group,
      Consumer<MemberCounts> onCounts,
      Consumer<Failure> onFailure) {
    MemberCounts request = MemberCounts.newBuilder().setGroup(group).setMember(member).build();
    boolean wasOpen = openJoins.containsKey(GroupIds.toRowKey(RowKind.MEMBER_COUNTS, request));
    shareJoin(
        request,
        memberCounts -> {
          if (wasOpen && !hasJoined(member, group)) {
            shareJoin(request, onCounts, onFailure);
          } else {
            onCounts.accept(memberCounts);
          }
        },
        onFailure);
  }

  private void shareJoin(
      MemberCounts request, Consumer<MemberCounts> onCounts, Consumer<Failure> onFailure) {
    PartitionRef member = request.getMember();
    String group = request.getGroup();
    if (hasJoined(member, group)) {
      onCounts.accept(requireNonNull(getCountsByGroup(member).get(group)).state.build());
      return;
    }
    RowKey key = GroupIds.toRowKey(RowKind.MEMBER_COUNTS, request);
    if (!openJoins.containsKey(key)) {
      if (!root.getStorage().stateMemory().tryAdmitGrowth(0, root.getLoop().getMonotonicMillis())) {
        onFailure.accept(
            Failures.create(
                FailureCode.OVERLOADED,
                "The server has no memory for group \"" + group + "\"; retry"));
        return;
      }
      sender.sendCommand(
          GroupIds.getGroupRoot(root.getFormat(), group),
          Command.newBuilder().setGroup(group).setJoinGroup(member),
          root.getScope().guardCallback(reply -> finishJoin(request, reply)));
    }
    OpenJoin join = openJoins.computeIfAbsent(key, _ -> new OpenJoin());
    join.callbacks.add(
        reply -> {
          if (reply.hasFailure()) {
            onFailure.accept(reply.getFailure());
          } else {
            // After a recovery, the member can have counts from before this join.
            GroupCounts known = getCountsByGroup(member).get(group);
            MemberCounts.Builder memberCounts =
                reply.getMemberCounts().toBuilder().setPhase(join.phase);
            onCounts.accept(
                (known == null ? memberCounts : memberCounts.setCounts(known.state.getCounts()))
                    .build());
          }
        });
  }

  private void finishJoin(MemberCounts request, Reply reply) {
    RowKey key = GroupIds.toRowKey(RowKind.MEMBER_COUNTS, request);
    OpenJoin join = requireNonNull(openJoins.remove(key));
    join.phase = GroupRules.mergePhases(join.phase, reply.getMemberCounts().getPhase());
    GroupCounts previous = getCountsByGroup(request.getMember()).get(request.getGroup());
    if (reply.getMemberCounts().hasMember() && join.phase != GroupPhase.ENDED) {
      long redriveNumber = Math.max(join.redriveNumber, reply.getMemberCounts().getRedriveNumber());
      adoptCounts(
          reply.getMemberCounts().toBuilder().setPhase(join.phase).setRedriveNumber(redriveNumber),
          previous);
    } else if (previous != null && !reply.hasFailure()) {
      dropCountsOfAbsentGroup(previous);
    }
    join.callbacks.forEach(callback -> callback.accept(reply));
  }

  /** {@code previous} is the member's count record of that name from before a recovery. */
  private void adoptCounts(MemberCounts.Builder joined, @Nullable GroupCounts previous) {
    if (previous == null) {
      putRow(addCounts(joined.build()));
      return;
    }
    if (previous.state.getNonce() != joined.getNonce()) {
      // Messages have only the name, so those of the lost group end as part of the new one.
      GroupTotals counts = previous.state.getCounts();
      joined.setCounts(
          counts.toBuilder()
              .setAddedCount(counts.getStoredCount())
              .clearDoneCount()
              .clearRemovedCount()
              .clearSkippedCount());
      previous.state.clear().mergeFrom(joined.build());
      if (root.getFormat().getRecoveryGeneration() > 0) {
        recordLoss(joined.getMember(), joined.getGroup());
      }
    }
    previous.state.setPhase(GroupRules.mergePhases(previous.state.getPhase(), joined.getPhase()));
    previous.predatesRecovery = false;
    requestCleanup(previous);
    changedCounts.add(previous);
    putRow(previous);
  }

  private void onReported(MemberCounts reported, boolean hasGroupEnded) {
    GroupCounts groupCounts = findCounts(reported);
    if (groupCounts != null && hasGroupEnded) {
      dropCountsOfAbsentGroup(groupCounts);
    } else if (groupCounts != null) {
      groupCounts.state.setReportedRevision(reported.getRevision());
      putRow(groupCounts);
    }
  }

  /** The messages of a lost group stay counted, for a new group that takes its name. */
  private void dropCountsOfAbsentGroup(GroupCounts groupCounts) {
    if (!groupCounts.predatesRecovery
        || groupCounts.state.getCountsOrBuilder().getStoredCount() == 0) {
      removeCounts(groupCounts);
    }
  }

  private void startRedrive(GroupCounts groupCounts, long redriveNumber) {
    MemberCounts.Builder state = groupCounts.state;
    if (redriveNumber > state.getRedriveNumber()) {
      state.setRedriveNumber(redriveNumber);
      if (state.getCounts().getDeadCount() > 0) {
        state.getCountsBuilder().setRedrivingCount(state.getCounts().getDeadCount());
        changedCounts.add(groupCounts);
      }
    }
  }

  /** A member's reference has only a digest, but its resident row has its name. */
  private boolean tryAddMemberName(MemberCounts.Builder state) {
    if (!state.getMemberName().isEmpty()
        || !root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      return false;
    }
    RowKind kind = GroupIds.isGroup(state.getMember()) ? RowKind.GROUP : RowKind.PARTITION;
    Entry row =
        root.getTable().getResident(kind.toKey().withDigest(GroupIds.getDigest(state.getMember())));
    if (row != null) {
      state.setMemberName(
          row.hasGroup() ? row.getGroup().getName() : row.getPartition().getQueue().getName());
    }
    return !state.getMemberName().isEmpty();
  }

  private MemberCounts saveRevision(GroupCounts groupCounts) {
    tryAddMemberName(groupCounts.state);
    groupCounts.relayCheck = null;
    groupCounts.state.setRevision(
        Math.max(groupCounts.state.getRevision(), root.getNumberFloor()) + 1);
    MemberCounts saved = putRow(groupCounts);
    root.afterCommit(() -> reporter.reportCounts(groupCounts.groupRoot, groupCounts.key, saved));
    return saved;
  }

  private MemberCounts putRow(GroupCounts groupCounts) {
    MemberCounts saved = groupCounts.state.build();
    root.getTable().putResident(groupCounts.key, Entry.newBuilder().setMemberCounts(saved).build());
    return saved;
  }

  private GroupCounts addCounts(MemberCounts stored) {
    GroupCounts groupCounts = new GroupCounts(root.getFormat(), stored);
    countsByMember
        .computeIfAbsent(stored.getMember(), _ -> new LinkedHashMap<>())
        .put(stored.getGroup(), groupCounts);
    requestCleanup(groupCounts);
    return groupCounts;
  }

  private void removeCounts(GroupCounts groupCounts) {
    getCountsByGroup(groupCounts.state.getMember()).remove(groupCounts.state.getGroup());
    countsByMember.remove(groupCounts.state.getMember(), Map.of());
    changedCounts.remove(groupCounts);
    root.getTable().removeResident(groupCounts.key);
  }

  private void requestCleanup(GroupCounts groupCounts) {
    if (groupCounts.state.getPhase() == GroupPhase.CANCELLED || groupCounts.isRedriving()) {
      membersToClean.add(groupCounts.state.getMember());
      cleanupTimer.cancel();
      cleanupTimer = root.getScope().scheduleTask(0, this::runCleanup);
    }
  }

  private void runCleanup() {
    membersToClean.removeIf(
        member -> countCancelledMessages(member) == 0 && listOpenRedrives(member).isEmpty());
    if (!membersToClean.isEmpty()) {
      cleanupTimer = root.getScope().scheduleTask(CLEANUP_INTERVAL_MILLIS, this::runCleanup);
      List.copyOf(membersToClean).forEach(cleanupListener);
    }
  }

  private @Nullable GroupCounts findCounts(MemberCounts other) {
    GroupCounts groupCounts = getCountsByGroup(other.getMember()).get(other.getGroup());
    return groupCounts != null && groupCounts.state.getNonce() == other.getNonce()
        ? groupCounts
        : null;
  }

  private Map<String, GroupCounts> getCountsByGroup(PartitionRef member) {
    return countsByMember.getOrDefault(member, Map.of());
  }
}
