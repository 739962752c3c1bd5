package dev.wayline.bench.measure;

import java.util.function.ToDoubleFunction;

/**
 * A store's list prices in us-east-1, in US dollars. A listing and a bulk delete count as a write.
 */
public record StorePrices(
    String name,
    double usdPerMillionWrites,
    double usdPerMillionReads,
    double usdPerWrittenGigabyte,
    double usdPerReadGigabyte) {
  public static final StorePrices S3_STANDARD = new StorePrices("S3 Standard", 5, 0.4, 0, 0);
  public static final StorePrices S3_EXPRESS =
      new StorePrices("S3 Express One Zone", 1.13, 0.03, 0.0032, 0.0006);

  /**
   * Returns the price of the requests and bytes that {@code getTotal} gives for {@link Usage}'s
   * columns.
   */
  public double computeUsd(ToDoubleFunction<String> getTotal) {
    double writeCount =
        getTotal.applyAsDouble(Usage.STORE_WRITES)
            + getTotal.applyAsDouble(Usage.STORE_LISTS)
            + getTotal.applyAsDouble(Usage.STORE_DELETES);
    return (writeCount * usdPerMillionWrites
                + getTotal.applyAsDouble(Usage.STORE_READS) * usdPerMillionReads)
            / 1e6
        + priceBytes(usdPerWrittenGigabyte, getTotal.applyAsDouble(Usage.STORE_WRITTEN_BYTES))
        + priceBytes(usdPerReadGigabyte, getTotal.applyAsDouble(Usage.STORE_READ_BYTES));
  }

  /** An unknown number of free bytes costs nothing. */
  private static double priceBytes(double usdPerGigabyte, double byteCount) {
    return usdPerGigabyte == 0 ? 0 : usdPerGigabyte * byteCount / 1e9;
  }
}
