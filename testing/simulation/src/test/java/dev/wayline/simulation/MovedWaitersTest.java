package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.ShardState.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key passes through its waiters in their order while its shard is split. */
final class MovedWaitersTest {
  private static final int WAITER_COUNT = 12;

  private final ScriptedCluster script =
      new ScriptedCluster(Simulations.createSimulation(Layout.PACKED, 3, 1, _ -> {}));
  private final List<Integer> grantedIndexes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "0, 1300, CLOSING",
    "1, 1300, CLOSING",
    "1, 1300, FROZEN",
    "1, 500, FROZEN",
    "1, 4000, FROZEN",
    "1, 60000, FROZEN"
  })
  void waitersKeepTheirOrder(int shardIndex, int waitMillis, Phase releasePhase) {
    String key =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "key" + number)
            .filter(name -> Math.floorMod(Digests.hashText(name).high(), 2) == shardIndex)
            .findFirst()
            .orElseThrow();
    script.acquireKeys(List.of(key));
    for (int index = 0; index < WAITER_COUNT; index++) {
      var time = script.clients.createCall(GetClusterTimeRequest.newBuilder()).awaitSuccess();
      String waiterId =
          RequestIds.generateId(time.getGetClusterTime().getTimeMs(), script.scheduler.getRandom());
      startWaiter(
          index,
          AcquireRequest.newBuilder().setKey(key).setWaitMs(waitMillis).setWaiterId(waiterId));
      script.scheduler.runForMillis(370);
    }
    script.cluster.requestShardCount(2);
    script.measureMillisUntil(
        () -> script.cluster.getBucket().getShards().getPhase(0) == releasePhase);

    script.createRelease(key, 1).awaitSuccess();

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
                long token = response.getAcquire().getToken();
                script.createRelease(acquire.getKey(), token).start(_ -> {});
              } else {
                startWaiter(index, acquire);
              }
            });
  }
}
