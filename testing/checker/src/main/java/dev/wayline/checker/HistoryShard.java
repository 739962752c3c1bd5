package dev.wayline.checker;

import com.google.common.collect.Sets;
import com.google.protobuf.CodedOutputStream;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.EventBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** Stores the events of some keys and messages, checks them, and drops what is no longer needed. */
final class HistoryShard {
  private static final byte[] NO_BYTES = {};

  private final Map<Object, EventLog> logsBySubject = new HashMap<>();
  // In the order of arrival, which is close enough to the order of their due times.
  private final Queue<EventLog> uncheckedLogs = new ArrayDeque<>();
  private final Collection<Event> purges;
  private final Findings findings;
  private final long checkDelayMicros;

  /** One subject's events. They are kept serialized, which takes a third of the memory. */
  private static final class EventLog {
    final Object subject;
    byte[] bytes = NO_BYTES;
    int byteCount;
    boolean isQueued;
    long dueMicros;
    long checkedUntilMicros = Long.MIN_VALUE;

    EventLog(Object subject) {
      this.subject = subject;
    }

    void appendEvent(Event event) {
      int size = getEncodedSize(event);
      if (byteCount + size > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(byteCount + size, byteCount * 3 / 2));
      }
      try {
        CodedOutputStream.newInstance(bytes, byteCount, size)
            .writeMessage(EventBatch.EVENTS_FIELD_NUMBER, event);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      byteCount += size;
    }

    void replaceEvents(List<Event> events) {
      bytes = new byte[events.stream().mapToInt(EventLog::getEncodedSize).sum()];
      byteCount = 0;
      events.forEach(this::appendEvent);
    }

    List<Event> parseEvents() {
      try {
        return EventBatch.parser().parseFrom(bytes, 0, byteCount).getEventsList();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    static int getEncodedSize(Event event) {
      return CodedOutputStream.computeMessageSize(EventBatch.EVENTS_FIELD_NUMBER, event);
    }
  }

  HistoryShard(Collection<Event> purges, Findings findings, long checkDelayMicros) {
    this.purges = purges;
    this.findings = findings;
    this.checkDelayMicros = checkDelayMicros;
  }

  synchronized void addEvent(Event event) {
    EventLog log = logsBySubject.computeIfAbsent(Events.getSubject(event), EventLog::new);
    log.appendEvent(event.toBuilder().clearKey().clearBodyId().build());
    scheduleCheck(log, event);
  }

  /** Checks one subject that is due, and returns false if there is none. */
  synchronized boolean checkNext(long watermarkMicros) {
    EventLog log = uncheckedLogs.peek();
    if (log == null || log.dueMicros >= watermarkMicros) {
      return false;
    }
    uncheckedLogs.remove();
    log.isQueued = false;
    History history = loadHistory(log, watermarkMicros);
    log.checkedUntilMicros = watermarkMicros;
    long cutoffMicros = history.getCutoffMicros();
    LeaseChecks leaseChecks = new LeaseChecks(history);
    Set<Event> kept = Sets.newIdentityHashSet();
    if (log.subject instanceof String) {
      leaseChecks.checkDueEvents(Long.MAX_VALUE);
      new ListingChecks(history, leaseChecks).checkDueEvents();
      StateChecks stateChecks = new StateChecks(history, leaseChecks);
      stateChecks.checkDueEvents();
      stateChecks.retainEvents(cutoffMicros, kept);
    } else {
      MessageChecks messageChecks = new MessageChecks(history, purges);
      leaseChecks.checkDueEvents(messageChecks.getPurgeMicros());
      messageChecks.checkDueEvents();
      if (messageChecks.isFinished()) {
        messageChecks.checkAfterDrain();
        logsBySubject.remove(log.subject);
        return true;
      }
      messageChecks.retainEvents(kept);
    }
    for (Event event : history.getEvents()) {
      if (Events.getReceiveMicros(event) >= cutoffMicros) {
        kept.add(event);
      }
    }
    leaseChecks.retainEvents(cutoffMicros, kept);
    log.replaceEvents(history.getEvents().stream().filter(kept::contains).toList());
    if (history.isPending(history.getEvents().getLast())) {
      scheduleCheck(log, history.getEvents().getLast());
    }
    return true;
  }

  synchronized void checkAfterDrain() {
    for (EventLog log : logsBySubject.values()) {
      if (log.subject instanceof Long) {
        new MessageChecks(loadHistory(log, Long.MAX_VALUE), purges).checkAfterDrain();
      }
    }
  }

  synchronized long getRetainedBytes() {
    return logsBySubject.values().stream().mapToLong(log -> log.bytes.length).sum();
  }

  private History loadHistory(EventLog log, long watermarkMicros) {
    return new History(
        log.subject, log.parseEvents(), log.checkedUntilMicros, watermarkMicros, findings);
  }

  private void scheduleCheck(EventLog log, Event event) {
    if (!log.isQueued) {
      log.isQueued = true;
      log.dueMicros = Events.getReceiveMicros(event) + checkDelayMicros;
      uncheckedLogs.add(log);
    }
  }
}
