package dev.wayline.core.group;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Group;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The groups that one root stores. A group is resident until it has ended, and then paged. */
public final class Groups implements StateMachine {
  private static final int GROUP_LIMIT_UNDER_PRESSURE = 32;
  private static final Outcome DENIED = Outcomes.createRefusal(FailureCode.PERMISSION_DENIED);

  private final Root root;
  private final GroupCountsTable groupCountsTable;
  private final RetainedRows retained;
  private final GroupMachine.Context context;
  private final GroupAccess access;
  private final NavigableMap<String, GroupMachine> machines = new TreeMap<>(GroupIds.NAME_ORDER);

  /** {@code outbox} takes a group's serialized {@link FollowUps}, and the hash of its name. */
  public Groups(
      Root root,
      CommandSender sender,
      GroupCountsTable groupCountsTable,
      RetainedRows retained,
      ObjLongConsumer<ByteString> outbox,
      LongPredicate hasOutgoing) {
    this.root = root;
    this.groupCountsTable = groupCountsTable;
    this.retained = retained;
    context =
        new GroupMachine.Context(
            root,
            sender,
            groupCountsTable,
            retained,
            new FollowUpReader(root, hasOutgoing),
            outbox,
            machines::remove);
    this.access = new GroupAccess(root, context.followUpReader());
    for (Row row : root.getTable().listResident(RowKind.GROUP.toKey())) {
      machines.put(row.getEntry().getGroup().getName(), new GroupMachine(context, row.getKey()));
    }
    for (Row row : root.getTable().listResident(RowKind.GROUP_MEMBER.toKey())) {
      MemberCounts memberCounts = row.getEntry().getMemberCounts();
      requireNonNull(machines.get(memberCounts.getGroup())).loadCounts(row.getKey(), memberCounts);
    }
    machines.values().forEach(GroupMachine::failIfRecovered);
    machines.values().forEach(GroupMachine::startRoundIfNeeded);
    onOwnersChanged(member -> !member.equals(root.getId()));
  }

  @Override
  public void applyCall(Call call) {
    if (call.getCommand().hasReportCounts()) {
      recordAllCounts(call);
    } else if (call.getCommand().hasListGroups()) {
      new GroupListing(root, machines, call).start();
    } else {
      loadGroup(call, ended -> applyToGroup(call, ended));
    }
  }

  @Override
  public void expireRow(RowKey key, Entry entry) {
    requireNonNull(machines.get(entry.getGroup().getName())).onIdleTimeout();
  }

  @Override
  public void onOwnersChanged(Predicate<RootId> hasMoved) {
    Set<RootId> loadedRoots = new HashSet<>();
    machines.values().forEach(machine -> machine.loadMembers(hasMoved.and(loadedRoots::add)));
  }

  @Override
  public void addStatus(ServerStatus.Builder status) {
    long wallMillis = root.getClusterTimeMillis();
    machines.values().stream()
        .filter(
            machine ->
                GroupRules.getMemberPhase(machine.getGroup()).getNumber()
                    <= GroupPhase.CLOSED_VALUE)
        .map(
            machine ->
                GroupDescriptions.summarizeGroup(
                    machine.getGroup(), machine.getSummary(), wallMillis))
        .collect(GroupDescriptions.selectMostUrgent())
        .forEach(status::addGroups);
  }

  /** {@code action} gets the call's group if that is paged, and otherwise null. */
  private void loadGroup(Call call, Consumer<@Nullable Group> action) {
    String name = call.getCommand().getGroup();
    if (machines.containsKey(name)) {
      action.accept(null);
      return;
    }
    RowKey key = GroupIds.toRowKey(RowKind.ENDED_GROUP, name);
    retained.loadRows(
        List.of(key),
        call::isLive,
        () -> {
          Entry row = retained.findRow(key);
          action.accept(row == null || isLost(row) ? null : row.getGroup());
        },
        call::sendFailure);
  }

  /** The paged row of a group that a rollback has lost has only its name and a reason. */
  private static boolean isLost(Entry row) {
    return !row.getGroup().hasFinalCounts();
  }

