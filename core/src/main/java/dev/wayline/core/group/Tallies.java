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
import dev.wayline.core.proto.GroupCounts;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.GroupTally;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tallies of one root's members. They are resident, so counting needs no read, and a tally's
 * row changes once for each commit.
 *
 * <p>A round can overtake the reply to a join, and finds no tally then. Its phase is merged into
 * the open join. If the round reached another load of this root, its commit has fenced this one.
 */
public final class Tallies {
  private static final long CLEANUP_INTERVAL_MILLIS = 2000;

  private final Root root;
  private final CommandSender sender;
  private final TallyReporter reporter;
  private final Map<PartitionRef, Map<String, Tally>> talliesByMember = new LinkedHashMap<>(0);
  private final Map<RowKey, OpenJoin> openJoins = new HashMap<>(0);
  private final Set<Tally> changedTallies = new LinkedHashSet<>(0);
  private final Set<PartitionRef> membersToClean = new LinkedHashSet<>(0);
  private Consumer<PartitionRef> cleanupListener = _ -> {};
  private Cancellable cleanupTimer = Cancellable.NONE;

  private static final class Tally {
    final RowKey key;
    final RootId home;
    final GroupTally.Builder state;

    /** Whether a rollback may have lost the group at its home, and freed its name. */
    boolean predatesRecovery;

    Tally(Format format, GroupTally stored) {
      key = GroupIds.toRowKey(RowKind.GROUP_TALLY, stored);
      home = GroupIds.getHome(format, stored.getGroup());
      state = stored.toBuilder();
    }
  }

  private static final class OpenJoin {
    final List<Consumer<Reply>> callbacks = new ArrayList<>();
    GroupPhase phase = GroupPhase.ABSENT;
  }

  public Tallies(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
    reporter = new TallyReporter(root, sender, this::onReported);
    for (Row row : root.getTable().listResident(RowKind.GROUP_TALLY.toKey())) {
      GroupTally stored = row.getEntry().getGroupTally();
      Tally tally = addTally(stored);
      tally.predatesRecovery = stored.getReportedRevision() < root.getNumberFloor();
      if (GroupRules.predatesRecovery(stored, root.getNumberFloor())) {
        // The home can have a later revision that the store has lost, and ignores this one.
        changedTallies.add(tally);
        root.getScope().executeTask(root::requestCommit);
      } else if (stored.getRevision() > stored.getReportedRevision()) {
        reporter.reportTally(tally.home, tally.key, stored);
      }
    }
  }

  /** {@code listener} is called regularly for each member with messages of a cancelled group. */
  public void setCleanupListener(Consumer<PartitionRef> listener) {
    cleanupListener = listener;
  }

  /** Returns {@code ABSENT} if {@code member} has no tally of {@code group}. */
  public GroupPhase getPhase(PartitionRef member, String group) {
    Tally tally = getTallies(member).get(group);
    return tally == null ? GroupPhase.ABSENT : tally.state.getPhase();
  }

  /** Returns whether {@code member} has a tally of the present group named {@code group}. */
  public boolean hasJoined(PartitionRef member, String group) {
    Tally tally = getTallies(member).get(group);
    return tally != null && !tally.predatesRecovery;
  }

  /** Returns whether the follow-ups of the tasks of {@code group} join it by default. */
  public boolean isInherited(PartitionRef member, String group) {
    Tally tally = getTallies(member).get(group);
    return tally != null && tally.state.getIsInherited();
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
    Join.<String, GroupTally>runAll(
        List.copyOf(groups),
        (group, onDone, onJoinFailure) ->
            joinGroup(
                member,
                group,
                tally -> {
                  if (tally.getIsInherited()
                      || (tally.getPhase() != GroupPhase.ENDED
                          && tally.getCounts().getAddedCount() == 0)) {
                    found.add(group);
                  }
                  onDone.accept(tally);
                },
                onJoinFailure),
        _ -> onFound.accept(found),
        onFailure);
  }

  /** Returns a copy of the counts of each group of {@code member}. */
  public ImmutableMap<String, GroupCounts> getCounts(PartitionRef member) {
    return ImmutableMap.copyOf(
        Maps.transformValues(getTallies(member), tally -> tally.state.getCounts()));
  }

  public long countCancelledMessages(PartitionRef member) {
    return getTallies(member).values().stream()
        .filter(tally -> tally.state.getPhase() == GroupPhase.CANCELLED)
        .mapToLong(tally -> tally.state.getCountsOrBuilder().getStoredCount())
        .sum();
  }

