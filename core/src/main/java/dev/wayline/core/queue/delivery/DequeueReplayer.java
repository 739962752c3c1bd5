package dev.wayline.core.queue.delivery;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.key.KeyRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.KeyClient.KeyReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers a dequeue that has a request record, with those of its deliveries that are still current.
 * A task's key is asked first, since only the key knows whether the lease still holds. A delivery
 * that is known to be unsent is not renewed, since its expiry costs no attempt.
 */
record DequeueReplayer(Partition partition, KeyClient keys, DeliveryTable deliveries) {
  private record CheckedDelivery(DeliveryRow row, KeyReply lease) {}

  void replayDequeue(CallView call, Outcome outcome) {
    List<DeliveryRow> rows = new ArrayList<>();
    for (ClaimRules.DeliveryId id : ClaimRules.decodeDeliveries(outcome)) {
      DeliveryRow row = deliveries.findInFlight(id.sequence(), id.attempt());
      if (row != null) {
        rows.add(row);
      }
    }
    Join.runAll(
        rows,
        this::checkLease,
        (List<CheckedDelivery> checked) -> finishReplay(call, outcome, checked),
        partition.effects.createFailureHandler(call));
  }

  private void checkLease(
      DeliveryRow row, Consumer<CheckedDelivery> onChecked, Consumer<Failure> onFailure) {
    if (!row.isTask()) {
      onChecked.accept(new CheckedDelivery(row, KeyReply.NO_KEY));
      return;
    }
    keys.queryKey(
        row.key,
        Command.newBuilder()
            .setCheckTask(partition.getHolder(row.sequence, row.token))
            .setRenewsIfDue(row.state == DeliveryState.SENT),
        lease -> {
          if (lease.reply().hasFailure()) {
            onFailure.accept(lease.reply().getFailure());
          } else {
            onChecked.accept(new CheckedDelivery(row, lease));
          }
        });
  }

  private void finishReplay(
      CallView call, Outcome outcome, List<CheckedDelivery> checkedDeliveries) {
    if (!partition.root.getStateMemory().hasReplySpace()) {
      partition.effects.sendFailure(
          call, FailureCode.OVERLOADED, "exceeds the server's memory for replies");
      return;
    }
    List<CheckedDelivery> current =
        checkedDeliveries.stream()
            .filter(checked -> checked.row.isInFlight())
            .filter(checked -> !checked.row.isTask() || checked.lease.reply().getToken() != 0)
            .toList();
    current.forEach(checked -> prepareRow(checked.row, call));
    // If a server has repeated this attempt, the client may know of no earlier one, and would take
    // the reply for the call's whole effect. Its retry gets the deliveries that remain.
    if (current.size() < ClaimRules.decodeDeliveries(outcome).size()
        && (call.isRepeated()
            || call.getCommand().getDequeue().getIsRepeated()
            || call.getCommand().getRequest().getFirstAttempt())) {
      partition.effects.requestCommit();
      partition.effects.sendFailure(
          call,
          FailureCode.OUTCOME_UNKNOWN,
          "took messages whose visibility ended before the reply");
      return;
    }
    DequeueReply reply = new DequeueReply(partition, keys, deliveries, call, outcome, null);
    current.forEach(checked -> reply.addDelivery(checked.row, checked.lease));
    reply.sendAfterCommit();
  }

  private void prepareRow(DeliveryRow row, CallView call) {
    if (row.isStoredAsUnsent) {
      row.isStoredAsUnsent = false;
      deliveries.markChanged(row);
    }
    int visibilityMillis = call.getCommand().getDequeue().getVisibilityMs();
    long clockMillis = partition.root.getClockMillis();
    if (!row.isTask()
        && row.state == DeliveryState.SENT
        && KeyRules.isRenewalDue(row.deadlineMillis, visibilityMillis, clockMillis)) {
      row.extendDeadline(clockMillis + visibilityMillis);
      deliveries.markChanged(row);
    }
  }
}
