package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.api.v1.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the simulation's own checks of a call: its deadline and its single response. */
final class ServerProcessTest {
  private final RandomSource random = new RandomSource(1);
  private final Simulation simulation = new Simulation(random, Scenario.draw(random), null);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final ServerProcess process = simulation.cluster.drawProcess();
  private final List<String> outcomes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"10000, 1", "290000, 5000", "1000, 600000", "290000, 600000"})
  void extendsStreamDeadlineOnlyByPauseDuration(long pauseStartMillis, long pauseMillis) {
    serveStream(_ -> {});
    scheduler.scheduleMillis(pauseStartMillis, () -> process.pauseForMillis(pauseMillis));

    assertThatThrownBy(() -> scheduler.runForMillis(2_000_000))
        .hasMessageContaining("missed a deadline");
    // The range covers the clock rate error and the deadline's slack.
    assertThat(scheduler.getMillis() - pauseMillis).isBetween(298_000L, 305_000L);
  }

  @Test
  void countsOverlappingPausesOnceAndAddsSeparatePauses() {
    serveStream(_ -> {});
    for (long startMillis : List.of(10_000L, 20_000L, 200_000L, 340_000L)) {
      scheduler.scheduleMillis(startMillis, () -> process.pauseForMillis(30_000));
    }

    assertThatThrownBy(() -> scheduler.runForMillis(2_000_000))
        .hasMessageContaining("missed a deadline");
    assertThat(scheduler.getMillis() - 100_000).isBetween(298_000L, 305_000L);
  }

  @ParameterizedTest
  @CsvSource({"1, 10000", "5000, 10000", "60000, 61000"})
  void extendsUnaryDeadlineOnlyToTheEndOfAPause(long pauseMillis, long expectedDeadlineMillis) {
    serveCall(new ServerProcess.Timeout(10_000, /* excludesPauses= */ false), _ -> {});
    scheduler.scheduleMillis(1_000, () -> process.pauseForMillis(pauseMillis));

    assertThatThrownBy(() -> scheduler.runForMillis(2_000_000))
        .hasMessageContaining("missed a deadline");
    assertThat(scheduler.getMillis() - expectedDeadlineMillis).isBetween(0L, 2_100L);
  }

  @Test
  void onlyResetsConnectionWhenKilledDuringTask() {
    serveStream(
        respond -> {
          process.kill();
          respond.accept("response");
        });
    scheduler.runForMillis(1_000);

    assertThat(outcomes).containsExactly("reset");
  }

  @Test
  void detectsSecondResponseOfKilledProcess() {
    serveStream(
        respond -> {
          process.kill();
          respond.accept("first");
          respond.accept("second");
        });

    assertThatThrownBy(() -> scheduler.runForMillis(1_000)).hasMessageContaining("answered twice");
  }

  private void serveStream(Consumer<Consumer<String>> handler) {
    serveCall(StateStreams.TIMEOUT, handler);
  }

  private void serveCall(ServerProcess.Timeout timeout, Consumer<Consumer<String>> handler) {
    process.<String>serveCall(
        process.drawLoop(),
        Request.getDefaultInstance(),
        timeout,
        (_, respond) -> handler.accept(respond),
        outcomes::add,
        () -> outcomes.add("reset"));
  }
}
