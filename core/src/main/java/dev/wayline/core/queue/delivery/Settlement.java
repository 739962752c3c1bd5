package dev.wayline.core.queue.delivery;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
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
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.delivery.SettlementRules.Complete;
import dev.wayline.core.queue.delivery.SettlementRules.Context;
import dev.wayline.core.queue.delivery.SettlementRules.Ignore;
import dev.wayline.core.queue.delivery.SettlementRules.Probe;
import dev.wayline.core.queue.delivery.SettlementRules.Requeue;
import dev.wayline.core.queue.delivery.SettlementRules.Transition;
import dev.wayline.core.queue.delivery.SettlementRules.Update;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.FanOutLimit;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends and extends deliveries: of plain messages by receipt, and of tasks by their keys' results.
 * It performs the transitions that {@link SettlementRules} decides.
 */
public final class Settlement {
  private static final int RECOVERY_CONCURRENCY = 64;

  private static final ReceiptResult OK = ReceiptResult.newBuilder().setOk(true).build();

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final KeyClient keys;
  private final DeliveryScheduler scheduler;
  private final Outbox outbox;

  public Settlement(
      Partition partition, KeyClient keys, DeliveryScheduler scheduler, Outbox outbox) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.keys = keys;
    this.scheduler = scheduler;
    this.outbox = outbox;
  }

  public void ackMessages(CallView call) {
    settleDeliveries(call, call.getCommand().getAck(), this::removeAcknowledged);
  }

  public void nackMessages(CallView call) {
    Command.Settle nack = call.getCommand().getNack();
    settleDeliveries(
        call,
        nack,
        message ->
            applyTransition(
                message,
                SettlementRules.nackDelivery(
                    message, nack.getDurationMs(), nack.getReason(), createContext(message))));
  }

  public void extendVisibility(CallView call) {
    Command.Settle extend = call.getCommand().getExtend();
    settleDeliveries(
        call,
        extend,
        message ->
            applyTransition(
                message,
                SettlementRules.extendDelivery(
                    message, extend.getDurationMs(), createContext(message))));
  }

  /** Replaces a completed task with its follow-ups, or queues an unfinished one again. */
  public void applyResult(Command.ApplyTaskResult taskResult) {
    Entry task = partition.findDelivery(taskResult.getResult().getTask().getSequence());
    if (task != null) {
      applyTransition(task, SettlementRules.applyResult(task, taskResult, createContext(task)));
    }
  }

  /** Ends a delivery that no consumer has received, and that none can receive. */
  public void requeueDelivery(Entry delivery, int delayMillis) {
    applyTransition(
        delivery,
        SettlementRules.nackDelivery(
            delivery, delayMillis, NackReason.getDefaultInstance(), createContext(delivery)));
  }

  public void expireDelivery(Entry delivery) {
    applyTransition(delivery, SettlementRules.expireDelivery(delivery, createContext(delivery)));
  }

  /** Loads the selected keys of tasks in flight: their lost owners may have left results behind. */
  public void recoverTasks(Predicate<RootId> isSelectedKeyRoot) {
    if (partition.getInFlightCount() == 0) {
      return;
    }
    Predicate<Entry> isSelected =
        task ->
            MessageRules.isTask(task)
                && task.getDeadlineMs() != 0
                && isSelectedKeyRoot.test(
                    root.getTopology().getKeyRoot(task.getMessage().getKey()));
    List<Entry> tasks = partition.listDeliveries().stream().filter(isSelected).toList();
    effects.scheduleTask(
        SettlementRules.PROBE_DELAY_MILLIS,
        () ->
            Pipeline.runSteps(
                Iterables.filter(tasks, task -> findSameDelivery(task) != null),
                RECOVERY_CONCURRENCY,
                (task, onDone) -> probeTask(task, _ -> onDone.run()),
                () -> {}));
  }

  /** Asks the key of {@code task} about its lease, and applies the reply before {@code onReply}. */
  private void probeTask(Entry task, Consumer<Reply> onReply) {
    keys.queryKey(
        task.getMessage().getKey(),
        Command.newBuilder().setProbeTask(partition.getHolder(task)),
        effects.guardCallback(
            answer -> {
              onTaskProbed(task, answer.reply());
              onReply.accept(answer.reply());
            }));
  }

  private void onTaskProbed(Entry probed, Reply reply) {
    Entry task = partition.findDelivery(probed.getMessage().getSequence());
    if (task != null) {
      long token = probed.getMessage().getToken();
      Reply admitted =
          FanOutLimit.tryAdmitFollowUps(root, reply.getApplyTaskResult().getFollowUps())
              ? reply
              : Outcomes.createFailureReply(
                  FailureCode.OVERLOADED, "The server has no memory for the follow-ups");
      applyTransition(
          task, SettlementRules.applyProbeReply(task, token, admitted, createContext(task)));
    }
  }

  private @Nullable Entry findSameDelivery(Entry earlier) {
    QueuedMessage message = earlier.getMessage();
    return partition.findInFlight(message.getSequence(), message.getAttempt());
  }

  /** Applies {@code action} to each current delivery. */
  private void settleDeliveries(CallView call, Command.Settle request, Consumer<Entry> action) {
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
      effects.confirmReply(call, describeResults(call, request, outcome));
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
          || receipt.getAttempt() != batch.getMessage().getAttempt()
          || !hasSameNonce(receipt, batch)) {
        return 0;
      }
    }
    removeAcknowledged(batch);
    return count;
  }

  private void removeAcknowledged(Entry delivery) {
    partition.replaceDelivery(delivery, null);
    partition.groups.countEvent(delivery, GroupEvent.DONE);
    scheduler.limit.onDeliveryEnded();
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
    return message == null || MessageRules.isTask(message) || !hasSameNonce(receipt, message)
        ? null
        : message;
  }

  private static boolean hasSameNonce(Receipt receipt, Entry delivery) {
    // Below feature level 4 the token is the nonce. Release 0.4.0 drops it when it splits a batch.
    long token = delivery.getMessage().getToken();
    return receipt.getDeliveryNonce() == delivery.getMessage().getDeliveryNonce()
        && (token == 0 || token == receipt.getToken());
  }

  private Context createContext(Entry delivery) {
    return new Context(
        partition.getQueue().getSettings(),
        root.getClockMillis(),
        partition.getClusterTimeMillis(),
        partition.unsent.containsDelivery(delivery));
  }

  private void applyTransition(Entry delivery, Transition transition) {
    switch (transition) {
      case Ignore() -> {}
      case Update(Entry next) -> partition.replaceDelivery(delivery, next);
      case Probe(Entry next) -> {
        partition.replaceDelivery(delivery, next);
        probeTask(next, _ -> {});
      }
      case Complete(ByteString sentFollowUps) -> {
        ByteString followUps = partition.groups.inheritGroup(delivery, sentFollowUps);
        partition.groups.countCompletion(delivery, followUps);
        partition.replaceDelivery(delivery, null);
        scheduler.getSubqueues().sequencer.endHead(delivery);
        outbox.addFollowUps(partition.getReference().getHigh(), followUps);
        onDeliveryEnded(delivery);
      }
      case Requeue(List<Entry> messages) -> {
        partition.replaceDelivery(delivery, null);
        messages.forEach(scheduler::requeueMessage);
        onDeliveryEnded(delivery);
      }
    }
  }

  private void onDeliveryEnded(Entry delivery) {
    partition.unsent.recordEnd(delivery);
    partition.groups.endReservations(delivery);
    scheduler.limit.onDeliveryEnded();
    scheduler.unlockUnlessOrdered(delivery);
    effects.requestCommit();
  }
}
