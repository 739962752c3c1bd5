package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.port.Layout;
import org.junit.jupiter.api.Test;

/** After a total crash, a server that served alone would load every root, and then lose most. */
final class ClusterStartTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.PACKED);

  @Test
  void serversWaitForOneThatIsStillOpeningTheBucket() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.cluster.getStore().setCallerConnected("s2:1", false);
    script.scheduler.runForMillis(2500);
    assertThat(countReadyServers()).isZero();

    script.cluster.getStore().setCallerConnected("s2:1", true);
    script.measureMillisUntil(() -> countReadyServers() > 0);

    assertThat(script.measureMillisUntil(() -> countReadyServers() == 3)).isLessThan(300);
  }

  @Test
  void serverWaitsForTheLateResponsesOfBusyPeers() {
    script.cluster.getProcess("s0:1").kill();
    script.cluster.getProcesses().forEach(process -> process.pauseForMillis(2500));
    script.cluster.startServer("s0:1");

    assertThat(script.measureMillisUntil(script.cluster.getProcess("s0:1").getNode()::isReady))
        .isBetween(2500L, 3500L);
  }

  @Test
  void machineThatIsGoneDelaysTheStartBriefly() {
    script.cluster.getProcess("s2:1").killHost();
    script.cluster.killAllServers();
    script.cluster.startServer("s0:1");

    assertThat(script.measureMillisUntil(script.cluster.getProcess("s0:1").getNode()::isReady))
        .isLessThan(4000);
  }

  private long countReadyServers() {
    return script.cluster.getProcesses().stream()
        .filter(process -> process.getNode().isReady())
        .count();
  }
}
