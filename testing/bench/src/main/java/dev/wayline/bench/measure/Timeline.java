package dev.wayline.bench.measure;

import static java.util.Objects.requireNonNull;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The coordinator's row for each second of the run: kept, written as CSV, and shown as progress.
 */
public final class Timeline implements AutoCloseable {
  static final String BACKLOG = "backlog";
  static final String BUSY_WORKERS = "busy_workers";
  static final String GENERATOR_CPU_MS = "generator_cpu_ms";
  static final String VIOLATIONS = "violations";
  private static final String WAIT_P50 = "wait_p50_ms";
  private static final String WAIT_P99 = "wait_p99_ms";
  private static final String DELIVERY_P99 = "delivery_p99_ms";
  private static final int PROGRESS_SECONDS = 5;
  private static final List<String> PROGRESS_COLUMNS =
      List.of(
          Counter.CYCLES.getColumnName(),
          Counter.CALLS.getColumnName(),
          WAIT_P50,
          WAIT_P99,
          DELIVERY_P99,
          BACKLOG,
          Usage.STORE_WRITES,
          Usage.SERVER_CPU_MS,
          Counter.FAILED_CALLS.getColumnName(),
          VIOLATIONS);

  private final BufferedWriter file;
  private final PrintWriter progress;
  private final List<Map<String, Double>> rows = new ArrayList<>();
  private final TreeMap<Integer, String> phasesByStartSecond = new TreeMap<>(Map.of(0, "preload"));
  private final Map<String, Double> previousTotals = new HashMap<>();
  private final Map<Counter, Long> counterTotals = new EnumMap<>(Counter.class);

  public Timeline(Path path, PrintWriter progress) throws IOException {
    this.file = Files.newBufferedWriter(path);
    this.progress = progress;
  }

  public synchronized void setPhase(int startSecond, String phase) {
    phasesByStartSecond.put(startSecond, phase);
  }

  /** Waits for the rows from {@code fromSecond} to before {@code toSecond}. */
  public synchronized Rows awaitRows(int fromSecond, int toSecond) {
    while (rows.size() < toSecond) {
      try {
        wait();
      } catch (InterruptedException e) {
        throw new IllegalStateException(
            "Interrupted before second " + toSecond + " of the timeline", e);
      }
    }
    return new Rows(List.copyOf(rows.subList(fromSecond, toSecond)));
  }

  synchronized void addRow(Snapshot clients, Usage usage) throws IOException {
    Map<String, Double> row = new LinkedHashMap<>();
    addClientColumns(row, clients);
    new TreeMap<>(usage.totals()).forEach((column, total) -> addChange(row, column, total));
    row.put(
        "mean_bytes_per_write",
        row.getOrDefault(Usage.STORE_WRITTEN_BYTES, 0.0)
            / row.getOrDefault(Usage.STORE_WRITES, 0.0));
    row.putAll(new TreeMap<>(usage.gauges()));
    rows.add(row);
    writeRow(rows.size() - 1, row);
    notifyAll();
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  private void addClientColumns(Map<String, Double> row, Snapshot clients) {
    for (Counter counter : Counter.values()) {
      long count = clients.sumSeries(counter.getColumnName(), 0, 1);
      counterTotals.merge(counter, count, Long::sum);
      row.put(counter.getColumnName(), (double) count);
    }
    double busyCount = subtractTotals(Counter.ATTEMPTS_STARTED, Counter.ATTEMPTS_ENDED);
    row.put(BUSY_WORKERS, busyCount);
    // A paused worker's task may be finished by another, which makes the difference negative.
    double openCount = subtractTotals(Counter.MESSAGES_ENQUEUED, Counter.MESSAGES_ACKNOWLEDGED);
    row.put(BACKLOG, Math.max(0, openCount - busyCount));
    row.put(WAIT_P50, clients.getPercentileMillis(Measurements.WAIT, 50));
    row.put(WAIT_P99, clients.getPercentileMillis(Measurements.WAIT, 99));
    row.put(DELIVERY_P99, clients.getPercentileMillis(Measurements.DELIVERY, 99));
    row.put(VIOLATIONS, (double) clients.sumSeries(VIOLATIONS, 0, 1));
    addChange(row, GENERATOR_CPU_MS, (double) clients.sumSeries(GENERATOR_CPU_MS, 0, 1));
  }

  private double subtractTotals(Counter minuend, Counter subtrahend) {
    return (double)
        (counterTotals.getOrDefault(minuend, 0L) - counterTotals.getOrDefault(subtrahend, 0L));
  }

  private void addChange(Map<String, Double> row, String column, double total) {
    row.put(column, total - previousTotals.getOrDefault(column, Double.NaN));
    previousTotals.put(column, total);
  }

  private void writeRow(int second, Map<String, Double> row) throws IOException {
    Set<String> columns = rows.getFirst().keySet();
    if (second == 0) {
      file.write("second,unix_time,phase," + String.join(",", columns) + "\n");
    }
    String phase = requireNonNull(phasesByStartSecond.floorEntry(second)).getValue();
    file.write(second + "," + Instant.now().getEpochSecond() + "," + phase);
    for (String column : columns) {
      file.write("," + Figures.formatFigure(row.getOrDefault(column, Double.NaN), ""));
    }
    file.write("\n");
    file.flush();
    if ((second + 1) % PROGRESS_SECONDS == 0) {
      StringBuilder line = new StringBuilder("%4d s %-8s".formatted(second + 1, phase));
      for (String column : PROGRESS_COLUMNS) {
        double value = Math.rint(row.getOrDefault(column, Double.NaN));
        line.append(' ').append(column).append('=').append(Figures.formatFigure(value, "-"));
      }
      progress.println(line);
    }
  }
}
