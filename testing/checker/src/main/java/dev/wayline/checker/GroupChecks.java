package dev.wayline.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Checks that one group ends in one state, with that state's follow-ups, and finishes only if each
 * of its messages was done or skipped.
 */
final class GroupChecks {
  static final String STATE_ATTRIBUTE = "wayline.state";

  private static final String FINISHED = "finished";
  private static final String FAILED = "failed";
  private static final String CANCELLED = "cancelled";

  private final PipelineHistory history;
  private final String group;

  /** The messages whose requests name the group, whether or not they were added. */
  private final List<RecordedMessage> candidates = new ArrayList<>();

  private final List<RecordedMessage> members;
  private final ListMultimap<String, RecordedMessage> followUpsByState = ArrayListMultimap.create();
  private final List<RecordedRequest> closes;
  private final List<RecordedRequest> cancels;

  /** The requests that returned a final state. */
  private final List<RecordedRequest> finalReads;

  /** For each final state that a reply or a follow-up has shown, when one first did. */
  private final Map<String, Long> endMicrosByState = new TreeMap<>();

  private GroupChecks(PipelineHistory history, String group) {
    this.history = history;
    this.group = group;
    for (RecordedMessage message : history.messagesByBodyId.values()) {
      CreateGroupRequest creation = message.origin.request.getCreateGroup();
      if (message.fields.getGroup().equals(group)) {
        candidates.add(message);
      } else if (creation.getGroup().equals(group)) {
        followUpsByState.put(indexFollowUps(creation).keys().asList().get(message.index), message);
      }
    }
    members = candidates.stream().filter(RecordedMessage::isAdded).toList();
    closes = listRequests(OperationCase.CLOSE_GROUP, request -> request.getCloseGroup().getGroup());
    cancels =
        listRequests(OperationCase.CANCEL_GROUP, request -> request.getCancelGroup().getGroup());
    finalReads =
        Stream.of(
                closes,
                cancels,
                listRequests(OperationCase.GET_GROUP, request -> request.getGetGroup().getGroup()))
            .flatMap(List::stream)
            .filter(
                read -> Set.of(FINISHED, FAILED, CANCELLED).contains(getStatus(read).getState()))
            .toList();
    finalReads.forEach(
        read ->
            endMicrosByState.merge(getStatus(read).getState(), read.confirmationMicros, Math::min));
    followUpsByState.forEach(
        (state, followUp) ->
            followUp.receipts.forEach(
                receipt -> endMicrosByState.merge(state, receipt.receiveMicros(), Math::min)));
  }

  static void checkGroups(PipelineHistory history) {
    Map<String, GroupChecks> checksByGroup = new TreeMap<>();
    for (RecordedRequest creation : history.listRequests(OperationCase.CREATE_GROUP)) {
      checksByGroup.computeIfAbsent(
          creation.request.getCreateGroup().getGroup(), group -> new GroupChecks(history, group));
    }
    checksByGroup.values().forEach(checks -> checks.runChecks(checksByGroup));
  }

  /** Returns a group's follow-ups by the final state that sends them. */
  static ImmutableListMultimap<String, FollowUp> indexFollowUps(CreateGroupRequest creation) {
    return ImmutableListMultimap.<String, FollowUp>builder()
        .putAll(FINISHED, creation.getFollowUpsList())
        .putAll(FAILED, creation.getFailureFollowUpsList())
        .putAll(CANCELLED, creation.getCancelFollowUpsList())
        .build();
  }

  /** Returns the group that {@code followUp} joins. {@code taskGroup} has feature level 4. */
  static String getGroup(FollowUp followUp, String taskGroup) {
    return followUp.getGroup().isEmpty() && !followUp.getNoGroup()
        ? taskGroup
        : followUp.getGroup();
  }

  private void runChecks(Map<String, GroupChecks> checksByGroup) {
    if (endMicrosByState.size() > 1) {
      reportViolation(Check.WRONG_GROUP_END, "it ended as " + endMicrosByState.keySet());
    }
    endMicrosByState.forEach(
        (state, micros) -> {
          switch (state) {
            case FINISHED -> checkFinish(micros);
            case FAILED -> checkFailure(micros, checksByGroup);
            default -> {}
          }
        });
    members.forEach(this::checkMember);
    finalReads.forEach(read -> checkFinalStatus(getStatus(read)));
    endMicrosByState.keySet().forEach(this::checkFollowUps);
  }

