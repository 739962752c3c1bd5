package dev.wayline.core.queue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.group.GroupFollowUps;
import dev.wayline.core.group.Tallies;
import dev.wayline.core.group.TallyEvent;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.lane.MessageTraits;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Traits;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts what happens to one partition's messages in their groups' tallies. */
final class GroupAccounting {
  private final Tallies tallies;
  private final Supplier<PartitionRef> member;
  private final Supplier<String> removalReason;

  GroupAccounting(Tallies tallies, Supplier<PartitionRef> member, Supplier<String> queueName) {
    this.tallies = tallies;
    this.member = member;
    removalReason =
        () ->
            "Messages of the group were purged or deleted from the queue \""
                + queueName.get()
                + '"';
  }

  /** Returns the groups of {@code runs}. It allocates nothing if they have none. */
  static Set<String> listGroups(List<NewRun> runs) {
    Set<String> groups = Set.of();
    for (NewRun run : runs) {
      if (!run.getTraits().getGroup().isEmpty()) {
        groups = groups.isEmpty() ? new LinkedHashSet<>() : groups;
        groups.add(run.getTraits().getGroup());
      }
    }
    return groups;
  }

  boolean hasJoined(Set<String> groups) {
    return groups.isEmpty()
        || Iterables.all(groups, group -> tallies.hasJoined(member.get(), group));
  }

  /** See {@link Tallies#joinGroups}. */
  void joinGroups(
      Collection<String> groups, Consumer<Outcome> onJoined, Consumer<Failure> onFailure) {
    tallies.joinGroups(member.get(), groups, onJoined, onFailure);
  }

  /** Adds an enqueue's messages to their groups, unless one of those is not open. */
  boolean tryAddMessages(List<NewRun> runs) {
    Set<String> groups = listGroups(runs);
    if (groups.isEmpty()) {
      return true;
    }
    boolean areOpen = tallies.areOpen(member.get(), groups);
    if (areOpen) {
      runs.forEach(run -> countEvent(run.getTraits(), TallyEvent.ADDED, run.getMessageCount()));
    }
    return areOpen;
  }

  /** Keeps {@code groups} from ending while a task may add follow-ups, unless one is not open. */
  boolean tryStartHolds(Collection<String> groups) {
    boolean areOpen = tallies.areOpen(member.get(), groups);
    if (areOpen) {
      groups.forEach(group -> tallies.countEvent(member.get(), group, TallyEvent.HOLD_STARTED, 1));
    }
    return areOpen;
  }

  void endHolds(Entry delivery) {
    for (int index = 0; index < delivery.getMessage().getHeldGroupsCount(); index++) {
      tallies.countEvent(
          member.get(), delivery.getMessage().getHeldGroups(index), TallyEvent.HOLD_ENDED, 1);
    }
  }

  boolean isInherited(String group) {
    return !group.isEmpty() && tallies.isInherited(member.get(), group);
  }

  /** Returns the follow-ups of {@code task}, with its group in those that inherit it. */
  ByteString inheritGroup(Entry task, ByteString followUps) {
    String group = task.getMessage().getTraits().getGroup();
    return !followUps.isEmpty() && isInherited(group)
        ? GroupFollowUps.inheritGroup(followUps, group)
        : followUps;
  }

  /** See {@link Tallies#findGroupsWithoutOlderMessages}. */
  void findGroupsWithoutOlderMessages(
      Set<String> groups, Consumer<Set<String>> onFound, Consumer<Failure> onFailure) {
    tallies.findGroupsWithoutOlderMessages(member.get(), groups, onFound, onFailure);
  }

  /** Counts a task as done, and its follow-ups as added, in one commit. */
  void countCompletion(Entry task, ByteString followUps) {
    if (!task.getMessage().getTraits().getGroup().isEmpty()
        || task.getMessage().getHeldGroupsCount() > 0) {
      tallies.countFollowUps(member.get(), followUps);
      countEvent(task, TallyEvent.DONE);
    }
  }

  /** Counts {@code event} for all messages of a run, a batch or a single message. */
  void countEvent(Entry entry, TallyEvent event) {
    countEvent(MessageTraits.getTraits(entry), event, MessageRules.countMessages(entry));
  }

  void countEvent(Traits traits, TallyEvent event, int messageCount) {
    if (traits.getGroup().isEmpty()) {
      return;
    }
    if (event == TallyEvent.REMOVED) {
      tallies.countRemoval(member.get(), traits.getGroup(), messageCount, removalReason);
    } else {
      tallies.countEvent(member.get(), traits.getGroup(), event, messageCount);
    }
  }

  /** Counts every message as removed, except the {@code remainingTasks}. */
  void countPurge(List<Entry> remainingTasks) {
    clearDeadCounts();
    Multiset<String> remainingCounts =
        HashMultiset.create(
            Lists.transform(remainingTasks, task -> task.getMessage().getTraits().getGroup()));
    tallies
        .getCounts(member.get())
        .forEach(
            (group, counts) ->
                tallies.countRemoval(
                    member.get(),
                    group,
                    counts.getStoredCount() - remainingCounts.count(group),
                    removalReason));
  }

  /** Follows a redrive or a purge of all dead letters. */
  void clearDeadCounts() {
    tallies
        .getCounts(member.get())
        .forEach(
            (group, counts) ->
                tallies.countEvent(
                    member.get(), group, TallyEvent.LEFT_DEAD, counts.getDeadCount()));
  }

  boolean isCancelled(Entry entry) {
    String group = MessageTraits.getTraits(entry).getGroup();
    return !group.isEmpty() && tallies.getPhase(member.get(), group) == GroupPhase.CANCELLED;
  }

  long countCancelledMessages() {
    return tallies.countCancelledMessages(member.get());
  }

  boolean isReported() {
    return tallies.isReported(member.get());
  }
}
