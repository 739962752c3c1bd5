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
    process.<String>serveCall(
        process.drawLoop(),
        Request.getDefaultInstance(),
        StateStreams.TIMEOUT,
        (_, respond) -> handler.accept(respond),
        outcomes::add,
        () -> outcomes.add("reset"));
  }
}
