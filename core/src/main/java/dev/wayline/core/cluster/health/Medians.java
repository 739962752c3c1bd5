package dev.wayline.core.cluster.health;

import java.util.stream.LongStream;

/** Summarizes health samples so that one outlier has no effect, even among two. */
final class Medians {
  private Medians() {}

  /** Returns the lower median, or 0 if there are no values. */
  static long computeMedian(LongStream values) {
    return computeQuartile(values, 2);
  }

  /** Equals {@link #computeMedian} for up to three values. */
  static long computeUpperQuartile(LongStream values) {
    return computeQuartile(values, 3);
  }

  private static long computeQuartile(LongStream values, int quartile) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) * quartile / 4];
  }
}
