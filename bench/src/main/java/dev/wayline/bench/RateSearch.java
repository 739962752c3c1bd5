package dev.wayline.bench;

/** Finds the highest load factor that passes: geometric steps, then bisection. */
final class RateSearch {
  private static final double STEP = 1.5;
  private static final double RESOLUTION = 1.06;
  private static final double MIN_FACTOR = 1.0 / 64;
  private static final double MAX_FACTOR = 1024;

  private boolean isWarm;
  private double highestPassed;
  private double lowestFailed = Double.POSITIVE_INFINITY;

  /** Records a trial, and returns the next factor to try, or 0 when the search has ended. */
  double chooseNextFactor(double factor, boolean hasPassed) {
    // Only the first trial starts cold, so its failure is no bound for the others.
    boolean hasFailedCold = !isWarm && !hasPassed;
    isWarm = true;
    if (hasFailedCold) {
      return factor;
    }
    if (hasPassed) {
      highestPassed = factor;
    } else {
      lowestFailed = factor;
    }
    if (lowestFailed <= highestPassed * RESOLUTION
        || factor <= MIN_FACTOR
        || factor >= MAX_FACTOR) {
      return 0;
    }
    if (highestPassed == 0) {
      return factor / STEP;
    }
    return Double.isInfinite(lowestFailed)
        ? factor * STEP
        : Math.sqrt(highestPassed * lowestFailed);
  }
}
