package dev.wayline.checker;

import com.google.protobuf.TextFormat;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Event.Kind;
import dev.wayline.checker.proto.Event.Outcome;
import dev.wayline.checker.proto.Violation;
import dev.wayline.checker.proto.Violation.Check;

/** Derived properties of an {@link Event}. */
final class Events {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private Events() {}

  static long getReceiveMicros(Event event) {
    return event.getSendMicros() + event.getDurationMicros();
  }

  /** Returns the earliest time at which the event's request can have taken effect. */
  static long getFirstSendMicros(Event event) {
    return event.getSendMicros() - event.getRetryDelayMicros();
  }

  /** Returns the latest time at which the event's attempt can have taken effect. */
  static long getLatestEffectMicros(Event event) {
    if (!isUnknown(event)) {
      return getReceiveMicros(event);
    }
    return event.getDeadlineMicros() == 0 ? Long.MAX_VALUE : event.getDeadlineMicros();
  }

  static long getValidUntilMicros(Event event) {
    return event.getSendMicros() + event.getValidityMicros();
  }

  /** Returns whether the event observes a key without saying anything about its lease. */
  static boolean isStateRead(Event event) {
    return switch (event.getKind()) {
      case READ, READ_VERSION, LIST_VERSIONS, NOT_MODIFIED, NOT_LISTED -> true;
      default -> false;
    };
  }

  static boolean isApplied(Event event) {
    return event.getOutcome() == Outcome.APPLIED;
  }

  static boolean isUnknown(Event event) {
    return event.getOutcome() == Outcome.UNKNOWN;
  }

  static boolean mayBeApplied(Event event) {
    return isApplied(event) || isUnknown(event);
  }

  /** Returns whether the outcome holds for every attempt of the request. */
  static boolean isFinal(Event event) {
    return isApplied(event) || event.getOutcome() == Outcome.REFUSED;
  }

  /** Returns the key as a String, or the message's body ID as a Long. */
  static Object getSubject(Event event) {
    return event.getKey().isEmpty() ? event.getBodyId() : event.getKey();
  }

  static long hashSubject(Event event) {
    return getSubject(event).hashCode() * GOLDEN_RATIO;
  }

  static Event createViolation(Check check, String description) {
    return Event.newBuilder()
        .setKind(Kind.VIOLATION)
        .setViolation(Violation.newBuilder().setCheck(check).setDescription(description))
        .build();
  }

  static String describeViolation(Object subject, String problem, Event... evidence) {
    StringBuilder text = new StringBuilder(subject instanceof String ? "key " : "message ");
    text.append(subject).append(": ").append(problem);
    for (Event event : evidence) {
      Event shown = event.toBuilder().clearKey().clearBodyId().clearRequestNumber().build();
      text.append("\n  ")
          .append(TextFormat.printer().emittingSingleLine(true).printToString(shown));
    }
    return text.toString();
  }
}
