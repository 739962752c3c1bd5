package dev.wayline.core.cluster.health;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/** The latency of the latest store writes. The window grows to a minute under light load. */
final class StoreLatencyWindow {
  private static final int WRITES_PER_SAMPLE = 3;

  /** A store's occasional slow writes rarely spoil four of seven samples. */
  private static final int SAMPLE_COUNT = 7;

  private static final long MAX_BUSY_AGE_MILLIS = 2800;
  private static final long MAX_AGE_MILLIS = 60_000;

  private final Queue<Sample> samples = EvictingQueue.create(SAMPLE_COUNT);
  private long unsampledWriteCount;
  private long unsampledWriteMillis;

  private record Sample(long meanMicros, long timeMillis) {}

  void addWrites(long writeCount, long totalMillis, long nowMillis) {
    unsampledWriteCount += writeCount;
    unsampledWriteMillis += totalMillis;
    if (unsampledWriteCount >= WRITES_PER_SAMPLE) {
      samples.add(new Sample(1000 * unsampledWriteMillis / unsampledWriteCount, nowMillis));
      unsampledWriteCount = 0;
      unsampledWriteMillis = 0;
    }
    samples.removeIf(sample -> nowMillis - sample.timeMillis > MAX_AGE_MILLIS);
  }

  /** Returns whether at least every second tick has recently added a sample. */
  boolean isBusy(long nowMillis) {
    return !samples.isEmpty() && nowMillis - samples.element().timeMillis < MAX_BUSY_AGE_MILLIS;
  }

  /** Returns 0 if there were too few writes. */
  long getMedianMicros() {
    return samples.size() < SAMPLE_COUNT
        ? 0
        : Medians.computeMedian(samples.stream().mapToLong(Sample::meanMicros));
  }
}
