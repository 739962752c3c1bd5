package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.wayline.core.port.Layout;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link ColdRollbackRun} throws if a token, a message ID or a receipt repeats. */
final class ColdRollbackTest {
  @ParameterizedTest
  @EnumSource
  void noTokenOrMessageIdRepeats(Layout layout) {
    new ColdRollbackRun(Simulations.createSimulation(layout, 3))
        .runScenario(/* hasValidClocks= */ true, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {-50, -1, 20, 100})
  void wrongWallClocksRepeatNoTokenAndUseNoNumbers(int offsetYears) {
    new ColdRollbackRun(Simulations.createSimulation(Layout.PACKED, 3))
        .runScenario(/* hasValidClocks= */ true, offsetYears * ColdRollbackRun.YEAR_MILLIS);
  }

  @ParameterizedTest
  @EnumSource
  void lostReceiptsAreFencedAlthoughTheirNumbersRepeat(Layout layout) {
    new ColdRollbackRun(Simulations.createSimulation(layout, 3))
        .runScenario(/* hasValidClocks= */ false, 0);
  }

  @Test
  void tokensRiseAfterWallClocksThatWereMinutesAhead() {
    Simulation simulation = Simulations.createSimulation(Layout.PACKED, 3);
    for (String address : simulation.cluster.getScenario().getAddresses()) {
      simulation.cluster.setWallOffsetMillis(address, 600_000);
    }

    expectViolation(simulation, "follows token");
  }

  @Test
  void noReceiptRepeatsBelowFeatureLevel4() {
    // Whether a receipt repeats depends on the schedule. Without that, a run goes on to a check of
    // the state directory, which release 0.4.0 lacks.
    Stream<Throwable> violations =
        IntStream.range(0, 10)
            .mapToObj(
                index -> {
                  Simulation simulation =
                      Simulations.createSimulation(Layout.PACKED, 3, Cluster::useRelease04);
                  simulation.scheduler.runForMillis(100L * index);
                  return findViolation(simulation);
                });
    boolean hasRepeated =
        violations.anyMatch(violation -> String.valueOf(violation).contains("A receipt repeats"));

    KnownIssue.expectFailure(() -> assertThat(hasRepeated).isFalse());
  }

  private static Throwable findViolation(Simulation simulation) {
    return catchThrowable(
        () -> new ColdRollbackRun(simulation).runScenario(/* hasValidClocks= */ true, 0));
  }

  private static void expectViolation(Simulation simulation, String message) {
    Throwable violation = findViolation(simulation);
    if (violation != null) {
      assertThat(violation).hasMessageContaining(message);
    }
    KnownIssue.expectFailure(() -> assertThat(violation).isNull());
  }
}
