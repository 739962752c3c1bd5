package dev.wayline.simulation;

import dev.wayline.core.port.Layout;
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

    new ColdRollbackRun(simulation).runScenario(/* hasValidClocks= */ true, 0);
  }

  @ParameterizedTest
  @EnumSource
  void noReceiptRepeatsBelowFeatureLevel4(Layout layout) {
    // Whether the numbers of a receipt repeat depends on the schedule.
    for (int index = 0; index < 10; index++) {
      Simulation simulation = Simulations.createSimulation(layout, 3, Cluster::useRelease04);
      simulation.scheduler.runForMillis(100L * index);
      new ColdRollbackRun(simulation).runScenario(/* hasValidClocks= */ true, 0);
    }
  }
}
