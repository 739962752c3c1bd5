package dev.wayline.core.queue;

import com.google.common.collect.Iterables;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.TaskRules;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends and extends deliveries: of plain messages by receipt, and of tasks by their keys' results. A
 * task stops being in flight only when its key has confirmed how the lease ended, so a task in a
 * lane has no completion anywhere, and can be purged.
 */
final class Settlement {
  /** The time after which a task's key is asked again, if it has not answered. */
  private static final int CHECK_INTERVAL_MILLIS = 5000;

  /** Outlasts the last write of a key's previous owner. */
  private static final int RECOVERY_DELAY_MILLIS = 700;

  private static final int RECOVERY_CONCURRENCY = 64;
  private static final int MIN_EXTENSION_MILLIS = 100;
  private static final ReceiptResult OK = ReceiptResult.newBuilder().setOk(true).build();

  private final Partition partition;
  private final Root root;
  private final KeyClient keys;
  private final Backlog backlog;
  private final Outbox outbox;

  Settlement(Partition partition, KeyClient keys, Backlog backlog, Outbox outbox) {
    this.partition = partition;
    this.root = partition.root;
    this.keys = keys;
    this.backlog = backlog;
    this.outbox = outbox;
  }

  void ackMessages(Call call) {
    settleDeliveries(
        call, call.getCommand().getAck(), message -> partition.replaceDelivery(message, null));
  }

  void nackMessages(Call call) {
    Command.Settle nack = call.getCommand().getNack();
    settleDeliveries(call, nack, message -> endDelivery(message, nack.getDurationMs()));
  }

  void extendVisibility(Call call) {
    Command.Settle extend = call.getCommand().getExtend();
    settleDeliveries(call, extend, message -> extendDeadline(message, extend.getDurationMs()));
  }

  /** Replaces a completed task with its follow-ups, or queues an unfinished one again. */
  void applyResult(Command.HandOver handOver) {
    TaskResult result = handOver.getResult();
    Entry task = partition.findDelivery(result.getTask().getSequence());
    if (task == null) {
      return;
    }
    switch (TaskRules.getEffect(task.getMessage(), result)) {
      case COMPLETE -> {
        partition.replaceDelivery(task, null);
        backlog.blocked.unlockKey(task);
        outbox.addFollowUps(partition.getReference().getHigh(), handOver.getFollowUps());
      }
      case END_DELIVERY -> endDelivery(task, result.getDelayMs());
      case NONE -> {}
    }
  }

  void expireDelivery(Entry message) {
    if (MessageRules.isTask(message)) {
      // A task's lease is its key's, so this deadline only says when to ask the key.
      extendDeadline(message, CHECK_INTERVAL_MILLIS);
      probeTask(message, () -> {});
    } else {
      partition.splitDelivery(message).forEach(part -> endDelivery(part, 0));
      root.requestCommit();
    }
  }

  /** Loads the selected keys of tasks in flight: their lost owners may have left results behind. */
  void recoverTasks(Predicate<RootId> isSelectedKeyRoot) {
    if (partition.getInFlightCount() == 0) {
      return;
    }
    Predicate<Entry> isSelected =
        task ->
            MessageRules.isTask(task)
                && task.getDeadlineMs() != 0
                && isSelectedKeyRoot.test(partition.sender.getKeyRoot(task.getMessage().getKey()));
    List<Entry> tasks = partition.listDeliveries().stream().filter(isSelected).toList();
    partition.scope.scheduleTask(
        RECOVERY_DELAY_MILLIS,
        () ->
            Pipeline.runSteps(
                Iterables.filter(tasks, task -> findSameDelivery(task) != null),
                RECOVERY_CONCURRENCY,
                this::probeTask,
                () -> {}));
  }

  private void probeTask(Entry task, Runnable onDone) {
    keys.queryKey(
        task.getMessage().getKey(),
        Command.newBuilder().setProbeTask(partition.getHolder(task)),
        partition.scope.guardCallback(
            answer -> {
              onTaskProbed(task, answer.reply());
              onDone.run();
            }));
  }

  private void onTaskProbed(Entry probed, Reply reply) {
    Entry task = findSameDelivery(probed);
    if (task == null) {
      return;
    }
    if (reply.hasFailure() || reply.getToken() != 0) {
      long delayMillis =
          reply.hasFailure() ? RECOVERY_DELAY_MILLIS : reply.getValidForMs() + MIN_EXTENSION_MILLIS;
      partition.replaceDelivery(
          task, task.toBuilder().setDeadlineMs(root.getClockMillis() + delayMillis).build());
      return;
    }
    if (reply.hasHandOver()) {
      applyResult(reply.getHandOver());
    } else {
      endDelivery(task, 0);
    }
    root.requestCommit();
  }

