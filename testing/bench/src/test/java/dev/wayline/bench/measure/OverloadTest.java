package dev.wayline.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wayline.bench.workload.Workload.RateStep;
import dev.wayline.bench.workload.WorkloadReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private final Overload overload = new Overload(3, 40);
  private final TrialReport highest =
      createTrial(Collections.nCopies(60, createRow(100, 500, 500, 0)));

  @Test
  void offersTheMultipleAndThenHalfOfTheHighestRate() {
    assertThat(overload.shapeRate(List.of(new RateStep(0, 100))))
        .containsExactly(new RateStep(0, 300), new RateStep(40, 50));
  }

  @Test
  void goodputIsTheLowerRatioOfTheLast20Seconds() {
    assertThat(createReport(90, 300, 10).get("goodput_fraction").asDouble()).isEqualTo(0.6);
    assertThat(createReport(50, 300, 10).get("goodput_fraction").asDouble()).isEqualTo(0.5);
  }

  @Test
  void drainEndsWhenTheMessagesAndOpenEnqueuesAreGone() {
    // 20 * 200 messages and 20 * 100 enqueues wait, and 200 of them end in each second.
    assertThat(createReport(90, 300, 35).get("drain_ms").asDouble()).isEqualTo(30_000);
    assertThat(createReport(90, 300, 29).get("drain_ms").isNull()).isTrue();
  }

  private JsonNode createReport(int cycleRate, int acknowledgedRate, int drainSeconds) {
    List<Map<String, Double>> rows =
        new ArrayList<>(Collections.nCopies(20, createRow(100, 500, 500, 0)));
    rows.addAll(Collections.nCopies(20, createRow(cycleRate, 500, acknowledgedRate, 100)));
    rows.addAll(Collections.nCopies(drainSeconds, createRow(50, 250, 450, 0)));
    return overload.toJson(createTrial(rows), highest);
  }

  private static TrialReport createTrial(List<Map<String, Double>> rows) {
    return new TrialReport(
        WorkloadReader.readWorkload(Path.of("../../workloads/peak.json")),
        new Window(0, rows.size(), List.of()),
        new Snapshot(Map.of(), Map.of()),
        new Rows(rows),
        /* serverCount= */ 3);
  }

  private static Map<String, Double> createRow(
      double cycleCount, double enqueuedCount, double acknowledgedCount, double unansweredCount) {
    return Map.of(
        "cycles", cycleCount,
        "attempts_started", cycleCount,
        "attempts_ended", cycleCount,
        "messages_enqueued", enqueuedCount,
        "messages_acknowledged", acknowledgedCount,
        "messages_offered", unansweredCount,
        "messages_answered", 0.0,
        "backlog", 50.0);
  }
}
