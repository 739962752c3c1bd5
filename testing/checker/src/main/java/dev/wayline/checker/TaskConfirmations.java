package dev.wayline.checker;

import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Event.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the check of a key since when a delivered task has kept the key from expiring. The events
 * of the task itself may go to another checker. Thread-safe.
 */
final class TaskConfirmations {
  private final Map<Long, Long> confirmedMicrosByBodyId = new ConcurrentHashMap<>();

  void recordEnqueues(List<Event> effects) {
    for (Event effect : effects) {
      if (effect.getKind() == Kind.ENQUEUE && Events.isApplied(effect)) {
        confirmedMicrosByBodyId.putIfAbsent(effect.getBodyId(), Events.getReceiveMicros(effect));
      }
    }
  }

  /** In {@code observations}, the READ of a delivery follows the GRANT of its message. */
  List<Event> addToReads(List<Event> observations) {
    List<Event> events = new ArrayList<>();
    long confirmedMicros = 0;
    for (Event event : observations) {
      if (event.getKind() == Kind.GRANT && event.getKey().isEmpty()) {
        confirmedMicros = confirmedMicrosByBodyId.getOrDefault(event.getBodyId(), 0L);
      }
      events.add(
          event.getKind() == Kind.READ
              ? event.toBuilder().setTaskConfirmedMicros(confirmedMicros).build()
              : event);
    }
    return events;
  }
}
