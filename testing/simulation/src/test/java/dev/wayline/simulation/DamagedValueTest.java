package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.port.Layout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class DamagedValueTest {
  @ParameterizedTest
  @EnumSource
  void damagedInlineValueIsReportedAndCanBeReplaced(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);

    var run = new DamagedValueRun(script.scheduler, script.cluster, script.clients);

    assertThat(run.tryDamageAndReplace()).isTrue();
    script.clients.checkFinalHistory();
  }
}
