package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waiters return to a key's new owner in any order, and must be served in their original one. */
final class WaiterFailoverTest {
  private static final int WAITER_COUNT = 8;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private final List<Integer> grantedIndexes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1_300, 60_000})
  void waitersKeepTheirOrder(int waitMillis) {
    script.acquireKeys(List.of("key"));
    for (int index = 0; index < WAITER_COUNT; index++) {
      long timeMillis =
          script
              .clients
              .createCall(GetClusterTimeRequest.newBuilder())
              .awaitSuccess()
              .getGetClusterTime()
              .getTimeMs();
      String waiterId = RequestIds.generateId(timeMillis, script.scheduler.getRandom());
      startWaiter(
          index,
          AcquireRequest.newBuilder().setKey("key").setWaitMs(waitMillis).setWaiterId(waiterId));
      script.scheduler.runForMillis(300);
    }
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);

    script.createRelease("key", 1).awaitSuccess();

    script.measureMillisUntil(() -> grantedIndexes.size() == WAITER_COUNT);
    assertThat(grantedIndexes).isSorted();
  }

  private void startWaiter(int index, AcquireRequest.Builder acquire) {
    script
        .clients
        .createCall(acquire)
        .start(
            response -> {
              if (response.hasAcquire()) {
                grantedIndexes.add(index);
                script.createRelease("key", response.getAcquire().getToken()).start(_ -> {});
              } else {
                startWaiter(index, acquire);
              }
            });
  }
}
