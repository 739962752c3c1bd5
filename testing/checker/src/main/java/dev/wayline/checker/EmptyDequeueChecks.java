package dev.wayline.checker;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Checks that no dequeue is empty while a message is ready for its first delivery. With {@code
 * has_withheld_messages}, that may be a task, or any message of a queue with {@code max_in_flight}
 * or during a pause.
 */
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
            .filter(dequeue -> !(isFlagged(dequeue) && mayBePaused(history, dequeue)))
            .toList();
    List<RecordedRequest> unknownDequeues = history.listUnknownDequeues();
    Predicate<RecordedMessage> mayBeWithheld =
        message -> limitedQueues.contains(message.queue) || !message.fields.getKey().isEmpty();
    checkFlags(history, emptyDequeues, mayBeWithheld);
    for (RecordedMessage message : history.messagesByBodyId.values()) {
      if (!isReadyAfterEnqueue(message)) {
        continue;
      }
      long claimMicros = findEarliestClaimMicros(message, unknownDequeues);
      for (RecordedRequest dequeue : emptyDequeues) {
        if (message.origin.precedes(dequeue)
            && !(isFlagged(dequeue) && mayBeWithheld.test(message))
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

  /** A server that set the flag on every reply would pass the other check. */
  private static void checkFlags(
      PipelineHistory history,
      List<RecordedRequest> emptyDequeues,
      Predicate<RecordedMessage> mayBeWithheld) {
    Map<String, Long> firstMicrosByQueue =
        history.messagesByBodyId.values().stream()
            .filter(mayBeWithheld)
            .collect(
                toMap(
                    message -> message.queue,
                    message -> message.origin.firstSendMicros,
                    Math::min));
    for (RecordedRequest dequeue : emptyDequeues) {
      String queue = dequeue.request.getDequeue().getQueue();
      if (isFlagged(dequeue)
          && dequeue.confirmationMicros
              < firstMicrosByQueue.getOrDefault(queue, RecordedRequest.NEVER)) {
        history.reportViolation(
            Check.UNEXPLAINED_EFFECT,
            "queue %s had no message to withhold at %d us"
                .formatted(queue, dequeue.confirmationMicros));
      }
    }
  }

  /** Returns whether a pause began before the reply, and no resume came between it and the call. */
  private static boolean mayBePaused(PipelineHistory history, RecordedRequest dequeue) {
    String queue = dequeue.request.getDequeue().getQueue();
    List<RecordedRequest> resumes =
        history.listRequests(OperationCase.RESUME_QUEUE).stream()
            .filter(resume -> resume.request.getResumeQueue().getQueue().equals(queue))
            .filter(resume -> resume.precedes(dequeue))
            .toList();
    return history.listRequests(OperationCase.PAUSE_QUEUE).stream()
        .filter(pause -> pause.request.getPauseQueue().getQueue().equals(queue))
        .anyMatch(pause -> !dequeue.precedes(pause) && resumes.stream().noneMatch(pause::precedes));
  }

  private static boolean isFlagged(RecordedRequest dequeue) {
    return dequeue.response.getDequeue().getHasWithheldMessages();
  }

  private static boolean isReadyAfterEnqueue(RecordedMessage message) {
    return message.origin.request.hasEnqueue()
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