  private void checkFinish(long finishMicros) {
    checkClosed(finishMicros);
    if (cancels.stream().anyMatch(RecordedRequest::isConfirmed)) {
      reportViolation(Check.EFFECT_AFTER_CANCEL, "it finished, although a cancel succeeded");
    }
    for (RecordedMessage message : candidates) {
      // The follow-up of an earlier stage is owed from that stage's creation.
      boolean isOwed =
          message.isAdded()
              || (message.origin.request.hasCreateGroup() && message.origin.isConfirmed());
      long doneMicros =
          Math.min(message.firstAckMicros, history.getRemovalMicros(message, /* isSkip= */ true));
      if (isOwed && (doneMicros > finishMicros || isDeliveredAfter(message, finishMicros))) {
        reportViolation(Check.GROUP_FINISHED_EARLY, message + " was neither done nor skipped");
      }
    }
  }

  private void checkFailure(long failureMicros, Map<String, GroupChecks> checksByGroup) {
    checkClosed(failureMicros);
    boolean hasCause = false;
    for (RecordedMessage message : candidates) {
      GroupChecks stage = checksByGroup.get(message.origin.request.getCreateGroup().getGroup());
      hasCause |=
          history.getRemovalMicros(message, /* isSkip= */ false) <= failureMicros
              || (stage != null && !stage.endMicrosByState.containsKey(FINISHED));
      long doneMicros = Math.min(message.firstAckMicros, history.getRemovalMicros(message));
      if ((message.isAdded() && doneMicros > failureMicros)
          || isDeliveredAfter(message, failureMicros)) {
        reportViolation(Check.WRONG_GROUP_END, "it failed before " + message + " was done");
      }
    }
    if (!hasCause) {
      reportViolation(Check.WRONG_GROUP_END, "it failed, although no message can be missing");
    }
  }

  private void checkClosed(long endMicros) {
    if (closes.stream().noneMatch(close -> close.firstSendMicros <= endMicros)) {
      reportViolation(Check.GROUP_FINISHED_EARLY, "it was not closed");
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
    boolean isFinished = status.getState().equals(FINISHED);
    if (status.getReason().isEmpty() != isFinished) {
      reportViolation(Check.WRONG_GROUP_END, "its reason contradicts its state in " + status);
    }
    if (status.getState().equals(CANCELLED)) {
      // Its tasks can still run.
      return;
    }
    long deliveredCount = members.stream().filter(message -> !message.receipts.isEmpty()).count();
    if (status.getPendingCount() + status.getDeadCount() > 0
        || status.getDoneCount() > deliveredCount
        || (status.getRemovedCount() == 0) != isFinished
        || status.getDoneCount() + status.getSkippedCount() + status.getRemovedCount()
            < members.size()) {
      reportViolation(
          Check.WRONG_GROUP_COUNTS,
          "%d of at least %d messages were delivered, but its status is %s"
              .formatted(deliveredCount, members.size(), status));
    }
  }

  private void checkFollowUps(String state) {
    for (RecordedMessage followUp : followUpsByState.get(state)) {
      if (followUp.receipts.isEmpty() && !history.mayBeRemoved(followUp)) {
        reportViolation(Check.MESSAGE_LOST, "its follow-up, " + followUp + ", was never delivered");
      }
      for (RecordedMessage.Receipt receipt : followUp.receipts) {
        Map<String, String> attributes = receipt.delivery().getAttributesMap();
        boolean isCorrect =
            state.equals(FINISHED)
                ? !attributes.containsKey(STATE_ATTRIBUTE)
                : state.equals(attributes.get(STATE_ATTRIBUTE))
                    && group.equals(attributes.get("wayline.group"))
                    && !attributes.getOrDefault("wayline.reason", "").isEmpty();
        if (!isCorrect) {
          reportViolation(Check.WRONG_GROUP_END, followUp + " has the attributes " + attributes);
        }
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
    return switch (read.response.getResultCase()) {
      case GET_GROUP -> read.response.getGetGroup();
      case CANCEL_GROUP -> read.response.getCancelGroup();
      default -> read.response.getCloseGroup();
    };
  }
}
