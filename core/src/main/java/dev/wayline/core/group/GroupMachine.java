package dev.wayline.core.group;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Group;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group in its group root, from its creation until every member has dropped its count record. A
 * close, a cancel and a read each wait for a round that starts after them, and concurrent ones
 * share it.
 */
final class GroupMachine {
  private static final int ROUND_CONCURRENCY = 256;

  /** A report postpones the idle deadline only in these steps, so the row rarely changes. */
  private static final long DEADLINE_STEP_MILLIS = 3_600_000;

  private static final long LOSS_CHECK_INTERVAL_MILLIS = 2000;

  private final Context context;
  private final Root root;
  private final RowKey key;
  private final Map<RowKey, MemberCounts> countsByKey = new LinkedHashMap<>();
  private Deque<Call> waitingCalls = new ArrayDeque<>(0);
  private GroupRules.Summary summary = GroupRules.Summary.EMPTY;
  private boolean isInRound;
  private boolean isLossCheckDelayed;

  /** The counts with which a round has found none of the group's messages in an outbox. */
  private GroupRules.@Nullable Summary relayedSummary;

  /**
   * What the groups of one root share.
   *
   * @param outbox takes serialized {@link FollowUps}, and the hash of their source
   * @param onArchived takes the name of a group that has no resident row any more
   */
  record Context(
      Root root,
      CommandSender sender,
      GroupCountsTable groupCountsTable,
      RetainedRows retained,
      FollowUpReader followUpReader,
      ObjLongConsumer<ByteString> outbox,
      Consumer<String> onArchived) {}

  GroupMachine(Context context, RowKey key) {
    this.context = context;
    this.root = context.root;
    this.key = key;
  }

  Group getGroup() {
    return getEntry().getGroup();
  }

  GroupStatus getStatus() {
    return GroupRules.describeGroup(getGroup(), summary);
  }

  GroupRules.Summary getSummary() {
    return summary;
  }

  boolean hasMembers() {
    return !countsByKey.isEmpty();
  }

  void loadCounts(RowKey memberKey, MemberCounts memberCounts) {
    summary = summary.replaceCounts(countsByKey.put(memberKey, memberCounts), memberCounts);
  }

  /** Adds a member unless the group has ended, and returns its initial count record. */
  MemberCounts addMember(PartitionRef member) {
    MemberCounts memberCounts = createCounts(getGroup(), member);
    recordCounts(memberCounts);
    return memberCounts;
  }

  /** Stores {@code memberCounts} unless a newer one of its member is known. */
  void recordCounts(MemberCounts memberCounts) {
    RowKey memberKey = GroupIds.toRowKey(RowKind.GROUP_MEMBER, memberCounts);
    MemberCounts known = countsByKey.get(memberKey);
    if (getGroup().hasFinalCounts()
        || (known != null && known.getRevision() >= memberCounts.getRevision())) {
      return;
    }
    loadCounts(memberKey, memberCounts);
    root.getTable()
        .putResident(memberKey, Entry.newBuilder().setMemberCounts(memberCounts).build());
    recordFailure(memberCounts.getRemovalReason());
    if (getEntry().getDeadlineMs() < root.getClockMillis() + Limits.GROUP_RETENTION_MILLIS) {
      putGroup(getGroup());
    }
    startRoundIfNeeded();
  }

  /** No count can prove that a rollback has lost none of the group's enqueues or members. */
  void failIfRecovered() {
    if (!getGroup().hasFinalCounts() && GroupRules.predatesRecovery(getGroup(), root.getFormat())) {
      recordFailure(GroupRules.LOSS_REASON);
      if (countsByKey.values().stream()
          .anyMatch(counts -> GroupRules.predatesRecovery(counts, root.getNumberFloor()))) {
        // A lost member reports nothing, so only a round finds that its messages are gone.
        putGroup(getGroup().toBuilder().setIsAnnounced(false).build());
      }
    }
  }

  /** Keeps the first reason. */
  void recordFailure(String reason) {
    Group group = getGroup();
    if (!reason.isEmpty()
        && group.getReason().isEmpty()
        && group.getPhase() != GroupPhase.CANCELLED
        && canStoreFailure()) {
      putGroup(group.toBuilder().setReason(reason).build());
    }
  }

