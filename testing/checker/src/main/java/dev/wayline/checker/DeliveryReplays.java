package dev.wayline.checker;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Event.Kind;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the attempts of one dequeue, or of one {@code next}, yield only the deliveries of its
 * first result. That result may be lost and a replay omits ended deliveries, so of any two results
 * the later is a subset of the earlier.
 */
final class DeliveryReplays {
  private List<Event> referenceObservations = List.of();

  private @Nullable Event emptyResult;

  private record DeliveryId(long bodyId, long attempt) {}

  /** Notes a successful {@code attempt} after which the request must deliver nothing. */
  synchronized void recordResponse(Event attempt, Request request, Response response) {
    boolean isEmpty =
        switch (request.getOperationCase()) {
          case DEQUEUE -> response.getDequeue().getMessagesCount() == 0;
          case ACK -> response.getAck().getNext().getMessagesCount() == 0;
          case COMPLETE -> response.getComplete().getNext().getMessagesCount() == 0;
          default -> false;
        };
    if (!response.hasFailure() && isEmpty && emptyResult == null) {
      emptyResult = attempt;
    }
  }

  /** Returns a violation if the deliveries in {@code observations} contradict another attempt's. */
  synchronized Optional<Event> checkAttempt(List<Event> observations) {
    return compareWithReference(observations).or(() -> compareWithEmptyResult(observations));
  }

  private Optional<Event> compareWithEmptyResult(List<Event> observations) {
    if (emptyResult != null
        && !collectIds(observations).isEmpty()
        && observations.getFirst().getSendMicros() > Events.getReceiveMicros(emptyResult)) {
      return Optional.of(
          Events.createViolation(
              Check.UNEXPLAINED_EFFECT,
              Events.describeViolation(
                  collectIds(observations).iterator().next().bodyId(),
                  "taken by a request that had been answered without messages",
                  observations.getFirst())));
    }
    return Optional.empty();
  }

  private Optional<Event> compareWithReference(List<Event> observations) {
    if (referenceObservations.isEmpty()) {
      referenceObservations = observations;
      return Optional.empty();
    }
    Set<DeliveryId> referenceIds = collectIds(referenceObservations);
    Set<DeliveryId> ids = collectIds(observations);
    if (referenceIds.containsAll(ids)) {
      return Optional.empty();
    }
    Event reference = referenceObservations.getFirst();
    Event observation = observations.getFirst();
    if (observation.getSendMicros() <= Events.getReceiveMicros(reference)
        && ids.containsAll(referenceIds)) {
      referenceObservations = observations;
      return Optional.empty();
    }
    long bodyId = Sets.difference(ids, referenceIds).iterator().next().bodyId();
    return Optional.of(
        Events.createViolation(
            Check.APPLIED_TWICE,
            Events.describeViolation(
                bodyId,
                "delivered by a retry, but not by the request's first result",
                reference,
                observation)));
  }

  private static Set<DeliveryId> collectIds(List<Event> observations) {
    return observations.stream()
        .filter(event -> event.getKind() == Kind.GRANT && event.getKey().isEmpty())
        .map(event -> new DeliveryId(event.getBodyId(), event.getToken()))
        .collect(toSet());
  }
}
