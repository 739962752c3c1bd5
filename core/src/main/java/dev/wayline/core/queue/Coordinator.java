package dev.wayline.core.queue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.wayline.api.Limits;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.Transfer;
import dev.wayline.core.queue.MatchingRules.Move;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sizes a queue, and matches its consumers to its messages. It runs beside partition 0 while the
 * queue needs it, and keeps one long poll on each partition, so its work grows with their number
 * and not with its square. It stores nothing: two coordinators only repeat each other's orders.
 *
 * <p>A queue shrinks in three steps. The catalog lowers the partition count. Each retired partition
 * drains, and then commits that it is closed at the queue's present version. The catalog reduces
 * the span, if it still has that version. A closed partition that gets a follow-up first raises the
 * version, so no message is ever outside the span.
 */
final class Coordinator {
  private static final long MATCH_DELAY_MILLIS = 10;

  /** Lets transferred consumers arrive before their partition is asked again. */
  private static final long TRANSFER_MILLIS = 200;

  private static final long MAX_CLOSE_DELAY_MILLIS = 30_000;

  private final Partition partition;
  private final Root root;
  private final Consumer<QueueEntry> onQueueEntry;
  private final List<Member> members = new ArrayList<>();
  private int previousNeededCount;
  private int highestRecentCount;
  private long lowSinceMillis;
  private long nextCloseMillis;
  private long closeDelayMillis;
  private boolean isClosing;
  private boolean isTicking;
  private boolean isMatchScheduled;

  private static final class Member {
    PartitionLoad load = PartitionLoad.getDefaultInstance();
    long loadMillis;
    long lastDeliveryMillis;
    long pollNumber;
    boolean isPolled;
  }

  Coordinator(Partition partition, Consumer<QueueEntry> onQueueEntry) {
    this.partition = partition;
    this.root = partition.root;
    this.onQueueEntry = onQueueEntry;
  }

  boolean isRunning() {
    return isTicking || isClosing || Iterables.any(members, member -> member.isPolled);
  }

  /** Polls a partition that has asked for it, and any other that is not polled. */
  void wakeFor(int index) {
    startTicks();
    if (index < members.size()) {
      members.get(index).isPolled = false;
    }
    pollMembers();
  }

  /** Tells the partitions a new catalog entry, and starts to close those that are retired. */
  void onQueueChanged() {
    nextCloseMillis = 0;
    closeDelayMillis = LoadReporter.WINDOW_MILLIS;
    if (isRunning() || isOversized()) {
      members.forEach(member -> member.isPolled = false);
      wakeFor(0);
    }
  }

  /** Grows a queue of one partition without ticks, each of which waits for a saturated loop. */
  void growForBurst(PartitionLoad load) {
    if (partition.getIndex() == 0 && partition.getQueue().getPartitionCount() == 1) {
      setPartitionCount(
          SizingRules.computeCount(
              partition.getRoutes(),
              List.of(load),
              1,
              partition.getLimits().partitionWorkPerSecond()));
    }
  }

