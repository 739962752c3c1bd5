package dev.wayline.checker;

import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Checks that one group finishes exactly when its messages are done, unless it is cancelled. */
final class GroupChecks {
  private final PipelineHistory history;
  private final String group;
  private final List<RecordedMessage> members = new ArrayList<>();
  private final List<RecordedMessage> followUps = new ArrayList<>();
  private final List<RecordedRequest> closes;
  private final List<RecordedRequest> cancels;

  /** The reads and closes that returned the state {@code finished}. */
  private final List<RecordedRequest> finishedReads;

  private GroupChecks(PipelineHistory history, String group) {
    this.history = history;
    this.group = group;
    for (RecordedMessage message : history.messagesByBodyId.values()) {
      if (message.fields.getGroup().equals(group) && message.isAdded()) {
        members.add(message);
      } else if (message.origin.request.getCreateGroup().getGroup().equals(group)) {
        followUps.add(message);
      }
    }
    closes = listRequests(OperationCase.CLOSE_GROUP, request -> request.getCloseGroup().getGroup());
    cancels =
        listRequests(OperationCase.CANCEL_GROUP, request -> request.getCancelGroup().getGroup());
    finishedReads =
        Stream.concat(
                closes.stream(),
                listRequests(OperationCase.GET_GROUP, request -> request.getGetGroup().getGroup())
                    .stream())
            .filter(read -> getStatus(read).getState().equals("finished"))
            .toList();
  }

  static void checkGroups(PipelineHistory history) {
    history.listRequests(OperationCase.CREATE_GROUP).stream()
        .map(creation -> creation.request.getCreateGroup().getGroup())
        .distinct()
        .forEach(group -> new GroupChecks(history, group).runChecks());
  }

  private void runChecks() {
    long finishMicros = getFirstConfirmationMicros(finishedReads);
    for (RecordedMessage followUp : followUps) {
      if (!followUp.receipts.isEmpty()) {
        finishMicros = Math.min(finishMicros, followUp.receipts.getFirst().receiveMicros());
      }
    }
    if (finishMicros != RecordedRequest.NEVER) {
      checkFinish(finishMicros);
    }
    members.forEach(this::checkMember);
    if (!finishedReads.isEmpty()) {
      checkFinalStatus(getStatus(finishedReads.getFirst()));
    }
  }

  private void checkFinish(long finishMicros) {
    if (closes.stream().noneMatch(close -> close.firstSendMicros <= finishMicros)) {
      reportViolation(Check.GROUP_FINISHED_EARLY, "it was not closed");
    }
    if (cancels.stream().anyMatch(RecordedRequest::isConfirmed)) {
      reportViolation(Check.EFFECT_AFTER_CANCEL, "it finished, although a cancel succeeded");
    }
    for (RecordedMessage message : members) {
      if (Math.min(message.firstAckMicros, history.getRemovalMicros(message)) > finishMicros
          || isDeliveredAfter(message, finishMicros)) {
        reportViolation(Check.GROUP_FINISHED_EARLY, message + " was not done");
      }
    }
  }

  private void checkMember(RecordedMessage message) {
    if (isDeliveredAfter(message, getFirstConfirmationMicros(cancels))) {
      reportViolation(Check.EFFECT_AFTER_CANCEL, message + " was delivered");
    }
    boolean isOwnFollowUp =
        message.origin.deliveries.stream().anyMatch(task -> task.getGroup().equals(group));
    if (!isOwnFollowUp && message.origin.firstSendMicros > getFirstConfirmationMicros(closes)) {
      reportViolation(Check.ADDED_AFTER_CLOSE, "it accepted " + message);
    }
    if (message.receipts.stream()
        .anyMatch(receipt -> !receipt.delivery().getGroup().equals(group))) {
      reportViolation(Check.WRONG_CONTENT, message + " was delivered with another group");
    }
  }

  private void checkFinalStatus(GroupStatus status) {
    long deliveredCount = members.stream().filter(message -> !message.receipts.isEmpty()).count();
    if (status.getPendingCount() + status.getDeadCount() > 0
        || status.getDoneCount() > deliveredCount
        || status.getDoneCount() + status.getRemovedCount() < members.size()) {
      reportViolation(
          Check.WRONG_GROUP_COUNTS,
          "%d of at least %d messages were delivered, but its status is %s"
              .formatted(deliveredCount, members.size(), status));
    }
    for (RecordedMessage followUp : followUps) {
      if (followUp.receipts.isEmpty() && !history.mayBeRemoved(followUp)) {
        reportViolation(Check.MESSAGE_LOST, "its follow-up, " + followUp + ", was never delivered");
      }
    }
  }

  private List<RecordedRequest> listRequests(
      OperationCase operation, Function<Request, String> getGroup) {
    return history.listRequests(operation).stream()
        .filter(each -> getGroup.apply(each.request).equals(group))
        .toList();
  }

  private void reportViolation(Check check, String description) {
    history.reportViolation(check, "group " + group + ": " + description);
  }

  private static boolean isDeliveredAfter(RecordedMessage message, long micros) {
    return message.receipts.stream()
        .anyMatch(receipt -> receipt.request().firstSendMicros > micros);
  }

  private static long getFirstConfirmationMicros(List<RecordedRequest> requests) {
    return requests.stream()
        .mapToLong(request -> request.confirmationMicros)
        .min()
        .orElse(RecordedRequest.NEVER);
  }

  private static GroupStatus getStatus(RecordedRequest read) {
    return read.response.hasGetGroup()
        ? read.response.getGetGroup()
        : read.response.getCloseGroup();
  }
}
