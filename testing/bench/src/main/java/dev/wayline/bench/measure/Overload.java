package dev.wayline.bench.measure;

import static dev.wayline.bench.measure.Figures.putFigure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wayline.bench.workload.Workload.RateStep;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * The rates and figures of a trial that offers {@code factor} times the highest rate for {@code
 * loadSeconds}, and then half of the highest rate until its backlog is gone.
 */
public record Overload(double factor, int loadSeconds) {
  public static final int MAX_DRAIN_SECONDS = 300;

  /** Returns the steps to offer in place of {@code highestRate}. */
  public List<RateStep> shapeRate(List<RateStep> highestRate) {
    double peak = highestRate.stream().mapToDouble(RateStep::cyclesPerSecond).max().orElseThrow();
    return List.of(new RateStep(0, peak * factor), new RateStep(loadSeconds, peak / 2));
  }

  /**
   * Returns whether no more messages wait after {@code rows}, which begin with the overload, than
   * waited on average in {@code highest}. An enqueue that is still open counts as waiting.
   */
  public static boolean isBacklogGone(Rows rows, TrialReport highest) {
    double waitingCount =
        rows.getSum(Counter.MESSAGES_OFFERED)
            - rows.getSum(Counter.MESSAGES_ANSWERED)
            + rows.getSum(Counter.MESSAGES_ENQUEUED)
            - rows.getSum(Counter.MESSAGES_ACKNOWLEDGED)
            - rows.getSum(Counter.ATTEMPTS_STARTED)
            + rows.getSum(Counter.ATTEMPTS_ENDED);
    return waitingCount <= highest.getRows().getMean(Timeline.BACKLOG);
  }

  public ObjectNode toJson(TrialReport trial, TrialReport highest) {
    ObjectNode report =
        trial
            .toJson()
            .retain(
                "interrupted_jobs",
                "failed_calls",
                "lost_leases",
                "generator_limited",
                "generator_paused_fraction",
                "generator_delay_p90_ms",
                "client_extra_latency_mean_ms");
    Rows last = trial.getRows().selectRange(loadSeconds / 2, loadSeconds);
    putFigure(report, "factor", factor);
    putFigure(report, "cycles_per_second", last.getMean(Counter.CYCLES));
    putFigure(report, "messages_per_second", last.getMean(Counter.MESSAGES_ACKNOWLEDGED));
    // A workload without jobs has no ratio of cycles.
    putFigure(
        report,
        "goodput_fraction",
        DoubleStream.of(
                last.getMean(Counter.CYCLES) / highest.getRows().getMean(Counter.CYCLES),
                last.getMean(Counter.MESSAGES_ACKNOWLEDGED)
                    / highest.getRows().getMean(Counter.MESSAGES_ACKNOWLEDGED))
            .filter(Double::isFinite)
            .min()
            .orElse(Double.NaN));
    putFigure(report, "drain_ms", computeDrainMillis(trial.getRows(), highest));
    return report;
  }

  /** Returns NaN if the backlog outlasts {@code rows}. */
  private double computeDrainMillis(Rows rows, TrialReport highest) {
    for (int second = loadSeconds; second <= rows.rows().size(); second++) {
      if (isBacklogGone(rows.selectRange(0, second), highest)) {
        return (second - loadSeconds) * 1000.0;
      }
    }
    return Double.NaN;
  }
}
