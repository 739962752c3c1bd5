package dev.wayline.bench.measure;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/** What one generator measures in one trial. Times are those of the run's clock. Thread-safe. */
public final class Measurements {
  public static final long WAIT_LIMIT_MICROS = MICROS_PER_SECOND;
  static final long DELIVERY_LIMIT_MICROS = 2 * MICROS_PER_SECOND;
  static final int BUCKETS_PER_SECOND = 10;
  private static final long LARGE_STATE_BYTES = 50_000_000;

  // Histograms.
  static final String WAIT = "wait";
  static final String DELIVERY = "delivery";
  static final String TASK_DELIVERY = "delivery (tasks)";
  static final String FOLLOW_UP_DELIVERY = "delivery (follow-ups)";
  static final String CYCLE_LATENCY = "cycle latency";
  static final String CALM_CYCLE_LATENCY = "cycle latency (calm)";
  static final String CALM_WAIT = "wait (calm)";
  static final String CALM_DELIVERY = "delivery (calm)";
  static final String LARGE_WRITE = "50 MB write";
  static final String LARGE_READ = "50 MB read";
  static final String SCHEDULE_LAG = "generator lag";
  static final String LOOP_DELAY = "generator delay";
  static final String CALM_LOOP_DELAY = "generator delay (calm)";
  static final String BACKLOG_DELIVERY = "delivery (initial backlog)";

  // Series, with one count for each bucket of the window.
  static final String HEALTHY_CALLS = "healthy calls";
  static final String DISTURBED_CALLS = "disturbed calls";
  static final String PAUSED_MICROS_PREFIX = "paused microseconds of generator ";
  static final String GRANTS_PREFIX = "grants of ";
  static final String FIFO_VIOLATIONS_PREFIX = "FIFO violations of ";

  private volatile Window window;
  private final int bucketCount;
  private final IntervalCounters counters;
  private final Map<String, Recorder> recorders = new ConcurrentHashMap<>();
  private final Map<String, AtomicLongArray> series = new ConcurrentHashMap<>();

  public Measurements(Window window, IntervalCounters counters) {
    this.window = window;
    bucketCount = window.durationSeconds() * BUCKETS_PER_SECOND;
    this.counters = counters;
  }

  public Window getWindow() {
    return window;
  }

  /** Ends the window at {@code endSecond} of the run, which must still be in the future. */
  public void shortenWindow(int endSecond) {
    int durationSeconds = Math.min(window.durationSeconds(), endSecond - window.startSecond());
    window = new Window(window.startSecond(), durationSeconds, window.faults());
  }

  public void addCount(Counter counter, long count) {
    counters.addCount(counter, count);
  }

  /** Records the wait of an attempt that ran from {@code startMicros} to {@code endMicros}. */
  void recordWait(long startMicros, long endMicros, long waitMicros) {
    recordFigure(WAIT, CALM_WAIT, startMicros, endMicros, waitMicros);
  }

  void recordCycleLatency(long scheduledMicros, long endMicros, long latencyMicros) {
    recordFigure(CYCLE_LATENCY, CALM_CYCLE_LATENCY, scheduledMicros, endMicros, latencyMicros);
  }

  void recordTaskDelivery(long scheduledMicros, long deliveredMicros, long delayMicros) {
    recordFigure(DELIVERY, CALM_DELIVERY, scheduledMicros, deliveredMicros, delayMicros);
    if (window.overlapsInterval(scheduledMicros, deliveredMicros)) {
      recordValue(TASK_DELIVERY, delayMicros);
    }
  }

  public void recordFollowUpDelivery(long scheduledMicros, long deliveredMicros) {
    long delayMicros = deliveredMicros - scheduledMicros;
    recordFigure(DELIVERY, CALM_DELIVERY, scheduledMicros, deliveredMicros, delayMicros);
    recordDuration(FOLLOW_UP_DELIVERY, scheduledMicros, deliveredMicros);
  }

  public void recordBacklogDelivery(long sinceColdStartMicros) {
    recordValue(BACKLOG_DELIVERY, sinceColdStartMicros);
  }

  /** Records that an action that was due at {@code dueMicros} began at {@code actualMicros}. */
  public void recordScheduleLag(long dueMicros, long actualMicros) {
    recordDuration(SCHEDULE_LAG, dueMicros, actualMicros);
  }

