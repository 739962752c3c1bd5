package dev.wayline.bench.measure;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** One generator's counts and latencies since the last row of the timeline. Thread-safe. */
public final class IntervalCounters {
  private final Map<Counter, LongAdder> counts = new EnumMap<>(Counter.class);
  private final Map<String, Recorder> recorders = new ConcurrentHashMap<>();

  public IntervalCounters() {
    for (Counter counter : Counter.values()) {
      counts.put(counter, new LongAdder());
    }
  }

  void addCount(Counter counter, long count) {
    requireNonNull(counts.get(counter)).add(count);
  }

  void recordValue(String name, long micros) {
    Measurements.recordValue(recorders, name, micros);
  }

  /** Ends the interval. Each count is a series of one element. */
  Snapshot takeSnapshot() {
    Snapshot snapshot = new Snapshot(new HashMap<>(), new HashMap<>());
    recorders.forEach(
        (name, recorder) -> snapshot.histograms().put(name, recorder.getIntervalHistogram()));
    counts.forEach(
        (counter, adder) -> {
          // Subtracting, unlike resetting, is specified to keep concurrent additions.
          long count = adder.sum();
          adder.add(-count);
          snapshot.series().put(counter.getColumnName(), new long[] {count});
        });
    return snapshot;
  }
}
