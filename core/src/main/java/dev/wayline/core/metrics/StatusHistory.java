package dev.wayline.core.metrics;

import com.google.common.collect.ImmutableList;
import dev.wayline.api.v1.StatusSample;

/** A server's samples of the last hour. One thread adds them, and any may read. */
public final class StatusHistory {
  public static final int SAMPLE_INTERVAL_MILLIS = 15_000;

  private static final int MAX_SAMPLE_COUNT = 3_600_000 / SAMPLE_INTERVAL_MILLIS + 1;

  private volatile ImmutableList<StatusSample> samples = ImmutableList.of();

  public void addSample(StatusSample sample) {
    ImmutableList<StatusSample> earlier = samples;
    int droppedCount = earlier.size() < MAX_SAMPLE_COUNT ? 0 : 1;
    samples =
        ImmutableList.<StatusSample>builder()
            .addAll(earlier.subList(droppedCount, earlier.size()))
            .add(sample)
            .build();
  }

  public ImmutableList<StatusSample> getSamples() {
    return samples;
  }
}
