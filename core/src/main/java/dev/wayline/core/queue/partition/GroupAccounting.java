package dev.wayline.core.queue.partition;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.group.GroupFollowUps;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.GroupTotals;
import dev.wayline.core.proto.MemberCountsOrBuilder;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Traits;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.MessageTraits;
import dev.wayline.core.runtime.Outcomes;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts what happens to one partition's messages in their groups' count records. */
public final class GroupAccounting {
  private final GroupCountsTable groupCountsTable;
  private final Supplier<PartitionRef> member;
  private final Supplier<String> removalReason;

  GroupAccounting(
      GroupCountsTable groupCountsTable,
      Supplier<PartitionRef> member,
      Supplier<String> queueName) {
    this.groupCountsTable = groupCountsTable;
    this.member = member;
    removalReason =
        () ->
            "Messages of the group were purged or deleted from the queue \""
                + queueName.get()
                + '"';
  }

  /** Returns the groups of {@code batches}. It allocates nothing if they have none. */
  public static Set<String> listGroups(List<NewBatch> batches) {
    Set<String> groups = Set.of();
    for (NewBatch batch : batches) {
      if (!batch.getTraits().getGroup().isEmpty()) {
        groups = groups.isEmpty() ? new LinkedHashSet<>() : groups;
        groups.add(batch.getTraits().getGroup());
      }
    }
    return groups;
  }

  public boolean hasJoined(Set<String> groups) {
    return groups.isEmpty()
        || Iterables.all(groups, group -> groupCountsTable.hasJoined(member.get(), group));
  }

  /** See {@link GroupCountsTable#recordLoss}. */
  public void recordLoss(String group) {
    groupCountsTable.recordLoss(member.get(), group);
  }

  /** See {@link GroupCountsTable#joinGroups}. */
  public void joinGroups(
      Collection<String> groups, Consumer<Outcome> onJoined, Consumer<Failure> onFailure) {
    if (groups.isEmpty()) {
      onJoined.accept(Outcomes.ACCEPTED);
    } else {
      groupCountsTable.joinGroups(member.get(), groups, onJoined, onFailure);
    }
  }

  /** Adds an enqueue's messages to their groups, unless one of those is not open. */
  public boolean tryAddMessages(List<NewBatch> batches) {
    Set<String> groups = listGroups(batches);
    if (groups.isEmpty()) {
      return true;
    }
    boolean areOpen = groupCountsTable.areOpen(member.get(), groups);
    if (areOpen) {
      batches.forEach(
          batch -> countEvent(batch.getTraits(), GroupEvent.ADDED, batch.getMessageCount()));
    }
    return areOpen;
  }

  /** Keeps {@code groups} from ending while a task may add follow-ups, unless one is not open. */
  public boolean tryStartReservations(Collection<String> groups) {
    boolean areOpen = groupCountsTable.areOpen(member.get(), groups);
    if (areOpen) {
      groups.forEach(
          group ->
              groupCountsTable.countEvent(member.get(), group, GroupEvent.RESERVATION_STARTED, 1));
    }
    return areOpen;
  }

  public void endReservations(Entry delivery) {
    for (int index = 0; index < delivery.getMessage().getHeldGroupsCount(); index++) {
      groupCountsTable.countEvent(
          member.get(),
          delivery.getMessage().getHeldGroups(index),
          GroupEvent.RESERVATION_ENDED,
          1);
    }
  }

  public boolean isInherited(String group) {
    return !group.isEmpty() && groupCountsTable.isInherited(member.get(), group);
  }

  /** Returns the follow-ups of {@code task}, with its group in those that inherit it. */
  public ByteString inheritGroup(Entry task, ByteString followUps) {
    String group = task.getMessage().getTraits().getGroup();
    return !followUps.isEmpty() && isInherited(group)
        ? GroupFollowUps.inheritGroup(followUps, group)
        : followUps;
  }

  /** See {@link GroupCountsTable#findGroupsWithoutOlderMessages}. */
  public void findGroupsWithoutOlderMessages(
      Set<String> groups, Consumer<Set<String>> onFound, Consumer<Failure> onFailure) {
    groupCountsTable.findGroupsWithoutOlderMessages(member.get(), groups, onFound, onFailure);
  }

