package dev.wayline.checker;

import dev.wayline.checker.proto.Event;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Finds the event with the highest token or version that any client had received by some time. */
final class RunningMaximum {
  private final NavigableMap<Long, Event> eventsByReceiveMicros = new TreeMap<>();

  RunningMaximum(History history, ToLongFunction<Event> getValue) {
    long maximum = 0;
    for (Event event : history.getEvents()) {
      if (Events.isApplied(event) && getValue.applyAsLong(event) > maximum) {
        maximum = getValue.applyAsLong(event);
        eventsByReceiveMicros.put(Events.getReceiveMicros(event), event);
      }
    }
  }

  /** Returns the default event, whose token and version are 0, if there is none. */
  Event getEventBefore(long timeMicros) {
    Map.Entry<Long, Event> entry = eventsByReceiveMicros.lowerEntry(timeMicros);
    return entry == null ? Event.getDefaultInstance() : entry.getValue();
  }
}
