package dev.wayline.core.queue;

import dev.wayline.api.Failures;
import dev.wayline.core.async.Join;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Asks the keys of the tasks that withhold other messages, before a dequeue is answered as empty. A
 * key answers a completion before its hand-over has arrived here. A round of probes serves all
 * calls that arrived before it began.
 */
final class CompletionProber {
  /** With more deliveries in a partition, no key is asked. */
  private static final int MAX_DELIVERY_COUNT = 128;

  /** Limits the rounds of one partition to 500 commands a second. */
  private static final int PAUSE_MILLIS_PER_PROBE = 2;

  private static final int RETRY_MILLIS = 500;

  private final Partition partition;
  private final Backlog backlog;
  private final BiConsumer<Entry, Consumer<Reply>> probeTask;
  private final Runnable onRoundEnded;
  private boolean isRunning;
  private boolean hasCompleteRound;
  private long completeRoundStartMillis;

  /** {@code probeTask} applies the key's reply before it passes it on. */
  CompletionProber(
      Partition partition,
      Backlog backlog,
      BiConsumer<Entry, Consumer<Reply>> probeTask,
      Runnable onRoundEnded) {
    this.partition = partition;
    this.backlog = backlog;
    this.probeTask = probeTask;
    this.onRoundEnded = onRoundEnded;
  }

  boolean isIdle() {
    return !isRunning;
  }

  /**
   * Returns whether no completion from before {@code call} can free a message, and otherwise starts
   * a round if it may. The backlog must have nothing to deliver.
   */
  boolean tryConfirmDeliveries(Call call) {
    if ((hasCompleteRound && call.getMillisUntil(completeRoundStartMillis) > 0)
        || partition.getDeliveryCount() > MAX_DELIVERY_COUNT) {
      return true;
    }
    List<Entry> tasks = backlog.listBlockingTasks();
    long nowMillis = partition.root.getLoop().getMonotonicMillis();
    // A round in the millisecond of the arrival would not count for this call.
    if (!tasks.isEmpty() && !isRunning && call.getMillisUntil(nowMillis) > 0) {
      isRunning = true;
      // A reply can change the backlog, which the caller is reading.
      partition.scope.executeTask(() -> runRound(tasks, nowMillis));
    }
    return tasks.isEmpty();
  }

  private void runRound(List<Entry> tasks, long startMillis) {
    Join.<Entry, Reply>runAll(
        tasks,
        (task, onReply, _) -> probeTask.accept(task, onReply),
        replies -> {
          // A damaged key must not stop the dequeues of the whole queue.
          boolean isComplete =
              replies.stream()
                  .noneMatch(reply -> Failures.isRetryable(reply.getFailure().getCode()));
          if (isComplete) {
            hasCompleteRound = true;
            completeRoundStartMillis = startMillis;
          }
          partition.scope.scheduleTask(
              isComplete ? (long) PAUSE_MILLIS_PER_PROBE * tasks.size() : RETRY_MILLIS,
              () -> isRunning = false);
          onRoundEnded.run();
        },
        _ -> {});
  }
}
