package dev.wayline.bench.measure;

import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;

/** A timeline column of each server, which is the sum of some series of one metric. */
public enum ServerFigure {
  /** The time that the other totals cover. After a missed sample, the next one covers both. */
  SAMPLED_MS(""),
  CPU_MS("process_cpu_seconds_total"),
  GC_PAUSE_MS("jvm_gc_collection_seconds_sum", labels -> !labels.contains("Cycles")),
  COMPILATION_MS("jvm_compilation_time_seconds_total"),
  LOOP_USER_MS("wayline_loop_seconds_total", labels -> isDataLoop(labels, "user")),
  LOOP_SYSTEM_MS("wayline_loop_seconds_total", labels -> isDataLoop(labels, "system")),
  LOOP_RUNNABLE_MS("wayline_loop_seconds_total", labels -> isDataLoop(labels, "runnable")),
  CONTROL_LOOP_MS("wayline_loop_seconds_total", labels -> labels.contains("control")),
  COMMANDS("wayline_commands_total"),
  FORWARDS("wayline_forwards_total"),
  COMMITS("wayline_commits_total"),
  CAS_CONFLICTS("wayline_cas_conflicts_total"),
  STORE_WRITES("wayline_store_writes_total"),
  STORE_WRITTEN_BYTES("wayline_store_written_bytes_total"),
  COMPLETE_CALLS("wayline_call_duration_seconds_count", ServerFigure::isComplete),
  COMPLETE_CALL_MS("wayline_call_duration_seconds_sum", ServerFigure::isComplete),
  COMPLETIONS("wayline_completions_total"),
  ADMISSION_MS("wayline_completion_admission_seconds_total"),
  LOAD_MS("wayline_completion_load_seconds_total"),
  COMMIT_WAIT_MS("wayline_completion_commit_wait_seconds_total"),
  WRITE_MS("wayline_completion_write_seconds_total"),
  REPLY_MS("wayline_completion_reply_seconds_total"),
  SHARE("wayline_share"),
  /** The highest of the loops, not their sum. */
  LOOP_LAG_MS("wayline_loop_lag_seconds"),
  /** The number of series, not their sum. */
  LOOP_COUNT("wayline_loop_lag_seconds");

  private final String metric;

  @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
  private final Predicate<String> isIncluded;

  ServerFigure(String metric) {
    this(metric, _ -> true);
  }

  ServerFigure(String metric, Predicate<String> isIncluded) {
    this.metric = metric;
    this.isIncluded = isIncluded;
  }

  public boolean isGauge() {
    return this == SHARE || this == LOOP_LAG_MS || this == LOOP_COUNT;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getColumnName(int serverIndex) {
    return "server_" + serverIndex + "_" + getName();
  }

  /** {@code metrics} has the values by metric name, and then by labels. */
  public double computeValue(Map<String, Map<String, Double>> metrics) {
    DoubleStream values =
        metrics.getOrDefault(metric, Map.of()).entrySet().stream()
            .filter(series -> isIncluded.test(series.getKey()))
            .mapToDouble(Map.Entry::getValue);
    return switch (this) {
      case SAMPLED_MS -> System.nanoTime() / 1e6;
      case LOOP_COUNT -> (double) values.count();
      case LOOP_LAG_MS -> 1000 * values.max().orElse(0);
      default -> (name().endsWith("_MS") ? 1000 : 1) * values.sum();
    };
  }

  private static boolean isDataLoop(String labels, String state) {
    return !labels.contains("control") && labels.contains(state);
  }

  private static boolean isComplete(String labels) {
    return labels.contains("operation=\"complete\"");
  }
}
