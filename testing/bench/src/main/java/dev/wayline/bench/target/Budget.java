package dev.wayline.bench.target;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.bench.measure.StorePrices;
import dev.wayline.bench.measure.Usage;
import java.util.function.ToDoubleFunction;

/**
 * Estimates what a run has cost from the servers' counters, and ends it before it exceeds a limit.
 * Thread-safe.
 */
public final class Budget {
  /**
   * For the requests that no sample shows: those of {@code doctor}, of starting or killed servers,
   * and of the cleanup.
   */
  public static final double UNMETERED_USD = 0.03;

  /** Outside the bucket's region, the cloud also charges for each byte that is read. */
  private static final double USD_PER_EGRESS_GIGABYTE = 0.09;

  /** Servers run on until the next sample, and until they are killed. */
  private static final int STOP_SAMPLE_COUNT = 3;

  /** Ends the run. */
  public static final class ExhaustedException extends RuntimeException {
    ExhaustedException(String message) {
      super(message);
    }
  }

  private final double limitUsd;
  private final StorePrices prices;
  private double spentUsd = UNMETERED_USD;
  private double maxSampleUsd;

  public Budget(double limitUsd, StorePrices prices) {
    checkArgument(
        limitUsd > UNMETERED_USD && Double.isFinite(limitUsd),
        "--budget-dollars is %s; it must be above %s",
        limitUsd,
        UNMETERED_USD);
    this.limitUsd = limitUsd;
    this.prices = prices;
  }

  /** Throws if the run could not stop within the limit after the next sample. */
  synchronized void recordUsage(Usage usage) {
    ToDoubleFunction<String> getTotal = column -> usage.totals().getOrDefault(column, 0.0);
    double totalUsd =
        UNMETERED_USD
            + prices.computeUsd(getTotal)
            + getTotal.applyAsDouble(Usage.STORE_READ_BYTES) / 1e9 * USD_PER_EGRESS_GIGABYTE;
    maxSampleUsd = Math.max(maxSampleUsd, totalUsd - spentUsd);
    spentUsd = totalUsd;
    if (spentUsd + STOP_SAMPLE_COUNT * maxSampleUsd > limitUsd) {
      throw new ExhaustedException("the run would exceed --budget-dollars " + limitUsd);
    }
  }

  public synchronized double getSpentUsd() {
    return spentUsd;
  }
}
