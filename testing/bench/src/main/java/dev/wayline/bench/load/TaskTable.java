package dev.wayline.bench.load;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When each unfinished task of this generator became ready for a worker. */
final class TaskTable {
  /** A slower enqueue counts toward the wait. */
  private static final long MAX_ENQUEUE_MICROS = 300_000;

  private final Map<Long, Entry> entriesById = new ConcurrentHashMap<>();

  static final class Entry {
    /** Determines the task's work, checkpoints and follow-ups. */
    final long seed;

    private long readyMicros;
    private boolean wasDelivered;

    private Entry(long seed, long readyMicros) {
      this.seed = seed;
      this.readyMicros = readyMicros;
    }

    synchronized void recordEnqueueAcknowledged(long nowMicros) {
      if (!wasDelivered) {
        readyMicros = Math.min(readyMicros, nowMicros);
      }
    }

    /** Returns whether this is the first delivery. */
    synchronized boolean recordDelivery() {
      boolean isFirst = !wasDelivered;
      wasDelivered = true;
      return isFirst;
    }

    /** Until {@code micros}, the task's next worker is behind its present holder. */
    synchronized void setHiddenUntil(long micros) {
      readyMicros = micros;
    }

    synchronized long getReadyMicros() {
      return readyMicros;
    }
  }

  Entry addTask(long id, long seed, long sentMicros) {
    Entry entry = new Entry(seed, sentMicros + MAX_ENQUEUE_MICROS);
    entriesById.put(id, entry);
    return entry;
  }

  /** A task is absent if it is delivered after its completion. */
  Entry getTask(Payloads.Header header) {
    Entry entry = entriesById.get(header.id());
    return entry == null ? new Entry(header.id(), header.scheduledMicros()) : entry;
  }

  void removeTask(long id) {
    entriesById.remove(id);
  }
}
