package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** One loop on the virtual clock, which {@code RATE} cycles a second keep 95% busy. */
final class GoodputTest {
  private static final int RATE = 550;

  /** A job has four on average. */
  private static final double MIN_FOLLOW_UPS_PER_CYCLE = 3.5;

  @Test
  void excessTasksWaitInTheirProducers() {
    Map<String, Double> figures = measureOverload("--producers 30 --rate-factor 3");

    assertThat(figures.get("ENQUEUE")).as("attempts for each cycle").isLessThan(1.5);
    assertThat(figures).doesNotContainKey("OVERLOADED");
    assertThat(figures.get("delivery_p99")).isLessThan(2000);
  }

  /** The Java library of 0.4.0 keeps 64 enqueues open, whatever the servers say. */
  @Test
  void producersThatIgnoreCongestionAreRarelyRefused() {
    Map<String, Double> figures = measureOverload("--producers 30 --min-window 64 --rate-factor 3");

    assertThat(figures.get("OVERLOADED")).as("refusals for each cycle").isBetween(0.01, 0.7);
  }

  @Test
  void excessWorkersWaitInPollsAndNotInCompletions() {
    Map<String, Double> figures =
        measureOverload("--workers 12 --enqueue-batch 100 --initial-tasks 70000 --rate-factor 0");

    // The Python library repeats a call after 3 s.
    assertThat(figures.get("completion_p99")).isLessThan(3000);
  }

  private static Map<String, Double> measureOverload(String load) {
    String arguments = "--layout packed --servers 1 --cores 1 --shards 4 --slowdown 4 --rate ";
    JobCycleModel model =
        new JobCycleModel(ModelOptions.parseArguments((arguments + RATE + " " + load).split(" ")));
    model.measureFigures(20);
    Map<String, Double> figures = model.measureFigures(10);

    double cycleRate = figures.get("cycles_per_second");
    assertThat(cycleRate).isGreaterThan(RATE);
    assertThat(figures.get("follow_ups_per_second"))
        .isGreaterThan(MIN_FOLLOW_UPS_PER_CYCLE * cycleRate);
    assertThat(figures.get("lost_leases")).isZero();
    return figures;
  }
}
