package dev.wayline.bench.measure;

import com.google.common.math.PairedStatsAccumulator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some seconds of the timeline. A figure is NaN when it has no data. */
public record Rows(List<Map<String, Double>> rows) {

  Rows selectSeconds(IntPredicate isIncluded) {
    return new Rows(
        IntStream.range(0, rows.size()).filter(isIncluded).mapToObj(rows::get).toList());
  }

  Rows selectRange(int fromSecond, int toSecond) {
    int endIndex = Math.clamp(toSecond, 0, rows.size());
    return new Rows(rows.subList(Math.clamp(fromSecond, 0, endIndex), endIndex));
  }

  /** Returns every run of {@code seconds} consecutive rows. */
  Stream<Rows> streamWindows(int seconds) {
    return IntStream.rangeClosed(0, rows.size() - seconds)
        .mapToObj(second -> selectRange(second, second + seconds));
  }

  double getValue(String column, int second) {
    return second < rows.size() ? rows.get(second).getOrDefault(column, Double.NaN) : Double.NaN;
  }

  double getSum(String column) {
    return streamColumn(column).sum();
  }

  double getSum(Counter counter) {
    return getSum(counter.getColumnName());
  }

  double getMean(String column) {
    return getSum(column) / rows.size();
  }

  double getMean(Counter counter) {
    return getMean(counter.getColumnName());
  }

  /** Leaves out the seconds without a value. */
  double getMeanOfKnown(String column) {
    return streamColumn(column).filter(Double::isFinite).average().orElse(Double.NaN);
  }

  double getMaximum(String column) {
    return streamColumn(column).filter(Double::isFinite).max().orElse(Double.NaN);
  }

  /** Returns the least-squares change of {@code column} per second. */
  double getSlope(String column) {
    PairedStatsAccumulator points = new PairedStatsAccumulator();
    for (int second = 0; second < rows.size(); second++) {
      points.add(second, getValue(column, second));
    }
    return rows.size() < 2 ? 0 : points.leastSquaresFit().slope();
  }

  double getStoreRequestRate() {
    return getMean(Usage.STORE_READS) + getBilledWriteRate();
  }

  double getStoreRequestsPerCycle() {
    return getStoreRequestRate() / getMean(Counter.CYCLES);
  }

  double getUsdPerSecond() {
    return StorePrices.S3_STANDARD.computeUsd(this::getMean);
  }

  private double getBilledWriteRate() {
    return getMean(Usage.STORE_WRITES) + getMean(Usage.STORE_LISTS) + getMean(Usage.STORE_DELETES);
  }

  private DoubleStream streamColumn(String column) {
    return IntStream.range(0, rows.size()).mapToDouble(second -> getValue(column, second));
  }
}
