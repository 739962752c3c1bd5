package dev.wayline.server.metrics;

import com.google.common.base.Splitter;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The time of each event loop's thread by state, as Linux counts it. Elsewhere it has no data. */
final class LoopTimeCollector implements Collector {
  private static final double TICKS_PER_SECOND = 100;

  /** In {@code stat}, counted from the field after the thread's name. The system time follows. */
  private static final int USER_TIME_INDEX = 11;

  private final Map<String, Path> directoriesByLoop = new ConcurrentHashMap<>();

  void addCurrentThread(String loopName) {
    try {
      directoriesByLoop.put(loopName, Path.of("/proc/thread-self").toRealPath());
    } catch (IOException _) {
      // The system is not Linux.
    }
  }

  @Override
  public CounterSnapshot collect() {
    CounterSnapshot.Builder snapshot =
        CounterSnapshot.builder()
            .name("wayline_loop_seconds")
            .help("Time of each event loop in user code, in the kernel, and waiting for a core.");
    directoriesByLoop.forEach(
        (loopName, directory) ->
            readSecondsByState(directory)
                .forEach(
                    (state, seconds) ->
                        snapshot.dataPoint(
                            CounterDataPointSnapshot.builder()
                                .labels(Labels.of("loop", loopName, "state", state))
                                .value(seconds)
                                .build())));
    return snapshot.build();
  }

  /** Returns nothing if the thread has ended, or the kernel keeps no scheduler statistics. */
  private static Map<String, Double> readSecondsByState(Path directory) {
    try {
      String stat = Files.readString(directory.resolve("stat"));
      List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
      List<String> schedulerFields =
          Splitter.on(' ').splitToList(Files.readString(directory.resolve("schedstat")));
      return Map.of(
          "user", Long.parseLong(fields.get(USER_TIME_INDEX)) / TICKS_PER_SECOND,
          "system", Long.parseLong(fields.get(USER_TIME_INDEX + 1)) / TICKS_PER_SECOND,
          "runnable", Long.parseLong(schedulerFields.get(1)) / 1e9);
    } catch (IOException _) {
      return Map.of();
    }
  }
}
