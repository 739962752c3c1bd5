package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class SecondCommitHandoverTest {
  /** With this retention, most releases need a second commit that restarts the idle time. */
  @ParameterizedTest
  @EnumSource
  void gracefulStopFailsNoReleaseBetweenItsCommits(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    new ScriptedKeys(script).putPolicy("key", 0, 3_000);
    script.scheduler.runForMillis(15_000);
    List<String> keys = IntStream.range(0, 2_000).mapToObj(index -> "key" + index).toList();
    script.acquireKeys(keys);
    script.cluster.restrictClientsTo(script.cluster.getScenario().getAddresses().getLast());
    ServerProcess server = script.cluster.getProcesses().getFirst();
    script.scheduler.scheduleMillis(500, () -> server.getNode().leaveCluster(() -> {}));

    List<Response> responses = new ArrayList<>();
    for (String key : keys) {
      script.createRelease(key, 1).withRetries(false).start(responses::add);
      script.scheduler.runForMillis(1);
    }
    script.measureMillisUntil(() -> responses.size() == keys.size());

    assertThat(responses).filteredOn(Response::hasFailure).isEmpty();
  }
}