  /** Returns whether the homes have committed every change of the tallies of {@code member}. */
  public boolean isReported(PartitionRef member) {
    return Iterables.all(
        getTallies(member).values(),
        tally ->
            !changedTallies.contains(tally)
                && tally.state.getRevision() == tally.state.getReportedRevision());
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
    Join.<String, GroupTally>runAll(
        List.copyOf(groups),
        (group, onTally, onJoinFailure) -> joinGroup(member, group, onTally, onJoinFailure),
        joined ->
            onJoined.accept(
                joined.stream()
                    .map(GroupTally::getPhase)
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

  /** Does nothing without a tally, which a recovery can have lost. */
  public void countEvent(PartitionRef member, String group, TallyEvent event, long count) {
    Tally tally = getTallies(member).get(group);
    if (tally != null && count > 0) {
      event.applyTo(tally.state.getCountsBuilder(), count);
      changedTallies.add(tally);
    }
  }

  /** Counts messages as removed, and keeps the first {@code reason} for the group's status. */
  public void countRemoval(PartitionRef member, String group, long count, Supplier<String> reason) {
    Tally tally = getTallies(member).get(group);
    if (tally != null
        && count > 0
        && tally.state.getRemovalReason().isEmpty()
        && tally.state.getPhase() != GroupPhase.CANCELLED
        && root.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      tally.state.setRemovalReason(reason.get());
    }
    countEvent(member, group, TallyEvent.REMOVED, count);
  }

  /** Counts the follow-ups that name a group, from their serialized {@link FollowUps}. */
  public void countFollowUps(PartitionRef member, ByteString followUps) {
    for (FollowUps.GroupShare share :
        Envelope.parseVerified(followUps, FollowUps.parser()).getGroupSharesList()) {
      countEvent(member, share.getGroup(), TallyEvent.ADDED, share.getMessageCount());
    }
  }

  /** Applies the phase of a round, and returns the tally once that is committed. */
  public void answerRound(Call call) {
    GroupTally announced = call.getCommand().getSyncTally();
    OpenJoin join = openJoins.get(GroupIds.toRowKey(RowKind.GROUP_TALLY, announced));
    if (join != null) {
      join.phase = GroupRules.mergePhases(join.phase, announced.getPhase());
    }
    Reply.Builder reply = Reply.newBuilder();
    Tally tally = findTally(announced);
    if (tally != null && announced.getPhase() == GroupPhase.ENDED) {
      removeTally(tally);
    } else if (tally != null) {
      tally.state.setPhase(GroupRules.mergePhases(tally.state.getPhase(), announced.getPhase()));
      requestCleanup(tally);
      reply.setGroupTally(changedTallies.remove(tally) ? saveRevision(tally) : putRow(tally));
    }
    root.confirmReply(call, reply.build());
  }

  public void prepareCommit() {
    if (!changedTallies.isEmpty()) {
      changedTallies.forEach(this::saveRevision);
      changedTallies.clear();
    }
  }

  /**
   * Loads the moved homes of closed groups, whose previous owners may have been about to end them.
   */
  public void onOwnersChanged(Predicate<RootId> hasMoved) {
    talliesByMember.values().stream()
        .flatMap(tallies -> tallies.values().stream())
        .filter(tally -> tally.state.getPhase() != GroupPhase.OPEN)
        .map(tally -> tally.home)
        .distinct()
        .filter(hasMoved)
        .forEach(sender::requestLoad);
  }

  public boolean hasBackgroundWork() {
    return reporter.isReporting() || !membersToClean.isEmpty();
  }

  /** A join that was already open may have reached the home before the group's creation. */
  private void joinGroup(
      PartitionRef member,
      String group,
      Consumer<GroupTally> onTally,
      Consumer<Failure> onFailure) {
    GroupTally request = GroupTally.newBuilder().setGroup(group).setMember(member).build();
    boolean wasOpen = openJoins.containsKey(GroupIds.toRowKey(RowKind.GROUP_TALLY, request));
    shareJoin(
        request,
        tally -> {
          if (wasOpen && !hasJoined(member, group)) {
            shareJoin(request, onTally, onFailure);
          } else {
            onTally.accept(tally);
          }
        },
        onFailure);
  }

  private void shareJoin(
      GroupTally request, Consumer<GroupTally> onTally, Consumer<Failure> onFailure) {
    PartitionRef member = request.getMember();
    String group = request.getGroup();
    if (hasJoined(member, group)) {
      onTally.accept(requireNonNull(getTallies(member).get(group)).state.build());
      return;
    }
    RowKey key = GroupIds.toRowKey(RowKind.GROUP_TALLY, request);
    if (!openJoins.containsKey(key)) {
      if (!root.getStorage().stateMemory().tryAdmitGrowth(0, root.getLoop().getMonotonicMillis())) {
        onFailure.accept(
            Failures.create(
                FailureCode.OVERLOADED,
                "The server has no memory for group \"" + group + "\"; retry"));
        return;
      }
      sender.sendCommand(
          GroupIds.getHome(root.getFormat(), group),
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
            Tally known = getTallies(member).get(group);
            GroupTally.Builder tally = reply.getGroupTally().toBuilder().setPhase(join.phase);
            onTally.accept(
                (known == null ? tally : tally.setCounts(known.state.getCounts())).build());
          }
        });
  }

  private void finishJoin(GroupTally request, Reply reply) {
    RowKey key = GroupIds.toRowKey(RowKind.GROUP_TALLY, request);
    OpenJoin join = requireNonNull(openJoins.remove(key));
    join.phase = GroupRules.mergePhases(join.phase, reply.getGroupTally().getPhase());
    Tally previous = getTallies(request.getMember()).get(request.getGroup());
    if (reply.getGroupTally().hasMember() && join.phase != GroupPhase.ENDED) {
      adoptTally(reply.getGroupTally().toBuilder().setPhase(join.phase), previous);
    } else if (previous != null && !reply.hasFailure()) {
      dropTallyOfAbsentGroup(previous);
    }
    join.callbacks.forEach(callback -> callback.accept(reply));
  }

  /** {@code previous} is the member's tally of that name from before a recovery. */
  private void adoptTally(GroupTally.Builder joined, @Nullable Tally previous) {
    if (previous == null) {
      putRow(addTally(joined.build()));
      return;
    }
    if (previous.state.getNonce() != joined.getNonce()) {
      // Messages have only the name, so those of the lost group end as part of the new one.
      GroupCounts counts = previous.state.getCounts();
      joined.setCounts(
          counts.toBuilder()
              .setAddedCount(counts.getStoredCount())
              .clearDoneCount()
              .clearRemovedCount()
              .clearSkippedCount());
      previous.state.clear().mergeFrom(joined.build());
    }
    previous.state.setPhase(GroupRules.mergePhases(previous.state.getPhase(), joined.getPhase()));
    previous.predatesRecovery = false;
    requestCleanup(previous);
    changedTallies.add(previous);
    putRow(previous);
  }

  private void onReported(GroupTally reported, boolean hasGroupEnded) {
    Tally tally = findTally(reported);
    if (tally != null && hasGroupEnded) {
      dropTallyOfAbsentGroup(tally);
    } else if (tally != null) {
      tally.state.setReportedRevision(reported.getRevision());
      putRow(tally);
    }
  }

  /** The messages of a lost group stay counted, for a new group that takes its name. */
  private void dropTallyOfAbsentGroup(Tally tally) {
    if (!tally.predatesRecovery || tally.state.getCountsOrBuilder().getStoredCount() == 0) {
      removeTally(tally);
    }
  }

  private GroupTally saveRevision(Tally tally) {
    tally.state.setRevision(Math.max(tally.state.getRevision(), root.getNumberFloor()) + 1);
    GroupTally saved = putRow(tally);
    root.afterCommit(() -> reporter.reportTally(tally.home, tally.key, saved));
    return saved;
  }

  private GroupTally putRow(Tally tally) {
    GroupTally saved = tally.state.build();
    root.getTable().putResident(tally.key, Entry.newBuilder().setGroupTally(saved).build());
    return saved;
  }

  private Tally addTally(GroupTally stored) {
    Tally tally = new Tally(root.getFormat(), stored);
    talliesByMember
        .computeIfAbsent(stored.getMember(), _ -> new LinkedHashMap<>())
        .put(stored.getGroup(), tally);
    requestCleanup(tally);
    return tally;
  }

  private void removeTally(Tally tally) {
    getTallies(tally.state.getMember()).remove(tally.state.getGroup());
    talliesByMember.remove(tally.state.getMember(), Map.of());
    changedTallies.remove(tally);
    root.getTable().removeResident(tally.key);
  }

  private void requestCleanup(Tally tally) {
    if (tally.state.getPhase() == GroupPhase.CANCELLED
        && membersToClean.add(tally.state.getMember())) {
      cleanupTimer.cancel();
      cleanupTimer = root.getScope().scheduleTask(0, this::runCleanup);
    }
  }

  private void runCleanup() {
    membersToClean.removeIf(member -> countCancelledMessages(member) == 0);
    if (!membersToClean.isEmpty()) {
      cleanupTimer = root.getScope().scheduleTask(CLEANUP_INTERVAL_MILLIS, this::runCleanup);
      List.copyOf(membersToClean).forEach(cleanupListener);
    }
  }

  private @Nullable Tally findTally(GroupTally other) {
    Tally tally = getTallies(other.getMember()).get(other.getGroup());
    return tally != null && tally.state.getNonce() == other.getNonce() ? tally : null;
  }

  private Map<String, Tally> getTallies(PartitionRef member) {
    return talliesByMember.getOrDefault(member, Map.of());
  }
}
