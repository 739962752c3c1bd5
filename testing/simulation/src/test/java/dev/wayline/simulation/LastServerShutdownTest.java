package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every server shuts down at once, as before a backup, while a transfer is still open. */
final class LastServerShutdownTest {
  private static final List<String> IDLE_KEYS =
      IntStream.range(0, 20).mapToObj(index -> "idle" + index).toList();

  @ParameterizedTest
  @EnumSource
  void lateWriteCommitsAndExpiresNoLease(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    var acquire = AcquireRequest.newBuilder().setKey("key").setTtlMs(600_000);
    script.clients.createCall(acquire).awaitSuccess();
    for (String key : IDLE_KEYS) {
      script.clients.createCall(acquire.setKey(key).setTtlMs(20_000)).awaitSuccess();
    }
    script.cluster.getProcesses().forEach(server -> server.getNode().leaveCluster(() -> {}));
    script.scheduler.runForMillis(40_000);

    var write =
        PutStateRequest.newBuilder()
            .setKey("key")
            .setToken(1)
            .setData(script.clients.createPayload(100));
    Response response = script.clients.createCall(write).withRetries(false).awaitResponse();
    assertThat(response.getPutState().getVersion()).as("%s", response).isEqualTo(1);

    script.scheduler.runForMillis(10_000);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    for (String key : IDLE_KEYS) {
      script.clients.createCall(RenewRequest.newBuilder().setKey(key).setToken(1)).awaitSuccess();
    }
    script.clients.checkFinalHistory();
  }
}