  /** Counts a task as done, and its follow-ups as added, in one commit. */
  public void countCompletion(Entry task, ByteString followUps) {
    if (!task.getMessage().getTraits().getGroup().isEmpty()
        || task.getMessage().getHeldGroupsCount() > 0) {
      groupCountsTable.countFollowUps(member.get(), followUps);
      countEvent(task, GroupEvent.DONE);
    }
  }

  /** Counts {@code event} for all messages of a batch, a batch or a single message. */
  public void countEvent(Entry entry, GroupEvent event) {
    countEvent(MessageTraits.getTraits(entry), event, MessageRules.countMessages(entry));
  }

  public void countEvent(Traits traits, GroupEvent event, int messageCount) {
    if (traits.getGroup().isEmpty()) {
      return;
    }
    if (event == GroupEvent.REMOVED) {
      groupCountsTable.countRemoval(member.get(), traits.getGroup(), messageCount, removalReason);
    } else {
      groupCountsTable.countEvent(member.get(), traits.getGroup(), event, messageCount);
    }
  }

  /** Counts every message as removed, except the {@code remainingTasks}. */
  public void countPurge(List<Entry> remainingTasks) {
    clearDeadCounts();
    Multiset<String> remainingCounts =
        HashMultiset.create(
            Lists.transform(remainingTasks, task -> task.getMessage().getTraits().getGroup()));
    groupCountsTable
        .getCounts(member.get())
        .forEach(
            (group, counts) ->
                groupCountsTable.countRemoval(
                    member.get(),
                    group,
                    counts.getStoredCount() - remainingCounts.count(group),
                    removalReason));
  }

  /** Follows a redrive or a purge of all dead letters. */
  public void clearDeadCounts() {
    groupCountsTable
        .getCounts(member.get())
        .forEach(
            (group, counts) ->
                groupCountsTable.countEvent(
                    member.get(), group, GroupEvent.LEFT_DEAD, counts.getDeadCount()));
  }

  /** Counts a new dead letter, and returns the entry to store for it. */
  public Entry countDeadLetter(Entry message) {
    countEvent(message, GroupEvent.BECAME_DEAD);
    return message.toBuilder()
        .setMessage(
            message.getMessage().toBuilder().setGroupRedriveNumber(getRedriveNumber(message)))
        .build();
  }

  public boolean isRedriveDue(Entry deadLetter) {
    return deadLetter.getMessage().getGroupRedriveNumber() < getRedriveNumber(deadLetter);
  }

  /** See {@link GroupCountsTable#listOpenRedrives}. */
  public Map<String, Long> listOpenRedrives() {
    return groupCountsTable.listOpenRedrives(member.get());
  }

  /** Notes that no dead letter is left from before the redrive with {@code number}. */
  public void endRedrive(String group, long number) {
    MemberCountsOrBuilder counts = groupCountsTable.getRecord(member.get(), group);
    if (counts.getRedriveNumber() == number) {
      groupCountsTable.countEvent(
          member.get(), group, GroupEvent.REDRIVEN, counts.getCounts().getRedrivingCount());
    }
  }

  /** Returns an upper bound of the dead letters of {@code group}, or of its other messages. */
  public long countMessages(String group, boolean areDead) {
    GroupTotals counts = groupCountsTable.getRecord(member.get(), group).getCounts();
    return areDead ? counts.getDeadCount() : counts.getStoredCount() - counts.getDeadCount();
  }

  private long getRedriveNumber(Entry message) {
    String group = message.getMessage().getTraits().getGroup();
    return groupCountsTable.getRecord(member.get(), group).getRedriveNumber();
  }

  public boolean isCancelled(Entry entry) {
    String group = MessageTraits.getTraits(entry).getGroup();
    return !group.isEmpty()
        && groupCountsTable.getPhase(member.get(), group) == GroupPhase.CANCELLED;
  }

  public long countCancelledMessages() {
    return groupCountsTable.countCancelledMessages(member.get());
  }

  public boolean isReported() {
    return groupCountsTable.isReported(member.get());
  }
}
