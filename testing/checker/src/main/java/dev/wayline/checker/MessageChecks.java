package dev.wayline.checker;

import static dev.wayline.checker.Events.getFirstSendMicros;
import static dev.wayline.checker.Events.getLatestEffectMicros;
import static dev.wayline.checker.Events.getReceiveMicros;

import com.google.common.collect.Iterables;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that one message is enqueued once, delivered until it is done, and done once. */
final class MessageChecks {
  private final History history;
  private final Collection<Event> purges;
  private final List<Event> enqueues = new ArrayList<>();
  private final List<Event> deliveries = new ArrayList<>();
  private final List<Event> acks = new ArrayList<>();
  private final List<Event> listings = new ArrayList<>(0);
  private final @Nullable Event confirmedAck;
  private final long purgeMicros;

  MessageChecks(History history, Collection<Event> purges) {
    this.history = history;
    this.purges = purges.isEmpty() ? List.of() : selectPurges(history, purges);
    for (Event event : history.getEvents()) {
      if (Events.mayBeApplied(event)) {
        switch (event.getKind()) {
          case ENQUEUE -> enqueues.add(event);
          case GRANT -> deliveries.add(event);
          case ACK -> acks.add(event);
          case LIST_MESSAGE -> listings.add(event);
          default -> {}
        }
      }
    }
    this.confirmedAck = findApplied(acks);
    this.purgeMicros = findPurgeMicros(enqueues, this.purges, Long.MIN_VALUE);
  }

  /** Returns the earliest time at which a purge can have removed the message. */
  long getPurgeMicros() {
    return purgeMicros;
  }

  void checkDueEvents() {
    Event identified = null;
    for (Event event : history.getEvents()) {
      if (event.getMessageIdHash() == 0) {
        continue;
      }
      if (identified == null) {
        identified = event;
      } else if (history.isDue(event)
          && event.getMessageIdHash() != identified.getMessageIdHash()) {
        history.reportViolation(Check.APPLIED_TWICE, "it has two message IDs", identified, event);
      }
    }
    // The refusal of an enqueue may arrive long after a delivery that contradicts it.
    boolean isRefusalDue =
        enqueues.isEmpty()
            && history.getEvents().stream()
                .anyMatch(event -> event.getKind() == Event.Kind.ENQUEUE && history.isDue(event));
    for (Event delivery : deliveries) {
      if (history.isDue(delivery) || (isRefusalDue && !history.isPending(delivery))) {
        checkOrigin(delivery);
      }
    }
    for (Event listing : listings) {
      if (history.isDue(listing) && listing.getDigest() != 0) {
        checkOrigin(listing);
        if (confirmedAck != null && listing.getSendMicros() > getReceiveMicros(confirmedAck)) {
          history.reportViolation(
              Check.UNEXPLAINED_EFFECT, "listed after it was done", confirmedAck, listing);
        }
      }
    }
    if (confirmedAck != null) {
      checkAfterAck(confirmedAck);
    }
    for (Event purge : purges) {
      if (purge.getMessageIdHash() != 0 && Events.isApplied(purge)) {
        checkAfterDeletion(purge);
      }
    }
  }

  private void checkAfterDeletion(Event deletion) {
    for (Event event : Iterables.concat(deliveries, listings)) {
      if (history.isDue(event) && event.getSendMicros() > getReceiveMicros(deletion)) {
        history.reportViolation(
            Check.DELIVERED_AFTER_PURGE, "seen after its deletion", deletion, event);
      }
    }
    if (confirmedAck != null && history.isDue(confirmedAck)) {
      history.reportViolation(
          Check.COMPLETED_TWICE, "it was both deleted and finished", deletion, confirmedAck);
    }
  }

  private void checkOrigin(Event delivery) {
    for (Event enqueue : enqueues) {
      if (getFirstSendMicros(enqueue) <= getReceiveMicros(delivery)) {
        if (enqueue.getDigest() != delivery.getDigest()) {
          history.reportViolation(
              Check.WRONG_CONTENT, "its queue, key, body or attributes changed", enqueue, delivery);
        }
        checkPurges(enqueue, delivery);
        return;
      }
    }
    history.reportViolation(
        Check.UNEXPLAINED_EFFECT,
        "delivered, but it is already done, or no enqueue of it can have applied",
        delivery);
  }

  private void checkPurges(Event enqueue, Event delivery) {
    // A follow-up may arrive at any time, and a purge can spare a task, which has no validity here.
    if (enqueue.getIsCompletion()
        || enqueue.getIsConditional()
        || delivery.getValidityMicros() == 0) {
      return;
    }
    for (Event purge : purges) {
      if (purge.getQueueHash() == enqueue.getQueueHash()
          && purge.getMessageIdHash() == 0
          && Events.isApplied(purge)
          && getLatestEffectMicros(enqueue) < getFirstSendMicros(purge)
          && getReceiveMicros(purge) < delivery.getSendMicros()) {
        history.reportViolation(
            Events.isUnknown(enqueue) ? Check.APPLIED_AFTER_DEADLINE : Check.DELIVERED_AFTER_PURGE,
            "delivered after a purge that must have followed its enqueue",
            enqueue,
            purge,
            delivery);
        return;
      }
    }
  }

