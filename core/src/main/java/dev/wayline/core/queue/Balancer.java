package dev.wayline.core.queue;

import dev.wayline.api.Limits;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Moves consumers between the partitions of a queue. A partition with idle consumers long-polls the
 * others, and one with unclaimed messages answers. All of it is a hint, and needs no store request.
 */
final class Balancer {
  private static final long ROUND_MILLIS = 20;
  private static final int MIN_ANSWER_COUNT = 4;
  private static final int MAX_REPORTED_SURPLUS = 1000;

  private final Partition partition;
  private final Dispatcher dispatcher;
  private final BitSet watchedPartitions = new BitSet();
  private final SequencedSet<Call> watchers = new LinkedHashSet<>();
  private boolean isRoundScheduled;

  Balancer(Partition partition, Dispatcher dispatcher) {
    this.partition = partition;
    this.dispatcher = dispatcher;
  }

  void addWatcher(Call call) {
    watchers.add(call);
    call.awaitWaitEnd(
        () -> {
          watchers.remove(call);
          call.sendReply(Reply.getDefaultInstance());
        });
    dispatcher.onMessagesReady();
  }

  void updateWatches() {
    int partitionCount = partition.getQueue().getSettings().getPartitions();
    if (dispatcher.hasIdleWaiters()) {
      watchedPartitions.set(partition.root.getId().index());
      for (int index = watchedPartitions.nextClearBit(0);
          index < partitionCount;
          index = watchedPartitions.nextClearBit(index)) {
        watchPartition(index);
      }
    } else if (!isRoundScheduled && !watchers.isEmpty() && dispatcher.countSurplus(1) > 0) {
      // The delay lets this partition's own consumers return first.
      isRoundScheduled = true;
      partition.root.scheduleTask(ROUND_MILLIS, this::answerWatchers);
    }
  }

  private void answerWatchers() {
    isRoundScheduled = false;
    int surplus = dispatcher.countSurplus(MAX_REPORTED_SURPLUS);
    int answerCount =
        surplus == 0 ? 0 : Math.min(watchers.size(), Math.max(MIN_ANSWER_COUNT, surplus));
    for (int count = 0; count < answerCount; count++) {
      // The newest watchers are the most likely to have consumers still.
      watchers
          .removeLast()
          .sendReply(Outcomes.createNumberReply(Math.ceilDiv(surplus, answerCount)));
    }
    updateWatches();
  }

  private void watchPartition(int index) {
    watchedPartitions.set(index);
    Root root = partition.root;
    Command.Builder command =
        Command.newBuilder()
            .setAwaitSurplus(Empty.getDefaultInstance())
            .setWaitMs(Limits.MAX_WAIT_MILLIS);
    partition.sender.sendCommand(
        root.getId().withIndex(index),
        command,
        root.guardCallback(
            reply -> {
              dispatcher.redirectWaiters(index, reply.getNumber());
              root.scheduleTask(
                  reply.hasFailure() ? 25 * ROUND_MILLIS : 0,
                  () -> {
                    watchedPartitions.clear(index);
                    updateWatches();
                  });
            }));
  }
}
