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
import dev.wayline.core.task.TaskRules;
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
public final class GroupReservations {
  // The indexes of a completion's steps on its partition.
  public static final int RESERVATION_STEP = 1;
  public static final int RELEASE_STEP = 2;

  /** Bounds the row of a delivery whose completions end as unknown, each under a new ID. */
  private static final int MAX_RESERVATION_COUNT = 10 * Limits.MAX_GROUPS_PER_REQUEST;

  private GroupReservations() {}

  public static void reserveGroups(Partition partition, CallView call) {
    Command.ReserveGroups request = call.getCommand().getReserveGroups();
    Entry task = findTask(partition, request);
    if (request.getIsRelease()) {
      applyOnce(partition, call, () -> releaseReservations(partition, request));
      return;
    }
    if (task != null
        && !task.getMessage().getTraits().getGroup().equals(request.getReceipt().getGroup())) {
      refuseCall(
          partition,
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
          if (isReleased(partition, call)) {
            refuseCall(
                partition,
                call,
                "An earlier attempt of this completion was refused; correct it, and use a new request_id");
          } else {
            applyOnce(partition, call, () -> startReservations(partition, request, admission));
          }
        },
        partition.effects.createFailureHandler(call));
  }

  private static void applyOnce(Partition partition, CallView call, Supplier<Outcome> rule) {
    Outcome outcome = partition.root.getDeduplicator().applyOnce(call, rule);
    if (outcome != null) {
      partition.effects.confirmReply(call, Outcomes.createReply(outcome));
    }
  }

  private static void refuseCall(Partition partition, CallView call, String message) {
    partition.effects.confirmReply(
        call, Outcomes.createFailureReply(FailureCode.INVALID_ARGUMENT, message));
  }

  /** The keys of a request's steps differ by the steps' indexes. */
  private static boolean isReleased(Partition partition, CallView call) {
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
  private static Outcome startReservations(
      Partition partition, Command.ReserveGroups request, Outcome admission) {
    Entry task = findTask(partition, request);
    if (task == null) {
      // The lease has ended, so the key will refuse the completion or replay it.
      return Outcomes.ACCEPTED;
    }
    List<String> newGroups = request.getGroupsList();
    List<String> heldGroups = new ArrayList<>(task.getMessage().getHeldGroupsList());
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
    replaceReservations(partition, task, heldGroups);
    return Outcome.newBuilder().setMessageCount(newGroups.size()).build();
  }

  private static Outcome releaseReservations(Partition partition, Command.ReserveGroups request) {
    Entry task = findTask(partition, request);
    if (task != null) {
      List<String> heldGroups = new ArrayList<>(task.getMessage().getHeldGroupsList());
      Entry.Builder released = Entry.newBuilder();
      for (String group : request.getGroupsList()) {
        if (heldGroups.remove(group)) {
          released.getMessageBuilder().addHeldGroups(group);
        }
      }
      partition.groups.endReservations(released.build());
      replaceReservations(partition, task, heldGroups);
    }
    return Outcomes.ACCEPTED;
  }

  private static void replaceReservations(
      Partition partition, Entry task, List<String> heldGroups) {
    Entry.Builder holding = task.toBuilder();
    holding.getMessageBuilder().clearHeldGroups().addAllHeldGroups(heldGroups);
    partition.replaceDelivery(task, holding.build());
  }

  private static @Nullable Entry findTask(Partition partition, Command.ReserveGroups request) {
    Receipt receipt = request.getReceipt();
    Entry task = partition.findDelivery(receipt.getSequence());
    return task != null
            && TaskRules.isDelivery(task.getMessage(), receipt.getKey(), receipt.getToken())
        ? task
        : null;
  }
}
