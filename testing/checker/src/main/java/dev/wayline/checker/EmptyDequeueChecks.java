package dev.wayline.checker;

import static java.util.stream.Collectors.toSet;

import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;
import java.util.Set;

/** Checks that no dequeue is empty while a plain message is ready for its first delivery. */
final class EmptyDequeueChecks {
  private EmptyDequeueChecks() {}

  static void checkDequeues(PipelineHistory history) {
    Set<String> limitedQueues =
        history.listRequests(OperationCase.CONFIGURE_QUEUE).stream()
            .map(configuration -> configuration.request.getConfigureQueue())
            .filter(configuration -> configuration.getSettings().getMaxInFlight() > 0)
            .map(configuration -> configuration.getQueue())
            .collect(toSet());
    Set<RecordedRequest> deliveringRequests =
        history.messagesByBodyId.values().stream()
            .flatMap(message -> message.receipts.stream())
            .map(RecordedMessage.Receipt::request)
            .collect(toSet());
    // A retry omits the deliveries that have ended.
    List<RecordedRequest> emptyDequeues =
        history.listRequests(OperationCase.DEQUEUE).stream()
            .filter(dequeue -> !dequeue.hasUnknownOutcome && !deliveringRequests.contains(dequeue))
            .filter(dequeue -> !dequeue.isCancelled)
            .filter(dequeue -> !dequeue.response.getDequeue().hasHintPartition())
            .toList();
    List<RecordedRequest> unknownDequeues = history.listUnknownDequeues();
    for (RecordedMessage message : history.messagesByBodyId.values()) {
      if (limitedQueues.contains(message.queue) || !isReadyAfterEnqueue(message)) {
        continue;
      }
      long claimMicros = findEarliestClaimMicros(message, unknownDequeues);
      for (RecordedRequest dequeue : emptyDequeues) {
        if (message.origin.precedes(dequeue)
            && dequeue.confirmationMicros < claimMicros
            && dequeue.getMaxDeliveryCount(message.queue) > 0) {
          history.reportViolation(
              Check.EMPTY_WHILE_READY,
              "%s was ready during the empty dequeue from %d to %d us"
                  .formatted(message, dequeue.firstSendMicros, dequeue.confirmationMicros));
        }
      }
    }
  }

  private static boolean isReadyAfterEnqueue(RecordedMessage message) {
    return message.origin.request.hasEnqueue()
        && message.fields.getKey().isEmpty()
        && message.fields.getDelayMs() == 0
        && !message.receipts.isEmpty();
  }

  private static long findEarliestClaimMicros(
      RecordedMessage message, List<RecordedRequest> unknownDequeues) {
    long claimMicros = RecordedRequest.NEVER;
    for (RecordedMessage.Receipt receipt : message.receipts) {
      claimMicros = Math.min(claimMicros, receipt.request().firstSendMicros);
    }
    for (RecordedRequest dequeue : unknownDequeues) {
      if (!dequeue.precedes(message.origin) && dequeue.getMaxDeliveryCount(message.queue) > 0) {
        claimMicros = Math.min(claimMicros, dequeue.firstSendMicros);
      }
    }
    return claimMicros;
  }
}
