package dev.wayline.checker;

import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;

/**
 * The retained events of one key or message, during one pass of the checks.
 *
 * <p>An event is <i>due</i> in the one pass in which the watermark passes its receive time. Every
 * attempt that can have influenced it is known by then, so a missing cause is a violation.
 */
final class History {
  private final Object subject;
  private final List<Event> events;
  private final long checkedUntilMicros;
  private final long watermarkMicros;
  private final Findings findings;

  /** One request can have the receipts of several deliveries of a message, or leases of a key. */
  private record EffectId(long requestNumber, long receiptToken) {
    static EffectId of(Event event) {
      return new EffectId(
          event.getRequestNumber(),
          switch (event.getKind()) {
            case ACK, RELEASE, RENEW -> event.getToken();
            default -> 0;
          });
    }
  }

  History(
      Object subject,
      List<Event> unsortedEvents,
      long checkedUntilMicros,
      long watermarkMicros,
      Findings findings) {
    this.subject = subject;
    this.events = new ArrayList<>(unsortedEvents);
    this.checkedUntilMicros = checkedUntilMicros;
    this.watermarkMicros = watermarkMicros;
    this.findings = findings;
    events.sort(Comparator.comparingLong(Events::getReceiveMicros));
    if (events.stream().anyMatch(Events::isUnknown)) {
      mergeUnknownEvents();
    }
  }

  /** Leaves one unknown event, with the last deadline, for each effect without a final result. */
  private void mergeUnknownEvents() {
    Map<EffectId, Long> deadlinesByEffect = new HashMap<>();
    for (Event event : events) {
      if (Events.isUnknown(event)) {
        deadlinesByEffect.merge(EffectId.of(event), Events.getLatestEffectMicros(event), Math::max);
      }
    }
    events.stream().filter(Events::isFinal).map(EffectId::of).forEach(deadlinesByEffect::remove);
    for (ListIterator<Event> iterator = events.listIterator(); iterator.hasNext(); ) {
      Event event = iterator.next();
      if (Events.isUnknown(event)) {
        Long deadlineMicros = deadlinesByEffect.remove(EffectId.of(event));
        if (deadlineMicros == null) {
          iterator.remove();
        } else if (deadlineMicros != Events.getLatestEffectMicros(event)) {
          iterator.set(event.toBuilder().setDeadlineMicros(deadlineMicros).build());
        }
      }
    }
  }

  /** Returns the events in the order of their receive times. */
  List<Event> getEvents() {
    return events;
  }

  boolean isDue(Event event) {
    return Events.getReceiveMicros(event) >= checkedUntilMicros && !isPending(event);
  }

  /** Returns whether the event is due in a later pass. */
  boolean isPending(Event event) {
    return Events.getReceiveMicros(event) >= watermarkMicros;
  }

  /** Returns whether no earlier pass has dropped what was still relevant at {@code timeMicros}. */
  boolean isCompleteAt(long timeMicros) {
    return checkedUntilMicros <= timeMicros;
  }

  /** Returns a time before which no pending or future attempt was sent. */
  long getCutoffMicros() {
    long cutoffMicros = watermarkMicros;
    for (Event event : events) {
      if (isPending(event)) {
        cutoffMicros = Math.min(cutoffMicros, event.getSendMicros());
      }
    }
    return cutoffMicros;
  }

  void reportViolation(Check check, String problem, Event... evidence) {
    String description = Events.describeViolation(subject, problem, evidence);
    findings.addViolation(Events.createViolation(check, description).getViolation());
  }

  /** Notes whether {@code effect} happened, if it is part of a complete with an unknown outcome. */
  void reportCompletionEvidence(Event effect, boolean isApplied, String evidence) {
    if (effect.getIsCompletion() && Events.isUnknown(effect)) {
      findings.addCompletionEvidence(
          effect.getRequestNumber(),
          isApplied,
          Events.describeViolation(subject, evidence, effect));
    }
  }
}
