package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.proto.ShardState.Phase;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The copy of a shard's keys ends, although it takes many pages. */
final class KeyCopyTest {
  private static final int VALUE_BYTES = 1_000;

  /** A page then has about 16 values. */
  private static final int SMALL_SEGMENT_BYTES = 16 << 10;

  @Test
  void copyContinuesUnderEachNewOwner() {
    ScriptedCluster script = createCluster(SMALL_SEGMENT_BYTES);
    List<String> keys = listMovingKeys(400);
    writeKeys(script, keys);
    script.cluster.requestShardCount(2);
    ShardInvariants shards = script.cluster.getBucket().getShards();

    int restartCount = 0;
    for (; restartCount < 40 && shards.getCounts().getCount() == 1; restartCount++) {
      // A change of a copied row must outlast the owner too.
      writeKeys(script, keys.subList(10 * restartCount, 10 * restartCount + 5));
      script.scheduler.runForMillis(2_000);
      new ScriptedKeys(script).restartServers();
    }

    assertThat(restartCount).isBetween(3, 39);
    assertThat(script.cluster.sumCounter(Counter.COPIED_KEY_ROWS)).isLessThan(3L * keys.size());
    assertThat(new ScriptedKeys(script).listKeys()).containsExactlyInAnyOrderElementsOf(keys);
    script.clients.checkHistory();
  }

  @Test
  void scanAdvancesWhileManyCopiedKeysChange() {
    ScriptedCluster script = createCluster(CoreLimits.forHeap(1 << 30).segmentBytes());
    script.cluster.getBucket().disableChecks();
    listMovingKeys(1_500).forEach(key -> repeatWrites(script, key));
    script.scheduler.runForMillis(1_000);

    script.cluster.requestShardCount(2);
    script.scheduler.runUntil(
        () -> script.cluster.sumCounter(Counter.FINISHED_KEY_MOVES) > 0, 10_000);

    assertThat(script.cluster.sumCounter(Counter.FINISHED_KEY_MOVES)).isOne();
    assertThat(script.listFailures()).isEmpty();
    script.clients.checkHistory();
  }

  @Test
  void destinationDropsTheRowsOfAnAbandonedCopy() {
    ScriptedCluster script = createCluster(SMALL_SEGMENT_BYTES);
    ScriptedKeys scriptedKeys = new ScriptedKeys(script);
    List<String> keys = listMovingKeys(100);
    writeKeys(script, keys);
    script.cluster.requestShardCount(2);
    script.measureMillisUntil(
        () -> script.cluster.getBucket().getShards().getPhase(1) == Phase.STAGING);
    String destinationName = ObjectNames.getRootName(RootId.forShard(1));

    script.cluster.setStoreRequestFilter(
        (_, request) -> !request.toString().contains(destinationName));
    // A held key has no paged row.
    keys.forEach(scriptedKeys::acquireKey);
    script.scheduler.runUntil(
        () -> script.cluster.sumCounter(Counter.STARTED_KEY_MOVES) > 1, 600_000);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.cluster.awaitShardCount(2);

    assertThat(script.cluster.sumCounter(Counter.STARTED_KEY_MOVES)).isEqualTo(2);
    assertThat(scriptedKeys.listKeys()).containsExactlyInAnyOrderElementsOf(keys);
  }

  /** Starts one server with one shard. */
  private static ScriptedCluster createCluster(int segmentBytes) {
    CoreLimits limits = CoreLimits.forHeap(1 << 30);
    Scenario scenario =
        new Scenario(
            Layout.PACKED,
            1,
            1,
            Profile.S3_STANDARD,
            TagKind.MD5,
            true,
            true,
            1 << 24,
            600_000,
            NodeConfig.DEFAULT_ROOT_FLUSH_BYTES,
            NodeConfig.DEFAULT_CHUNK_BYTES,
            new CoreLimits(
                limits.stateBytes(),
                segmentBytes / 128,
                segmentBytes,
                limits.partitionWorkPerSecond(),
                limits.shrinkDelayMillis()));
    return new ScriptedCluster(
        new Simulation(new VirtualScheduler(new RandomSource(1), null, null), scenario));
  }

  private static List<String> listMovingKeys(int count) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "key" + number)
        .filter(key -> Math.floorMod(Digests.hashText(key).high(), 2) == 1)
        .limit(count)
        .toList();
  }

  private static void writeKeys(ScriptedCluster script, List<String> keys) {
    int[] openCount = {keys.size()};
    keys.forEach(key -> writeKey(script, key, VALUE_BYTES, () -> openCount[0]--));
    script.measureMillisUntil(() -> openCount[0] == 0);
  }

  private static void repeatWrites(ScriptedCluster script, String key) {
    writeKey(script, key, 20, () -> repeatWrites(script, key));
  }

  private static void writeKey(ScriptedCluster script, String key, int size, Runnable onWritten) {
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(LONG_TTL_MILLIS))
        .start(
            grant -> {
              var put = PutStateRequest.newBuilder().setKey(key).setRelease(true);
              put.setToken(grant.getAcquire().getToken())
                  .setData(script.clients.createPayload(size));
              script.clients.createCall(put).start(_ -> onWritten.run());
            });
  }
}
