package dev.wayline.core.queue;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.QueuedMessage.Status;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Root;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends and extends deliveries: of plain messages by receipt, and of tasks by their keys' results.
 */
final class Settlement {
  /** The time after which a task's key is asked again, if it has not answered. */
  private static final int CHECK_INTERVAL_MILLIS = 5000;

  private static final ReceiptResult OK = ReceiptResult.newBuilder().setOk(true).build();

  private final Partition partition;
  private final Root root;
  private final Backlog backlog;
  private final Outbox outbox;

  Settlement(Partition partition, Backlog backlog, Outbox outbox) {
    this.partition = partition;
    this.root = partition.root;
    this.backlog = backlog;
    this.outbox = outbox;
  }

  void ackMessages(Call call) {
    settleDeliveries(
        call,
        call.getCommand().getAck(),
        message -> partition.table.removeEntry(EntryId.of(message)));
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
    Entry task = partition.table.getEntry(Partition.getMessageId(result.getTask().getSequence()));
    if (task == null || !task.getMessage().getKey().equals(result.getKey())) {
      return;
    }
    if (result.getCompleted()) {
      partition.table.removeEntry(EntryId.of(task));
      backlog.unlockKey(task);
      outbox.addFollowUps(handOver.getFollowUps());
    } else if (isDelivery(task, result.getToken())) {
      endDelivery(task, result.getDelayMs());
    }
  }

  void expireDelivery(Entry message) {
    if (!Partition.isTask(message)) {
      endDelivery(message, 0);
      root.requestCommit();
      return;
    }
    // A task's lease is its key's, so this deadline only says when to ask the key.
    extendDeadline(message, CHECK_INTERVAL_MILLIS);
    partition.checkTask(message, root.guardCallback(reply -> onTaskChecked(message, reply)));
  }

  private void onTaskChecked(Entry checked, Reply reply) {
    Entry task = partition.table.getEntry(EntryId.of(checked));
    if (reply.hasFailure() || task == null || !isDelivery(task, checked.getMessage().getToken())) {
      return;
    }
    if (reply.hasHandOver()) {
      applyResult(reply.getHandOver());
    } else if (reply.getToken() != 0) {
      extendDeadline(task, reply.getValidForMs());
    } else {
      endDelivery(task, 0);
    }
    root.requestCommit();
  }

  /**
   * Applies {@code action} to each current delivery. The record lists the other receipts' indexes.
   */
  private void settleDeliveries(Call call, Command.Settle request, Consumer<Entry> action) {
    root.applyOnce(
        call,
        () -> {
          Outcome.Builder outcome = Outcome.newBuilder();
          for (int index = 0; index < request.getReceiptsCount(); index++) {
            Entry message = findDelivery(request.getReceipts(index));
            if (message == null) {
              outcome.addValues(index);
            } else {
              action.accept(message);
            }
          }
          return outcome.build();
        },
        outcome -> root.confirmReply(call, describeResults(call, request, outcome)));
  }

  private Reply describeResults(Call call, Command.Settle request, Outcome outcome) {
    ReceiptsResponse.Builder response = ReceiptsResponse.newBuilder();
    int fencedCount = 0;
    for (int index = 0; index < request.getReceiptsCount(); index++) {
      Receipt receipt = request.getReceipts(index);
      if (fencedCount < outcome.getValuesCount() && outcome.getValues(fencedCount) == index) {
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
      Entry extended = call.getCommand().hasExtend() ? findDelivery(receipt) : null;
      response.addResults(
          extended == null
              ? OK
              : OK.toBuilder()
                  .setValidForMs(root.putAndReportValidity(extended.toBuilder(), call))
                  .build());
    }
    return Reply.newBuilder().setReceipts(response).build();
  }

  private @Nullable Entry findDelivery(Receipt receipt) {
    Entry message = partition.findDelivery(receipt.getSequence(), receipt.getAttempt());
    return message == null || Partition.isTask(message) ? null : message;
  }

  private void extendDeadline(Entry message, int durationMillis) {
    long deadlineMillis =
        Math.max(message.getDeadlineMs() + 1, root.getClockMillis() + durationMillis);
    partition.table.putEntry(message.toBuilder().setDeadlineMs(deadlineMillis).build());
  }

  private void endDelivery(Entry entry, int delayMillis) {
    QueuedMessage.Builder message = entry.getMessage().toBuilder();
    Entry.Builder ended = entry.toBuilder().clearDeadlineMs().clearRevision();
    int maxAttempts = partition.getQueue().getSettings().getMaxAttempts();
    if (maxAttempts != 0 && message.getAttempt() - message.getRedrivenAttempt() >= maxAttempts) {
      partition.table.putEntry(ended.setMessage(message.setStatus(Status.DEAD)).build());
    } else {
      message.setStatus(Status.QUEUED).setDueWallMs(partition.getDueWallMillis(delayMillis));
      backlog.putEntry(ended.setMessage(message).build());
    }
    backlog.unlockKey(entry);
  }

  private static boolean isDelivery(Entry task, long token) {
    return task.getMessage().getStatus() == Status.IN_FLIGHT
        && task.getMessage().getToken() == token;
  }
}