  private boolean isOversized() {
    QueueEntry queue = partition.getQueue();
    return queue.getSpan() > (queue.getDeleted() ? 0 : partition.getRoutes().getMinCount());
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
      lowSinceMillis = root.getClockMillis();
      partition.scope.scheduleTask(LoadReporter.WINDOW_MILLIS, this::runTick);
    }
  }

  private void runTick() {
    List<PartitionLoad> loads = listLoads();
    if (!partition.getQueue().getDeleted()) {
      resizeQueue(loads);
    }
    closeRetiredPartitions();
    List<Move> moves =
        MatchingRules.moveBusyConsumer(
            loads,
            Lists.transform(members, member -> member.lastDeliveryMillis),
            root.getLoop().getRandom());
    applyMoves(moves, 0);
    isTicking =
        isOversized()
            || !moves.isEmpty()
            || loads.stream()
                .anyMatch(load -> load.getWorkPerSecond() + load.getDequeuesPerSecond() != 0);
    if (isTicking) {
      partition.scope.scheduleTask(LoadReporter.WINDOW_MILLIS, this::runTick);
    }
  }

  private void resizeQueue(List<PartitionLoad> loads) {
    CoreLimits limits = partition.getLimits();
    int count = partition.getQueue().getPartitionCount();
    int neededCount =
        SizingRules.computeCount(partition.getRoutes(), loads, 1, limits.partitionWorkPerSecond());
    // Growth takes two ticks in a row, so that one large call does not cause it.
    int newCount = Math.max(count, Math.min(neededCount, previousNeededCount));
    previousNeededCount = neededCount;
    highestRecentCount =
        Math.max(
            highestRecentCount,
            SizingRules.computeCount(
                partition.getRoutes(), loads, 2, limits.partitionWorkPerSecond()));
    if (highestRecentCount >= count
        || root.getClockMillis() - lowSinceMillis >= limits.shrinkDelayMillis()) {
      newCount = highestRecentCount >= count ? newCount : highestRecentCount;
      lowSinceMillis = root.getClockMillis();
      highestRecentCount = 0;
    }
    setPartitionCount(newCount);
  }

  private void setPartitionCount(int newCount) {
    int count = partition.getQueue().getPartitionCount();
    if (newCount != count) {
      root.getStorage()
          .counters()
          .incrementCounter(newCount > count ? Counter.QUEUE_GROWTHS : Counter.QUEUE_SHRINKS);
      partition.sendCommand(
          RootId.CATALOG, Command.newBuilder().setSetPartitionCount(newCount), this::acceptEntries);
    }
  }

  private void closeRetiredPartitions() {
    QueueEntry queue = partition.getQueue();
    if (isClosing
        || queue.getSpan() <= QueueRoutes.getNeededSpan(queue)
        || root.getClockMillis() < nextCloseMillis) {
      return;
    }
    isClosing = true;
    Consumer<Reply> finish =
        partition.scope.guardCallback(
            reply -> {
              isClosing = false;
              closeDelayMillis = Math.min(2 * closeDelayMillis, MAX_CLOSE_DELAY_MILLIS);
              nextCloseMillis = root.getClockMillis() + closeDelayMillis;
              acceptEntries(reply);
            });
    // The last partition goes first: while it has messages, closing the others gains nothing.
    int lastIndex = queue.getSpan() - 1;
    closePartitions(
        queue,
        lastIndex,
        queue.getSpan(),
        span -> {
          if (span > lastIndex) {
            finish.accept(Reply.getDefaultInstance());
            return;
          }
          closePartitions(
              queue,
              QueueRoutes.getNeededSpan(queue),
              lastIndex,
              newSpan ->
                  partition.sender.sendCommand(
                      RootId.CATALOG,
                      Command.newBuilder().setQueue(queue).setReduceSpan(newSpan),
                      finish));
        });
  }

  /** Reports the lowest index from which all partitions before {@code end} are closed. */
  private void closePartitions(QueueEntry queue, int start, int end, Consumer<Integer> callback) {
    Command close =
        Command.newBuilder()
            .setQueue(queue)
            .setClosePartition(Command.Empty.getDefaultInstance())
            .build();
    Join.<Integer, Integer>runAll(
        IntStream.range(start, end).boxed().toList(),
        (index, onSpan, _) ->
            partition.sender.sendCommand(
                partition.getRoutes().getRoot(index),
                close.toBuilder(),
                reply -> onSpan.accept(reply.hasFailure() ? index + 1 : start)),
        partition.scope.guardCallback(
            spans -> callback.accept(spans.stream().reduce(start, Math::max))),
        _ -> {});
  }

  private void acceptEntries(Reply reply) {
    reply.getQueuesList().forEach(onQueueEntry);
  }

  private List<PartitionLoad> listLoads() {
    QueueEntry queue = partition.getQueue();
    // A deleted queue with one partition has nothing to match.
    int memberCount = queue.getDeleted() && queue.getSpan() == 1 ? 0 : queue.getSpan();
    while (members.size() < memberCount) {
      members.add(new Member());
    }
    members.subList(memberCount, members.size()).clear();
    long nowMillis = root.getClockMillis();
    for (Member member : members) {
      member.load = MatchingRules.extrapolateLoad(member.load, nowMillis - member.loadMillis);
      member.loadMillis = nowMillis;
    }
    return members.stream().map(member -> member.load).toList();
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
        Command.newBuilder().setAwaitLoad(poll).setWaitMs(Limits.MAX_WAIT_MILLIS),
        reply -> {
          if (pollNumber == member.pollNumber) {
            member.isPolled = false;
            member.load = reply.getLoad();
            member.loadMillis = root.getClockMillis();
            if (member.load.getHasDeliveries() && member.load.getDequeuesPerSecond() > 0) {
              member.lastDeliveryMillis = member.loadMillis;
            }
            if (reply.hasFailure()) {
              pollLater(index, member, LoadReporter.WINDOW_MILLIS);
            }
            scheduleMatch();
          }
          // The reply can come from within another partition's task.
          if (reply.getQueuesCount() > 0) {
            partition.scope.executeTask(() -> acceptEntries(reply));
          }
        });
  }

  private void pollLater(int index, Member member, long delayMillis) {
    long pollNumber = ++member.pollNumber;
    member.isPolled = true;
    partition.scope.scheduleTask(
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
      partition.scope.scheduleTask(MATCH_DELAY_MILLIS, this::matchConsumers);
    }
  }

  private void matchConsumers() {
    isMatchScheduled = false;
    List<PartitionLoad> loads = listLoads();
    // The polls of an unused queue run out, and its next user's partition wakes this coordinator.
    if (isInUse()) {
      startTicks();
      applyMoves(
          MatchingRules.moveIdleConsumers(loads, partition.getQueue().getPartitionCount()),
          MatchingRules.getBatchSize(loads));
      pollMembers();
    }
  }

  /** Sends the orders, and assumes their effects until the partitions report otherwise. */
  private void applyMoves(List<Move> moves, int batchSize) {
    Map<Integer, List<Transfer>> transfersBySource = new TreeMap<>();
    for (Move move : moves) {
      Transfer transfer = move.transfer();
      transfersBySource.computeIfAbsent(move.sourceIndex(), _ -> new ArrayList<>()).add(transfer);
      if (!transfer.getIsForced()) {
        Member source = members.get(move.sourceIndex());
        Member target = members.get(transfer.getTargetPartition());
        source.load =
            MatchingRules.addConsumers(source.load, -transfer.getConsumerCount(), batchSize);
        target.load =
            MatchingRules.addConsumers(target.load, transfer.getConsumerCount(), batchSize);
        pollLater(transfer.getTargetPartition(), target, TRANSFER_MILLIS);
      }
    }
    transfersBySource.forEach(
        (index, transfers) -> pollMember(index, members.get(index), transfers));
  }
}
