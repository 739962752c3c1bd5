package dev.wayline.bench.workload;

import dev.wayline.bench.workload.Workload.RateStep;
import java.util.List;

/**
 * Evenly spaced arrivals at a piecewise constant rate. The warm-up runs at the first rate.
 *
 * @param rampSeconds the first part of the warm-up, in which the rate rises linearly from 0
 */
public record ArrivalSchedule(
    List<RateStep> steps, int rampSeconds, int warmupSeconds, int durationSeconds) {
  /**
   * Returns the time of an arrival in seconds from the start of the warm-up, or infinity when the
   * schedule has ended before {@code arrivalIndex}.
   */
  public double computeArrivalSeconds(long arrivalIndex) {
    double remainingCount = (double) arrivalIndex;
    double rampCount = steps.getFirst().cyclesPerSecond() * rampSeconds / 2;
    if (remainingCount < rampCount) {
      return rampSeconds * Math.sqrt(remainingCount / rampCount);
    }
    remainingCount -= rampCount;
    int startSecond = rampSeconds - warmupSeconds;
    for (int index = 0; index < steps.size(); index++) {
      int endSecond =
          index + 1 < steps.size()
              ? Math.min(steps.get(index + 1).atSecond(), durationSeconds)
              : durationSeconds;
      double rate = steps.get(index).cyclesPerSecond();
      double stepCount = rate * (endSecond - startSecond);
      if (remainingCount < stepCount) {
        return warmupSeconds + startSecond + remainingCount / rate;
      }
      remainingCount -= stepCount;
      startSecond = endSecond;
    }
    return Double.POSITIVE_INFINITY;
  }
}
