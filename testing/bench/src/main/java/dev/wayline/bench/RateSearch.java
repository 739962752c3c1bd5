package dev.wayline.bench;

import org.jspecify.annotations.Nullable;

/**
 * Finds the highest load factor that passes. Short probes bracket it by geometric steps and
 * bisection; only a trial of the full duration gives the result.
 */
final class RateSearch {
  static final double RESOLUTION = 1.06;
  static final double MAX_FACTOR = 1024;

  /** Three bisections narrow this to {@link #RESOLUTION}. */
  private static final double MAX_GROWTH = 1.58;

  private static final double MIN_GROWTH = Math.pow(MAX_GROWTH, 1.0 / 8);
  private static final double MIN_FACTOR = 1.0 / 64;

  /** The part of their warm capacity that servers sustain while their code is compiled. */
  private static final double COLD_CAPACITY_FRACTION = 0.6;

  enum Kind {
    /** Warms the servers, with the workload's whole warm-up. Its failure is no bound. */
    COLD_PROBE,
    PROBE,
    FULL
  }

  record Step(Kind kind, double factor) {}

  private final double expectedFactor;
  private double growth;
  private double highestPassed;
  private double lowestFailed = Double.POSITIVE_INFINITY;
  private boolean hasFailedTwice;
  private double decrease = RESOLUTION;

  /** The warm probes start in small steps at {@code expectedFactor}, unless it is 0. */
  RateSearch(double expectedFactor) {
    this.expectedFactor = expectedFactor;
    growth = expectedFactor > 0 ? MIN_GROWTH : MAX_GROWTH;
  }

  Step getFirstStep() {
    return new Step(
        Kind.COLD_PROBE, expectedFactor > 0 ? expectedFactor * COLD_CAPACITY_FRACTION : 1);
  }

  /** Records the result of {@code step}. Returns null when the search has ended. */
  @Nullable Step chooseNextStep(Step step, boolean hasPassed) {
    if (step.kind == Kind.FULL) {
      if (hasPassed || step.factor <= MIN_FACTOR) {
        return null;
      }
      Step next = new Step(Kind.FULL, step.factor / decrease);
      decrease *= RESOLUTION;
      return next;
    }
    if (step.kind == Kind.COLD_PROBE && expectedFactor > 0) {
      return new Step(Kind.PROBE, expectedFactor);
    } else if (hasPassed) {
      highestPassed = step.factor;
      if (step.factor >= lowestFailed) {
        lowestFailed = Double.POSITIVE_INFINITY;
        growth = MIN_GROWTH;
      }
    } else if (step.kind == Kind.COLD_PROBE) {
      return new Step(Kind.PROBE, step.factor);
    } else {
      hasFailedTwice = step.factor >= lowestFailed;
      lowestFailed = step.factor;
    }
    return step.factor <= MIN_FACTOR || step.factor >= MAX_FACTOR
        ? new Step(Kind.FULL, step.factor)
        : chooseStepFromBounds();
  }

  private Step chooseStepFromBounds() {
    if (highestPassed == 0) {
      return new Step(Kind.PROBE, lowestFailed / advanceGrowth());
    } else if (Double.isInfinite(lowestFailed)) {
      return new Step(Kind.PROBE, highestPassed * advanceGrowth());
    } else if (lowestFailed > highestPassed * RESOLUTION) {
      return new Step(Kind.PROBE, Math.sqrt(highestPassed * lowestFailed));
    } else if (hasFailedTwice) {
      return new Step(Kind.FULL, highestPassed);
    }
    // A single failure may have been a stall of the machine.
    return new Step(Kind.PROBE, lowestFailed);
  }

  private double advanceGrowth() {
    double current = growth;
    growth = Math.min(MAX_GROWTH, growth * growth);
    return current;
  }
}
