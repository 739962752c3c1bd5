package dev.wayline.core.queue.delivery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NackReason;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.FanOutLimit;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.TaskRules;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends and extends deliveries: of plain messages by receipt, and of tasks by their keys' results. A
 * task that a consumer may have received stays in flight until its key has confirmed how the lease
 * ended, so a task in a subqueue has no completion anywhere, and can be purged.
 */
public final class Settlement {
  private static final int RECOVERY_CONCURRENCY = 64;

  /** How long a message that could not be read waits, so that it takes few turns from others. */
  private static final int UNREADABLE_DELAY_MILLIS = 5000;

  private static final ReceiptResult OK = ReceiptResult.newBuilder().setOk(true).build();

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final KeyClient keys;
  private final DeliveryScheduler scheduler;
  private final DeliveryTable deliveries;
  private final Outbox outbox;

  Settlement(Partition partition, KeyClient keys, DeliveryScheduler scheduler, Outbox outbox) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = partition.effects;
    this.keys = keys;
    this.scheduler = scheduler;
    this.deliveries = scheduler.deliveries;
    this.outbox = outbox;
  }

  public void ackMessages(CallView call) {
    settleDeliveries(call, call.getCommand().getAck(), this::removeAcknowledged);
  }

  public void nackMessages(CallView call) {
    Command.Settle nack = call.getCommand().getNack();
    settleDeliveries(call, nack, row -> requeueRow(row, nack.getDurationMs(), nack.getReason()));
  }

  public void extendVisibility(CallView call) {
    Command.Settle extend = call.getCommand().getExtend();
    settleDeliveries(
        call,
        extend,
        row -> {
          row.extendDeadline(root.getClockMillis() + extend.getDurationMs());
          deliveries.markChanged(row);
        });
  }

  /** Replaces a completed task with its follow-ups, or queues an unfinished one again. */
  public void applyResult(Command.ApplyTaskResult taskResult) {
    TaskResult result = taskResult.getResult();
    DeliveryRow task = deliveries.findRow(result.getTask().getSequence());
    if (task == null || task.isStaged) {
      return;
    }
    switch (TaskRules.getEffect(task.key, task.getDeliveredToken(), result)) {
      case COMPLETE -> completeTask(task, taskResult.getFollowUps());
      case END_DELIVERY -> requeueRow(task, result.getDelayMs(), result.getReason());
      case NONE -> {}
    }
  }

  /** A task's lease is its key's, so the deadline of its row only says when to ask the key. */
  public void expireDelivery(long sequence) {
    DeliveryRow row = requireNonNull(deliveries.findRow(sequence));
    if (row.isChanged) {
      // The table reports the row again at its present deadline.

      deliveries.saveChanges();
    } else if (row.isTask()) {
      scheduleProbe(row, SettlementRules.PROBE_TIMEOUT_MILLIS);
      probeTask(row, () -> {});
    } else {
      requeueRow(row, 0, TaskRules.EXPIRY);
    }
  }

  /** Loads the selected keys of tasks in flight: their lost owners may have left results behind. */
  public void recoverTasks(Predicate<RootId> isSelectedKeyRoot) {
    if (deliveries.getInFlightCount() == 0) {
      return;
    }
    List<DeliveryRow> tasks =
        deliveries.listRows().stream()
            .filter(row -> row.isTask() && row.deadlineMillis != 0)
            .filter(task -> isSelectedKeyRoot.test(root.getTopology().getKeyRoot(task.key)))
            .toList();
    effects.scheduleTask(
        SettlementRules.PROBE_DELAY_MILLIS,
        () ->
            Pipeline.runSteps(
                Iterables.filter(tasks, DeliveryRow::isInFlight),
                RECOVERY_CONCURRENCY,
                this::probeTask,
                () -> {}));
  }

  /** Ends an unsent delivery whose content could not be read, and frees its key. */
  void postponeUnreadable(DeliveryRow row, Failure failure) {
    requeueRow(row, UNREADABLE_DELAY_MILLIS, NackReason.getDefaultInstance());
    if (row.isTask()) {
      Command.Builder abandon =
          Command.newBuilder().setAbandonTask(partition.getHolder(row.sequence, row.token));
      // Until the commit, another owner of the partition could still replay the claim.
      effects.afterCommit(() -> keys.queryKey(row.key, abandon, _ -> {}));
    }
    if (failure.getCode() != FailureCode.DATA_CORRUPTED) {
      partition
          .editState()
          .setUnavailableUntilWallMs(partition.getClusterTimeMillis() + UNREADABLE_DELAY_MILLIS);
    }
  }

  /** Asks the key of {@code task} about its lease, and applies the reply before {@code onDone}. */
  private void probeTask(DeliveryRow task, Runnable onDone) {
    keys.queryKey(
        task.key,
        Command.newBuilder().setProbeTask(partition.getHolder(task.sequence, task.token)),
        answer -> {
          applyProbeReply(task, answer.reply());
          onDone.run();
        });
  }

  private void applyProbeReply(DeliveryRow task, Reply reply) {
    switch (SettlementRules.decideProbeReply(task, reply)) {
      case IGNORE -> {}
      case PROBE_AGAIN -> scheduleProbe(task, SettlementRules.computeProbeDelayMillis(reply));
      case EXPIRE -> requeueRow(task, 0, TaskRules.EXPIRY);
      case APPLY_RESULT -> {
        if (FanOutLimit.tryAdmitFollowUps(root, reply.getApplyTaskResult().getFollowUps())) {
          applyResult(reply.getApplyTaskResult());
        } else {
          scheduleProbe(task, SettlementRules.PROBE_DELAY_MILLIS);
        }
      }
    }
  }

  /** The row is saved at once, since no commit may follow, and the table has the timer. */
  private void scheduleProbe(DeliveryRow task, long delayMillis) {
    task.deadlineMillis = root.getClockMillis() + delayMillis;
    deliveries.markChanged(task);
    deliveries.saveChanges();
  }

  /** Applies {@code action} to each current delivery. */
  private void settleDeliveries(
      CallView call, Command.Settle request, Consumer<DeliveryRow> action) {
    Outcome outcome =
        root.getDeduplicator().applyOnce(call, () -> applyReceipts(call, request, action));
    if (outcome != null) {
      effects.confirmReply(call, describeResults(call, request, outcome));
    }
  }

  private Outcome applyReceipts(
      CallView call, Command.Settle request, Consumer<DeliveryRow> action) {
    Outcome.Builder outcome = Outcome.newBuilder();
    for (int index = 0; index < request.getReceiptsCount(); ) {
      DeliveryRow row = call.getCommand().hasAck() ? findWholeBatch(request, index) : null;
      row = row != null ? row : findPlainDelivery(request.getReceipts(index));
      if (row == null) {
        outcome.addFencedReceiptIndexes(index++);
      } else {
        action.accept(row);
        index += row.messageCount;
      }
    }
    return outcome.build();
  }

  /** Returns the batch whose receipts follow in order from {@code start}, if there is one. */
  private @Nullable DeliveryRow findWholeBatch(Command.Settle ack, int start) {
    DeliveryRow batch = deliveries.findRow(ack.getReceipts(start).getSequence());
    if (batch == null
        || !batch.isInFlight()
        || start + batch.messageCount > ack.getReceiptsCount()) {
      return null;
    }
    for (int index = 0; index < batch.messageCount; index++) {
      Receipt receipt = ack.getReceipts(start + index);
      if (receipt.getSequence() != batch.sequence + index
          || receipt.getAttempt() != batch.attempt
          || !isPlainReceipt(receipt, batch)) {
        return null;
      }
    }
    return batch;
  }

  private @Nullable DeliveryRow findPlainDelivery(Receipt receipt) {
    DeliveryRow row = deliveries.findInFlight(receipt.getSequence(), receipt.getAttempt());
    return row != null && isPlainReceipt(receipt, row) ? row : null;
  }

  private static boolean isPlainReceipt(Receipt receipt, DeliveryRow row) {
    // Below feature level 4 the token is the nonce. Release 0.4.0 drops it when it splits a batch.
    return !row.isTask()
        && receipt.getDeliveryNonce() == row.nonce
        && (row.token == 0 || row.token == receipt.getToken());
  }

  private Reply describeResults(CallView call, Command.Settle request, Outcome outcome) {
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
                    MessageIds.formatId(receipt.getPartition(), receipt.getSequence()),
                    call.describeSubject());
        response.addResults(
            ReceiptResult.newBuilder().setError(Failures.create(FailureCode.FENCED, message)));
        continue;
      }
      DeliveryRow extended = call.getCommand().hasExtend() ? findPlainDelivery(receipt) : null;
      response.addResults(extended == null ? OK : describeExtension(call, extended));
    }
    return Reply.newBuilder().setReceipts(response).build();
  }

  private ReceiptResult describeExtension(CallView call, DeliveryRow row) {
    ReceiptResult.Builder result =
        OK.toBuilder().setValidForMs(call.getMillisUntil(deliveries.reportValidity(row)));
    return (partition.groups.isCancelled(row.getContent()) ? result.setIsCancelled(true) : result)
        .build();
  }

  private void removeAcknowledged(DeliveryRow row) {
    deliveries.removeRow(row);
    partition.groups.countEvent(row.getContent(), GroupEvent.DONE);
    scheduler.limit.onDeliveryEnded();
  }

  /** The follow-ups enter the outbox in the commit that removes the task. */
  private void completeTask(DeliveryRow task, ByteString sentFollowUps) {
    Entry content = task.getContent();
    ByteString followUps = partition.groups.inheritGroup(content, sentFollowUps);
    partition.groups.countCompletion(content, followUps);
    deliveries.removeRow(task);
    scheduler.getSubqueues().sequencer.endHead(content);
    outbox.addFollowUps(partition.getReference().getHigh(), followUps);
    finishDelivery(content);
  }

  /** Stores the row's messages as retries or dead letters. */
  private void requeueRow(DeliveryRow row, int delayMillis, NackReason reason) {
    List<Entry> messages =
        SettlementRules.endAttempt(
            row,
            reason,
            partition.getQueue().getSettings(),
            MessageRules.computeDueWallMillis(partition.getClusterTimeMillis(), delayMillis));
    boolean wasSent = row.state != DeliveryState.UNSENT;
    if (!wasSent) {
      deliveries.recordRefund(row);
    }
    deliveries.removeRow(row);
    for (Entry message : messages) {
      scheduler.requeueMessage(AttemptHistory.recordEnd(partition, message, reason, wasSent));
    }
    finishDelivery(row.getContent());
  }

  private void finishDelivery(Entry content) {
    partition.groups.endReservations(content);
    scheduler.limit.onDeliveryEnded();
    scheduler.unlockUnlessOrdered(content);
    effects.requestCommit();
  }
}
