package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.simulator.model.Scheduler;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Virtual time, with the random generator, trace and counters that all parts of a run share. */
final class VirtualScheduler implements Scheduler {
  /** A correct run needs a small fraction of this, so exceeding it means that something spins. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private static final int MAX_TASK_DELAY_MICROS = 100;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Multiset<String> counters = HashMultiset.create();
  private final RandomSource random;
  private final @Nullable Consumer<String> traceSink;
  private final @Nullable CpuModel cpuModel;
  private @Nullable ServerProcess fencedProcess;
  private long nowMicros;
  private long eventCount;

  private record Event(long dueMicros, long number, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueMicros == other.dueMicros
          ? Long.compare(number, other.number)
          : Long.compare(dueMicros, other.dueMicros);
    }
  }

  /** Without a {@code cpuModel}, tasks take random times, which varies their interleaving. */
  VirtualScheduler(
      RandomSource random, @Nullable Consumer<String> traceSink, @Nullable CpuModel cpuModel) {
    this.random = random;
    this.traceSink = traceSink;
    this.cpuModel = cpuModel;
  }

  @Nullable CpuModel getCpuModel() {
    return cpuModel;
  }

  @Nullable ServerProcess getFencedProcess() {
    return fencedProcess;
  }

  /** Names the server of feature level 1 that is paused during a migration. */
  void setFencedProcess(ServerProcess process) {
    fencedProcess = process;
  }

  long drawTaskDelayMicros() {
    return cpuModel == null ? random.nextInt(MAX_TASK_DELAY_MICROS) : 0;
  }

  RandomSource getRandom() {
    return random;
  }

  @Override
  public long getMicros() {
    return nowMicros;
  }

  long getMillis() {
    return nowMicros / 1000;
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    verify(
        ++eventCount < MAX_EVENT_COUNT || cpuModel != null,
        "Livelock: more than %s events",
        MAX_EVENT_COUNT);
    events.add(new Event(nowMicros + delayMicros, eventCount, task));
  }

  /** Like {@link #schedule}, but runs {@code task} at once if {@code delayMicros} is 0. */
  void runAfterMicros(long delayMicros, Runnable task) {
    if (delayMicros == 0) {
      task.run();
    } else {
      schedule(delayMicros, task);
    }
  }

  void scheduleMillis(long delayMillis, Runnable task) {
    schedule(1000 * delayMillis, task);
  }

  /** Runs events until {@code condition} holds, and returns false if it times out first. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMicros = nowMicros + 1000 * timeoutMillis;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.dueMicros() > deadlineMicros) {
        nowMicros = deadlineMicros;
        return false;
      }
      nowMicros = events.remove().dueMicros();
      event.task().run();
    }
    return true;
  }

  void runForMillis(long durationMillis) {
    runUntil(() -> false, durationMillis);
  }

  /** Traces the parts, separated by spaces. They are formatted only when a trace is collected. */
  void traceEvent(Object actor, Object... parts) {
    if (traceSink != null) {
      traceSink.accept(TraceFormat.formatLine(nowMicros, actor, parts));
    }
  }

  /** Counts a situation, so that a test can show that the seeds reach it. */
  void incrementCounter(String name) {
    counters.add(name);
  }

  Multiset<String> getCounters() {
    return counters;
  }
}