  private void applyToGroup(Call call, @Nullable Group ended) {
    Command command = call.getCommand();
    GroupMachine machine = machines.get(command.getGroup());
    if (command.hasJoinGroup()) {
      addMember(call, machine, ended);
    } else if (command.hasCreateGroup() && machine == null && ended == null) {
      if (root.getStorage()
          .featureLevel()
          .isActivationPending(FeatureLevel.RELEASE_0_5, root.getLoop().getMonotonicMillis())) {
        // The group would never be inherited, although every server has been upgraded.
        call.sendFailure(
            FailureCode.UNAVAILABLE, "must wait for the activation of feature level 4");
        return;
      }
      groupCountsTable.joinGroups(
          GroupIds.toMember(command.getGroup()),
          command.getCreateGroup().getHeldGroupsList(),
          admission -> loadGroup(call, present -> applyRequest(call, present, admission)),
          call::sendFailure);
    } else if (machine != null && command.hasCallerPrefixes() && !command.hasRedriveGroup()) {
      access.checkFollowUps(
          call,
          isCovered ->
              loadGroup(
                  call,
                  present -> applyRequest(call, present, isCovered ? Outcomes.ACCEPTED : DENIED)));
    } else {
      applyRequest(call, ended, Outcomes.ACCEPTED);
    }
  }

  /**
   * {@code admission} is a refusal if the follow-ups name a group that is not open, or anything
   * outside the caller's prefixes.
   */
  private void applyRequest(Call call, @Nullable Group ended, Outcome admission) {
    Command command = call.getCommand();
    if (command.hasCreateGroup()
        && ended == null
        && !machines.containsKey(command.getGroup())
        && !hasSpaceForGroup()) {
      call.sendFailure(
          FailureCode.OVERLOADED, "exceeds the count or the memory for groups that have not ended");
      return;
    }
    Supplier<Outcome> rule = () -> runRule(command, ended, admission);
    Outcome outcome =
        command.hasRequest() ? root.getDeduplicator().applyOnce(call, rule) : rule.get();
    if (outcome == null) {
      return;
    }
    GroupMachine machine = machines.get(command.getGroup());
    if (Outcomes.isRefusal(outcome)) {
      root.confirmReply(call, Outcomes.createReply(outcome));
    } else if (machine != null && (!command.hasCreateGroup() || machine.hasMembers())) {
      machine.replyAfterRound(call);
    } else {
      Group group = machine != null ? machine.getGroup() : requireNonNull(ended);
      GroupRules.Summary summary =
          machine != null ? machine.getSummary() : GroupRules.Summary.EMPTY;
      root.confirmReply(
          call, GroupDescriptions.createReply(root, command, group, summary, List.of()));
    }
  }

  private Outcome runRule(Command command, @Nullable Group ended, Outcome admission) {
    GroupMachine machine = machines.get(command.getGroup());
    Group group = machine != null ? machine.getGroup() : ended;
    if (group == null) {
      return command.hasCreateGroup()
          ? createGroup(command, admission)
          : Outcomes.createRefusal(FailureCode.NOT_FOUND);
    }
    if (command.hasCreateGroup() && !hasSameFollowUps(command.getCreateGroup(), group)) {
      return Outcomes.createRefusal(FailureCode.INVALID_ARGUMENT);
    }
    if (command.hasCancelGroup() && GroupRules.isFinished(group)) {
      return Outcomes.createRefusal(FailureCode.GROUP_CLOSED);
    }
    if (machine != null
        && !group.hasFinalCounts()
        && command.hasCallerPrefixes()
        && (Outcomes.isRefusal(admission)
            || (!command.hasCloseGroup() && !access.coversMessages(command)))) {
      return DENIED;
    }
    if (machine != null && command.hasCloseGroup()) {
      machine.closeGroup();
    } else if (machine != null && command.hasCancelGroup()) {
      machine.cancelGroup(GroupRules.CANCEL_REASON);
    } else if (machine != null && command.hasRedriveGroup()) {
      machine.redriveGroup();
    }
    return Outcomes.ACCEPTED;
  }

  private static boolean hasSameFollowUps(Command.CreateGroup create, Group group) {
    return create.getFingerprint() == group.getFingerprint()
        || (create.hasAlternativeFingerprint()
            && create.getAlternativeFingerprint() == group.getFingerprint());
  }

