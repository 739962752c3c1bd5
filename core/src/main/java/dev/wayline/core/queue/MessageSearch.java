package dev.wayline.core.queue;

import dev.wayline.core.async.Join;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds the partitions that have messages now, before a short poll is answered as empty. Partition
 * 0 asks the others, in rounds that all searches share. A round starts after the searches that it
 * serves, so it sees every message that was ready before them.
 */
final class MessageSearch {
  /** Limits the rounds of one queue to 500 commands a second. */
  private static final int ROUND_MILLIS_PER_PARTITION = 2;

  private static final int TIMEOUT_MILLIS = 4000;

  private final Partition partition;
  private List<Consumer<Reply>> nextCallbacks = new ArrayList<>(0);
  private boolean isRunning;

  MessageSearch(Partition partition) {
    this.partition = partition;
  }

  boolean isIdle() {
    return !isRunning;
  }

  /**
   * Reports {@code available_counts}, or a failure if only a failed partition may have messages.
   */
  void findMessages(Consumer<Reply> callback) {
    nextCallbacks.add(callback);
    if (!isRunning) {
      isRunning = true;
      partition.scope.executeTask(this::startRound);
    }
  }

  private void startRound() {
    List<Consumer<Reply>> callbacks = nextCallbacks;
    isRunning = !callbacks.isEmpty();
    if (!isRunning) {
      return;
    }
    nextCallbacks = new ArrayList<>(0);
    Consumer<Reply> finish =
        reply -> {
          partition.scope.scheduleTask(
              (long) ROUND_MILLIS_PER_PARTITION * partition.getQueue().getSpan(), this::startRound);
          callbacks.forEach(callback -> callback.accept(reply));
        };
    if (partition.getIndex() == 0
        || !partition.root.getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_3)) {
      Join.<Integer, Reply>runAll(
          IntStream.range(0, partition.getQueue().getSpan()).boxed().toList(),
          (index, onReply, _) -> sendQuery(index, Command.GetCounts.newBuilder(), onReply),
          replies -> finish.accept(combineReplies(replies)),
          _ -> {});
    } else {
      sendQuery(0, Command.GetCounts.newBuilder().setCoversQueue(true), finish);
    }
  }

  private void sendQuery(int index, Command.GetCounts.Builder query, Consumer<Reply> callback) {
    partition.sendCommand(
        partition.getRoutes().getRoot(index),
        Command.newBuilder().setGetCounts(query.setIsEstimate(true)).setTimeoutMs(TIMEOUT_MILLIS),
        // The reply can come from within another partition's task.
        reply -> partition.scope.executeTask(() -> callback.accept(reply)));
  }

  private static Reply combineReplies(List<Reply> replies) {
    List<Long> counts =
        replies.stream()
            .map(reply -> reply.getCounts().getReadyCount() - reply.getCounts().getBlockedCount())
            .toList();
    Reply combined = Reply.newBuilder().addAllAvailableCounts(counts).build();
    return counts.stream().anyMatch(count -> count > 0)
        ? combined
        : replies.stream().filter(Reply::hasFailure).findFirst().orElse(combined);
  }
}
