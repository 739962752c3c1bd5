package dev.wayline.bench.measure;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;
import static dev.wayline.bench.measure.Figures.putFigure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** Whether the generators themselves affected a trial. {@code rows} are those of the window. */
record GeneratorReport(Snapshot snapshot, Rows rows) {
  private record Limit(String field, double value, double maximum) {}

  /**
   * Describes each limit that was exceeded. Only delays inside the generators count: what clients
   * see beyond the servers' own latency also grows when a slow server leaves its sockets unread.
   */
  List<String> listExceededLimits() {
    return listLimits().stream()
        .filter(limit -> limit.value > limit.maximum)
        .map(
            limit ->
                "%s is %s; the limit is %s"
                    .formatted(
                        limit.field,
                        Figures.roundFigure(limit.value),
                        Figures.roundFigure(limit.maximum)))
        .toList();
  }

  void addFigures(ObjectNode report) {
    listLimits().forEach(limit -> putFigure(report, limit.field, limit.value));
    putFigure(
        report,
        "generator_delay_max_ms",
        snapshot.getPercentileMillis(Measurements.LOOP_DELAY, 100));
    report.put("generator_limited", !listExceededLimits().isEmpty());
    putFigure(
        report,
        "generator_cpu_ms_per_cycle",
        rows.getSum(Timeline.GENERATOR_CPU_MS) / rows.getSum(Counter.CYCLES));
    double clientMillis =
        rows.getSum(Counter.ACK_CALL_MICROS) / 1000 / rows.getSum(Counter.ACK_CALLS);
    double serverMillis =
        rows.getSum(Usage.SERVER_ACK_CALL_MS) / rows.getSum(Usage.SERVER_ACK_CALLS);
    putFigure(report, "server_latency_mean_ms", serverMillis);
    putFigure(report, "client_extra_latency_mean_ms", clientMillis - serverMillis);
  }

  /** The p99 leaves out faults, after which a generator makes a whole fleet's handshakes. */
  private List<Limit> listLimits() {
    return List.of(
        new Limit(
            "generator_lag_max_ms",
            snapshot.getPercentileMillis(Measurements.SCHEDULE_LAG, 100),
            1000),
        new Limit("generator_paused_fraction", computePausedFraction(), 0.1),
        new Limit(
            "generator_delay_p90_ms",
            snapshot.getPercentileMillis(Measurements.LOOP_DELAY, 90),
            25),
        new Limit(
            "generator_calm_delay_p99_ms",
            snapshot.getPercentileMillis(Measurements.CALM_LOOP_DELAY, 99),
            250));
  }

  /** Returns the fraction of the generator that was paused for longest. */
  private double computePausedFraction() {
    long pausedMicros =
        snapshot.series().keySet().stream()
            .filter(name -> name.startsWith(Measurements.PAUSED_MICROS_PREFIX))
            .mapToLong(name -> snapshot.sumSeries(name, 0, Integer.MAX_VALUE))
            .max()
            .orElse(0);
    return (double) pausedMicros / MICROS_PER_SECOND / rows.rows().size();
  }
}
