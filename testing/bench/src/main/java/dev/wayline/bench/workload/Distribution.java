package dev.wayline.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Weighted ranges of integers, uniform inside each range. */
public final class Distribution {
  /** Both bounds are inclusive. */
  public record Range(double weight, int min, int max) {
    public Range {
      checkArgument(weight >= 0, "weight is %s; it must be at least 0", weight);
      checkArgument(0 <= min && min <= max, "min is %s; it must be from 0 to max (%s)", min, max);
    }
  }

  private final List<Range> ranges;
  private final double totalWeight;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Distribution(List<Range> ranges) {
    this.ranges = ranges.stream().filter(range -> range.weight() > 0).toList();
    checkArgument(!this.ranges.isEmpty(), "a distribution needs a range with a positive weight");
    totalWeight = ranges.stream().mapToDouble(Range::weight).sum();
  }

  public int drawValue(RandomGenerator random) {
    double remainingWeight = random.nextDouble(totalWeight);
    int index = 0;
    while (index < ranges.size() - 1 && remainingWeight >= ranges.get(index).weight()) {
      remainingWeight -= ranges.get(index++).weight();
    }
    return (int) random.nextLong(ranges.get(index).min(), ranges.get(index).max() + 1L);
  }

  public double getMean() {
    return ranges.stream().mapToDouble(r -> r.weight() * (r.min() / 2.0 + r.max() / 2.0)).sum()
        / totalWeight;
  }

  public int getMaximum() {
    return ranges.stream().mapToInt(Range::max).max().orElseThrow();
  }
}
