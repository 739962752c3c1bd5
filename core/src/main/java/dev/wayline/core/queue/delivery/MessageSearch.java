package dev.wayline.core.queue.delivery;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.MoveRules;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Outcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that have messages now, before a dequeue is answered as empty. Partition 0
 * asks the others, in rounds that all searches share. A round starts after the searches that it
 * serves, so it sees every message that was ready before them.
 */
final class MessageSearch {
  /** Limits the rounds of one queue to 500 commands a second, up to 64 partitions. */
  private static final int PAUSE_MILLIS_PER_PARTITION = 2;

  /** More partitions are on more loops, and a longer pause would only delay each empty reply. */
  private static final int MAX_PAUSE_MILLIS = 128;

  private static final int TIMEOUT_MILLIS = 4000;

  private final Partition partition;
  private List<Consumer<Reply>> nextCallbacks = new ArrayList<>(0);
  private boolean isRunning;

  /** The result of the last round that has not failed, or null if that round found messages. */
  private @Nullable Reply emptyResult;

  private long emptyRoundStartMillis;

  MessageSearch(Partition partition) {
    this.partition = partition;
  }

  boolean isIdle() {
    return !isRunning;
  }

  /** Returns whether a round has started since {@code call} arrived, and found no message. */
  boolean hasFoundNothingFor(CallView call) {
    return emptyResult != null && call.getMillisUntil(emptyRoundStartMillis) > 0;
  }

  /** Returns whether a partition withheld messages in the round of {@link #hasFoundNothingFor}. */
  boolean hasFoundWithheldMessages() {
    return emptyResult != null && hasWithheldMessages(emptyResult);
  }

  /**
   * Reports {@code available_counts}, or a failure if the only messages may be in a failed
   * partition, or in one that has yet to get its part of {@code max_in_flight}.
   */
  void findMessages(Consumer<Reply> callback) {
    nextCallbacks.add(callback);
    if (!isRunning) {
      isRunning = true;
      partition.effects.executeTask(this::startRound);
    }
  }

  private void startRound() {
    List<Consumer<Reply>> callbacks = nextCallbacks;
    isRunning = !callbacks.isEmpty();
    if (!isRunning) {
      return;
    }
    nextCallbacks = new ArrayList<>(0);
    long startMillis = partition.root.getMonotonicMillis();
    Consumer<Reply> finish =
        reply -> {
          if (!reply.hasFailure()) {
            emptyResult = hasMessages(reply) ? null : reply;
            emptyRoundStartMillis = startMillis;
          }
          partition.effects.scheduleTask(
              Math.min(
                  MAX_PAUSE_MILLIS,
                  PAUSE_MILLIS_PER_PARTITION * partition.getQueue().getPartitionIndexLimit()),
              this::startRound);
          callbacks.forEach(callback -> callback.accept(reply));
        };
    if (partition.getIndex() == 0) {
      queryAllPartitions(/* mayRepeat= */ true, finish);
    } else {
      sendQuery(0, Command.GetCounts.newBuilder().setCoversQueue(true), finish);
    }
  }

  private void queryAllPartitions(boolean mayRepeat, Consumer<Reply> callback) {
    Join.<Integer, Reply>runAll(
        IntStream.range(0, partition.getSearchIndexLimit()).boxed().toList(),
        (index, onReply, _) -> sendQuery(index, Command.GetCounts.newBuilder(), onReply),
        replies -> {
          Reply result = combineReplies(replies);
          // A move can end after its target has replied, or in a new partition. Its source replies
          // only once it has ended, and no message moves twice.
          if (mayRepeat
              && isEmptyResult(result)
              && (hasUnreceivedMoves(replies)
                  || partition.getSearchIndexLimit() > replies.size())) {
            queryAllPartitions(/* mayRepeat= */ false, callback);
          } else {
            callback.accept(result);
          }
        },
        _ -> {});
  }

  private boolean hasUnreceivedMoves(List<Reply> replies) {
    long numberFloor = partition.root.getNumberFloor();
    return MoveRules.hasUnreceivedMoves(Lists.transform(replies, Reply::getReadyMoves), numberFloor)
        || MoveRules.hasUnreceivedMoves(
            Lists.transform(replies, Reply::getDelayedMoves), numberFloor);
  }

  private static boolean isEmptyResult(Reply result) {
    return !result.hasFailure() && !hasMessages(result);
  }

  private void sendQuery(int index, Command.GetCounts.Builder query, Consumer<Reply> callback) {
    partition.sendCommand(
        partition.getRoutes().getRoot(index),
        Command.newBuilder().setGetCounts(query.setIsEstimate(true)).setTimeoutMs(TIMEOUT_MILLIS),
        callback);
  }

  private Reply combineReplies(List<Reply> replies) {
    List<Long> counts =
        replies.stream()
            .map(reply -> reply.getCounts().getReadyCount() - reply.getCounts().getBlockedCount())
            .toList();
    Outcome.Builder outcome =
        Outcome.newBuilder()
            .setHasWithheldMessages(replies.stream().anyMatch(MessageSearch::hasWithheldMessages));
    Reply combined = Reply.newBuilder().addAllAvailableCounts(counts).setOutcome(outcome).build();
    if (hasMessages(combined)) {
      return combined;
    }
    if (isAwaitingQuota(replies)) {
      return Outcomes.createFailureReply(
          FailureCode.UNAVAILABLE,
          "Queue \"%s\" is dividing its max_in_flight among its partitions; retry"
              .formatted(partition.getQueue().getName()));
    }
    return replies.stream().filter(Reply::hasFailure).findFirst().orElse(combined);
  }

  private static boolean hasWithheldMessages(Reply reply) {
    return reply.getOutcome().getHasWithheldMessages();
  }

  static boolean hasMessages(Reply result) {
    return result.getAvailableCountsList().stream().anyMatch(count -> count > 0);
  }

  private boolean isAwaitingQuota(List<Reply> replies) {
    return !partition.isPaused()
        && !partition.getQueue().getSettings().hasLimits()
        && replies.stream().anyMatch(reply -> reply.getCounts().getBlockedCount() > 0)
        && replies.stream().mapToLong(reply -> reply.getCounts().getInFlightCount()).sum()
            < partition.getQueue().getSettings().getMaxInFlight();
  }
}