  private void checkAfterAck(Event ack) {
    for (Event other : acks) {
      if (Events.isApplied(other)
          && history.isDue(other)
          && other.getRequestNumber() != ack.getRequestNumber()) {
        history.reportViolation(Check.COMPLETED_TWICE, "two requests finished it", ack, other);
      }
    }
    for (Event delivery : deliveries) {
      Event later = getReceiveMicros(delivery) > getReceiveMicros(ack) ? delivery : ack;
      if (history.isDue(later)
          && (delivery.getToken() > ack.getToken()
              || delivery.getSendMicros() > getReceiveMicros(ack))) {
        history.reportViolation(
            Check.DELIVERED_AFTER_ACK, "delivered after it was done", ack, delivery);
      }
    }
  }

  /** Checks that the message is accounted for, once every queue is empty. */
  void checkAfterDrain() {
    Event confirmedEnqueue = findApplied(enqueues);
    boolean isDelivered = !deliveries.isEmpty();
    // A message that is delivered after a purge has survived that purge.
    long deliveryMicros =
        deliveries.stream().mapToLong(Events::getFirstSendMicros).max().orElse(Long.MIN_VALUE);
    boolean mayBePurged = findPurgeMicros(enqueues, purges, deliveryMicros) != Long.MAX_VALUE;
    if (enqueues.size() == 1 && (isDelivered || !mayBePurged)) {
      history.reportCompletionEvidence(
          enqueues.getFirst(),
          isDelivered,
          isDelivered ? "the follow-up was delivered" : "the follow-up was never delivered");
    }
    long lastAttempt = deliveries.stream().mapToLong(Event::getToken).max().orElse(0);
    List<Event> possibleAcks = new ArrayList<>();
    for (Event ack : acks) {
      // Without a delivery, this is a late ack of a message whose history has been dropped.
      if (isDelivered && confirmedAck == null && ack.getToken() >= lastAttempt) {
        possibleAcks.add(ack);
      } else {
        history.reportCompletionEvidence(ack, false, "the task stayed in its queue");
      }
    }
    if (confirmedAck != null
        || mayBePurged
        || (!isDelivered && enqueues.stream().allMatch(Event::getIsConditional))) {
      return;
    }
    Event lastEvidence = isDelivered ? deliveries.getLast() : confirmedEnqueue;
    if (possibleAcks.size() == 1) {
      history.reportCompletionEvidence(possibleAcks.getFirst(), true, "the task left its queue");
    } else if (possibleAcks.isEmpty() && lastEvidence != null) {
      history.reportViolation(
          Check.MESSAGE_LOST, "its queue is empty, but it was never acknowledged", lastEvidence);
    }
  }

  /** Returns whether no correct future event needs this history. */
  boolean isFinished() {
    return confirmedAck != null
        && findApplied(enqueues) != null
        && !history.isPending(history.getEvents().getLast());
  }

  /** Adds what later passes need. */
  void retainEvents(Set<Event> kept) {
    kept.addAll(enqueues);
    kept.addAll(acks);
    listings.stream().findFirst().ifPresent(kept::add);
    deliveries.stream().max(Comparator.comparingLong(Event::getToken)).ifPresent(kept::add);
  }

  /** Returns {@code purges} without the deletions of other messages. */
  private static List<Event> selectPurges(History history, Collection<Event> purges) {
    Set<Integer> idHashes = new HashSet<>(List.of(0));
    Set<Integer> queueHashes = new HashSet<>(List.of(0));
    for (Event event : history.getEvents()) {
      idHashes.add(event.getMessageIdHash());
      queueHashes.add(event.getQueueHash());
    }
    return purges.stream()
        .filter(
            purge ->
                queueHashes.contains(purge.getQueueHash())
                    && idHashes.contains(purge.getMessageIdHash()))
        .toList();
  }

  private static long findPurgeMicros(
      List<Event> enqueues, Collection<Event> purges, long deliveryMicros) {
    long purgeMicros = Long.MAX_VALUE;
    for (Event purge : purges) {
      for (Event enqueue : enqueues) {
        // A cancel also removes the follow-ups that join its group later.
        boolean isCovered =
            purge.getGroupHash() != 0
                ? purge.getGroupHash() == enqueue.getGroupHash()
                : purge.getQueueHash() == enqueue.getQueueHash()
                    && getLatestEffectMicros(purge)
                        >= Math.max(deliveryMicros, getFirstSendMicros(enqueue));
        if (isCovered && Events.mayBeApplied(purge)) {
          purgeMicros = Math.min(purgeMicros, getFirstSendMicros(purge));
        }
      }
    }
    return purgeMicros;
  }

  private static @Nullable Event findApplied(List<Event> events) {
    for (Event event : events) {
      if (Events.isApplied(event)) {
        return event;
      }
    }
    return null;
  }
}
