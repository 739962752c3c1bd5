package dev.wayline.bench.measure;

import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.group.RunClock;
import dev.wayline.bench.group.Topic;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Carries one trial's task events to the generator that owns each key, in rounds. A task can
 * therefore run in any generator, and all of them can share one queue. Thread-safe.
 */
public final class TaskEventExchange {
  private static final int ROUND_MILLIS = 100;

  /** The time that a thread has from an event's timestamp to {@link #addEvent}. */
  private static final long REORDERING_MICROS = 200_000;

  private final GeneratorGroup group;
  private final RunClock clock;
  private final Consumer<TaskEvent> destination;
  private final List<Queue<TaskEvent>> outboxes;
  private final List<TaskEvent> pendingEvents = new ArrayList<>();
  private volatile boolean isFinishing;

  public TaskEventExchange(
      GeneratorGroup group, RunClock clock, TaskLedger ledger, Measurements measurements) {
    this.group = group;
    this.clock = clock;
    destination = event -> ledger.applyEvent(event, measurements);
    outboxes =
        Stream.<Queue<TaskEvent>>generate(ConcurrentLinkedQueue::new)
            .limit(group.getSize())
            .toList();
  }

  public void addEvent(int keyIndex, TaskEvent event) {
    outboxes.get(keyIndex % outboxes.size()).add(event);
  }

  /** Returns when every generator has called {@link #finishRounds}, and every event is applied. */
  public void runRounds() {
    while (runRound()) {
      clock.sleepMillis(ROUND_MILLIS);
    }
  }

  /** Call this after this generator's last event. */
  public void finishRounds() {
    isFinishing = true;
  }

  private boolean runRound() {
    long watermarkMicros = isFinishing ? Long.MAX_VALUE : clock.getMicros() - REORDERING_MICROS;
    for (int index = 0; index < group.getSize(); index++) {
      List<TaskEvent> sentEvents = new ArrayList<>();
      List<TaskEvent> events = index == group.getIndex() ? pendingEvents : sentEvents;
      for (TaskEvent event; (event = outboxes.get(index).poll()) != null; ) {
        events.add(event);
      }
      group.sendFrame(index, Topic.TASKS, encodeFrame(watermarkMicros, sentEvents));
    }
    for (byte[] frame : group.receiveFromAll(Topic.TASKS)) {
      ByteBuffer input = ByteBuffer.wrap(frame);
      watermarkMicros = Math.min(watermarkMicros, input.getLong());
      while (input.hasRemaining()) {
        pendingEvents.add(TaskEventCodec.readEvent(input));
      }
    }
    // The sort is stable, which keeps the order of one thread's events.
    pendingEvents.sort(Comparator.comparingLong(TaskEvent::micros));
    int dueCount = 0;
    while (dueCount < pendingEvents.size()
        && pendingEvents.get(dueCount).micros() < watermarkMicros) {
      destination.accept(pendingEvents.get(dueCount++));
    }
    pendingEvents.subList(0, dueCount).clear();
    return watermarkMicros != Long.MAX_VALUE;
  }

  private static byte[] encodeFrame(long watermarkMicros, List<TaskEvent> events) {
    ByteBuffer output =
        ByteBuffer.allocate(Long.BYTES + events.size() * TaskEventCodec.MAX_EVENT_BYTES);
    output.putLong(watermarkMicros);
    events.forEach(event -> TaskEventCodec.writeEvent(event, output));
    return Arrays.copyOf(output.array(), output.position());
  }
}