  private boolean canStoreFailure() {
    return root.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5);
  }

  void closeGroup() {
    Group.Builder group = GroupRules.raisePhase(getGroup(), GroupPhase.CLOSED).toBuilder();
    if (group.getPhase() != getGroup().getPhase()) {
      group.setClosedWallMs(GroupDescriptions.readStorableTime(root));
    }
    putGroup(group.build());
  }

  /** The floor keeps the number above any that the members learned before a rollback. */
  void redriveGroup() {
    Group group = getGroup();
    if (!group.hasFinalCounts()) {
      long number = Math.max(group.getRedriveNumber(), root.getNumberFloor()) + 1;
      putGroup(group.toBuilder().setRedriveNumber(number).setIsAnnounced(false).build());
    }
  }

  void cancelGroup(String reason) {
    Group previous = getGroup();
    Group.Builder group = GroupRules.raisePhase(previous, GroupPhase.CANCELLED).toBuilder();
    if (group.getPhase() != previous.getPhase() && canStoreFailure()) {
      group.setReason(reason);
    }
    // The groups that wait for this one fail anyway, so they need not await its end.
    failHeldGroups(previous, "was cancelled");
    putGroup(group.clearHeldGroups().build());
  }

  /** Counts the follow-ups that will not come as one removed message, as every release can. */
  private void failHeldGroups(Group group, String predicate) {
    PartitionRef member = GroupIds.toMember(group.getName());
    String reason =
        "The group waited for the group \"" + group.getName() + "\", which " + predicate;
    for (String held : group.getHeldGroupsList()) {
      context.groupCountsTable.countEvent(member, held, GroupEvent.ADDED, 1);
      context.groupCountsTable.countRemoval(member, held, 1, () -> reason);
    }
    endReservations(group);
  }

  private void endReservations(Group group) {
    PartitionRef member = GroupIds.toMember(group.getName());
    group
        .getHeldGroupsList()
        .forEach(
            held ->
                context.groupCountsTable.countEvent(member, held, GroupEvent.RESERVATION_ENDED, 1));
  }

  /** Answers {@code call} once every member has committed the present phase. */
  void replyAfterRound(Call call) {
    if (getGroup().hasFinalCounts()) {
      sendStatus(List.of(call));
      return;
    }
    while (!waitingCalls.isEmpty() && !waitingCalls.getFirst().isLive()) {
      waitingCalls.removeFirst();
    }
    call.markInFlight();
    waitingCalls.add(call);
    startRoundIfNeeded();
  }

  /** Frees a group that was abandoned: an empty open one, or a cancelled one that cannot end. */
  void onIdleTimeout() {
    Group group = getGroup();
    // Once the group has ended, no partition would drop a message that is still in transit.
    if (GroupRules.getMemberPhase(group) == GroupPhase.CANCELLED && GroupRules.isEmpty(summary)) {
      // After this long, its cancel follow-ups must be damaged.
      storeEnd(ByteString.EMPTY);
    } else if (group.getPhase() == GroupPhase.OPEN && GroupRules.isEmpty(summary)) {
      cancelGroup(GroupRules.IDLE_REASON);
    }
    putGroup(getGroup());
    startRoundIfNeeded();
  }

  /** Loads the selected members of a closed group, whose lost owners may not have reported. */
  void loadMembers(Predicate<RootId> isSelected) {
    if (getGroup().getPhase() != GroupPhase.OPEN) {
      countsByKey.values().stream()
          .map(memberCounts -> GroupIds.getRoot(root.getFormat(), memberCounts.getMember()))
          .filter(isSelected)
          .forEach(context.sender::requestLoad);
    }
  }

  void startRoundIfNeeded() {
    Group announced = getGroup();
    if (isInRound || (waitingCalls.isEmpty() && !needsRound(announced))) {
      return;
    }
    isInRound = true;
    Deque<Call> calls = waitingCalls;
    waitingCalls = new ArrayDeque<>(0);
    // Members may learn only a committed phase.
    if (announced.getIsAnnounced()) {
      root.getScope().executeTask(() -> runRound(announced, calls));
    } else {
      root.afterCommit(() -> runRound(announced, calls));
    }
  }

  private boolean needsRound(Group group) {
    return GroupRules.needsRound(group, summary)
        || (!isLossCheckDelayed
            && GroupRules.mayAwaitLostMessages(group, summary, root.getFormat()));
  }

  private void runRound(Group announced, Deque<Call> calls) {
    GroupRules.Summary before = summary;
    boolean checksOutboxes = GroupRules.mayAwaitLostMessages(announced, before, root.getFormat());
    boolean hasNoneInTransit = checksOutboxes && before.equals(relayedSummary);
    AtomicBoolean hasRelayedAll = new AtomicBoolean(true);
    Pipeline.runSteps(
        countsByKey.values().stream()
            .map(memberCounts -> createCounts(announced, memberCounts.getMember()))
            .toList(),
        ROUND_CONCURRENCY,
        (memberCounts, onDone) ->
            syncMember(
                Command.newBuilder()
                    .setSyncCounts(memberCounts)
                    .setChecksOutbox(checksOutboxes)
                    .build(),
                0,
                reply -> {
                  hasRelayedAll.compareAndSet(true, reply.getHasRelayedMessages());
                  onDone.run();
                }),
        () -> {
          if (checksOutboxes) {
            recordOutboxCheck(before, hasRelayedAll.get());
          }
          switch (GroupRules.decideRound(
              announced, before, getGroup(), summary, hasNoneInTransit)) {
            case GroupRules.Continue(Group next) -> {
              if (!next.equals(getGroup())) {
                putGroup(next);
              }
              finishRound(calls);
            }
            case GroupRules.SendCancelFollowUps() ->
                readFollowUps(getEntry().getPayload(), calls, this::sendCancelFollowUps);
            case GroupRules.End() ->
                readFollowUps(
                    GroupRules.sendsFollowUpsAtEnd(getGroup(), summary)
                        ? getEntry().getPayload()
                        : Payload.getDefaultInstance(),
                    calls,
                    this::endGroup);
            case GroupRules.Archive() -> archiveGroup(calls);
          }
        });
  }

  /** A message can arrive at a member after its reply, so only the next round can end the group. */
  private void recordOutboxCheck(GroupRules.Summary before, boolean hasRelayedAll) {
    if (hasRelayedAll) {
      relayedSummary = before;
    } else if (!isLossCheckDelayed) {
      isLossCheckDelayed = true;
      root.getScope()
          .scheduleTask(
              LOSS_CHECK_INTERVAL_MILLIS,
              () -> {
                isLossCheckDelayed = false;
                // An archived group has no row.
                if (root.getTable().getResident(key) != null) {
                  startRoundIfNeeded();
                }
              });
    }
  }

  private void syncMember(Command command, int failureCount, Consumer<Reply> onReply) {
    MemberCounts announced = command.getSyncCounts();
    context.sender.sendCommand(
        GroupIds.getRoot(root.getFormat(), announced.getMember()),
        command.toBuilder(),
        root.getScope()
            .guardCallback(
                reply -> {
                  if (reply.hasFailure()) {
                    retryLater(failureCount, () -> syncMember(command, failureCount + 1, onReply));
                    return;
                  }
                  if (reply.hasMemberCounts()) {
                    recordCounts(reply.getMemberCounts());
                  } else {
                    recordMissingCounts(announced);
                  }
                  onReply.accept(reply);
                }));
  }

  /** A member that has reported counts lacks its count record only after a rollback. */
  private void recordMissingCounts(MemberCounts empty) {
    MemberCounts known = countsByKey.get(GroupIds.toRowKey(RowKind.GROUP_MEMBER, empty));
    if (known != null && GroupRules.predatesRecovery(known, root.getNumberFloor())) {
      recordCounts(empty.toBuilder().setRevision(root.getNumberFloor()).build());
    }
  }

  private void finishRound(Deque<Call> calls) {
    sendStatus(calls);
    isInRound = false;
    startRoundIfNeeded();
  }

  /** The calls do not depend on the read that has failed, and the next round repeats it. */
  private void repeatRoundLater(Deque<Call> calls) {
    retryLater(Integer.SIZE, () -> finishRound(calls));
  }

  private void readFollowUps(Payload payload, Deque<Call> calls, Consumer<ByteString> onData) {
    boolean isAdmitted =
        context.followUpReader.tryReadFollowUps(
            payload,
            GroupIds.hashName(getGroup().getName()).high(),
            followUps -> {
              onData.accept(followUps);
              finishRound(calls);
            },
            failure -> {
              if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
                failReads(calls, failure);
              }
              repeatRoundLater(calls);
            });
    if (isAdmitted) {
      return;
    }
    sendStatus(calls);
    calls.clear();
    root.getScope()
        .scheduleTask(
            FollowUpReader.POLL_INTERVAL_MILLIS,
            () -> {
              // The group is still empty, so only a call needs another round.
              if (waitingCalls.isEmpty() && payload.equals(getEntry().getPayload())) {
                readFollowUps(payload, calls, onData);
              } else {
                finishRound(calls);
              }
            });
  }

  /** A close has been applied, so only a read can report why the group does not finish. */
  private void failReads(Deque<Call> calls, Failure failure) {
    Reply reply = Reply.newBuilder().setFailure(failure).build();
    Predicate<Call> isRead = call -> !call.getCommand().hasRequest();
    calls.stream().filter(isRead).forEach(call -> root.confirmReply(call, reply));
    calls.removeIf(isRead);
  }

  /** A cancel can arrive during the last round or the read, so the present row decides. */
  private void endGroup(ByteString payload) {
    Group group = getGroup();
    boolean awaitsCancelFollowUps =
        group.getPhase() == GroupPhase.CANCELLED && group.getHasCancelBatches();
    if (!group.hasFinalCounts() && !awaitsCancelFollowUps) {
      storeEnd(payload);
    }
  }

  private void storeEnd(ByteString payload) {
    Group group = getGroup();
    Group ended = GroupRules.endGroup(group, summary, canStoreFailure());
    if (canStoreFailure()) {
      ended =
          ended.toBuilder()
              .setEndedWallMs(root.getClusterTimeMillis())
              .addAllFinalQueueCounts(GroupDescriptions.countByQueue(countsByKey.values()))
              .build();
    }
    root.getTable().putResident(key, getEntry().toBuilder().clearPayload().setGroup(ended).build());
    if (group.getPhase() == GroupPhase.CLOSED) {
      sendFollowUps(payload);
    }
    if (GroupRules.isFinished(ended)) {
      root.getStorage().counters().incrementCounter(Counter.FINISHED_GROUPS);
      endReservations(group);
    } else if (ended.getHasFailed()) {
      root.getStorage().counters().incrementCounter(Counter.FAILED_GROUPS);
      failHeldGroups(group, "failed");
    } else {
      failHeldGroups(group, "was cancelled");
    }
  }

  private void sendCancelFollowUps(ByteString payload) {
    if (getGroup().getHasCancelBatches()) {
      sendFollowUps(payload);
      putGroup(getGroup().toBuilder().clearHasCancelBatches().build());
    }
  }

  private void sendFollowUps(ByteString payload) {
    PartitionRef member = GroupIds.toMember(getGroup().getName());
    ByteString followUps = GroupFollowUps.selectFollowUps(payload, getGroup(), getStatus());
    context.groupCountsTable.countFollowUps(member, followUps);
    context.outbox.accept(followUps, member.getHigh());
    root.requestCommit();
  }

  private void archiveGroup(Deque<Call> calls) {
    Group group = getGroup();
    RowKey endedKey = GroupIds.toRowKey(RowKind.ENDED_GROUP, group.getName());
    RowKey nameKey = GroupIds.toNameKey(group.getName());
    context.retained.loadRows(
        List.of(endedKey, nameKey),
        () -> true,
        () -> {
          sendStatus(calls);
          context.retained.putRow(
              endedKey, Entry.newBuilder().setGroup(group), Limits.GROUP_RETENTION_MILLIS);
          if (canStoreFailure()) {
            Group.Builder listed = group.toBuilder().clearFinalQueueCounts();
            context.retained.putRow(
                nameKey, Entry.newBuilder().setGroup(listed), Limits.GROUP_RETENTION_MILLIS);
          }
          countsByKey.keySet().forEach(root.getTable()::removeResident);
          root.getTable().removeResident(key);
          root.requestCommit();
          context.onArchived.accept(group.getName());
        },
        _ -> repeatRoundLater(calls));
  }

  private void sendStatus(Collection<Call> calls) {
    for (Call call : calls) {
      root.confirmReply(
          call,
          GroupDescriptions.createReply(
              root, call.getCommand(), getGroup(), summary, countsByKey.values()));
    }
  }

  private void retryLater(int failureCount, Runnable retry) {
    Backoff.scheduleRetry(root.getLoop(), failureCount + 2, () -> root.getScope().runTask(retry));
  }

  private void putGroup(Group group) {
    long deadlineMillis =
        root.getClockMillis() + Limits.GROUP_RETENTION_MILLIS + DEADLINE_STEP_MILLIS;
    root.getTable()
        .putResident(
            key, getEntry().toBuilder().setGroup(group).setDeadlineMs(deadlineMillis).build());
  }

  private Entry getEntry() {
    return requireNonNull(root.getTable().getResident(key));
  }

  private static MemberCounts createCounts(Group group, PartitionRef member) {
    return MemberCounts.newBuilder()
        .setGroup(group.getName())
        .setNonce(group.getNonce())
        .setMember(member)
        .setPhase(GroupRules.getMemberPhase(group))
        .setIsInherited(group.getIsInherited())
        .setFailureQueueMask(group.getFailureQueueMask())
        .setRedriveNumber(group.getRedriveNumber())
        .build();
  }
}
