package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cluster status lists a key exactly while it has waiters. */
final class ContendedLeaseStatusTest {
  @ParameterizedTest
  @EnumSource(Layout.class)
  void listsAKeyWhileItHasAWaiter(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.sendUnrecorded(createAcquire("uncontended", "holder", 0));
    script.sendUnrecorded(createAcquire("contended", "holder", 0));

    script.startUnrecorded(createAcquire("contended", "waiter", 3000), _ -> {});
    script.scheduler.runForMillis(1000);
    assertThat(listContendedKeys(script)).containsExactly("contended");

    script.scheduler.runForMillis(4000);
    assertThat(listContendedKeys(script)).isEmpty();
  }

  private static Request.Builder createAcquire(String key, String owner, int waitMillis) {
    return Request.newBuilder()
        .setAcquire(
            AcquireRequest.newBuilder()
                .setKey(key)
                .setOwner(owner)
                .setTtlMs(60_000)
                .setWaitMs(waitMillis));
  }

  private static List<String> listContendedKeys(ScriptedCluster script) {
    return script
        .sendUnrecorded(
            Request.newBuilder().setGetClusterStatus(GetClusterStatusRequest.getDefaultInstance()))
        .getGetClusterStatus()
        .getServersList()
        .stream()
        .flatMap(server -> server.getContendedLeasesList().stream())
        .map(lease -> lease.getKey())
        .toList();
  }
}
