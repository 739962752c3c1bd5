package dev.wayline.bench.measure;

import static dev.wayline.bench.measure.Figures.putFigure;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wayline.bench.workload.Workload;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The figures of one trial, over all generators. */
public final class TrialReport {
  /** A backlog is flat if it grows by at most this fraction of the enqueued messages. */
  private static final double FLAT_BACKLOG_FRACTION = 0.01;

  private static final double PROBE_BACKLOG_FRACTION = 0.02;

  private static final int STEP_END_SECONDS = 60;

  private final Workload workload;
  private final Window window;
  private final Snapshot snapshot;
  private final Rows rowsWithDrain;
  private final Rows rows;
  private final int serverCount;

  /** {@code rowsWithDrain} begins at the start of {@code window}. */
  public TrialReport(
      Workload workload, Window window, Snapshot snapshot, Rows rowsWithDrain, int serverCount) {
    this.workload = workload;
    this.window = window;
    this.snapshot = snapshot;
    this.rowsWithDrain = rowsWithDrain;
    this.serverCount = serverCount;
    this.rows = rowsWithDrain.selectRange(0, window.durationSeconds());
  }

  /** Returns whether the wait, the delivery delay and the backlog are within their limits. */
  public boolean meetsLimits() {
    return meetsProbeLimits() && isBacklogFlat();
  }

  /**
   * Like {@link #meetsLimits}, for a short probe that only steers a search. Its messages in flight
   * still increase, because long jobs have not ended yet, and count as a growing backlog.
   */
  public boolean meetsProbeLimits() {
    return isWithinLimit(Measurements.WAIT, 99, Measurements.WAIT_LIMIT_MICROS / 1000)
        && isWithinLimit(Measurements.DELIVERY, 99, Measurements.DELIVERY_LIMIT_MICROS / 1000)
        && isBacklogGrowthWithin(PROBE_BACKLOG_FRACTION)
        // When every enqueue fails, there is no latency and no backlog to exceed a limit.
        && rowsWithDrain.getSum(Counter.FAILED_CALLS) <= 0.01 * rows.getSum(Counter.CALLS);
  }

  /** Describes how the generators affected the result. Empty if they did not. */
  public List<String> listGeneratorProblems() {
    return new GeneratorReport(snapshot, rows).listExceededLimits();
  }

  Rows getRows() {
    return rows;
  }

  public void printLatencies(PrintWriter output) {
    output.printf(
        "%n%-28s %10s %10s %10s %10s %10s %10s%n",
        "latency (ms)", "count", "p50", "p90", "p99", "p99.9", "max");
    snapshot
        .histograms()
        .forEach(
            (name, histogram) -> {
              output.printf(Locale.ROOT, "%-28s %10d", name, histogram.getTotalCount());
              for (double percentile : new double[] {50, 90, 99, 99.9, 100}) {
                output.printf(
                    Locale.ROOT, " %10.1f", snapshot.getPercentileMillis(name, percentile));
              }
              output.println();
            });
    output.println();
    new ServerReport(rows, serverCount).printTables(output);
  }

  public ObjectNode toJson() {
    ObjectNode report =
        summarizeRows(rows, Measurements.WAIT, Measurements.DELIVERY, Measurements.CYCLE_LATENCY);
    report.put("meets_limits", meetsLimits());
    report.set(
        "calm",
        summarizeRows(
            rows.selectSeconds(window::isCalmSecond),
            Measurements.CALM_WAIT,
            Measurements.CALM_DELIVERY,
            Measurements.CALM_CYCLE_LATENCY));
    // A call or an attempt that began in the window may fail after its end.
    for (Counter counter :
        List.of(
            Counter.FAILED_CALLS,
            Counter.RETRIED_CALLS,
            Counter.MISSED_ATTEMPTS,
            Counter.LOST_LEASES,
            Counter.FENCED_PAUSED_CALLS)) {
      putFigure(report, counter.getColumnName(), rowsWithDrain.getSum(counter));
    }
    putFigure(report, "interrupted_jobs", rowsWithDrain.getSum(Counter.MISSED_ATTEMPTS));
    putPercentile(report, "slowest_50mb_write_ms", Measurements.LARGE_WRITE, 100);
    putPercentile(report, "slowest_50mb_read_ms", Measurements.LARGE_READ, 100);
    new GeneratorReport(snapshot, rows).addFigures(report);
    addBacklog(report);
    addResources(report);
    addLatencies(report.putObject("latencies"));
    new ServerReport(rows, serverCount).addFigures(report);
    addRateSteps(report.putArray("rate_steps"));
    ArrayNode hotLeases = report.putArray("hot_leases");
    workload.groupHotLeasesByKey().keySet().forEach(key -> addHotLease(hotLeases.addObject(), key));
    new FaultReport(window, snapshot, rowsWithDrain, serverCount).addFigures(report);
    return report;
  }

