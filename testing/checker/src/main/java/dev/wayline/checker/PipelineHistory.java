package dev.wayline.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.checker.proto.Violation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The requests of a whole run, indexed for the checks that relate many messages to each other. */
final class PipelineHistory {
  final Map<Long, RecordedMessage> messagesByBodyId = new LinkedHashMap<>();
  final List<Violation> violations = new ArrayList<>();
  private final ImmutableListMultimap<Request.OperationCase, RecordedRequest> requestsByOperation;
  private final ListMultimap<String, RecordedRequest> removalsByQueue = ArrayListMultimap.create();
  private final Map<MessageId, RecordedMessage> messagesById = new HashMap<>();

  private record MessageId(String queue, String id) {}

  PipelineHistory(Collection<RecordedRequest> requests, List<RecordedMessage.Receipt> receipts) {
    requestsByOperation = Multimaps.index(requests, each -> each.request.getOperationCase());
    requests.forEach(this::indexRequest);
    // The HistoryChecker reports a delivery that has no enqueue.
    for (RecordedMessage.Receipt receipt : receipts) {
      findMessage(receipt.delivery()).ifPresent(message -> message.receipts.add(receipt));
      indexMessageId(receipt.delivery().getBody(), receipt.delivery().getMessageId());
    }
    for (RecordedRequest listing : listRequests(Request.OperationCase.LIST_MESSAGES)) {
      for (ListedMessage listed : listing.response.getListMessages().getMessagesList()) {
        indexMessageId(listed.getBody(), listed.getMessageId());
      }
    }
    for (RecordedRequest ack :
        Iterables.concat(
            listRequests(Request.OperationCase.ACK),
            listRequests(Request.OperationCase.COMPLETE))) {
      for (int index = 0; index < ack.deliveries.size(); index++) {
        if (!ack.response.hasAck() || ack.response.getAck().getResults(index).getOk()) {
          findMessage(ack.deliveries.get(index))
              .ifPresent(
                  message ->
                      message.firstAckMicros =
                          Math.min(message.firstAckMicros, ack.firstSendMicros));
        }
      }
    }
  }

  /** Returns the requests of {@code operation} that may have been applied. */
  List<RecordedRequest> listRequests(Request.OperationCase operation) {
    return listAllRequests(operation).stream().filter(RecordedRequest::mayBeApplied).toList();
  }

  List<RecordedRequest> listAllRequests(Request.OperationCase operation) {
    return requestsByOperation.get(operation);
  }

  /** Returns the requests that may have taken messages without a reply, by their confirmation. */
  List<RecordedRequest> listUnknownDequeues() {
    return Stream.of(
            Request.OperationCase.DEQUEUE,
            Request.OperationCase.ACK,
            Request.OperationCase.COMPLETE)
        .flatMap(operation -> listRequests(operation).stream())
        .filter(request -> request.hasUnknownOutcome)
        .sorted(Comparator.comparingLong(request -> request.confirmationMicros))
        .toList();
  }

  /** Returns whether an operator can have removed {@code message}, or cancelled its group. */
  boolean mayBeRemoved(RecordedMessage message) {
    return getRemovalMicros(message) != RecordedRequest.NEVER
        || listRequests(Request.OperationCase.CANCEL_GROUP).stream()
            .anyMatch(
                cancel ->
                    cancel.request.getCancelGroup().getGroup().equals(message.fields.getGroup()));
  }

  /** Returns the earliest time at which an operator can have removed {@code message}. */
  long getRemovalMicros(RecordedMessage message) {
    return Math.min(
        getRemovalMicros(message, /* isSkip= */ false),
        getRemovalMicros(message, /* isSkip= */ true));
  }

  /** Considers only the deletions with {@code skip}, or only the other removals. */
  long getRemovalMicros(RecordedMessage message, boolean isSkip) {
    return removalsByQueue.get(message.queue).stream()
        .filter(removal -> removal.request.getDeleteMessages().getSkip() == isSkip)
        .filter(removal -> removal.mayBeApplied() && !removal.precedes(message.origin))
        .filter(removal -> maySelectMessage(removal.request, message))
        .mapToLong(removal -> removal.firstSendMicros)
        .min()
        .orElse(RecordedRequest.NEVER);
  }

  /** Returns whether {@code group} has failure follow-ups, which only feature level 4 accepts. */
  boolean hasLevel4(String group) {
    return listRequests(Request.OperationCase.CREATE_GROUP).stream()
        .map(creation -> creation.request.getCreateGroup())
        .anyMatch(
            creation ->
                creation.getGroup().equals(group) && creation.getFailureFollowUpsCount() > 0);
  }

  void reportViolation(Violation.Check check, String description) {
    violations.add(Violation.newBuilder().setCheck(check).setDescription(description).build());
  }

  /** A deletion can mean any message if no reply has shown the body of one of its IDs. */
  private boolean maySelectMessage(Request removal, RecordedMessage message) {
    return !removal.hasDeleteMessages()
        || removal.getDeleteMessages().getMessageIdsList().stream()
            .map(id -> messagesById.getOrDefault(new MessageId(message.queue, id), message))
            .anyMatch(message::equals);
  }

  private void indexMessageId(ByteString body, String id) {
    RecordedMessage message = messagesByBodyId.get(CallEvents.getBodyId(body));
    if (message != null) {
      messagesById.put(new MessageId(message.queue, id), message);
    }
  }

  private Optional<RecordedMessage> findMessage(Delivery delivery) {
    return Optional.ofNullable(messagesByBodyId.get(CallEvents.getBodyId(delivery.getBody())));
  }

  private void indexRequest(RecordedRequest recorded) {
    Request request = recorded.request;
    switch (request.getOperationCase()) {
      case ENQUEUE -> {
        for (int index = 0; index < request.getEnqueue().getMessagesCount(); index++) {
          addMessage(
              new RecordedMessage(
                  recorded,
                  index,
                  request.getEnqueue().getQueue(),
                  request.getEnqueue().getMessages(index)));
        }
      }
      case COMPLETE -> addFollowUps(recorded, request.getComplete().getFollowUpsList());
      case CREATE_GROUP ->
          addFollowUps(
              recorded, GroupChecks.indexFollowUps(request.getCreateGroup()).values().asList());
      case PURGE_QUEUE -> removalsByQueue.put(request.getPurgeQueue().getQueue(), recorded);
      case DELETE_QUEUE -> removalsByQueue.put(request.getDeleteQueue().getQueue(), recorded);
      case DELETE_MESSAGES -> removalsByQueue.put(request.getDeleteMessages().getQueue(), recorded);
      default -> {}
    }
  }

  private void addFollowUps(RecordedRequest origin, List<FollowUp> followUps) {
    String taskGroup = origin.deliveries.isEmpty() ? "" : origin.deliveries.getFirst().getGroup();
    for (int index = 0; index < followUps.size(); index++) {
      FollowUp followUp = followUps.get(index);
      NewMessage fields =
          NewMessage.newBuilder()
              .setBody(followUp.getBody())
              .setKey(followUp.getKey())
              .setGroup(GroupChecks.getGroup(followUp, taskGroup))
              .build();
      addMessage(new RecordedMessage(origin, index, followUp.getQueue(), fields));
    }
  }

  private void addMessage(RecordedMessage message) {
    messagesByBodyId.put(CallEvents.getBodyId(message.fields.getBody()), message);
  }
}
