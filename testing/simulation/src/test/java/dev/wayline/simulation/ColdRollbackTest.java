package dev.wayline.simulation;

import dev.wayline.core.port.Layout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@link ColdRollbackRun} throws if a token, a message ID or a receipt repeats. */
final class ColdRollbackTest {
  @ParameterizedTest
  @EnumSource
  void noTokenOrMessageIdRepeats(Layout layout) {
    new ColdRollbackRun(Simulations.createSimulation(layout, 3))
        .runScenario(/* hasValidClocks= */ true);
  }

  @ParameterizedTest
  @EnumSource
  void lostReceiptsAreFencedAlthoughTheirNumbersRepeat(Layout layout) {
    new ColdRollbackRun(Simulations.createSimulation(layout, 3))
        .runScenario(/* hasValidClocks= */ false);
  }
}
