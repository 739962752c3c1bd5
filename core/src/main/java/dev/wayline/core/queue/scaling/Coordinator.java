package dev.wayline.core.queue.scaling;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.wayline.api.Limits;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.Transfer;
import dev.wayline.core.queue.scaling.MatchingRules.Move;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Matches a queue's consumers to its messages, and gives its loads to the {@link QueueSizer}. It
 * runs beside partition 0 while the queue needs it, and keeps one long poll on each partition, so
 * its work grows with their number and not with its square. It stores nothing: two coordinators
 * only repeat each other's orders.
 */
public final class Coordinator {
  public static final long TICK_MILLIS = 500;

  private static final long MATCH_DELAY_MILLIS = 10;

  /**
   * Lets transferred consumers get a committed hint and arrive, before their partition is asked.
   */
  private static final long TRANSFER_MILLIS = 300;

  /** A poll that waits longer for admission does not arrive within {@link #TRANSFER_MILLIS}. */
  private static final long MAX_POLL_DELAY_MILLIS = 100;

  private static final long MAX_MATCH_DEFERRAL_MILLIS = 3000;

  private final HostPartition partition;
  private final RootView root;
  private final Effects effects;
  private final QueueSizer sizer;
  private final Consumer<QueueEntry> onQueueEntry;
  private final List<Member> members = new ArrayList<>();
  private boolean isTicking;
  private boolean isMatchScheduled;
  private boolean isMatchDeferred;
  private long deferralEndMillis = Long.MIN_VALUE;

  private static final class Member {
    PartitionLoad load = PartitionLoad.getDefaultInstance();

    long lastDeliveryMillis;
    long pollNumber;
    boolean isPolled;

    /** The consumers that were sent to it, and that {@code load} may not include yet. */
    int arrivingCount;

    /** When those consumers should have arrived. */
    long arrivalMillis;

    PartitionLoad getLoadToMatch() {
      return arrivingCount > 0 ? MatchingRules.UNMATCHED_LOAD : load;
    }
  }

  public Coordinator(HostPartition partition, QueueSizer sizer, Consumer<QueueEntry> onQueueEntry) {
    this.sizer = sizer;
    this.partition = partition;
    this.root = partition.getRoot();
    this.effects = root.getEffects();
    this.onQueueEntry = onQueueEntry;
  }

  public boolean isRunning() {
    return isTicking || sizer.isClosing() || Iterables.any(members, member -> member.isPolled);
  }

  /** Polls a partition that has asked for it, and any other that is not polled. */
  public void wakeFor(int index) {
    startTicks();
    if (index < members.size()) {
      members.get(index).isPolled = false;
    }
    pollMembers();
  }

  /** Tells the partitions a new catalog entry, and starts to close those that are retired. */
  public void onQueueChanged() {
    sizer.onQueueChanged();
    if (isRunning() || sizer.isOversized()) {
      members.forEach(member -> member.isPolled = false);
      wakeFor(0);
      scheduleMatch();
    }
  }

  private boolean isInUse() {
    return Iterables.any(
        members,
        member ->
            member.load.getHasDeliveries()
                || member.load.getIdleConsumerCount()
                        + member.load.getDequeuesPerSecond()
                        + member.load.getWorkPerSecond()
                    != 0);
  }

  private void startTicks() {
    if (!isTicking) {
      isTicking = true;
      sizer.restartShrinkDelay();
      effects.scheduleTask(TICK_MILLIS, this::runTick);
    }
  }

  private void runTick() {
    List<PartitionLoad> loads = listLoads();
    sizer.resizeQueue(loads);
    List<Move> moves =
        MatchingRules.moveBusyConsumers(
            Lists.transform(members, Member::getLoadToMatch),
            Lists.transform(members, member -> member.lastDeliveryMillis),
            root.getRandom());
    moves =
        PriorityMatchingRules.addPriorityMoves(
            loads, moves, partition.getQueue().getInitialPartitionCount(), root.getRandom());
    applyMoves(moves);
    if (isMatchDeferred) {
      scheduleMatch();
    }
    isTicking =
        sizer.isOversized()
            || sizer.isUndersized()
            || (!moves.isEmpty() && PriorityMatchingRules.hasConsumers(loads))
            || loads.stream()
                .anyMatch(load -> load.getWorkPerSecond() + load.getDequeuesPerSecond() != 0);
    if (isTicking) {
      effects.scheduleTask(TICK_MILLIS, this::runTick);
    }
  }

  private void acceptEntries(Reply reply) {
    reply.getQueuesList().forEach(onQueueEntry);
  }

  private List<PartitionLoad> listLoads() {
    resizeMembers();
    return members.stream().map(member -> member.load).toList();
  }

