package dev.wayline.core.queue.delivery;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Outcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a task add follow-ups to groups other than its own. A completion commits on the task's key,
 * where no group can refuse or count it. So the task's delivery first takes a <em>hold</em> on each
 * group, which must be open. The reservation ends with the delivery, in the commit that counts the
 * follow-ups. Each request has holds of its own, and releases them if the key has refused it.
 */
public record GroupReservations(Partition partition, DeliveryTable deliveries) {
  // The indexes of a completion's steps on its partition.
  public static final int RESERVATION_STEP = 1;
  public static final int RELEASE_STEP = 2;

  /** Bounds the row of a delivery whose completions end as unknown, each under a new ID. */
  private static final int MAX_RESERVATION_COUNT = 10 * Limits.MAX_GROUPS_PER_REQUEST;

  public void reserveGroups(CallView call) {
    Command.ReserveGroups request = call.getCommand().getReserveGroups();
    DeliveryRow task = findTask(request);
    if (request.getIsRelease()) {
      applyOnce(call, () -> releaseReservations(request));
      return;
    }
    if (task != null
        && !task.getContent()
            .getMessage()
            .getTraits()
            .getGroup()
            .equals(request.getReceipt().getGroup())) {
      refuseCall(
          call,
          "The receipt was not issued by "
              + call.describeSubject()
              + ", whose task has another group");
      return;
    }
    if (task != null && request.getGroupsCount() == 0) {
      // A task's group never changes, so this answer needs no commit.
      partition.effects.sendReply(call, Outcomes.createReply(Outcomes.ACCEPTED));
      return;
    }
    partition.groups.joinGroups(
        task == null ? List.of() : request.getGroupsList(),
        admission -> {
          // The record of a released hold must not let a retry complete the task without one.
          if (isReleased(call)) {
            refuseCall(
                call,
                "An earlier attempt of this completion was refused; correct it, and use a new request_id");
          } else {
            applyOnce(call, () -> startReservations(request, admission));
          }
        },
        partition.effects.createFailureHandler(call));
  }

  private void applyOnce(CallView call, Supplier<Outcome> rule) {
    Outcome outcome = partition.root.getDeduplicator().applyOnce(call, rule);
    if (outcome != null) {
      partition.effects.confirmReply(call, Outcomes.createReply(outcome));
    }
  }

  private void refuseCall(CallView call, String message) {
    partition.effects.confirmReply(
        call, Outcomes.createFailureReply(FailureCode.INVALID_ARGUMENT, message));
  }

  /** The keys of a request's steps differ by the steps' indexes. */
  private boolean isReleased(CallView call) {
    RequestKey reservation = call.getCommand().getRequest();
    return partition
        .root
        .getDeduplicator()
        .hasAccepted(
            reservation.toBuilder()
                .setHigh(reservation.getHigh() ^ RESERVATION_STEP ^ RELEASE_STEP)
                .build());
  }

  /**
   * The outcome's {@code message_count} is the number of reservations that the request may release.
   */
  private Outcome startReservations(Command.ReserveGroups request, Outcome admission) {
    DeliveryRow task = findTask(request);
    if (task == null) {
      // The lease has ended, so the key will refuse the completion or replay it.
      return Outcomes.ACCEPTED;
    }
    List<String> newGroups = request.getGroupsList();
    List<String> heldGroups = new ArrayList<>(task.getContent().getMessage().getHeldGroupsList());
    heldGroups.addAll(newGroups);
    if (Set.copyOf(heldGroups).size() > Limits.MAX_GROUPS_PER_REQUEST
        || heldGroups.size() > MAX_RESERVATION_COUNT) {
      return Outcomes.createRefusal(FailureCode.TOO_LARGE);
    }
    if (!partition.groups.tryStartReservations(newGroups)) {
      return Outcomes.isRefusal(admission)
          ? admission
          : GroupRules.decideAdmission(GroupPhase.CLOSED);
    }
    replaceReservations(task, heldGroups);
    return Outcome.newBuilder().setMessageCount(newGroups.size()).build();
  }

  private Outcome releaseReservations(Command.ReserveGroups request) {
    DeliveryRow task = findTask(request);
    if (task != null) {
      List<String> heldGroups = new ArrayList<>(task.getContent().getMessage().getHeldGroupsList());
      Entry.Builder released = Entry.newBuilder();
      for (String group : request.getGroupsList()) {
        if (heldGroups.remove(group)) {
          released.getMessageBuilder().addHeldGroups(group);
        }
      }
      partition.groups.endReservations(released.build());
      replaceReservations(task, heldGroups);
    }
    return Outcomes.ACCEPTED;
  }

  private void replaceReservations(DeliveryRow task, List<String> heldGroups) {
    Entry.Builder holding = task.encodeEntry().toBuilder();
    holding.getMessageBuilder().clearHeldGroups().addAllHeldGroups(heldGroups);
    deliveries.replaceContent(task, holding.build());
  }

  private @Nullable DeliveryRow findTask(Command.ReserveGroups request) {
    Receipt receipt = request.getReceipt();
    DeliveryRow task = deliveries.findRow(receipt.getSequence());
    return task != null && task.isDeliveryOf(receipt.getKey(), receipt.getToken()) ? task : null;
  }
}
