package dev.wayline.core.queue;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.task.TaskRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a task add follow-ups to groups other than its own. A completion commits on the task's key,
 * where no group can refuse or count it. So the task's delivery first takes a <em>hold</em> on each
 * group, which must be open. The hold ends with the delivery, in the commit that counts the
 * follow-ups.
 */
final class GroupHolds {
  private GroupHolds() {}

  static void holdGroups(Partition partition, Call call) {
    Command.HoldGroups request = call.getCommand().getHoldGroups();
    Entry task = findTask(partition, request);
    if (task != null
        && !task.getMessage().getTraits().getGroup().equals(request.getReceipt().getGroup())) {
      partition.root.confirmReply(
          call,
          Outcomes.createFailureReply(
              FailureCode.INVALID_ARGUMENT,
              "The receipt was not issued by "
                  + call.describeSubject()
                  + ", whose task has another group"));
      return;
    }
    if (task != null && request.getGroupsCount() == 0) {
      // A task's group never changes, so this answer needs no commit.
      call.sendReply(Outcomes.createReply(Outcomes.ACCEPTED));
      return;
    }
    partition.groups.joinGroups(
        task == null ? List.of() : request.getGroupsList(),
        admission -> {
          Outcome outcome =
              partition
                  .root
                  .getDeduplicator()
                  .applyOnce(call, () -> startHolds(partition, request, admission));
          if (outcome != null) {
            partition.root.confirmReply(call, Outcomes.createReply(outcome));
          }
        },
        call::sendFailure);
  }

  private static Outcome startHolds(
      Partition partition, Command.HoldGroups request, Outcome admission) {
    Entry task = findTask(partition, request);
    if (task == null) {
      // The lease has ended, so the key will refuse the completion or replay it.
      return Outcomes.ACCEPTED;
    }
    List<String> newGroups = new ArrayList<>(request.getGroupsList());
    newGroups.removeAll(task.getMessage().getHeldGroupsList());
    if (task.getMessage().getHeldGroupsCount() + newGroups.size() > Limits.MAX_GROUPS_PER_REQUEST) {
      return Outcomes.createRefusal(FailureCode.TOO_LARGE);
    }
    if (!partition.groups.tryStartHolds(newGroups)) {
      return Outcomes.isRefusal(admission)
          ? admission
          : GroupRules.decideAdmission(GroupPhase.CLOSED);
    }
    Entry.Builder holding = task.toBuilder();
    holding.getMessageBuilder().addAllHeldGroups(newGroups);
    partition.replaceDelivery(task, holding.build());
    return Outcomes.ACCEPTED;
  }

  private static @Nullable Entry findTask(Partition partition, Command.HoldGroups request) {
    Receipt receipt = request.getReceipt();
    Entry task = partition.findDelivery(receipt.getSequence());
    return task != null
            && TaskRules.isDelivery(task.getMessage(), receipt.getKey(), receipt.getToken())
        ? task
        : null;
  }
}
