package dev.wayline.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded generator with the distributions that the simulation draws from. */
final class RandomSource implements RandomGenerator {
  private final SplittableRandom generator;

  RandomSource(long seed) {
    this.generator = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return generator.nextLong();
  }

  boolean drawBoolean(double probability) {
    return nextDouble() < probability;
  }

  <T> T drawElement(List<T> values) {
    return values.get(nextInt(values.size()));
  }

  /** Draws from {@code [min, max]} with equal weight for each order of magnitude. */
  int drawLogUniform(int min, int max) {
    return (int) (min * StrictMath.pow((max + 1.0) / min, nextDouble()));
  }

  /**
   * Returns 0 in half of the runs. A run with few kinds of faults and operations reaches deeper
   * states than one in which they all interrupt each other.
   */
  double drawOptionalFraction(double max) {
    return nextBoolean() ? 0 : max * drawLogUniform(20, 1000) / 1000;
  }

  /** Returns a subset in which each value is present with a probability of one half. */
  <T> List<T> drawSubset(T[] values) {
    return Arrays.stream(values).filter(_ -> nextBoolean()).toList();
  }
}
