package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredLayer;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard gains layers while its merges cannot write, and then has to catch up. */
final class MergeBacklogTest {
  private static final int FLUSH_BYTES = 2048;
  private static final int STEP_LAYER_COUNT = 16;

  private final ScriptedCluster script =
      new ScriptedCluster(
          new Simulation(
              new VirtualScheduler(new RandomSource(1), null, null),
              new Scenario(
                  Layout.PACKED,
                  /* serverCount= */ 1,
                  /* shardCount= */ 1,
                  Profile.S3_EXPRESS,
                  TagKind.MD5,
                  /* hasMd5Tags= */ true,
                  /* hasSeedAddresses= */ true,
                  /* cacheBytes= */ 1 << 24,
                  /* cleanupIntervalMillis= */ 600_000,
                  FLUSH_BYTES,
                  /* chunkBytes= */ 65_536,
                  new CoreLimits(1 << 26, 1024, 4096, 6000, 60_000)),
              cluster -> cluster.getBucket().disableChecks()));

  /** Each step merges the 16 newest layers, and so the previous step's output again. */
  @ParameterizedTest
  @ValueSource(ints = {STEP_LAYER_COUNT, 180})
  void backlogIsMergedInAFewPasses(int layerCount) throws CorruptObjectException {
    writeKey("first");
    blockMergeWrites();
    for (int index = 0; readLayers().size() < layerCount; index++) {
      assertThat(index).as("keys before %s layers", layerCount).isLessThan(10_000);
      writeKey("key" + index);
    }
    script.cluster.killAllServers();
    script.cluster.setStoreRequestFilter((_, _) -> true);
    Set<StoredLayer> layers = new HashSet<>(readLayers());
    long backlogRowCount = sumRowCounts(layers);

    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
    writeKey("last");
    for (int pollCount = 0; readLayers().size() >= STEP_LAYER_COUNT; pollCount++) {
      assertThat(pollCount).isLessThan(1_000);
      script.scheduler.runForMillis(100);
      layers.addAll(readLayers());
    }

    double passCount = (double) sumRowCounts(layers) / backlogRowCount - 1;
    KnownIssue.expectFailureIf(
        layerCount > STEP_LAYER_COUNT, () -> assertThat(passCount).isLessThan(3));
  }

  private static long sumRowCounts(Set<StoredLayer> layers) {
    return layers.stream().mapToLong(StoredLayer::getRowCount).sum();
  }

  private void blockMergeWrites() {
    Set<String> mergeOutputs = new HashSet<>();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request.isWrite()
              && StackWalker.getInstance()
                  .walk(
                      frames ->
                          frames.anyMatch(frame -> frame.getClassName().endsWith(".LayerMerge")))) {
            request.names().stream()
                .filter(name -> name.contains("/data/"))
                .forEach(mergeOutputs::add);
          }
          return request.names().stream().noneMatch(mergeOutputs::contains);
        });
  }

  private void writeKey(String key) {
    var acquire = AcquireRequest.newBuilder().setKey(key);
    long token =
        script.sendUnrecorded(Request.newBuilder().setAcquire(acquire)).getAcquire().getToken();
    var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setRelease(true);
    put.setData(ByteString.copyFrom(new byte[50]));
    assertThat(script.sendUnrecorded(Request.newBuilder().setPutState(put)).hasPutState()).isTrue();
  }

  private List<StoredLayer> readLayers() throws CorruptObjectException {
    byte[] body = script.cluster.getStore().readObject(ObjectNames.getRootName(RootId.forShard(0)));
    return Envelope.decodeObject(
            ByteString.copyFrom(body), Envelope.Kind.ROOT, RootVersion.parser())
        .getPaged()
        .getLayersList();
  }
}