  private void resizeMembers() {
    QueueEntry queue = partition.getQueue();
    // A deleted queue with one partition has nothing to match.
    int memberCount =
        queue.getDeleted() && queue.getPartitionIndexLimit() == 1
            ? 0
            : queue.getPartitionIndexLimit();
    while (members.size() < memberCount) {
      members.add(new Member());
    }
    members.subList(memberCount, members.size()).clear();
  }

  private void pollMembers() {
    for (int index = listLoads().size() - 1; index >= 0; index--) {
      if (!members.get(index).isPolled) {
        pollMember(index, members.get(index), List.of());
      }
    }
  }

  /** Replaces any open poll of the member. */
  private void pollMember(int index, Member member, List<Transfer> transfers) {
    long pollNumber = ++member.pollNumber;
    member.isPolled = true;
    Command.AwaitLoad.Builder poll =
        Command.AwaitLoad.newBuilder().setAssumed(member.load).addAllTransfers(transfers);
    partition.sendCommand(
        partition.getRoutes().getRoot(index),
        Command.newBuilder()
            .setAwaitLoad(poll)
            .setWaitMs(member.arrivingCount > 0 ? 0 : Limits.MAX_WAIT_MILLIS),
        reply -> {
          if (pollNumber == member.pollNumber) {
            member.isPolled = false;
            member.load = reply.getLoad();
            if (root.getClockMillis() >= member.arrivalMillis) {
              member.arrivingCount = 0;
            }

            if (member.load.getHasDeliveries() && member.load.getDequeuesPerSecond() > 0) {
              member.lastDeliveryMillis = root.getClockMillis();
            }
            if (reply.hasFailure()) {
              pollLater(index, member, TICK_MILLIS);
            } else if (member.arrivingCount > 0) {
              pollLater(index, member, TRANSFER_MILLIS);
            }
            scheduleMatch();
          }
          acceptEntries(reply);
        });
  }

  private void pollLater(int index, Member member, long delayMillis) {
    long pollNumber = ++member.pollNumber;
    member.isPolled = true;
    effects.scheduleTask(
        delayMillis,
        () -> {
          if (pollNumber == member.pollNumber
              && index < members.size()
              && member.equals(members.get(index))) {
            pollMember(index, member, List.of());
          }
        });
  }

  private void scheduleMatch() {
    if (!isMatchScheduled) {
      isMatchScheduled = true;
      effects.scheduleTask(MATCH_DELAY_MILLIS, this::matchConsumers);
    }
  }

  private void matchConsumers() {
    isMatchScheduled = false;
    isMatchDeferred = false;
    resizeMembers();
    List<PartitionLoad> loads = Lists.transform(members, Member::getLoadToMatch);
    // The polls of an unused queue run out, and its next user's partition wakes this coordinator.
    if (isInUse()) {
      startTicks();
      if (!tryDeferMatch()) {
        applyMoves(
            MatchingRules.moveIdleConsumers(
                PriorityMatchingRules.hideLowerPriorities(loads),
                members.stream().mapToInt(member -> member.arrivingCount).sum(),
                partition.getQueue().getPartitionCount()));
      }
      pollMembers();
    }
  }

  /**
   * The loads omit the polls that wait for admission, so partitions then only seem to lack
   * consumers. A transfer would add a call for each consumer to the same queue.
   */
  private boolean tryDeferMatch() {
    long nowMillis = root.getMonotonicMillis();
    isMatchDeferred =
        nowMillis < deferralEndMillis
            && root.getTopology().getPollDelayMillis(partition.getQueue().getName())
                > MAX_POLL_DELAY_MILLIS;
    if (!isMatchDeferred) {
      deferralEndMillis = nowMillis + MAX_MATCH_DEFERRAL_MILLIS;
    }
    return isMatchDeferred;
  }

  /** Sends the orders, and assumes their effects until the partitions report otherwise. */
  private void applyMoves(List<Move> moves) {
    Map<Integer, List<Transfer>> transfersBySource = new TreeMap<>();
    for (Move move : moves) {
      Transfer transfer = move.transfer();
      transfersBySource.computeIfAbsent(move.sourceIndex(), _ -> new ArrayList<>()).add(transfer);
      if (!transfer.getIsForced()) {
        Member source = members.get(move.sourceIndex());
        Member target = members.get(transfer.getTargetPartition());
        int idleCount = source.load.getIdleConsumerCount() - transfer.getConsumerCount();
        source.load = source.load.toBuilder().setIdleConsumerCount(idleCount).build();
        target.arrivingCount += transfer.getConsumerCount();
        // A saturated partition accepts about one consumer a millisecond.
        target.arrivalMillis = root.getClockMillis() + target.arrivingCount;
        pollLater(transfer.getTargetPartition(), target, TRANSFER_MILLIS);
      }
    }
    transfersBySource.forEach(
        (index, transfers) -> pollMember(index, members.get(index), transfers));
  }
}
