package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.key.KeyRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.partition.UnsentDeliveries;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers a dequeue that has a request record, with those of its deliveries that are still current.
 * A task's key is asked first, since only the key knows whether the lease still holds.
 */
final class DequeueReplayer {
  private final Partition partition;
  private final KeyClient keys;

  private record CheckedDelivery(Entry entry, KeyReply lease) {}

  DequeueReplayer(Partition partition, KeyClient keys) {
    this.partition = partition;
    this.keys = keys;
  }

  void replayDequeue(CallView call, Outcome outcome) {
    List<Entry> deliveries = new ArrayList<>();
    for (ClaimRules.DeliveryId id : ClaimRules.decodeDeliveries(outcome)) {
      Entry delivery = partition.findInFlight(id.sequence(), id.attempt());
      if (delivery != null) {
        deliveries.add(delivery);
      }
    }
    Join.runAll(
        deliveries,
        this::checkLease,
        partition.effects.guardCallback(
            (List<CheckedDelivery> checked) -> finishReplay(call, outcome, checked)),
        partition.effects.guardCallback(partition.effects.createFailureHandler(call)));
  }

  /** A delivery that is known to be unsent is left to expire, since that costs no attempt. */
  private boolean usesAttempt(Entry delivery) {
    return !partition.unsent.containsDelivery(delivery);
  }

  private Entry clearUnsent(Entry row) {
    if (!row.getMessage().getIsUnsent()) {
      return row;
    }
    Entry cleared = UnsentDeliveries.setUnsent(row, false);
    partition.replaceDelivery(row, cleared);
    return cleared;
  }

  private Entry renewPlainDelivery(Entry row, CallView call) {
    if (MessageRules.isTask(row) || !usesAttempt(row)) {
      return row;
    }
    int visibilityMillis = call.getCommand().getDequeue().getVisibilityMs();
    Entry renewed = KeyRules.renewIfDue(row, visibilityMillis, partition.root.getClockMillis());
    partition.replaceDelivery(row, renewed);
    return renewed;
  }

  private void checkLease(
      Entry delivery, Consumer<CheckedDelivery> onChecked, Consumer<Failure> onFailure) {
    if (!MessageRules.isTask(delivery)) {
      onChecked.accept(new CheckedDelivery(delivery, KeyReply.NO_KEY));
      return;
    }
    keys.queryKey(
        delivery.getMessage().getKey(),
        Command.newBuilder()
            .setCheckTask(partition.getHolder(delivery))
            .setRenewsIfDue(usesAttempt(delivery)),
        lease -> {
          if (lease.reply().hasFailure()) {
            onFailure.accept(lease.reply().getFailure());
          } else {
            onChecked.accept(new CheckedDelivery(delivery, lease));
          }
        });
  }

  private void finishReplay(CallView call, Outcome outcome, List<CheckedDelivery> deliveries) {
    if (!partition.root.getStateMemory().hasReplySpace()) {
      partition.effects.sendFailure(
          call, FailureCode.OVERLOADED, "exceeds the server's memory for replies");
      return;
    }
    DequeueReply reply = new DequeueReply(partition, keys, call);
    reply.setReceiptOptions(outcome);
    int omittedCount = ClaimRules.decodeDeliveries(outcome).size();
    for (CheckedDelivery checked : deliveries) {
      QueuedMessage message = checked.entry.getMessage();
      Entry row = partition.findInFlight(message.getSequence(), message.getAttempt());
      if (row != null && (!MessageRules.isTask(row) || checked.lease.reply().getToken() != 0)) {
        reply.addDelivery(renewPlainDelivery(clearUnsent(row), call), null, checked.lease);
        omittedCount -= MessageRules.countMessages(row);
      }
    }
    // If a server has repeated this attempt, the client may know of no earlier one, and would take
    // the reply for the call's whole effect. Its retry gets the deliveries that remain.
    if (omittedCount > 0
        && (call.isRepeated() || call.getCommand().getRequest().getFirstAttempt())) {
      partition.effects.requestCommit();
      partition.effects.sendFailure(
          call,
          FailureCode.OUTCOME_UNKNOWN,
          "took messages whose visibility ended before the reply");
    } else {
      reply.sendAfterCommit();
    }
  }
}
