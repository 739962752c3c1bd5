package dev.wayline.checker;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import dev.wayline.api.v1.AttemptRecord;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupQueueCounts;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListGroupsResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks pauses, and what listings, descriptions and renewals say about groups and attempts. */
record OperatorChecks(PipelineHistory history) {
  void runChecks() {
    history.listRequests(OperationCase.PAUSE_QUEUE).stream()
        .filter(RecordedRequest::isConfirmed)
        .forEach(this::checkPause);
    history.listRequests(OperationCase.LIST_GROUPS).stream()
        .filter(RecordedRequest::isConfirmed)
        .forEach(this::checkGroupPage);
    history.listRequests(OperationCase.DESCRIBE_GROUP).forEach(this::checkDescription);
    history.listRequests(OperationCase.LIST_MESSAGES).forEach(this::checkMessagePage);
    history.listRequests(OperationCase.EXTEND).forEach(this::checkExtension);
  }

  private void checkPause(RecordedRequest pause) {
    String queue = pause.request.getPauseQueue().getQueue();
    long endMicros =
        Stream.of(OperationCase.RESUME_QUEUE, OperationCase.DELETE_QUEUE)
            .flatMap(operation -> history.listRequests(operation).stream())
            .filter(
                end ->
                    end.request.getResumeQueue().getQueue().equals(queue)
                        || end.request.getDeleteQueue().getQueue().equals(queue))
            .filter(end -> !end.precedes(pause))
            .mapToLong(end -> end.firstSendMicros)
            .min()
            .orElse(RecordedRequest.NEVER);
    for (RecordedMessage message : history.messagesByBodyId.values()) {
      for (RecordedMessage.Receipt receipt : message.receipts) {
        if (message.queue.equals(queue)
            && (pause.precedes(receipt.request()) || pause.precedes(message.origin))
            && receipt.receiveMicros() < endMicros) {
          history.reportViolation(
              Check.TOO_MANY_IN_FLIGHT, message + " was delivered during a pause");
        }
      }
    }
  }

  /** The names of the recorded groups are ASCII. */
  private void checkGroupPage(RecordedRequest listing) {
    ListGroupsRequest request = listing.request.getListGroups();
    ListGroupsResponse page = listing.response.getListGroups();
    List<String> names =
        Lists.transform(page.getGroupsList(), group -> group.getStatus().getGroup());
    Predicate<String> isInPage =
        name ->
            name.startsWith(request.getPrefix())
                && name.compareTo(request.getPageToken()) >= 0
                && (page.getNextPageToken().isEmpty()
                    || name.compareTo(page.getNextPageToken()) < 0);
    if (!Ordering.natural().isStrictlyOrdered(names) || !names.stream().allMatch(isInPage)) {
      history.reportViolation(Check.MALFORMED_RESPONSE, request + " listed " + names);
    }
    if (!request.getState().isEmpty() || request.getMinAgeMs() > 0 || request.hasMaxAgeMs()) {
      return;
    }
    for (RecordedRequest creation : history.listRequests(OperationCase.CREATE_GROUP)) {
      CreateGroupRequest group = creation.request.getCreateGroup();
      if (creation.precedes(listing)
          && group.getFailureFollowUpsCount() > 0
          && isInPage.test(group.getGroup())
          && !names.contains(group.getGroup())) {
        history.reportViolation(
            Check.KEY_NOT_LISTED, "the page " + names + " lacks the group " + group.getGroup());
      }
    }
  }

  private void checkDescription(RecordedRequest read) {
    GroupDescription description = read.response.getDescribeGroup();
    GroupStatus status = description.getStatus();
    List<GroupQueueCounts> queues = description.getQueuesList();
    if (history.hasLevel4(status.getGroup())
        && (queues.stream().mapToLong(GroupQueueCounts::getDoneCount).sum() != status.getDoneCount()
            || !description.hasCreatedTimeMs()
            || description.getAwaitedMessagesList().stream()
                .anyMatch(message -> !message.getGroup().equals(status.getGroup())))) {
      history.reportViolation(Check.WRONG_GROUP_COUNTS, "the description is " + description);
    }
  }

  private void checkMessagePage(RecordedRequest listing) {
    ListMessagesRequest request = listing.request.getListMessages();
    for (ListedMessage listed : listing.response.getListMessages().getMessagesList()) {
      RecordedMessage message =
          history.messagesByBodyId.get(CallEvents.getBodyId(listed.getBody()));
      if (listed.hasError() || message == null) {
        continue;
      }
      if ((request.hasGroup() && !request.getGroup().equals(listed.getGroup()))
          || (request.hasKey() && !request.getKey().equals(listed.getKey()))) {
        history.reportViolation(Check.WRONG_CONTENT, request + " listed " + message);
      }
      listed.getAttemptsList().forEach(attempt -> checkAttempt(message, attempt));
    }
  }

  /** An attempt that no reply has contained gives its number to the next one, so has no record. */
  private void checkAttempt(RecordedMessage message, AttemptRecord attempt) {
    for (RecordedMessage.Receipt receipt : message.receipts) {
      Request request = receipt.request().request;
      String owner =
          request.getDequeue().getOwner()
              + request.getAck().getNext().getOwner()
              + request.getComplete().getNext().getOwner();
      if (receipt.delivery().getAttempt() == attempt.getAttempt()
          && !owner.equals(attempt.getOwner())) {
        history.reportViolation(
            Check.WRONG_CONTENT,
            "%s was delivered to %s, but has the record %s".formatted(message, owner, attempt));
      }
    }
  }

  private void checkExtension(RecordedRequest extension) {
    List<ReceiptResult> results = extension.response.getExtend().getResultsList();
    for (int index = 0; index < results.size(); index++) {
      String group = extension.deliveries.get(index).getGroup();
      if (results.get(index).getIsCancelled()
          && history.listRequests(OperationCase.CANCEL_GROUP).stream()
              .noneMatch(cancel -> cancel.request.getCancelGroup().getGroup().equals(group))) {
        history.reportViolation(
            Check.UNEXPLAINED_EFFECT, "a renewal reports a cancel of the group \"" + group + '"');
      }
    }
  }
}
