package dev.wayline.bench.measure;

import static dev.wayline.bench.measure.Figures.putFigure;
import static dev.wayline.bench.measure.Measurements.BUCKETS_PER_SECOND;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wayline.bench.workload.Fault;
import java.util.stream.IntStream;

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
        IntStream.rangeClosed(0, window.durationSeconds() - RATE_WINDOW_SECONDS)
            .mapToObj(second -> rows.selectRange(second, second + RATE_WINDOW_SECONDS))
            .mapToDouble(Rows::getStoreRequestRate)
            .max()
            .orElse(Double.NaN);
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
    putFigure(report, "lost_leases", lostCount);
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
      long disturbedCount = snapshot.sumSeries(Measurements.DISTURBED_CALLS, bucket, bucket + 1);
      long callCount =
          disturbedCount + snapshot.sumSeries(Measurements.HEALTHY_CALLS, bucket, bucket + 1);
      // A bucket without calls continues the state before it: every client may be blocked.
      if (callCount > 0) {
        isBlocked = disturbedCount > MAX_DISTURBED_FRACTION * callCount / serverCount;
      }
      if (isBlocked) {
        recoveredBucket = bucket + 1;
      } else if (bucket + 1 - recoveredBucket >= RECOVERED_BUCKET_COUNT) {
        return (recoveredBucket - firstBucket) * 1000.0 / BUCKETS_PER_SECOND;
      }
    }
    return Double.NaN;
  }
}