  /** Records that an event loop ran a task that was due at {@code dueMicros}. */
  public void recordLoopDelay(long dueMicros, long actualMicros) {
    recordFigure(LOOP_DELAY, CALM_LOOP_DELAY, dueMicros, actualMicros, actualMicros - dueMicros);
  }

  /** Records that the whole process did not run from {@code fromMicros}, which is in the window. */
  public void recordPause(int generatorIndex, long fromMicros, long toMicros) {
    addToSeries(
        PAUSED_MICROS_PREFIX + generatorIndex,
        fromMicros,
        Math.min(toMicros, window.getEndMicros()) - fromMicros);
  }

  public void recordTransfer(boolean isWrite, long byteCount, long startMicros, long endMicros) {
    if (byteCount >= LARGE_STATE_BYTES) {
      recordDuration(isWrite ? LARGE_WRITE : LARGE_READ, startMicros, endMicros);
    }
  }

  /**
   * Records a call with all its retries. It is disturbed if it fails, or if it is still open after
   * the wait limit, and counts at the time at which that became known.
   *
   * @param mayBlock whether it is a long poll or a transfer, which are slow without any fault
   */
  public void recordCall(
      String operation, long startMicros, long endMicros, boolean mayBlock, boolean hasFailed) {
    addCount(Counter.CALLS, 1);
    if (hasFailed) {
      addCount(Counter.FAILED_CALLS, 1);
    }
    recordDuration(operation, startMicros, endMicros);
    if (!mayBlock && endMicros - startMicros > WAIT_LIMIT_MICROS) {
      incrementSeries(DISTURBED_CALLS, startMicros + WAIT_LIMIT_MICROS);
    } else if (hasFailed) {
      incrementSeries(DISTURBED_CALLS, endMicros);
    } else if (!mayBlock) {
      incrementSeries(HEALTHY_CALLS, endMicros);
    }
  }

  public void recordHotGrant(String key, long grantedMicros, boolean isFifoViolation) {
    addCount(Counter.HOT_GRANTS, 1);
    incrementSeries(GRANTS_PREFIX + key, grantedMicros);
    if (isFifoViolation) {
      incrementSeries(FIFO_VIOLATIONS_PREFIX + key, grantedMicros);
    }
  }

  /** Call this once, after the last client has stopped. */
  public Snapshot takeSnapshot() {
    Snapshot snapshot = new Snapshot(new HashMap<>(), new HashMap<>());
    recorders.forEach(
        (name, recorder) -> snapshot.histograms().put(name, recorder.getIntervalHistogram()));
    series.forEach(
        (name, counts) -> {
          long[] copy = IntStream.range(0, counts.length()).mapToLong(counts::get).toArray();
          snapshot.series().put(name, copy);
        });
    return snapshot;
  }

  private void recordFigure(
      String name, String calmName, long startMicros, long endMicros, long valueMicros) {
    counters.recordValue(name, valueMicros);
    if (window.overlapsInterval(startMicros, endMicros)) {
      recordValue(name, valueMicros);
      if (window.isCalm(startMicros, endMicros)) {
        recordValue(calmName, valueMicros);
      }
    }
  }

  private void recordDuration(String name, long startMicros, long endMicros) {
    if (window.overlapsInterval(startMicros, endMicros)) {
      recordValue(name, endMicros - startMicros);
    }
  }

  private void recordValue(String name, long micros) {
    recordValue(recorders, name, micros);
  }

  static void recordValue(Map<String, Recorder> recorders, String name, long micros) {
    recorders
        .computeIfAbsent(name, _ -> new Recorder(Snapshot.MAX_MICROS, Snapshot.SIGNIFICANT_DIGITS))
        .recordValue(Math.clamp(micros, 0, Snapshot.MAX_MICROS));
  }

  private void incrementSeries(String name, long micros) {
    addToSeries(name, micros, 1);
  }

  private void addToSeries(String name, long micros, long amount) {
    if (window.overlapsInterval(micros, micros)) {
      long bucket = (micros - window.getStartMicros()) * BUCKETS_PER_SECOND / MICROS_PER_SECOND;
      series
          .computeIfAbsent(name, _ -> new AtomicLongArray(bucketCount))
          .addAndGet((int) bucket, amount);
    }
  }
}
