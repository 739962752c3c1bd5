package dev.wayline.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.checker.proto.Violation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The requests of a whole run, indexed for the checks that relate many messages to each other. */
final class PipelineHistory {
  final Map<Long, RecordedMessage> messagesByBodyId = new LinkedHashMap<>();
  final List<Violation> violations = new ArrayList<>();
  private final ImmutableListMultimap<Request.OperationCase, RecordedRequest> requestsByOperation;
  private final ListMultimap<String, RecordedRequest> removalsByQueue = ArrayListMultimap.create();

  PipelineHistory(Collection<RecordedRequest> requests, List<RecordedMessage.Receipt> receipts) {
    requestsByOperation = Multimaps.index(requests, each -> each.request.getOperationCase());
    requests.forEach(this::indexRequest);
    // The HistoryChecker reports a delivery that has no enqueue.
    for (RecordedMessage.Receipt receipt : receipts) {
      findMessage(receipt.delivery()).ifPresent(message -> message.receipts.add(receipt));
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
    return requestsByOperation.get(operation).stream()
        .filter(RecordedRequest::mayBeApplied)
        .toList();
  }

  /** Returns the earliest time at which an operator can have removed {@code message}. */
  long getRemovalMicros(RecordedMessage message) {
    return removalsByQueue.get(message.queue).stream()
        .filter(removal -> removal.mayBeApplied() && !removal.precedes(message.origin))
        .mapToLong(removal -> removal.firstSendMicros)
        .min()
        .orElse(RecordedRequest.NEVER);
  }

  void reportViolation(Violation.Check check, String description) {
    violations.add(Violation.newBuilder().setCheck(check).setDescription(description).build());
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
      case CREATE_GROUP -> addFollowUps(recorded, request.getCreateGroup().getFollowUpsList());
      case PURGE_QUEUE -> removalsByQueue.put(request.getPurgeQueue().getQueue(), recorded);
      case DELETE_QUEUE -> removalsByQueue.put(request.getDeleteQueue().getQueue(), recorded);
      case DELETE_MESSAGES -> removalsByQueue.put(request.getDeleteMessages().getQueue(), recorded);
      default -> {}
    }
  }

  private void addFollowUps(RecordedRequest origin, List<FollowUp> followUps) {
    for (int index = 0; index < followUps.size(); index++) {
      FollowUp followUp = followUps.get(index);
      NewMessage fields =
          NewMessage.newBuilder()
              .setBody(followUp.getBody())
              .setKey(followUp.getKey())
              .setGroup(followUp.getGroup())
              .build();
      addMessage(new RecordedMessage(origin, index, followUp.getQueue(), fields));
    }
  }

  private void addMessage(RecordedMessage message) {
    messagesByBodyId.put(CallEvents.getBodyId(message.fields.getBody()), message);
  }
}