  /** Returns the figures that show why a step of a search passed or failed. */
  public ObjectNode toSummaryJson() {
    return toJson()
        .retain(
            "cycles_per_second",
            "messages_per_second",
            "wait_p50_ms",
            "wait_p99_ms",
            "delivery_p99_ms",
            "cycle_latency_p50_ms",
            "cycle_latency_p99_ms",
            "server_cpu_ms_per_cycle",
            "meets_limits",
            "backlog_flat",
            "backlog_trend_per_second",
            "store_cpu_cores",
            "generator_cpu_cores",
            "steal_fraction",
            "generator_lag_max_ms",
            "generator_paused_fraction",
            "generator_delay_p90_ms",
            "generator_limited",
            "client_extra_latency_mean_ms");
  }

  private ObjectNode summarizeRows(
      Rows selected, String wait, String delivery, String cycleLatency) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    double cycleRate = selected.getMean(Counter.CYCLES);
    putFigure(report, "cycles_per_second", cycleRate);
    putFigure(report, "messages_per_second", selected.getMean(Counter.MESSAGES_ACKNOWLEDGED));
    putPercentile(report, "wait_p50_ms", wait, 50);
    putPercentile(report, "wait_p99_ms", wait, 99);
    putPercentile(report, "delivery_p50_ms", delivery, 50);
    putPercentile(report, "delivery_p99_ms", delivery, 99);
    putPercentile(report, "cycle_latency_p50_ms", cycleLatency, 50);
    putPercentile(report, "cycle_latency_p99_ms", cycleLatency, 99);
    putFigure(report, "store_writes_per_second", selected.getMean(Usage.STORE_WRITES));
    putFigure(report, "store_reads_per_second", selected.getMean(Usage.STORE_READS));
    putFigure(report, "store_requests_per_cycle", selected.getStoreRequestsPerCycle());
    putFigure(report, "usd_per_million_cycles", selected.getUsdPerSecond() / cycleRate * 1e6);
    putFigure(report, "usd_per_hour", selected.getUsdPerSecond() * 3600);
    putFigure(
        report,
        "express_usd_per_hour",
        StorePrices.S3_EXPRESS.computeUsd(selected::getMean) * 3600);
    putFigure(report, "server_cpu_ms_per_cycle", selected.getMean(Usage.SERVER_CPU_MS) / cycleRate);
    putFigure(
        report,
        "server_tcp_segments_per_cycle",
        selected.getMean(Usage.SERVER_TCP_SEGMENTS) / cycleRate);
    putFigure(
        report,
        "store_written_bytes_per_cycle",
        selected.getMean(Usage.STORE_WRITTEN_BYTES) / cycleRate);
    putFigure(report, "calls_per_cycle", selected.getMean(Counter.CALLS) / cycleRate);
    // A rate of 0 means that the servers have no such counter.
    double commandRate = selected.getMean(Usage.COMMANDS);
    putFigure(report, "commands_per_cycle", commandRate > 0 ? commandRate / cycleRate : Double.NaN);
    double throttledRate = selected.getMean(Usage.STORE_THROTTLED_REQUESTS);
    putFigure(report, "store_throttled_requests", selected.getSum(Usage.STORE_THROTTLED_REQUESTS));
    putFigure(report, "store_throttled_requests_per_cycle", throttledRate / cycleRate);
    putFigure(report, "store_throttled_fraction", throttledRate / selected.getStoreRequestRate());
    report.put("seconds", selected.rows().size());
    return report;
  }

  private void addLatencies(ObjectNode report) {
    for (String histogram : snapshot.histograms().keySet()) {
      ObjectNode latency = report.putObject(histogram);
      putPercentile(latency, "p50_ms", histogram, 50);
      putPercentile(latency, "p90_ms", histogram, 90);
      putPercentile(latency, "p99_ms", histogram, 99);
      putPercentile(latency, "max_ms", histogram, 100);
    }
  }

  private void addBacklog(ObjectNode report) {
    report.put("backlog_flat", isBacklogFlat());
    putFigure(report, "backlog_trend_per_second", rows.getSlope(Timeline.BACKLOG));
    putFigure(report, "backlog_max", rows.getMaximum(Timeline.BACKLOG));
    putFigure(report, "backlog_end", rows.getValue(Timeline.BACKLOG, window.durationSeconds() - 1));
    Histogram deliveries = snapshot.histograms().get(Measurements.BACKLOG_DELIVERY);
    if (deliveries != null) {
      double seconds = (deliveries.getMaxValue() - deliveries.getMinValue()) / 1e6;
      putPercentile(report, "backlog_first_delivery_ms", Measurements.BACKLOG_DELIVERY, 0);
      putFigure(report, "backlog_drain_per_second", deliveries.getTotalCount() / seconds);
    }
  }

  private void addResources(ObjectNode report) {
    putFigure(report, "server_cpu_cores", rows.getMean(Usage.SERVER_CPU_MS) / 1000);
    putFigure(report, "store_cpu_cores", rows.getMean(Usage.STORE_CPU_MS) / 1000);
    putFigure(report, "generator_cpu_cores", rows.getMean(Timeline.GENERATOR_CPU_MS) / 1000);
    putFigure(
        report,
        "steal_fraction",
        rows.getSum(MachineCpu.STEAL_TICKS) / rows.getSum(MachineCpu.TOTAL_TICKS));
    putFigure(report, Usage.SERVER_RSS_BYTES, rows.getMaximum(Usage.SERVER_RSS_BYTES));
    putFigure(report, Usage.SERVER_HEAP_BYTES, rows.getMaximum(Usage.SERVER_HEAP_BYTES));
    putFigure(
        report,
        Usage.STORED_BYTES,
        rows.getValue(Usage.STORED_BYTES, window.durationSeconds() - 1));
    putFigure(
        report,
        "mean_bytes_per_write",
        rows.getSum(Usage.STORE_WRITTEN_BYTES) / rows.getSum(Usage.STORE_WRITES));
  }

  /** Describes the end of each step, when the step before it has the least effect. */
  private void addRateSteps(ArrayNode report) {
    List<Workload.RateStep> steps = workload.rate();
    for (int index = 0; index < steps.size(); index++) {
      int startSecond = steps.get(index).atSecond();
      int endSecond =
          Math.min(
              window.durationSeconds(),
              index + 1 < steps.size() ? steps.get(index + 1).atSecond() : Integer.MAX_VALUE);
      Rows selected =
          rows.selectRange(Math.max(startSecond, endSecond - STEP_END_SECONDS), endSecond);
      ObjectNode step = report.addObject().put("at_second", startSecond);
      putFigure(step, "cycles_per_second", selected.getMean(Counter.CYCLES));
      putFigure(step, "usd_per_hour", selected.getUsdPerSecond() * 3600);
      putFigure(step, "server_cpu_cores", selected.getMean(Usage.SERVER_CPU_MS) / 1000);
    }
  }

  private void addHotLease(ObjectNode report, String key) {
    report.put("key", key);
    addHotLeaseFigures(report, key, _ -> true);
    addHotLeaseFigures(report.putObject("calm"), key, window::isCalmSecond);
  }

  private void addHotLeaseFigures(ObjectNode report, String key, IntPredicate isIncluded) {
    Rows selected = rows.selectSeconds(isIncluded);
    double grantCount = sumSeconds(Measurements.GRANTS_PREFIX + key, isIncluded);
    putFigure(report, "grants_per_second", grantCount / selected.rows().size());
    putFigure(
        report,
        "fifo_violations",
        sumSeconds(Measurements.FIFO_VIOLATIONS_PREFIX + key, isIncluded));
    putFigure(
        report, "store_requests_per_second", selected.getMean(Usage.HOT_KEY_REQUESTS_PREFIX + key));
  }

  private double sumSeconds(String series, IntPredicate isIncluded) {
    int bucketCount = Measurements.BUCKETS_PER_SECOND;
    return IntStream.range(0, window.durationSeconds())
        .filter(isIncluded)
        .mapToLong(
            second -> snapshot.sumSeries(series, second * bucketCount, (second + 1) * bucketCount))
        .asDoubleStream()
        .sum();
  }

  private boolean isBacklogFlat() {
    return isBacklogGrowthWithin(FLAT_BACKLOG_FRACTION);
  }

  private boolean isBacklogGrowthWithin(double enqueueRateFraction) {
    return rows.getSlope(Timeline.BACKLOG)
        <= enqueueRateFraction * rows.getMean(Counter.MESSAGES_ENQUEUED);
  }

  private boolean isWithinLimit(String histogram, double percentile, long limitMillis) {
    double millis = snapshot.getPercentileMillis(histogram, percentile);
    return Double.isNaN(millis) || millis <= limitMillis;
  }

  private void putPercentile(ObjectNode report, String field, String histogram, double percentile) {
    putFigure(report, field, snapshot.getPercentileMillis(histogram, percentile));
  }
}
