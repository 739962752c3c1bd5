package dev.wayline.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** Indexes from 0, where index {@code i} has the weight {@code 1 / (i + 1)^exponent}. */
public final class ZipfDistribution {
  private final int count;
  private final double exponent;
  private final SharedStateDiscreteSampler sampler;

  public ZipfDistribution(int count, double exponent) {
    this.count = count;
    this.exponent = exponent;
    // Holds the precomputed constants only: each draw supplies its own generator.
    sampler = RejectionInversionZipfSampler.of(() -> 0, count, exponent);
  }

  public int drawIndex(RandomGenerator random) {
    return sampler.withUniformRandomProvider(random::nextLong).sample() - 1;
  }

  public double[] computeProbabilities() {
    double[] weights =
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray();
    double totalWeight = Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
  }

  /** Splits {@code total} by weight into integers that add up to it. */
  public long[] splitTotal(long total) {
    double[] probabilities = computeProbabilities();
    long[] shares = new long[count];
    double cumulativeProbability = 0;
    long assigned = 0;
    for (int index = 0; index < count; index++) {
      cumulativeProbability += probabilities[index];
      shares[index] = Math.round(cumulativeProbability * total) - assigned;
      assigned += shares[index];
    }
    return shares;
  }
}