  private @Nullable Entry findSameDelivery(Entry earlier) {
    QueuedMessage message = earlier.getMessage();
    return partition.findInFlight(message.getSequence(), message.getAttempt());
  }

  /** Applies {@code action} to each current delivery. */
  private void settleDeliveries(Call call, Command.Settle request, Consumer<Entry> action) {
    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(
                call,
                () -> {
                  Outcome.Builder result = Outcome.newBuilder();
                  for (int index = 0; index < request.getReceiptsCount(); index++) {
                    int batchCount =
                        call.getCommand().hasAck() ? removeWholeBatch(request, index) : 0;
                    if (batchCount > 0) {
                      index += batchCount - 1;
                      continue;
                    }
                    Entry message = findPlainDelivery(request.getReceipts(index));
                    if (message == null) {
                      result.addFencedReceiptIndexes(index);
                    } else {
                      action.accept(message);
                    }
                  }
                  return result.build();
                });
    if (outcome != null) {
      root.confirmReply(call, describeResults(call, request, outcome));
    }
  }

  /**
   * Removes a batch whose receipts follow in order from {@code start}, and returns its size or 0.
   */
  private int removeWholeBatch(Command.Settle ack, int start) {
    long firstSequence = ack.getReceipts(start).getSequence();
    Entry batch = partition.findDelivery(firstSequence);
    if (batch == null
        || !MessageRules.isBatch(batch)
        || !MessageRules.isInFlight(batch)
        || start + MessageRules.countMessages(batch) > ack.getReceiptsCount()) {
      return 0;
    }
    int count = MessageRules.countMessages(batch);
    for (int index = 0; index < count; index++) {
      Receipt receipt = ack.getReceipts(start + index);
      if (receipt.getSequence() != firstSequence + index
          || receipt.getAttempt() != batch.getMessage().getAttempt()) {
        return 0;
      }
    }
    partition.replaceDelivery(batch, null);
    return count;
  }

  private Reply describeResults(Call call, Command.Settle request, Outcome outcome) {
    ReceiptsResponse.Builder response = ReceiptsResponse.newBuilder();
    int fencedCount = 0;
    for (int index = 0; index < request.getReceiptsCount(); index++) {
      Receipt receipt = request.getReceipts(index);
      if (fencedCount < outcome.getFencedReceiptIndexesCount()
          && outcome.getFencedReceiptIndexes(fencedCount) == index) {
        fencedCount++;
        String message =
            "Delivery %d of message %s in %s has ended; stop the work on it"
                .formatted(
                    receipt.getAttempt(),
                    Receipts.formatMessageId(receipt.getPartition(), receipt.getSequence()),
                    call.describeSubject());
        response.addResults(
            ReceiptResult.newBuilder().setError(Failures.create(FailureCode.FENCED, message)));
        continue;
      }
      Entry extended = call.getCommand().hasExtend() ? findPlainDelivery(receipt) : null;
      response.addResults(
          extended == null
              ? OK
              : OK.toBuilder()
                  .setValidForMs(
                      call.getMillisUntil(
                          root.putNewRevision(
                              partition.getDeliveryKey(receipt.getSequence()), extended)))
                  .build());
    }
    return Reply.newBuilder().setReceipts(response).build();
  }

  private @Nullable Entry findPlainDelivery(Receipt receipt) {
    Entry message = partition.findInFlight(receipt.getSequence(), receipt.getAttempt());
    return message == null || MessageRules.isTask(message) ? null : message;
  }

  private void extendDeadline(Entry message, int durationMillis) {
    partition.replaceDelivery(
        message, MessageRules.extendDelivery(message, root.getClockMillis() + durationMillis));
  }

  private void endDelivery(Entry message, int delayMillis) {
    long dueWallMillis = MessageRules.computeDueWallMillis(partition.getWallMillis(), delayMillis);
    partition.replaceDelivery(message, null);
    backlog
        .getLanes()
        .addEntry(
            MessageRules.endDelivery(message, partition.getQueue().getSettings(), dueWallMillis));
    backlog.blocked.unlockKey(message);
  }
}
