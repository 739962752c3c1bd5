package dev.wayline.core.metrics;

import dev.wayline.core.metrics.Counters.Counter;

/** Divides the time of one completion on its owner among the {@code COMPLETION_} counters. */
public final class CompletionTimer {
  private final Counters counters;
  private long stageStartMillis;

  public CompletionTimer(Counters counters, long arrivalMillis) {
    this.counters = counters;
    this.stageStartMillis = arrivalMillis;
    counters.incrementCounter(Counter.COMPLETIONS);
  }

  /** Adds the time since the previous stage's end to {@code stage}. */
  public void endStage(Counter stage, long endMillis) {
    counters.addToCounter(stage, Math.max(0, endMillis - stageStartMillis));
    stageStartMillis = Math.max(stageStartMillis, endMillis);
  }
}