  private Outcome createGroup(Command command, Outcome admission) {
    Command.CreateGroup create = command.getCreateGroup();
    PartitionRef member = GroupIds.toMember(command.getGroup());
    if (!groupCountsTable.areOpen(member, create.getHeldGroupsList())) {
      return Outcomes.isRefusal(admission)
          ? admission
          : GroupRules.decideAdmission(GroupPhase.CLOSED);
    }
    create
        .getHeldGroupsList()
        .forEach(
            held -> groupCountsTable.countEvent(member, held, GroupEvent.RESERVATION_STARTED, 1));
    Group.Builder group =
        Group.newBuilder()
            .setName(command.getGroup())
            .setNonce(root.getLoop().getRandom().nextLong())
            .setPhase(GroupPhase.OPEN)
            .setIsAnnounced(true)
            .setCreatedWallMs(GroupDescriptions.readStorableTime(root))
            .setFingerprint(create.getFingerprint())
            .setIsInherited(root.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_5))
            .setRecoveryGeneration(root.getFormat().getRecoveryGeneration())
            .setHasFailureBatches(create.getHasFailureBatches())
            .setHasCancelBatches(create.getHasCancelBatches())
            .addAllHeldGroups(create.getHeldGroupsList());
    if (root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_6)) {
      // The held groups fail with this one.
      group.setFailureQueueMask(
          create.getHeldGroupsList().stream()
              .mapToLong(held -> groupCountsTable.getRecord(member, held).getFailureQueueMask())
              .reduce(create.getFailureQueueMask(), (first, second) -> first | second));
    }
    Entry lost = retained.findRow(GroupIds.toRowKey(RowKind.ENDED_GROUP, command.getGroup()));
    if (lost != null) {
      group.setReason(lost.getGroup().getReason());
    }
    RowKey key = GroupIds.toRowKey(RowKind.GROUP, command.getGroup());
    root.getTable()
        .putResident(
            key,
            Entry.newBuilder()
                .setGroup(group)
                .setPayload(Payloads.createInline(create.getFollowUps()))
                .setDeadlineMs(root.getClockMillis() + Limits.GROUP_RETENTION_MILLIS)
                .build());
    machines.put(command.getGroup(), new GroupMachine(context, key));
    return Outcomes.ACCEPTED;
  }

  /**
   * Groups can stay open for days, so they must leave part of the memory to leases and deliveries.
   */
  private boolean hasSpaceForGroup() {
    return machines.size()
        < (root.getStorage().stateMemory().isUnderPressure()
            ? GROUP_LIMIT_UNDER_PRESSURE
            : Limits.MAX_ACTIVE_GROUP_COUNT);
  }

  private void addMember(Call call, @Nullable GroupMachine machine, @Nullable Group ended) {
    if (!root.getStorage().stateMemory().tryAdmitGrowth(0, root.getLoop().getMonotonicMillis())) {
      call.sendFailure(FailureCode.OVERLOADED, "exceeds the server's memory for groups");
      return;
    }
    MemberCounts memberCounts =
        machine != null
            ? machine.addMember(call.getCommand().getJoinGroup())
            : MemberCounts.newBuilder()
                .setPhase(ended != null ? GroupPhase.ENDED : GroupPhase.ABSENT)
                .setIsInherited(ended != null && ended.getIsInherited())
                .build();
    root.confirmReply(call, Reply.newBuilder().setMemberCounts(memberCounts).build());
  }

  private void recordAllCounts(Call call) {
    Reply.Builder reply = Reply.newBuilder();
    List<String> unknownNames = new ArrayList<>();
    for (MemberCounts memberCounts : call.getCommand().getReportCounts().getMemberCountsList()) {
      GroupMachine machine = machines.get(memberCounts.getGroup());
      if (machine != null && machine.getGroup().getNonce() == memberCounts.getNonce()) {
        machine.recordCounts(memberCounts);
      } else {
        reply.addEndedGroupNonces(memberCounts.getNonce());
        unknownNames.add(memberCounts.getGroup());
      }
    }
    if (unknownNames.isEmpty() || root.getFormat().getRecoveryGeneration() == 0) {
      root.confirmReply(call, reply.build());
      return;
    }
    retained.loadRows(
        Lists.transform(unknownNames, name -> GroupIds.toRowKey(RowKind.ENDED_GROUP, name)),
        call::isLive,
        () -> {
          unknownNames.forEach(this::recordLossUnlessEnded);
          root.confirmReply(call, reply.build());
        },
        call::sendFailure);
  }

  /** Only the lost root listed the other members, so no group of this name can await them. */
  private void recordLossUnlessEnded(String name) {
    GroupMachine machine = machines.get(name);
    RowKey key = GroupIds.toRowKey(RowKind.ENDED_GROUP, name);
    if (machine != null && !machine.getGroup().hasFinalCounts()) {
      machine.recordFailure(GroupRules.LOSS_REASON);
    } else if (machine == null && retained.findRow(key) == null) {
      Group.Builder lost = Group.newBuilder().setName(name).setReason(GroupRules.LOSS_REASON);
      retained.putRow(key, Entry.newBuilder().setGroup(lost), Limits.GROUP_RETENTION_MILLIS);
    }
  }
}
