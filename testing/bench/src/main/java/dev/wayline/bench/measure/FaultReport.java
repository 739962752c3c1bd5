package dev.wayline.bench.measure;

import static dev.wayline.bench.measure.Figures.putFigure;
import static dev.wayline.bench.measure.Measurements.BUCKETS_PER_SECOND;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wayline.bench.workload.Fault;

/** The effect of each fault on calls, leases and store requests. */
record FaultReport(Window window, Snapshot snapshot, Rows rowsWithDrain, int serverCount) {
  private static final int RATE_WINDOW_SECONDS = 5;
  private static final double MAX_DISTURBED_FRACTION = 0.01;

  /** Longer than the wait limit, because a blocked call only counts as disturbed after that. */
  private static final int RECOVERED_BUCKET_COUNT = 2 * BUCKETS_PER_SECOND;

  void addFigures(ObjectNode report) {
    Rows rows = rowsWithDrain.selectRange(0, window.durationSeconds());
    double healthyRate = rows.selectSeconds(window::isCalmSecond).getStoreRequestRate();
    double worstRate =
        rows.streamWindows(RATE_WINDOW_SECONDS)
            .mapToDouble(Rows::getStoreRequestRate)
            .max()
            .orElse(Double.NaN);
    double worstCycleRate =
        rows.streamWindows(RATE_WINDOW_SECONDS)
            .mapToDouble(selected -> selected.getMean(Counter.CYCLES))
            .min()
            .orElse(Double.NaN);
    putFigure(report, "worst_5s_cycles_per_second", worstCycleRate);
    putFigure(report, "healthy_store_requests_per_second", healthyRate);
    putFigure(report, "worst_5s_store_requests_per_second", worstRate);
    putFigure(report, "worst_5s_store_request_ratio", worstRate / healthyRate);
    ArrayNode faults = report.putArray("faults");
    window.faults().forEach(fault -> addFault(faults.addObject(), fault));
  }

  private void addFault(ObjectNode report, Fault fault) {
    report.put("kind", fault.kind().toString());
    report.put("at_second", fault.atSecond());
    double recoveryMillis = computeRecoveryMillis(fault.atSecond());
    putFigure(report, "recovery_ms", recoveryMillis);
    putFigure(report, "recovery_after_end_ms", computeRecoveryMillis(fault.getEndSecond()));

    int settledSecond = fault.getEndSecond() + Fault.SETTLING_SECONDS;
    putFigure(
        report,
        "unhealthy_after_end_ms",
        computeUnhealthyMillis(fault.getEndSecond(), settledSecond));
    double lostCount =
        rowsWithDrain.selectRange(fault.atSecond(), settledSecond).getSum(Counter.LOST_LEASES);
    int recoveredSecond =
        Double.isNaN(recoveryMillis)
            ? settledSecond
            : fault.atSecond() + (int) (recoveryMillis / 1000);
    double holderCount =
        rowsWithDrain.getValue(Timeline.BUSY_WORKERS, Math.max(0, fault.atSecond() - 1))
            + rowsWithDrain
                .selectRange(fault.atSecond(), recoveredSecond)
                .getSum(Counter.ATTEMPTS_STARTED);
    putFigure(
        report,
        "lost_leases",
        rowsWithDrain
            .selectRange(fault.atSecond(), findNextFaultSecond(fault))
            .getSum(Counter.LOST_LEASES));
    putFigure(report, "lost_lease_fraction", lostCount / holderCount);

    Rows settling =
        rowsWithDrain.selectRange(
            fault.getEndSecond(), Math.min(settledSecond, window.durationSeconds()));
    putFigure(report, "store_requests_per_cycle_after_end", settling.getStoreRequestsPerCycle());
  }

  /**
   * Returns the time from {@code second} until 99% of one server's share of the calls in each
   * bucket are healthy for 2 s, or NaN if the window ends first.
   */
  double computeRecoveryMillis(int second) {
    int firstBucket = second * BUCKETS_PER_SECOND;
    int recoveredBucket = firstBucket;
    boolean isBlocked = false;
    for (int bucket = firstBucket;
        bucket < window.durationSeconds() * BUCKETS_PER_SECOND;
        bucket++) {
      isBlocked = isBucketUnhealthy(bucket, isBlocked);
      if (isBlocked) {
        recoveredBucket = bucket + 1;
      } else if (bucket + 1 - recoveredBucket >= RECOVERED_BUCKET_COUNT) {
        return (recoveredBucket - firstBucket) * 1000.0 / BUCKETS_PER_SECOND;
      }
    }
    return Double.NaN;
  }

  /**
   * Returns the total time of the unhealthy buckets, or NaN if the window ends before {@code
   * toSecond}.
   */
  private double computeUnhealthyMillis(int fromSecond, int toSecond) {
    if (toSecond > window.durationSeconds()) {
      return Double.NaN;
    }
    int unhealthyCount = 0;
    boolean isUnhealthy = false;
    for (int bucket = 0; bucket < toSecond * BUCKETS_PER_SECOND; bucket++) {
      isUnhealthy = isBucketUnhealthy(bucket, isUnhealthy);
      if (isUnhealthy && bucket >= fromSecond * BUCKETS_PER_SECOND) {
        unhealthyCount++;
      }
    }
    return unhealthyCount * 1000.0 / BUCKETS_PER_SECOND;
  }

  /** A bucket without calls continues the state before it: every client may be blocked. */
  private boolean isBucketUnhealthy(int bucket, boolean wasUnhealthy) {
    long disturbedCount = snapshot.sumSeries(Measurements.DISTURBED_CALLS, bucket, bucket + 1);
    long callCount =
        disturbedCount + snapshot.sumSeries(Measurements.HEALTHY_CALLS, bucket, bucket + 1);
    return callCount == 0
        ? wasUnhealthy
        : disturbedCount > MAX_DISTURBED_FRACTION * callCount / serverCount;
  }

  private int findNextFaultSecond(Fault fault) {
    return window.faults().stream()
        .mapToInt(Fault::atSecond)
        .filter(second -> second > fault.atSecond())
        .min()
        .orElse(Integer.MAX_VALUE);
  }
}
